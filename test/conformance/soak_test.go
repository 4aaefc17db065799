package conformance

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var rounds = flag.Int("rounds", 20, "how many rounds TestSoak runs")

// A round is a fresh recording of one racy program, and its replay. Epochs are short, so that
// memory is compared often, and rounds run side by side, so that the machine is busy.
func TestSoak(t *testing.T) {
	t.Parallel()
	racy := slices.DeleteFunc(slices.Clone(programs), func(p program) bool { return !p.racy || !p.mustReplay() })
	for round := range *rounds {
		p := racy[round%len(racy)]
		t.Run(fmt.Sprint(p.name, "-", round), func(t *testing.T) {
			t.Parallel()
			r, w := p.record(t, pace{length: time.Second, epoch: 200 * time.Millisecond}, "")
			r.replays(w, p.roles()...)
		})
	}
}
