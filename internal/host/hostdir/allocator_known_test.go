//go:build knownissues

package hostdir

import (
	"fmt"
	"net"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestKnownIssueAServiceWhoseCgroupIsUnseenExceedsItsAllowance(t *testing.T) {
	p := openPod(t)
	p.enter("/../pod")
	for i := range 2 {
		if !p.take(p.create(fmt.Sprint(i))) {
			return
		}
	}
	t.Errorf("a service with a limit of %d bytes had over 256 MiB allocated", podLimit)
}

func TestKnownIssueIdleCallersHoldUpANeighboursAllocation(t *testing.T) {
	p := openPod(t)
	var idle []*net.UnixConn
	for range allocatorWorkers {
		idle = append(idle, dialAllocator(t))
	}
	allocatedAfter(t, int(p.create("image").Fd()), abi.Allocation{Count: 1, Spans: [256]abi.Span{{End: 4096}}})
	for _, conn := range idle {
		if _, err := conn.Write([]byte{0}); err != nil {
			t.Fatal("the request was answered only after an idle caller had timed out")
		}
	}
}
