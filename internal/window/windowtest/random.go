package windowtest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// RandomPlan has eight processes exchange messages for three epochs. So many of 256 runs were never cached.
func RandomPlan(t *testing.T, dice *rand.Rand, uncached byte) *window.Manifest {
	b := New(t)
	var all []*Process
	for i := range 8 {
		all = append(all, b.Born(fmt.Sprint("p", i)))
	}
	for epoch := range int64(3) {
		for _, p := range all {
			p.Checkpoint(1 + epoch)
		}
		for range 10 {
			pair := dice.Perm(len(all))
			all[pair[0]].Write(all[pair[1]], "parcel").Read()
		}
		b.Flush()
	}
	summaries, whole := b.Summaries(), b.Window()
	for _, s := range summaries {
		for _, r := range s.Reports {
			for i, run := range r.Runs {
				if name := format.Sum(fmt.Append(nil, r.ID, run.First)); name[0] >= uncached {
					r.Runs[i].Frame = name
				}
			}
		}
	}
	return window.Plan(summaries, window.Span{From: whole.From, To: whole.To})
}
