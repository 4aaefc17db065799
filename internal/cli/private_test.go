package cli

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/disk"
)

func TestOtherUsersCannotLockOrReadADataFolder(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	n := node{dir: t.TempDir()}
	must.Do(t, n.run(&app{stderr: io.Discard}, "recorder", "r", func(log *slog.Logger, ready func()) error {
		d := must.Get(disk.Open(vfs.Default, n.dir, log))
		ready()
		return d.Close()
	}))
	for _, name := range []string{"lock", "index", "overflow", "packs"} {
		if mode := must.Get(os.Stat(filepath.Join(n.dir, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}
