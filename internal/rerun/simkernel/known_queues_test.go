//go:build knownissues

package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// QS10-proxy-refuses-instead-of-queueing
func TestKnownIssueAProxyMayRefuseARequestTooMany(t *testing.T) {
	arrivals := 0
	for _, alternative := range []bool{false, true} {
		w, ps := changed(lifeOf("a", "h"))
		w.Alternative = alternative
		q, client := &queue{shown: 1}, &talk{socket: &socket{owner: ps[0]}, with: new(outsider)}
		var first, second ticket
		q.occupy(&first)
		q.admit(&second, client, &abi.Record{Time: 10}, func(int64) { arrivals++ })
		first.release(20)
	}
	if arrivals == 2 {
		t.Error("a request beyond what the proxy was seen to allow arrives in the rerun and in its control")
	}
}
