//go:build knownissues

package hostdir

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// N-allocator-serves-any-request. No image is larger than its process, but this agent can see no cgroup.
func TestKnownIssueTheAgentAllocatesMoreThanItsCallerCouldNeed(t *testing.T) {
	t.Chdir(t.TempDir())
	defer must.Get(Open("host", Config{Name: "a", Allocates: true, root: t.TempDir()})).Close()
	size := 4 * kernel.LargestResident()
	var a abi.Allocation
	a.Add(0, uint64(size))
	if taken := allocatedAfter(t, createFile(t, "host", processesFolder, "image"), a); taken >= size {
		t.Errorf("it allocated %d MB, which is four times its caller's size", taken>>20)
	}
}
