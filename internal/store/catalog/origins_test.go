package catalog

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// surveyOverdue surveys a window near the end of three hours. The process "large" took its only checkpoint in the first
// minute, and read a write of "small" then without keeping it. The recorders lack small's summaries of the minutes
// for which skip is true.
func surveyOverdue(t *testing.T, skip func(minute int64) bool, disorderAt int64) *survey {
	const minutes = 180
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	began := (time.Now().UnixMicro()/minute - minutes - 1) * minute
	published := seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	var items []client.Item
	for i, name := range []string{"large", "small"} {
		r := format.Report{Process: format.Process{ID: format.ProcessID(i + 1), Name: name, Host: name, Cluster: "us"}, Next: 1}
		r.Runs = []format.Run{{From: began + 1, To: began + 1}}
		for m := range int64(minutes) {
			run := format.Run{First: r.Next, Last: r.Next + 9, From: began + m*minute + 2, To: began + (m+1)*minute, Segment: 1, Epoch: began / minute}
			if m == 0 || name == "small" {
				run.Segment, run.Epoch = r.Next, run.Epoch+m
				r.Images = []format.Image{{Seq: r.Next, Pieces: []format.Hash{{1}}, Binary: []format.Hash{{2}}}}
			}
			if m == 0 && name == "large" {
				run.Heard = []format.Heard{{Sender: 2, Highest: 5, FirstNeeded: 5, LastNeeded: 5}}
			}
			r.Runs, r.Next, r.Latest = append(r.Runs, run), run.Last+1, run.To
			s := format.Summary{Host: name, Cluster: "us", Since: began + m*minute, Time: run.To, Reports: []format.Report{r}}
			if name == "large" || !skip(m) {
				items = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode()))
			}
			published.Stored[name], r.Runs, r.Images = s.Time, nil, nil
		}
		published.Roster.Members = append(published.Roster.Members, roster.Member{Host: name, Since: began})
	}
	published.Roster.Through = began + minutes*minute
	published.NoteRunUp(16 * f.Config.RunUp().Microseconds())
	if disorderAt != 0 {
		published.NoteDisorder(seal.Stretch{From: began + disorderAt*minute, To: began + (disorderAt+1)*minute})
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), 1, published)

	c := must.Get(Open(f.Config))
	t.Cleanup(c.Close)
	from := began + 170*minute
	return must.Get(c.survey(t.Context(), must.Get(c.look(t.Context())), Request{}, from, from+minute))
}

func TestAnOverdueProcessNeedsOnlyItsOwnHostAndItsOwnEpoch(t *testing.T) {
	recordertest.InVirtualTime(t, testAnOverdueProcessNeedsOnlyItsOwnHostAndItsOwnEpoch)
}

func testAnOverdueProcessNeedsOnlyItsOwnHostAndItsOwnEpoch(t *testing.T) {
	s := surveyOverdue(t, func(int64) bool { return false }, 0)
	if s.State != seal.Sealed || s.planned.Whole() != nil {
		t.Fatalf("got %+v", s.Span)
	}
	large, small := s.planned.Processes[0].Segments, s.planned.Processes[1].Segments
	if len(large) != 1 || len(large[0].Logs) < 170 || small[0].Checkpoint != 1 || len(small) > 5 {
		t.Errorf("the window has %d segments of the large process, and %d of the small one, from %d", len(large), len(small), small[0].Checkpoint)
	}
	if since := s.planned.Peers.Since; since <= large[0].From || since > s.From {
		t.Errorf("the run-up is from %d to %d, and its peers are said to be known from %d", large[0].From, s.From, since)
	}
	if read := len(s.chunks["us"]); read > 40 { // each of the small one's summaries names two
		t.Errorf("the summaries that were kept name %d chunks", read)
	}
}

func TestAnOverdueProcessIsSpoiledByItsPast(t *testing.T) {
	recordertest.InVirtualTime(t, testAnOverdueProcessIsSpoiledByItsPast)
}

func testAnOverdueProcessIsSpoiledByItsPast(t *testing.T) {
	for name, s := range map[string]*survey{
		"its sender's log is not there": surveyOverdue(t, func(m int64) bool { return m == 0 }, 0),
		"a clock was far out since":     surveyOverdue(t, func(int64) bool { return false }, 80),
	} {
		if s.State == seal.Sealed {
			t.Errorf("the time is sealed, though %s", name)
		}
	}
}
