package seal_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// Each second, a verdict on the last few seconds takes the findings of the one before. Where it asks for more, the full one does.
func TestAnIncrementalVerdictSealsOnlyWhatAFullOneDoes(t *testing.T) {
	var turns, incremental, sealed atomic.Int64
	eachStorm(t, []uint64{0}, func(s *storm) error {
		weather := weather(s.IntN(3))
		s.busy = weather == harsh
		var carry *seal.Carry
		for s.now < 100*second {
			for range second / tick {
				s.step(weather)
			}
			through, next := s.now-4*second, seal.Judge(s.evidence(0))
			if carry != nil && through > 2*epoch {
				e := s.evidence(carry.Through - seal.Margin)
				e.Carry = carry
				v := seal.Judge(e)
				for _, span := range v.Spans(carry.Through+1, s.now) {
					if span.State != seal.Sealed {
						continue
					}
					if full := next.Span(span.From, span.To); full.State != seal.Sealed {
						return fmt.Errorf("at %d it seals %+v", s.now, full)
					}
					sealed.Add(1)
				}
				if turns.Add(1); !v.WantsEarlier(carry.Through+1, through) {
					incremental.Add(1)
					next = v
				}
			}
			carry = next.Carry(through)
		}
		return nil
	})
	if t.Logf("%d of %d turns were incremental", incremental.Load(), turns.Load()); 2*incremental.Load() < turns.Load() || 4*sealed.Load() < turns.Load() {
		t.Errorf("only %d sealed anything", sealed.Load())
	}
}
