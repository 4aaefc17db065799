package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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

func TestAnIndexThatCannotBeWrittenStopsTheDiskAndLosesNothing(t *testing.T) {
	syncs := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	for _, c := range []struct {
		file  string
		kinds []errorfs.OpKind
	}{
		{"MANIFEST", syncs}, {".sst", syncs}, {"index", syncs},
		{"MANIFEST", []errorfs.OpKind{errorfs.OpFileWrite}}, {".sst", []errorfs.OpKind{errorfs.OpFileWrite}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var failing atomic.Bool
			fsys := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && slices.Contains(c.kinds, op.Kind) && strings.Contains(op.Path, c.file) {
					return syscall.EIO
				}
				return nil
			}))
			log := slog.New(slog.DiscardHandler)
			d, expired, kept := must.Get(Open(fsys, "disk", log)), packtest.Item("", 0, 10), packtest.Item("", 0, 10)
			must.Do(t, d.Put(expired, kept))
			number, _ := d.packs.Writing()
			failing.Store(true)
			if err := d.Drop(number, []*api.Label{expired.Label}); !errors.Is(err, syscall.EIO) || !errors.Is(d.Err(), syscall.EIO) {
				t.Errorf("dropping a pack gave %v, and the disk's error is %v", err, d.Err())
			}
			if d.Put(packtest.Item("", 0, 10)) == nil {
				t.Error("it still acknowledges items")
			}
			_ = d.Close()
			if _, err := Open(fsys, "disk", log); !errors.Is(err, syscall.EIO) {
				t.Fatalf("opening it while it fails gave %v", err)
			}
			failing.Store(false)
			d = must.Get(Open(fsys, "disk", log))
			must.Get(d.Get(api.ID(kept.Label.Id)))
			must.Do(t, d.Close())
		})
	}
}

func TestClientsCannotTakeTheRoomThatDeletingNeeds(t *testing.T) {
	d := must.Get(Open(&fillingFS{vfs.NewMem(), 150}, "disk", slog.New(slog.DiscardHandler)))
	if urgent, vital := d.PutUrgent(packtest.Item("", 0, 1)), d.PutVital(packtest.Item("", 0, 1)); !errors.Is(urgent, ErrFull) || vital != nil {
		t.Errorf("a client's item gave %v, and a vital one %v", urgent, vital)
	}
	must.Do(t, d.Close())
}

func TestTheOverflowOutlastsAPowerFailure(t *testing.T) {
	memory, log := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	d, entry := must.Get(Open(&fillingFS{memory, 20}, "disk", log)), packtest.Item("audit", 5, 0)
	must.Do(t, d.PutOrOverflow(entry))
	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	must.Do(t, d.Close())

	d = must.Get(Open(crashed, "disk", log))
	must.Do(t, d.DrainOverflow())
	must.Get(d.Get(api.ID(entry.Label.Id)))
	must.Do(t, d.Close())
}

func TestADiskWhoseFolderIsDeletedStops(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "disk")
	d := must.Get(Open(vfs.Default, folder, slog.New(slog.DiscardHandler)))
	must.Do(t, d.Put(packtest.Item("", 0, 10)))
	must.Do(t, os.Rename(folder, folder+"-gone")) // unlike a deletion, this cannot race with the index's own work
	if err := d.flushIndex(); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("a flush gave %v", err)
	}
	if d.Put(packtest.Item("", 0, 10)) == nil {
		t.Error("it still acknowledges items")
	}
	_ = d.Close()
}
