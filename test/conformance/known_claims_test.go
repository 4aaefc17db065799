//go:build knownissues

package conformance

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-helper-of-root-exits-slowly in journal/bugs. It needs root.
func TestKnownIssueRootsHelperThatCannotChangeItsUserExitsSlowly(t *testing.T) {
	c := command(t, plain.shimmed.path(t), "closer")
	c.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(abi.PathKey([]byte(t.TempDir()))), 1)}
	forbid(t, unix.SYS_SETRESUID, unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))
	defer startUntilEnded(t, c)()
	if strings.Contains(read(t, fmt.Sprint("/proc/", c.Process.Pid, "/maps")), "[aio]") {
		t.Error("it has an asynchronous poll, which its exit must wait for")
	}
}
