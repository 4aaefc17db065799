package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// An agent that cannot read a ring ends its log with a hole, though others have read writes from
// beyond that. Their runs are spoiled from the hole on, and not from their start, which was sealed.
func TestReadsFromAHoleSpoilNothingBeforeIt(t *testing.T) {
	born := func(id format.ProcessID, run format.Run) format.Report {
		run.First, run.Segment, run.From = 1, 1, 10
		return format.Report{
			Process: format.Process{ID: id}, Next: run.Last + 1, Images: []format.Image{{Seq: 1}},
			Runs: []format.Run{{From: 10, To: 10}, run},
		}
	}
	for _, write := range []uint64{3, 4, 9} { // the numbers of the Hole, of the Exit, and a later one
		reader := born(2, format.Run{Last: 5, To: 90, Heard: []format.Heard{{Sender: 1, Highest: write, FirstNeeded: 2, LastNeeded: write}}})
		hole := &format.Hole{First: 3, Last: 3, From: 51, To: 100, Cause: "its ring was damaged"}
		ended := format.Report{Process: format.Process{ID: 1}, Next: 5, Exited: true, Runs: []format.Run{{First: 3, Last: 4, From: 51, To: 100, Hole: hole}}}
		spans := seal.Judge(seal.Evidence{
			RunUp: 1000,
			Manifests: []seal.Manifest{{
				Roster: roster.Roster{Through: 100, Members: []roster.Member{{Host: "a"}, {Host: "b"}}},
				Stored: map[string]int64{"a": 100, "b": 100},
			}},
			Summaries: []*format.Summary{
				{Host: "a", Time: 50, Reports: []format.Report{born(1, format.Run{Last: 2, To: 20})}},
				{Host: "a", Since: 50, Time: 100, Reports: []format.Report{ended}},
				{Host: "b", Time: 100, Reports: []format.Report{reader}},
			},
		}).Spans(1, 100)
		if len(spans) != 2 || spans[0].State != seal.Sealed || spans[0].To != 50 || len(spans[1].Holes) != 2 {
			t.Errorf("write %d: got %+v, want a seal through 50, and then a hole in each", write, spans)
		}
	}
}
