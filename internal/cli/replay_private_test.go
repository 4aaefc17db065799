package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay"
)

// A divergence quotes recorded events.
func TestOnlyItsOwnerAndGroupCanReadASavedVerdict(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	file := filepath.Join(t.TempDir(), "verdict")
	must.Get(saving(file, func() (*replay.Verdict, error) { return new(replay.Verdict), nil }))
	if mode := must.Get(os.Stat(file)).Mode(); mode&0o007 != 0 {
		t.Errorf("it has the mode %v", mode)
	}
}
