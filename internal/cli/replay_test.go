package cli

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/replay/replaytest"
)

func TestThisMachinesLimitIsNotBlamedOnTheWindow(t *testing.T) {
	reprise := replaytest.Relay(t).Command
	binary, w := filepath.Join(t.TempDir(), "reserve"), filepath.Join(t.TempDir(), "window")
	for _, line := range [][]string{{"build", "-level=exact", "-o", binary, "./testdata/reserve"}, {"record", "-o", w, "--", binary}, {"replay", w}} {
		if out, err := reprise(line...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v: %s", line, err, out)
		}
	}
	// The first refuses the restore, and the second only the later allocation.
	for _, limit := range []string{"-d 917504", "-d 6291456"} {
		cmd := exec.Command("sh", "-c", "ulimit "+limit+` && exec "$0" replay "$1"`, reprise().Path, w)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != exitError || !strings.Contains(string(out), "this machine refused") {
			t.Errorf("under ulimit %s it exits %d: %s", limit, cmd.ProcessState.ExitCode(), out)
		}
	}
}
