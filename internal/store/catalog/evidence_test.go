package catalog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/window"
)

// A tenant is a host with one process, some of whose evidence comes long after its time. Times are from the fleet's start.
type tenant struct {
	name     string
	born     int64
	ends     int64        // if not 0, it is lost then, and removed
	silence  seal.Stretch // it makes no exchange then
	paused   seal.Stretch // its process then wakes in its old segment
	library  bool         // it is at the messages level, and listed as unable to replay
	unstated seal.Stretch // its inventory states this time only at its end, and allows it
	away     seal.Stretch // its agent is down, and it is off the roster; it then ships a backlog
	rebooted bool         // that backlog is dated by its return, and not by its last promise
}

func newTenants(dice *rand.Rand) []tenant {
	upTo := func(most int64) int64 { return dice.Int64N(most/flushEvery) * flushEvery }
	lasting := func(from, least, most int64) seal.Stretch {
		from += upTo(minute)
		return seal.Stretch{From: from, To: from + least + upTo(most-least)}
	}
	left, removed := lasting(minute, 6*minute, 8*minute), lasting(2*minute, minute, 3*minute)
	return []tenant{
		{name: "cut-off", silence: lasting(2*minute, minute, 4*minute)},
		{name: "late", born: 6*minute + upTo(3*minute)},
		{name: "left", away: left, born: left.To - 20*second - upTo(2*minute), rebooted: dice.IntN(2) == 0},
		{name: "library", library: true, paused: lasting(minute, 3*minute, 5*minute)},
		{name: "lost", ends: 20*second + upTo(20*second)},
		{name: "removed", away: removed},
		{name: "unstated", unstated: lasting(4*minute, 20*second, 3*minute)},
	}
}

func holds(s seal.Stretch, t int64) bool { return s.From <= t && t < s.To }

func (h tenant) summaries(id format.ProcessID, began, lasts int64) (all []format.Summary) {
	r := format.Report{Process: format.Process{ID: id, Name: h.name, Host: h.name, Cluster: "us"}}
	s, stated := format.Summary{Since: began}, began
	var segment uint64
	var epoch int64
	flush := func(through int64) {
		s.Host, s.Cluster, s.Time, s.Clocks.Kernel = h.name, "us", through, 1
		s.Statement = format.Statement{Inventory: "test", Since: stated, Through: stated}
		if !holds(h.unstated, through-began) {
			if through-stated > flushEvery && h.unstated.To != 0 {
				s.Statement.Allowed = []format.MissingLife{{Name: "script", From: stated + 1, To: through}}
			}
			s.Statement.Through, stated = through, through
		}
		if h.library {
			s.Statement.Unreplayable = []format.Unreplayable{{ID: id, Name: h.name}}
		}
		if r.Next > 0 {
			s.Reports = []format.Report{r}
		}
		all, s, r.Runs, r.Images = append(all, s), format.Summary{Since: through}, nil, nil
	}
	for t := int64(0); t < cmp.Or(h.ends, lasts); t += flushEvery {
		end := t + flushEvery
		if t == h.born {
			r.Next, r.Runs = 1, []format.Run{{From: began + t + 1, To: began + t + 1}}
		}
		if t >= h.born && !holds(h.paused, t) {
			if t == h.born || t%minute == 0 {
				if segment, epoch = r.Next, (began+t)/minute; !h.library {
					r.Images = append(r.Images, format.Image{Seq: segment, Pieces: []format.Hash{{1}}, Binary: []format.Hash{{2}}})
				}
			}
			run := format.Run{First: r.Next, Last: r.Next + 1, From: began + t + 1, To: began + end - 10, Segment: segment, Epoch: epoch}
			if h.library {
				run.Level, run.Cause = format.LevelMessages, "it has only the library"
				r.Level, r.Cause = run.Level, run.Cause
			}
			r.Runs, r.Next, r.Latest = append(r.Runs, run), r.Next+2, run.To
			s.Clocks.Events.Add(t+1, run.From)
			s.Clocks.Events.Add(end-10, run.To)
		}
		if t == h.away.From && h.rebooted {
			s.Since, stated = began+h.away.To, began+h.away.To
		}
		if holds(h.away, t) {
			if len(r.Runs) > 30 {
				flush(s.Since)
			}
			continue
		}
		for at := t + second/4; at < end && !holds(h.silence, t); at += second / 2 {
			s.Clocks.Exchanges = append(s.Clocks.Exchanges, clockbounds.Exchange{
				Asker: clockbounds.Name(h.name, 1), Peer: 5, Asked: at, Read: at + 100, Answered: at + 200, At: began + at + 200,
			})
		}
		s.Clocks.Drained = end
		flush(began + end)
	}
	return all
}

// A tenancy is a fleet of tenants, all of whose summaries are stored.
type tenancy struct {
	past
	tenants []tenant
	lasts   int64
	turn    int64
}

func storeTenants(t *testing.T, lasts int64, tenants []tenant) *tenancy {
	f := recordertest.NewSmall(t, "us")
	f.Config.CheckpointEvery, f.Judge = time.Minute, Judge
	f.StartAll()
	y := &tenancy{past: past{must.Get(Open(f.Config)), f, (time.Now().UnixMicro() - lasts - minute) / minute * minute}, tenants: tenants, lasts: lasts}
	t.Cleanup(y.Close)
	var items []client.Item
	for i, h := range tenants {
		for _, s := range h.summaries(format.ProcessID(i+1), y.began, lasts) {
			items = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode()))
		}
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	return y
}

// publish stores a manifest in which the hosts that were away have returned, or have not.
func (y *tenancy) publish(t *testing.T, returned bool) {
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	for _, h := range y.tenants {
		m.Roster, m.Stored[h.name] = m.Roster.Join(h.name, y.began), y.began+cmp.Or(h.ends, h.away.From, y.lasts)
		if h.ends != 0 {
			m.Roster = m.Roster.Remove(h.name, y.began+h.ends+10*second, false)
		}
		if h.away.To != 0 {
			m.Roster = m.Roster.Remove(h.name, y.began+h.away.From, h.born > 0)
		}
		if h.away.To != 0 && returned {
			m.Roster, m.Stored[h.name] = m.Roster.Join(h.name, y.began+h.away.To), y.began+y.lasts
		}
	}
	y.turn++
	m.Roster = m.Roster.Close(y.began + y.lasts + y.turn)
	storeManifest(t, y.recorders.Dial(config.RoleRecorder).Cluster("us"), m.Roster.Through, m)
}

// wantTheTruth checks that a window has or names every process that ran in its time, and every time that was allowed.
func (y *tenancy) wantTheTruth(t *testing.T, how string, m *window.Manifest) {
	t.Helper()
	span := seal.Stretch{From: m.From - y.began, To: m.To - y.began}
	for _, h := range y.tenants {
		ran := seal.Stretches{{From: h.born + 1, To: cmp.Or(h.ends, y.lasts) - 10}}.Without(seal.Stretches{{From: h.paused.From - 10, To: h.paused.To}})
		has := slices.ContainsFunc(m.Processes, func(p *window.Process) bool { return p.Name == h.name })
		named := slices.ContainsFunc(m.Missing, func(g window.Gap) bool { return g.Process == h.name && g.Level == format.LevelMissing })
		mayLack := h.ends != 0 || h.away.To != 0 || h.paused.To-h.paused.From > y.settings.RunUp().Microseconds()
		if len(ran.Within(span.From, span.To)) > 0 && !has && !named || named && !mayLack {
			t.Fatalf("%v is %s with %s: %v, and with the gaps %v", span, how, h.name, has, m.Missing)
		}
		if h.unstated.To != 0 && overlap(h.unstated, span) && !strings.Contains(fmt.Sprint(m.Inventories), "script") {
			t.Fatalf("%v is %s without the statement of %v: %+v", span, how, h.unstated, m.Inventories)
		}
	}
}

// says is all that a window tells of its time.
func says(m *window.Manifest) string {
	return fmt.Sprintf("%s %v %+v", verdictOf(m, nil), m.Hosts, m.Inventories)
}

// wantAgreement checks that whatever is listed as sealed can be opened and pulled, and that both say what a wider window does.
func (y *tenancy) wantAgreement(t *testing.T, dice *rand.Rand, earlier []*window.Manifest) (opened []*window.Manifest) {
	t.Helper()
	last := y.began + y.lasts - 20*second
	_, all, err := y.awaitPlan(t.Context(), Request{Span: between(y.began+minute, last), Partial: true, reportsNoSeal: true})
	must.Do(t, err)
	var moments []int64
	for _, h := range y.tenants {
		moments = append(moments, h.born, h.silence.From, h.paused.To, h.unstated.From, h.away.From+30*second)
	}
	for _, at := range slices.DeleteFunc(moments, func(at int64) bool { return at < minute+10*second }) {
		from := y.began + at + dice.Int64N(20*second) - 10*second
		to := min(from+dice.Int64N([]int64{10 * second, 2 * minute}[dice.IntN(2)]), last)
		r := Request{Span: between(from, to), Partial: all.blocks.Span(from, to).State != seal.Sealed, reportsNoSeal: true}
		pulled, _, err := y.plan(t.Context(), r)
		if err != nil || strings.Contains(says(pulled), "not in the window") { // which only the planner says
			t.Fatalf("the time from %d pulls as %s", from-y.began, verdictOf(pulled, err))
		}
		m := must.Get(y.overviewOf(t.Context(), r))
		wider := joinOverviews([]overview{all.overview()}, seal.Stretch{From: m.From, To: m.To})
		if says(m) != says(pulled) || says(wider) != says(pulled) {
			t.Fatalf("the time from %d opens as\n%s\npulls as\n%s\nand in a wider window is\n%s", from-y.began, says(m), says(pulled), says(wider))
		}
		if opened = append(opened, m.AsOpened(window.Opened{Partial: r.Partial})); !pulled.Fulfils(opened[len(opened)-1]) {
			t.Fatalf("the time from %d is opened with more than is pulled", from-y.began)
		}
		if earlier != nil {
			y.wantTheTruth(t, "pulled", pulled)
			y.wantTheTruth(t, "opened", m)
		}
	}
	for _, m := range earlier {
		if _, err := y.PlanOpened(t.Context(), m, Request{}); err != nil {
			t.Fatalf("the time from %d was opened before the hosts returned, and now gives: %v", m.From-y.began, err)
		}
	}
	return opened
}

// Hosts return with backlogs, an inventory is minutes late, and a library-only process wakes from a long pause. What is said of an
// instant depends on neither the command, the span, the page, nor the seals and plans that are stored.
func TestEveryReaderHasTheSameEvidence(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(seed, 3))
				tenants, lasts := newTenants(dice), careersLast
				if seed%4 == 3 { // a pause and an absence outlast the longest run-up
					tenants, lasts = tenants[2:4], 26*minute
					tenants[0].away.To, tenants[0].born, tenants[1].paused.To = tenants[0].away.To+14*minute, tenants[0].born+14*minute, tenants[1].paused.To+14*minute
				}
				y := storeTenants(t, lasts, tenants)
				y.publish(t, false)
				earlier := y.wantAgreement(t, dice, nil)
				y.planAll(t)
				y.publish(t, true)
				y.wantAgreement(t, dice, earlier)
				y.planAll(t)
				y.wantAgreement(t, dice, earlier[:0])
			})
		})
	}
}

// A host is lost, and another's process starts in a later page.
func TestASelectionIsMatchedOnceForItsSpan(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		y := storeTenants(t, careersLast, []tenant{{name: "late", born: 11 * minute}, {name: "lost", ends: 20 * second}})
		y.publish(t, true)
		only, span := seal.Selection{"late"}, seal.Stretch{From: y.began + 1, To: y.began + careersLast - 20*second}
		spans, _, err := y.SpansOf(t.Context(), time.Hour, only)
		if err != nil || spans[0].State != seal.Sealed || spans[0].To < span.To {
			t.Errorf("the spans are %v: %v", statesOf(spans), err)
		}
		if _, _, err := y.plan(t.Context(), Request{Span: between(span.From, span.To), Only: only}); err != nil {
			t.Errorf("a pull gives: %v", err)
		}

		// A match in another page does not clear the host that ran it.
		v := must.Get(y.look(t.Context()))
		verdict := seal.Judge(must.Get(y.evidence(t.Context(), v, y.at(0.4), y.at(0.45), y.at(0.39), y.at(1))))
		for host, want := range map[string]seal.State{"late": seal.Sealed, "lost": seal.Partial} {
			known := seal.Match{Name: "late", Host: hostid.ID{Cluster: "us", Name: host}}
			if got := verdict.Only(only, known).Span(y.at(0.4), y.at(0.45)); got.State != want {
				t.Errorf("with a match on host %s, it is %+v", host, got)
			}
		}
	})
}

// A sweep has deleted the statement by which some time was sealed.
func TestTimeWhoseStatementIsGoneIsUnwatched(t *testing.T) {
	h := tenant{name: "unstated", unstated: seal.Stretch{From: minute, To: 2 * minute}}
	var summaries []*format.Summary
	for _, s := range h.summaries(1, minute, careersLast) {
		if len(s.Statement.Allowed) == 0 {
			summaries = append(summaries, &s)
		}
	}
	m := window.Plan(summaries, window.Span{From: 2*minute + second, To: 2*minute + 9*second, Sealed: true})
	if want := []window.Interval{{Host: h.name, From: window.Time(m.From), To: window.Time(m.To)}}; !slices.Equal(m.Inventories[0].Unwatched, want) {
		t.Errorf("the inventories are %+v", m.Inventories)
	}
}

func TestAPinnedWindowLooksBackOnceOtherTimeHasExpired(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		y := storeTenants(t, careersLast, []tenant{{name: "booking"}})
		y.publish(t, true)
		r := Request{Span: between(y.at(3.5), y.at(4))}
		must.Do(t, y.Pin(t.Context(), "incident", y.at(3.5), y.at(4)))
		_, before, err := y.awaitPlan(t.Context(), r)
		must.Do(t, err)
		must.Eventually(t, "moving the horizon", func() error {
			_, err := retention.Advance(t.Context(), y.recorders.Dial(config.RoleRecorder).Cluster("us"), y.at(10))
			return err
		})
		_, after, err := y.awaitPlan(t.Context(), r)
		if err != nil || len(after.start.gaps) > 0 || after.start.since != before.start.since {
			t.Errorf("its start is %+v, and was %+v: %v", after.start, before.start, err)
		}
	})
}

// opensPinnedTimeByItsPlans pins from minute 2.5 to 6.5, has all other time expire, and opens some minutes.
func opensPinnedTimeByItsPlans(t *testing.T, from, to float64) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		y := storeTenants(t, careersLast, []tenant{{name: "booking"}})
		y.publish(t, true)
		y.planAll(t)
		must.Do(t, y.Pin(t.Context(), "incident", y.at(2.5), y.at(6.5)))
		must.Eventually(t, "moving the horizon", func() error {
			_, err := retention.Advance(t.Context(), y.recorders.Dial(config.RoleRecorder).Cluster("us"), y.at(10))
			return err
		})
		y.parsed = nil
		if _, err := y.overviewOf(t.Context(), Request{Span: between(y.at(from), y.at(to))}); err != nil || y.parsed != nil {
			t.Errorf("opening it read %d summaries: %v", len(y.parsed), err)
		}
	})
}

func TestThePlansOfPinnedTimeStandOnceOtherTimeHasExpired(t *testing.T) {
	opensPinnedTimeByItsPlans(t, 3.5, 5.5)
}
