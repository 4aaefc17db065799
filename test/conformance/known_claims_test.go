//go:build knownissues

package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-any-user-can-prevent-seals in journal/bugs. It needs root, to become the stranger.
func TestKnownIssueAStrangerMakesAHole(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "stranger")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(parent)) })
	must(t, os.Chmod(parent, 0o755))
	d := openHost(t, filepath.Join(parent, "host"))
	c := command(t, "sh", "-c", `echo >"$0"; true`, filepath.Join(d.Path(), abi.UnrecordedFile))
	c.Dir, c.SysProcAttr = parent, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 61404, Gid: 61404}}
	run(t, c).expect(t, 0)
	if sighted(t, d) {
		t.Error("a user who runs no service made a hole")
	}
}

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
