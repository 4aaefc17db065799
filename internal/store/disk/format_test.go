package disk_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/disk"
)

func TestADiskOfALaterFormatIsRefusedUntouched(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.Mkdir(filepath.Join(dir, "packs"), 0o700))
	for name, text := range map[string]string{"format": "3\n", "0000000000000001.pack": "rpk\x03 and frames of another layout"} {
		must.Do(t, os.WriteFile(filepath.Join(dir, "packs", name), []byte(text), 0o600))
	}
	if _, err := disk.Open(vfs.Default, dir, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Errorf("got %v", err)
	}
	if top, packs := must.Get(os.ReadDir(dir)), must.Get(os.ReadDir(filepath.Join(dir, "packs"))); len(top) != 1 || len(packs) != 2 {
		t.Errorf("the folder now holds %v, and its packs are %v", top, packs)
	}
}
