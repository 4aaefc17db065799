//go:build knownissues

package overload

import "testing"

// K17: a burst of short requests is not told from overload until it has lasted for the operator's patience.
func TestKnownIssueShortRequestsQueueBeforeTheSwitch(t *testing.T) {
	p := newProcess()
	p.run(light)
	if p.run(lasting(swamped, 50*ms)); p.Spread == 0 {
		t.Error("requests have waited for 10 ms each, for 50 ms")
	}
}
