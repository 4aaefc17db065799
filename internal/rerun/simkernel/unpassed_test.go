package simkernel

import (
	"testing"

	"golang.org/x/net/http2/hpack"

	"reprise.dev/reprise/internal/rerun/httpwire"
)

// The proxy fails a client's calls at 200, 300 and 400 ms, and passes those at 100 and 500 ms.
func TestAProxysOutageIsRepeatedOnlyIfTheChangeCannotHavePreventedIt(t *testing.T) {
	for name, c := range map[string]struct {
		change, call        int64
		isServerDown, fails bool
	}{
		"one that began before the change": {250, 350, false, true},
		"a call after its end":             {250, 450, false, false},
		"one that began after the change":  {150, 350, false, false},
		"the same, of a server that died":  {150, 350, true, true},
	} {
		client, x := &process{world: new(World)}, new(proxy)
		client.world.changedAt = c.change * ms
		x.sentBy = map[*process][]sentCall{}
		for _, at := range []int64{100, 200, 300, 400, 500} {
			call := sentCall{time: at * ms}
			if 200 <= at && at <= 400 {
				sent := &timedFrame{Frame: httpwire.Frame{Fields: []hpack.HeaderField{{Name: ":path", Value: "/Bank/Pay"}}}, time: call.time}
				call.unpassed = &unpassedCall{sent: sent, heard: make([]timedFrame, 1)}
				x.failed = append(x.failed, call.unpassed)
			}
			x.sentBy[client] = append(x.sentBy[client], call)
		}
		if fails := x.failureAt(client, "/Bank", c.call*ms, c.isServerDown) != nil; fails != c.fails {
			t.Errorf("%s: that the call fails is %v", name, fails)
		}
	}
}
