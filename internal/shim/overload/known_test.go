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

// K17: these loads are from a trace of a gRPC server that was sent 30,000 calls a second on 16 connections. Its goroutines soon stop
// piling up, though its callers wait ever longer. The step may come at any point in a period.
func TestKnownIssueAFloodShowsOnlyBrieflyInTheRunQueue(t *testing.T) {
	for offset := int64(0); offset < period; offset += ms {
		p := newProcess()
		p.run(lasting(light, second+offset))
		p.run(load{lasts: 21 * ms, cpu: 99, waiting: 2, draining: -6200, reads: 3700})
		p.run(load{lasts: 20 * ms, cpu: 99, waiting: 132, draining: -4600, reads: 1000})
		p.run(load{lasts: 20 * ms, cpu: 99, waiting: 160, reads: 800})
		p.run(load{lasts: 60 * ms, cpu: 99, waiting: 35, reads: 450})
		if p.Spread != SlowQueue {
			t.Errorf("a step %d ms into a period: after 121 ms the verdict is %q", offset/ms, p.Spread)
		}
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
