package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

const minute = 60_000_000 // µs

// newLoggingBench is a bench whose process is exact, and whose next checkpoint is due at time 0.
func newLoggingBench(t *testing.T) bench {
	b := newBench(t)
	reserve(t, ringBytes, abi.MinRingSize)
	b.begun, b.log.size, b.log.allocated, b.setup.Inexact = true, abi.MinRingSize, abi.MinRingSize, kernel.Addr(&ring().Far.Seq)
	host().Epoch = minute
	return b
}

func TestAFallbackEndsAHoleUnlessMessagesMayStillBeLost(t *testing.T) {
	for name, c := range map[string]struct {
		change func(bench)
		ends   bool
	}{
		"on all cores":              {func(bench) {}, true},
		"a checkpoint can do it":    {func(b bench) { b.outgrown = false }, false},
		"its checkpoint is put off": {func(b bench) { b.outgrown, ring().Delayed = false, abi.Untracked }, true},
		"the ring is still full":    {func(b bench) { b.log.head = abi.MinRingSize / 4 * 3 }, false},
		"after a far tag":           {func(bench) { ring().Wary = 2 * minute }, false},
		"with io_uring":             {func(b bench) { b.fallback.unseen = true }, false},
		"recording is turned off":   {func(b bench) { b.fallback.ordered = abi.Off }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newLoggingBench(t)
			b.outgrown = true
			b.lose(&kernel.Text{})
			c.change(b)
			if b.keepFallback(minute); b.log.lost == c.ends || b.log.messages != c.ends {
				t.Errorf("lost is %v, and messages is %v", b.log.lost, b.log.messages)
			}
		})
	}
}
