package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// planAll has a recorder store every plan that it can.
func (p past) planAll(t testing.TB) {
	fleet := p.recorders.Dial(config.RoleRecorder)
	c, planner := must.Get(open(fleet, p.settings)), &Planner{Name: "us-r1", Log: slog.Default()}
	for must.Get(planner.turn(t.Context(), c, fleet.Cluster("us"))) == 0 {
	}
}

// verdictOf is what a user is told of a span.
func verdictOf(m *window.Manifest, err error) string {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return fmt.Sprint("refused: ", statesOf([]seal.Span{r.Span}), "; nearest: ", statesOf(r.Nearest))
	} else if err != nil {
		return fmt.Sprintf("%#v", err.Error())
	}
	return string(must.Get(json.Marshal([]any{m.From, m.To, append([]string{}, m.Absent...), append([]window.Gap{}, m.Missing...), m.Sealed()})))
}

// statesOf is what a user is told of some spans. A hole's extent is left out, since that depends on how much is judged at once.
func statesOf(spans []seal.Span) (states []string) {
	for _, s := range spans {
		holes := map[string]bool{}
		for _, h := range s.Holes {
			holes[h.Process.Name+" on "+h.Process.Host+": "+h.Cause] = true
		}
		states = append(states, fmt.Sprintln(s.From, s.To, s.State, s.Absent, s.Waits, slices.Sorted(maps.Keys(holes))))
	}
	return states
}

// opensAsItPulls compares the two on random spans, and returns how many were opened with no summary read.
func (p past) opensAsItPulls(t *testing.T, dice *rand.Rand) (fromStored int) {
	t.Helper()
	for range 12 {
		from := p.began + dice.Int64N(careersLast-minute)
		r := Request{Span: between(from, min(from+dice.Int64N(6*minute), p.began+careersLast-5*second)), Partial: dice.IntN(2) == 0}
		if dice.IntN(2) == 0 {
			r.AcceptAbsent = []string{"host-3"}
		}
		p.parsed = nil
		opened, err := p.overviewOf(t.Context(), r)
		if p.parsed == nil && err == nil {
			fromStored++
		}
		pulled, _, pullErr := p.plan(t.Context(), r)
		if got, want := verdictOf(opened, err), verdictOf(pulled, pullErr); got != want {
			t.Fatalf("%+v opens as\n%s\nand pulls as\n%s", r, got, want)
		}
		if err == nil && fmt.Sprint(opened.Hosts, opened.Inventories) != fmt.Sprint(pulled.Hosts, pulled.Inventories) {
			t.Fatalf("%+v opens with %v and %+v, and pulls with %v and %+v", r, opened.Hosts, opened.Inventories, pulled.Hosts, pulled.Inventories)
		}
		if err == nil && !pulled.Fulfils(opened.AsOpened(window.Opened{})) {
			t.Fatalf("%+v is opened with more than is pulled", r)
		}
	}
	return fromStored
}

// Hosts fall silent, one loses a summary, one retires, and one is fenced and later ships its backlog. Before and after
// that, and after the plans are brought up to date, a span is opened with just the verdict of a pull.
func TestStoredPlansGiveTheVerdictOfTheSummaries(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(seed, 1))
				careers := newCareers(dice)
				careers[1].loses, careers[3].ends = 4*minute+dice.Int64N(60)*flushEvery, careersLast
				var last int64
				p := storeCareers(t, careers, func(m *seal.Manifest) {
					last = m.Stored["host-3"]
					m.Stored["host-3"] -= 3*minute + dice.Int64N(30)*flushEvery
					m.Roster = m.Roster.Fence("host-3", m.Stored["host-3"])
				})
				p.planAll(t)
				fromStored := p.opensAsItPulls(t, dice)

				us := p.recorders.Dial(config.RoleRecorder).Cluster("us")
				returned := must.Get(manifests.Latest(t.Context(), us))
				returned.Stored["host-3"] = last
				storeManifest(t, us, p.began+careersLast+1, returned)
				p.opensAsItPulls(t, dice)
				p.planAll(t)
				if fromStored += p.opensAsItPulls(t, dice); fromStored < 6 {
					t.Errorf("only %d spans of 24 were opened from stored plans", fromStored)
				}
			})
		})
	}
}

func TestAStoredPlanIsTheOneThatSummariesGiveOrIsNotUsed(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := storeCareers(t, newCareers(rand.New(rand.NewPCG(1, 1))))
		us := p.recorders.Dial(config.RoleRecorder).Cluster("us")
		isStored := func(minutes float64) bool {
			t.Helper()
			from, to, _ := p.epochs(p.at(minutes), 0, 0)
			r := Request{Span: between(from, to), Partial: true, followsCheckpoints: true}
			want, _, err := p.plan(t.Context(), r)
			must.Do(t, err)
			p.parsed, r.takesStored = nil, true
			got, _, err := p.plan(t.Context(), r)
			must.Do(t, err)
			if !bytes.Equal(must.Get(got.EncodePlan()), must.Get(want.EncodePlan())) {
				t.Fatalf("the plans of minute %v differ", minutes)
			}
			return p.parsed == nil
		}
		if isStored(8.5) {
			t.Error("a plan that nobody stored was used")
		}
		p.planAll(t)
		for _, minutes := range []float64{0.5, 2.5, 8.5, 10.5} {
			if !isStored(minutes) {
				t.Errorf("the summaries of minute %v were read", minutes)
			}
		}

		// The operator names an address with which nothing had traffic, and then a peer. Every plan lists both.
		named := must.Get(manifests.Latest(t.Context(), us))
		named.Roster = named.Roster.NamePeer("unused", must.Get(format.ParseEndpoint("10.0.0.1:5432")), false, p.began+careersLast)
		storeManifest(t, us, p.began+careersLast+1, named)
		if !isStored(8.5) {
			t.Error("an address that its time never saw has outdated a plan")
		}
		named.Roster = named.Roster.NamePeer("payments", must.Get(format.ParseEndpoint(careersPeer+":443")), false, p.began+careersLast)
		storeManifest(t, us, p.began+careersLast+2, named)
		if isStored(8.5) {
			t.Error("a plan from before a peer was named was used")
		}

		// A head names a piece that is lost, or one that is no plan.
		v := must.Get(p.look(t.Context()))
		rubbish := client.Note(client.TopicPlanPieces, 1, pack([]byte("no plan")))
		must.Do(t, us.Put(t.Context(), rubbish))
		for minutes, piece := range map[float64]format.Hash{7.5: {1}, 8.5: rubbish.ID} {
			_, to, _ := p.epochs(p.at(minutes), 0, 0)
			h := must.Get(p.heads(t.Context(), to, to))[0]
			h.Premises, h.Pieces = v.premises(h), []format.Hash{piece}
			must.Do(t, us.Put(t.Context(), client.Note(client.TopicPlans, to, pack(must.Get(json.Marshal(h))))))
			if !slices.ContainsFunc(must.Get(p.heads(t.Context(), to, to)), v.stands) || isStored(minutes) {
				t.Errorf("the damaged plan of minute %v was not tried, or was used", minutes)
			}
		}
	})
}

func TestAnEpochIsTriedAgainSoonAfterItCanChangeNoMore(t *testing.T) {
	first, limits := try{wait: 5 * second}, []int64{10 * minute, 15 * minute}
	var tried seal.Stretches
	for next := first; next.next < 30*minute; next = next.after(next.next, first, limits...) {
		tried = tried.With(seal.Stretch{From: next.next, To: next.next})
	}
	for _, limit := range limits {
		if len(tried.Within(limit+10*second, limit+30*second)) == 0 || len(tried) > 25 {
			t.Errorf("it is tried at %v", tried)
		}
	}
}

// A host is lost with writes that others have read, and they upload those over two minutes later.
func TestAPlanThatAwaitsUploadsStandsUntilOneComes(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		c := &crowd{hosts: 6, groups: 1, seconds: 240, lostAt: 70, uploadedAfter: 150}
		c.store(t)
		var earlier []seal.Manifest
		for _, m := range c.manifests {
			m = m.Merge(m)
			for host := range m.Stored {
				m.Stored[host] = min(m.Stored[host], c.began+200*second)
			}
			m.Uploaded = nil
			earlier = append(earlier, m)
		}
		r := Request{Span: between(c.at(1.3), c.at(1.6)), Partial: true}
		var verdicts []string
		for _, manifests := range [][]seal.Manifest{earlier, c.manifests} {
			v := must.Get(c.look(t.Context()))
			for i, m := range manifests {
				v.manifests[i].Stored, v.manifests[i].Uploaded = m.Stored, m.Uploaded
			}
			epoch := c.Epochs(c.at(1.3), c.at(1.3))[0]
			if len(must.Get(c.standingHeads(t.Context(), v, seal.Stretch{From: c.at(1.3), To: c.at(1.6)}))) > 0 {
				t.Fatal("a plan from before the uploads stands")
			}
			planner := must.Get(open(c.recorders.Dial(config.RoleRecorder), c.settings))
			must.Do(t, (&Planner{Log: slog.Default()}).plan(t.Context(), planner, v, planner.groups[0], epoch))
			opened, err := c.joinPages(t.Context(), v, r, seal.Stretch{From: c.at(1.3), To: c.at(1.6)})
			if err != nil {
				t.Fatalf("it has no stored plan: %v", err)
			}
			verdicts = append(verdicts, verdictOf(opened, nil))
		}
		if pulled, _, err := c.plan(t.Context(), r); verdicts[0] == verdicts[1] || verdicts[1] != verdictOf(pulled, err) {
			t.Errorf("it opens as\n%s\nthen as\n%s\nand pulls as\n%s", verdicts[0], verdicts[1], verdictOf(pulled, err))
		}
	})
}
