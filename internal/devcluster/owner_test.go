package devcluster

import (
	"os/exec"
	"strconv"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAStandInStopsWhenItsOwnerIsKilled(t *testing.T) {
	owner := exec.CommandContext(t.Context(), "sleep", "600")
	check(owner.Start())
	t.Setenv(EnvOwner, strconv.Itoa(owner.Process.Pid))
	d := Dir(t.TempDir())
	check(up(t, d, sample, Options{}))
	if !node(d, "booking-1").Running {
		t.Fatal("the stand-in stopped while its owner was running")
	}
	check(owner.Process.Kill())
	_ = owner.Wait() // it reports the signal
	for _, n := range must.Get(d.Nodes()) {
		eventually(t, n.Name+" ends", func() bool { return gone(n.Pid) })
	}
}
