package cli

import (
	"io"
	"strings"
	"testing"
)

func TestBadUsageExits2(t *testing.T) {
	for _, line := range []string{"nosuch", "fault", "fault claer", "fault apply", "pin", "pin remvoe a", "events", "pull -o w", "check --nosuch w"} {
		if code := Main(strings.Fields(line), io.Discard, io.Discard); code != exitUsage {
			t.Errorf("reprise %s exits %d", line, code)
		}
	}
}

func TestMistakesSayWhatIsWanted(t *testing.T) {
	t.Setenv("REPRISE_CONFIG", "")
	for line, want := range map[string]string{
		"state w":                  "Usage: reprise state WINDOW EVENT",
		"events w --from 14:30:40": "a date, a time and a zone",
		"doctor --host web-1":      "--config",
	} {
		var said strings.Builder
		if code := Main(strings.Fields(line), io.Discard, &said); code != exitUsage || !strings.Contains(said.String(), want) {
			t.Errorf("reprise %s exits %d, and says %s", line, code, &said)
		}
	}
}
