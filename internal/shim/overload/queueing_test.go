package overload

import "testing"

func TestOnlyLongWaitsInALongQueueAreABacklog(t *testing.T) {
	for name, c := range map[string]struct {
		waiting, sockets int64
		reads, messages  int64 // a second
		backlogged       bool
	}{
		"light":                           {1, 4, 100, 100, false},
		"flat out, and keeping up":        {200, 200, 20_000, 20_000, false},
		"the same, on one connection":     {100, 1, 200, 20_000, false},
		"a batch, with no input":          {200, 1, 0, 0, false},
		"a few workers, and a heartbeat":  {4, 1, 2, 0, false},
		"short requests that pile up":     {2000, 4, 20_000, 0, true},
		"the same, in their connections":  {26, 16, 40, 5000, true},
		"computing requests that pile up": {20, 1, 10, 10, true},
		"many clients that seldom call":   {10, 5000, 1000, 1000, false},
	} {
		var b Backlog
		var reads int64
		for now := int64(ms); now <= 10*second; now += ms {
			for ; reads < now*c.reads/second; reads++ {
				b.Read(int32(reads % c.sockets))
			}
			for range now*c.messages/second - (now-ms)*c.messages/second {
				b.Delivered()
			}
			b.Look(now, c.waiting)
		}
		if c.backlogged && b.Time != 10*second || !c.backlogged && b.Time != 0 || b.Inputs != 10*max(c.reads, c.messages) {
			t.Errorf("%s: backlogged for %d µs, with %d inputs", name, b.Time, b.Inputs)
		}
	}
}
