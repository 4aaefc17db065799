package cli

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAWallClockTimeIsRefusedWhileTheFleetsIsFarOff(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.WallSkew = -time.Hour
	f.StartAll()
	must.Eventually(t, "the fleet's time", func() error { _, err := f.DialPrivileged().Cluster("us").Now(t.Context()); return err })
	at := time.Now().UTC().Truncate(time.Second)
	rough, exact := at.Format(time.RFC3339), at.Add(time.Microsecond).Format(time.RFC3339Nano)
	for _, c := range []struct {
		args          string
		refused, told bool
	}{
		{"pull --wait 0s -o $W --around " + exact, true, true},
		{"history text -o $W --around " + rough, true, true},
		{"pull -o $W --from " + rough + " --to " + rough, true, true},
		{"pin add incident --from " + rough + " --to " + rough, true, true},
		{"pull -o $W --from " + rough + " --to " + exact, false, true},
		{"pull --wait 0s -o $W --fleet-time --around " + rough, false, false},
	} {
		var stdout, stderr bytes.Buffer
		code := Main(append(strings.Fields(strings.ReplaceAll(c.args, "$W", t.TempDir())), "--config", f.Path), &stdout, &stderr)
		said := stderr.String()
		if refused := code == 1 && strings.Contains(said, "add only --fleet-time"); refused != c.refused || strings.Contains(said, "behind the wall clock") != c.told {
			t.Errorf("%s exits %d: %s", c.args, code, said)
		}
	}
}
