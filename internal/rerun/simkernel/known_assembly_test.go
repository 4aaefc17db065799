//go:build knownissues

package simkernel

import "testing"

// N-rerun-spins-in-assembly: live, a slice had two preemption checks, of 0.6 ms each. In the rerun, the runtime has yet to see that goroutine take so long.
func TestKnownIssueASliceInAssemblyIsAsShortInARerunAsLive(t *testing.T) {
	p, last := hashing(t)
	if checks := p.checksAfter(&last); checks > 64 {
		t.Errorf("a slice of the rerun has %d checks", checks)
	}
}
