package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestARingBurstsOnlyWhileItsAgentAllowsIt(t *testing.T) {
	l := &newBench(t).log
	l.size, l.burst, l.head, l.mono = 4*abi.MinRingSize, 3*abi.MinRingSize, abi.MinRingSize, 100
	host().BurstUntil = 101
	if l.free() != 0 || !l.mayBurst(l.burst) || l.mayBurst(l.burst+1) {
		t.Error("a burst must be able to fill the ring, and no more")
	}
	l.mono++
	if l.mayBurst(1) {
		t.Error("a burst outlasted its agent")
	}
}
