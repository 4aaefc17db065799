//go:build root

package conformance

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// A stranger makes the same calls as a service that was started as the wrong user.
func TestByDefaultAnyUsersClaimToBeUnrecordedIsBelieved(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "stranger")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(parent)) })
	must(t, os.Chmod(parent, 0o755))
	d := openHost(t, filepath.Join(parent, "host"))
	c := command(t, "sh", "-c", `echo >"$0"; true`, filepath.Join(d.Path(), abi.UnrecordedFile))
	c.Dir, c.SysProcAttr = parent, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 61404, Gid: 61404}}
	run(t, c).expect(t, 0)
	if !sighted(t, d) {
		t.Error("time would be sealed without the process")
	}
}
