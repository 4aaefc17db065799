package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
)

const minute = int64(time.Minute / time.Microsecond)

// A past is two hours of one host's summaries, on real recorders, and no chunks. Its one process
// takes a checkpoint each minute, but for these:
//
//	30 to 40   it is paused, and wakes in its old segment
//	60 to 70   its agent is down, and then ships a backlog
//	90 to 91   its summaries are lost
type past struct {
	*Catalog
	recorders *recordertest.Fleet
	began     int64
}

func (p past) at(minutes float64) int64 { return p.began + int64(minutes*float64(minute)) }

func newPast(t *testing.T) past { return newPastNaming(t, format.Hash{}) }

// newPastNaming is newPast, with a name for every log. A pull then gets as far as asking the recorders.
func newPastNaming(t *testing.T, log format.Hash) past {
	f := recordertest.New(t, "us")
	f.Config.CheckpointEvery, f.Judge = time.Minute, Judge
	f.StartAll()
	c, err := Open(f.Config)
	must.Do(t, err)
	t.Cleanup(c.Close)
	p := past{c, f, time.Now().UnixMicro() - 121*minute}

	var items []client.Item
	r := format.Report{Process: format.Process{ID: 1, Name: "ledger", Host: "h", Cluster: "us"}, Next: 1, Runs: []format.Run{{From: p.began + 1, To: p.began + 1}}}
	promised, lost, segment := p.began, "", uint64(0)
	flush := func(through int64) {
		s := format.Summary{Host: "h", Cluster: "us", Since: promised, Time: through, Lost: lost, Log: log, Reports: []format.Report{r}}
		text := s.Encode()
		items = append(items, client.Item{ID: format.Sum(text), Topic: client.TopicSummaries, Time: through, Summary: text})
		promised, lost, r.Runs, r.Images = through, "", nil, nil
	}
	for tick := range 120 * 10 {
		m, from, to := tick/10, p.at(float64(tick)/10)+1, p.at(float64(tick+1)/10)
		if tick%10 == 0 && (m < 30 || m > 40) {
			segment, r.Images = r.Next, append(r.Images, format.Image{Seq: r.Next, Pieces: []format.Hash{{1}}, Binary: []format.Hash{{2}}})
		}
		if m < 30 || m >= 40 {
			r.Runs = append(r.Runs, format.Run{First: r.Next, Last: r.Next + 9, From: from, To: to, Segment: segment, Epoch: int64(segment)})
			r.Next += 10
		}
		switch {
		case m >= 60 && m < 70:
			flush(promised)
		case m == 90:
			promised, lost, r.Runs, r.Images = to, "the disk failed", nil, nil
		default:
			flush(to)
		}
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	text := seal.Manifest{
		Cluster: "us", Stored: map[string]int64{"h": promised},
		Roster: roster.Roster{Through: promised, Members: []roster.Member{{Host: "h", Since: p.began}}},
	}.Encode()
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Item{ID: format.Sum(text), Topic: client.TopicManifests, Time: promised, Summary: text}))
	return p
}

func TestReadsAsMuchAsASpanNeedsAndNoMore(t *testing.T) {
	recordertest.InVirtualTime(t, testReadsAsMuchAsASpanNeedsAndNoMore)
}

func testReadsAsMuchAsASpanNeedsAndNoMore(t *testing.T) {
	p := newPast(t)
	for _, c := range []struct {
		name     string
		from, to float64
		state    seal.State
		most     int // summaries read, of about 1,200
	}{
		{"early", 5.2, 6.2, seal.Sealed, 40},
		{"late", 115.2, 116.2, seal.Sealed, 40},
		{"during a pause", 35, 36, seal.Sealed, 40},
		{"waking from it", 40.2, 40.8, seal.Sealed, 250},
		{"in a backlog", 65.2, 65.8, seal.Sealed, 400},
		{"in a loss", 90.2, 90.3, seal.Broken, 60},
		{"after it", 91.2, 92, seal.Sealed, 40},
	} {
		v, err := p.look(t.Context())
		must.Do(t, err)
		verdict, err := p.evaluate(t.Context(), v, p.at(c.from), p.at(c.to))
		must.Do(t, err)
		span := verdict.Span(p.at(c.from), p.at(c.to))
		if span.State != c.state || len(p.parsed) > c.most {
			t.Errorf("%s: read %d summaries, and found %+v", c.name, len(p.parsed), span)
		}
		if c.state == seal.Sealed && c.name != "during a pause" && len(verdict.Closure(span.From, span.To)) == 0 {
			t.Errorf("%s: the window would be empty", c.name)
		}
		verdict, err = p.evaluateStates(t.Context(), v, span.From, span.To)
		must.Do(t, err)
		if glanced := verdict.Span(span.From, span.To); glanced.State != c.state {
			t.Errorf("%s: a glance found %+v", c.name, glanced)
		}
	}
}

func TestSpansAreTheSameFromStoredSeals(t *testing.T) {
	recordertest.InVirtualTime(t, testSpansAreTheSameFromStoredSeals)
}

func testSpansAreTheSameFromStoredSeals(t *testing.T) {
	p := newPast(t)
	for _, round := range []string{"from the evidence", "from the seals"} {
		spans, err := p.Spans(t.Context(), 24*time.Hour)
		must.Do(t, err)
		want := []seal.Span{{From: p.began + 1}, {From: p.at(90) + 1, State: seal.Broken}, {From: p.at(91) + 2}, {From: p.at(120) + 1, State: seal.Open}}
		if !slices.EqualFunc(spans, want, func(a, b seal.Span) bool { return a.From == b.From && a.State == b.State }) {
			t.Fatalf("%s: got %+v\nwant %+v", round, spans, want)
		}
	}
	status, err := p.Status(t.Context())
	must.Do(t, err)
	if status.SealedThrough != p.at(120) || !slices.ContainsFunc(status.Unsealed.Waits, func(w seal.Wait) bool { return w.Host == "h" }) {
		t.Errorf("status is %+v", status)
	}
}

func TestPullThatFailsLeavesNothing(t *testing.T) {
	recordertest.InVirtualTime(t, testPullThatFailsLeavesNothing)
}

func testPullThatFailsLeavesNothing(t *testing.T) {
	p, parent := newPast(t), t.TempDir()
	pull := func(from, to float64) error {
		_, _, err := p.Pull(t.Context(), Request{Dir: filepath.Join(parent, "w"), Span: func(int64) (int64, int64) { return p.at(from), p.at(to) }})
		if left, _ := os.ReadDir(parent); len(left) > 0 {
			t.Errorf("%v was left behind", left)
		}
		return err
	}
	if err := pull(-60, 1); !errors.Is(err, client.ErrAbsent) {
		t.Errorf("with no chunks: %v", err)
	}
	if err := pull(-60, -50); err == nil || !strings.Contains(err.Error(), "nothing was recorded") {
		t.Errorf("before the recording: %v", err)
	}
	r, ok := errors.AsType[*Refusal](pull(89, 90.5))
	if !ok || r.Holes[0].Process.Name != "ledger" || r.Holes[0].Cause != "the disk failed" ||
		len(r.Nearest) != 2 || r.Nearest[0].To != p.at(90) || r.Nearest[1].From != p.at(91)+2 {
		t.Errorf("across the hole: %#v", r)
	}
}

// A machine that has lost its power refuses nothing: calls to it hang.
func TestOneRecorderIsReadWhileTheOthersAreSilent(t *testing.T) {
	t.Parallel()
	p := newPast(t)
	must.Eventually(t, "a whole copy", func() error {
		for topic, n := range map[string]int{client.TopicManifests: 1, client.TopicSummaries: 1190} {
			listing, err := p.fleet.Clusters[0].Recorders[2].List(t.Context(), &api.ListRequest{Topic: topic, To: math.MaxInt64, Brief: true})
			if len(listing.GetLabels()) < n {
				return errors.Join(err, errors.New("it lacks some "+topic))
			}
		}
		return nil
	})
	for _, r := range p.recorders.Config.Clusters[0].Recorders[:2] {
		p.recorders.Stop(r.Name)
		silent, err := net.Listen("tcp", r.Address)
		must.Do(t, err)
		defer silent.Close()
	}
	p.fleet.Close()

	v, err := p.look(t.Context())
	must.Do(t, err)
	verdict, err := p.evaluate(t.Context(), v, p.at(5.2), p.at(5.3))
	must.Do(t, err)
	if span := verdict.Span(p.at(5.2), p.at(5.3)); span.State != seal.Sealed {
		t.Errorf("found %+v", span)
	}
}

func TestPullReplacesOnlyWhatCanBeHadAgain(t *testing.T) {
	recordertest.InVirtualTime(t, testPullReplacesOnlyWhatCanBeHadAgain)
}

func testPullReplacesOnlyWhatCanBeHadAgain(t *testing.T) {
	p := newPast(t)
	for _, c := range []struct {
		name     string
		from, to float64
		process  format.ProcessID
		derived  string
		replaced bool
	}{
		{"a narrower one", 5.4, 5.6, 1, "", true},
		{"one whose chunks the recorders list, and lack", 10, 11, 1, "", false},
		{"a rerun", -20, -19, 2, "a delay", true},
		{"one that they no longer have", -20, -19, 1, "", false},
		{"one that they have lost some of", 89, 92, 1, "", false},
		{"one of another fleet, at the same time", 5.4, 5.6, 2, "", false},
	} {
		dir := t.TempDir()
		text, err := json.Marshal(window.Manifest{
			Version: window.Version, From: p.at(c.from), To: p.at(c.to), Derived: c.derived,
			Processes: []*window.Process{{Process: format.Process{ID: c.process}}},
		})
		must.Do(t, err)
		must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
		must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.b3"), fmt.Appendln(nil, format.Sum(text)), 0o600))
		// There are no chunks, so a pull that is let through fails for want of them.
		_, _, err = p.Pull(t.Context(), Request{Dir: dir, Span: func(int64) (int64, int64) { return p.at(5.2), p.at(6.2) }})
		if errors.Is(err, client.ErrAbsent) != c.replaced || strings.Contains(fmt.Sprint(err), "the only copy") == c.replaced {
			t.Errorf("over %s: %v", c.name, err)
		}
	}
	dir := t.TempDir()
	writeManifest(t, dir, window.Manifest{Version: window.Version, From: p.at(10), To: p.at(11), Processes: []*window.Process{{Process: format.Process{ID: 1}}}})
	must.Do(t, p.recorders.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: client.ID{1}, Body: []byte("piece")}, client.Item{ID: client.ID{2}, Body: []byte("binary")}))
	must.Eventually(t, "leave to replace one that the recorders still have", func() error {
		return p.mayReplace(t.Context(), dir, &window.Manifest{From: p.at(5.2), To: p.at(6.2)}, false)
	})
}

func TestAWideningGoesAcrossAHoleAndListsIt(t *testing.T) {
	recordertest.InVirtualTime(t, testAWideningGoesAcrossAHoleAndListsIt)
}

func testAWideningGoesAcrossAHoleAndListsIt(t *testing.T) {
	p := newPast(t)
	for _, c := range []struct {
		around float64
		side   int // 0 if the hole is earlier
	}{{91.01, 0}, {92.5, 0}, {89.99, 1}, {88.5, 1}, {90.5, 0}} {
		var m *window.Manifest
		w := &Widening{Around: p.at(c.around)}
		for epochs := [2]int{}; epochs[c.side] < 5; epochs[c.side]++ {
			_, err := p.widen(w, epochs[0], epochs[1], func(r Request) (_ *window.Manifest, err error) {
				m, _, err = p.plan(t.Context(), r)
				return m, err
			})
			must.Do(t, err)
		}
		var lacking seal.Stretches
		for _, g := range m.Missing {
			lacking = lacking.With(seal.Stretch{From: g.From.UnixMicro(), To: g.To.UnixMicro()})
		}
		want := seal.Stretches{{From: max(m.From, p.at(90)+1), To: min(m.To, p.at(91)+1)}}
		if m.To-m.From < 4*minute || !slices.Equal(lacking, want) {
			t.Errorf("from minute %v it reached from %d to %d, and lacks %v, not %v", c.around, m.From, m.To, lacking, want)
		}
	}
}

// A search from just after the last process had stopped once gave up at its first, empty epoch.
func TestAWideningLooksBackFromAnEmptyEpoch(t *testing.T) {
	recordertest.InVirtualTime(t, testAWideningLooksBackFromAnEmptyEpoch)
}

func testAWideningLooksBackFromAnEmptyEpoch(t *testing.T) {
	p := newPast(t)
	w, stopped := &Widening{Around: p.at(80.9)}, p.at(79.9)
	var from [2]int64
	for earlier := range from {
		_, err := p.widen(w, earlier, 0, func(r Request) (*window.Manifest, error) {
			m, _, err := p.plan(t.Context(), r)
			if err != nil {
				return nil, err
			} else if from[earlier] = m.From; m.From > stopped {
				return nil, errIdle
			}
			return m, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if from[1] >= from[0] {
		t.Errorf("the second step began at %d, and the first at %d", from[1], from[0])
	}
}
