package cli

import (
	"io"
	"strings"
	"testing"
)

func TestBadUsageExits2(t *testing.T) {
	for _, line := range []string{"nosuch", "fault", "fault claer", "fault apply", "events", "pull -o w", "check --nosuch w"} {
		if code := Main(strings.Fields(line), io.Discard, io.Discard); code != exitUsage {
			t.Errorf("reprise %s exits %d", line, code)
		}
	}
}
