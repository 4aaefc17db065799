package stores

import "testing"

// Every request from another continent once passed for a slow one, so none could be moved.
func TestAFarClientIsNotTakenForASlowServer(t *testing.T) {
	const ms = 1000
	sample := func(cluster string, sent, took int64) *Sample {
		return &Sample{Statement: "SELECT", Cluster: cluster, Sent: sent * ms, Ended: (sent + took) * ms, Answered: true}
	}
	far, stalled, alone, near := sample("ap", 1000, 160), sample("ap", 3000, 450), sample("eu", 5000, 160), sample("us", 7000, 160)
	h := HealthOf([]*Sample{sample("us", 0, 1), sample("ap", 500, 150), far, stalled, alone, near})
	for s, wasSlow := range map[*Sample]bool{far: false, stalled: true, alone: true, near: true} {
		if why := h.Doubt(s, 9000*ms, true); (why != "") != wasSlow {
			t.Errorf("a request from %s that took %d µs is moved, and the doubt is %q", s.Cluster, s.took(), why)
		}
	}
}
