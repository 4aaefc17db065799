package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// The write is stored before the horizon, its host left after the horizon, and the read is later still.
func TestALateReadFromAHostThatLeftAsksForEarlierEvidence(t *testing.T) {
	for _, read := range []int64{800, 2 * runUp} {
		// Event 5 is stored. The log ends before event 50, so a read of that must never be sealed.
		for write, want := range map[uint64]seal.State{5: seal.Sealed, 50: seal.Broken} {
			f, sender := newFleet("a", "b"), born(8, "b", 10, 20)
			f.say("a", 1, 100)
			f.say("a", 100, read+100, born(7, "a", read+10, read+90, format.Heard{Sender: 8, Highest: write}))
			f.say("b", 1, 100, sender)
			f.say("b", 100, 750, format.Report{Process: sender.Process, Next: 10})
			f.say("b", 750, 760, format.Report{Process: sender.Process, Next: 10, Exited: true})
			f.Roster = f.Roster.Remove("b", 760, true).Close(read + 200)
			judge := func(horizon int64) *seal.Verdict {
				return seal.Judge(seal.Evidence{
					Manifests: []seal.Manifest{f.Manifest}, Horizon: horizon, RunUp: runUp,
					Summaries: slices.DeleteFunc(slices.Clone(f.summaries), func(s *format.Summary) bool { return s.Time < horizon }),
				})
			}
			from, to := read+20, read+80
			if span := judge(0).Span(from, to); span.State != want {
				t.Errorf("write %d, read at %d: got %+v, want it %v", write, read, span, want)
			}
			v := judge(700)
			if span := v.Span(from, to); span.State == seal.Sealed || span.State != want && !v.WantsEarlier(from, to) {
				t.Errorf("write %d, read at %d, from a late horizon: got %+v, and WantsEarlier is %v", write, read, span, v.WantsEarlier(from, to))
			}
		}
	}
}
