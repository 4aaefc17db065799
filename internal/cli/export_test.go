package cli

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
)

// A pipe stands in for a device, which only root could make. /dev/stdout is a link.
func TestExportReplacesOnlyAFile(t *testing.T) {
	w := replaytest.Relay(t)
	for kind, c := range map[string]struct {
		create func(path string) error
		code   int
	}{
		"file": {func(path string) error { return os.WriteFile(path, nil, 0o600) }, exitDone},
		"pipe": {func(path string) error { return syscall.Mkfifo(path, 0o600) }, exitUsage},
		"link": {func(path string) error { return os.Symlink(os.DevNull, path) }, exitUsage},
	} {
		path := filepath.Join(t.TempDir(), kind)
		must.Do(t, c.create(path))
		was := must.Get(os.Lstat(path)).Mode().Type()
		code := Main([]string{"export", w.Dir(), "--format", "perfetto", "-o", path}, io.Discard, io.Discard)
		if is := must.Get(os.Lstat(path)).Mode().Type(); code != c.code || is != was {
			t.Errorf("over a %s it exits %d, and leaves %v where %v was", kind, code, is, was)
		}
	}
}
