package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
)

func TestNoTwoRecordedProcessesDrawTheSameNumbers(t *testing.T) {
	reprise, binary := replaytest.Relay(t).Command, filepath.Join(t.TempDir(), "draw")
	must.Do(t, reprise("build", "-level=exact", "-o", binary, "./testdata/draw").Run())
	seen := map[string]bool{}
	for range 2 {
		out := must.Get(reprise("record", "-o", filepath.Join(t.TempDir(), "window"), "--", binary).Output())
		for i, number := range strings.Split(string(out), "\n")[:6] {
			if seen[number] {
				t.Errorf("line %d, %s, was drawn before", i+1, number)
			}
			seen[number] = true
		}
	}
}

func TestRecordLetsABusyCommandTakeAllCoresAsAFleetDoes(t *testing.T) {
	got := must.Get(recordCommand(new(app)).Flags().GetDuration("outgrow-after"))
	if want := config.DefaultRecording().OutgrowAfter; got != want || got <= 0 {
		t.Errorf("--outgrow-after is %v by default, and %v in a fleet", got, want)
	}
}
