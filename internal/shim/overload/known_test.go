//go:build knownissues

package overload

import "testing"

// K17: a short queue of short requests is not told from a burst until it has lasted for the setting outgrow_after.
func TestKnownIssueShortRequestsQueueBeforeTheSwitch(t *testing.T) {
	p := newProcess()
	p.run(light)
	if p.run(load{lasts: 50 * ms, cpu: 99, waiting: 60, reads: 20_000}); p.Spread == 0 {
		t.Error("requests have waited for 3 ms each, for 50 ms")
	}
}

// O32-starved-service-stays-on-one-core: a queue on a starved thread is not taken to be the process's own.
func TestKnownIssueAStarvedServiceStaysOnOneCore(t *testing.T) {
	p := newProcess()
	p.run(light)
	if p.run(load{lasts: 5 * second, cpu: 50, waiting: 200, reads: 5000}); p.Spread == 0 {
		t.Error("requests have waited for 40 ms each, for 5 s")
	}
}
