package disk

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

// Another program takes the last of the disk between the index's table and its manifest, and then frees it.
func TestTheIndexOutlastsAFullDisk(t *testing.T) {
	var full atomic.Bool
	fsys := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && full.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}))
	d, it := must.Get(Open(fsys, "disk", slog.New(slog.DiscardHandler))), packtest.Item("", 0, 10)
	must.Do(t, d.Put(it))
	full.Store(true)
	must.Do(t, d.index.Flush())
	if full.Load() {
		t.Error("the disk was never found full")
	}
	must.Get(d.Get(api.ID(it.Label.Id)))
	must.Do(t, d.Close())
}
