package fleet

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

// An opened window has at first only the segment of the traced event, and the other request began in the one before.
func TestATraceDoubtsTheSameCallsWhereACheckpointDividesAnotherRequest(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12, "outgrow_after: 0s")
	f.pull(next(2 * blur))
	var s story
	var followers []mention
	f.eventually("a story's message reaches a process whose checkpoint divides that story", func() bool {
		var shipments []string
		began := time.Now()
		for time.Since(began) < epoch {
			shipments = append(shipments, f.collide().Shipment)
		}
		s = story{fleet: f, whole: f.pull(span{From: began.Add(-blur), To: time.Now().Add(epoch)})}
		checkpoints := list[mention](f, f.ok("events", s.whole.path, "--kind", "checkpoint"))
		for _, shipment := range shipments {
			mentions := list[mention](f, f.ok("find", s.whole.path, shipment))
			for _, m := range mentions {
				first := mentions[slices.IndexFunc(mentions, func(other mention) bool { return other.Process == m.Process })]
				divides := func(c mention) bool {
					return c.Process == m.Process && c.Time.After(first.Time) && c.Time.Before(m.Time)
				}
				if m.Kind == "deliver" && slices.ContainsFunc(checkpoints, divides) {
					followers = append(followers, m)
				}
			}
		}
		return len(followers) > 0
	})
	s = s.pulledAgain()
	for _, m := range followers[:min(len(followers), 6)] {
		got, want := f.answers("trace", f.open(s.whole.span, m.ID), m.ID), f.answers("trace", s.whole.path, m.ID)
		if !reflect.DeepEqual(got, want) {
			t.Errorf("the trace of %s on an opened window doubts\n%v\nand on the pulled one\n%v", m.ID, got[0]["uncertain"], want[0]["uncertain"])
		}
	}
}
