//go:build knownissues

package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-rerun-misses-a-short-stall: the burst has one step fewer than live, so it is over before the stall, and its next timer is 5 ms early.
func TestKnownIssueABurstOfOtherStepsMissesItsStall(t *testing.T) {
	p, woke, resumed := stalledOnce(t)
	p.pass(&abi.Record{Kind: abi.Clock, Op: abi.OpClock, Seq: p.seq, Time: woke.Time + 10, Mono: woke.Mono + 10})
	const sleep = 20 * ms
	if due := p.dueFor(question(abi.OpWait, sleep*1000, "")); due < resumed.Time+sleep && !p.world.assumes("") {
		t.Errorf("its sleep ends %d µs sooner than live, and nothing is assumed", resumed.Time+sleep-due)
	}
}
