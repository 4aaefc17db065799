//go:build reprise

package runtime

import "reprise.dev/reprise/internal/shim/overload"

// repriseNeed says whether the process's load calls for offloading. It is in Go's memory, so a rerun decides as a live process would.
var repriseNeed overload.Need

// repriseWorthOffloading reports whether gp computes while another goroutine waits, in a process that needs more cores.
func repriseWorthOffloading(gp *g) bool {
	gauge := &gp.repriseGauge
	if gauge.handling && gauge.computes() && repriseOthersWait(gp.m.p.ptr()) {
		repriseNeed.Delayed(repriseNow)
	}
	if gauge.turns == 0 || !repriseNeed.Offloads(repriseNow) {
		gp.repriseOffloading.quiet = 0
		return false
	}
	return repriseStaysQuiet(gp) && repriseOthersWait(gp.m.p.ptr())
}

// repriseQuiet is the fewest checks in a row with no gate that show a goroutine to be worth offloading.
const repriseQuiet, repriseMaxBackoff = 4, 8

// repriseStaysQuiet counts one preemption check, and reports whether gp has passed no gate for enough of them.
func repriseStaysQuiet(gp *g) bool {
	own := &gp.repriseOffloading
	if gp.repriseGate != repriseArmed {
		gp.repriseGate, own.quiet = repriseArmed, 0
	}
	own.quiet = min(own.quiet+1, repriseQuiet<<repriseMaxBackoff+1)
	return own.quiet > repriseQuiet<<own.backoff
}

func repriseOthersWait(pp *p) bool {
	return !runqempty(pp) || !sched.runq.empty() || !repriseBack.queue.empty() || gcBlackenEnabled != 0
}
