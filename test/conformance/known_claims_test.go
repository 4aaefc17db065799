//go:build knownissues

package conformance

import (
	"bufio"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-graceful-restart in journal/bugs.
func TestKnownIssueASuccessorStartedThroughAShellIsLeftOut(t *testing.T) {
	handOver(t, 2*time.Second, "THROUGH_SHELL=1")
}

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

// K3 in journal/bugs.
func TestKnownIssueAnUnrecordedServiceThatClosesItsDescriptorsIsLeftOut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	must(t, openHost(t, path).Close())
	must(t, os.Chmod(path, 0o777)) // no service trusts such a folder
	c := command(t, plain.shimmed.path(t), "closer")
	c.Env = []string{abi.EnvHost + "=" + path}
	end, err := c.StdinPipe()
	must(t, err)
	out, err := c.StdoutPipe()
	must(t, err)
	must(t, c.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	d := openHost(t, path)
	sighted(t, d) // for its start
	if !sighted(t, d) {
		t.Error("the service is running, and is not a hole")
	}
	must(t, end.Close())
	_ = c.Wait() // Go's runtime may die for want of the descriptors that were closed
}
