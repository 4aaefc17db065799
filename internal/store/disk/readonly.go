package disk

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes as it opens, and panics if it cannot. Yet a disk that another program has filled must still serve
// pulls. It is then opened READ-ONLY: the index's files are read where they are, and what Pebble writes stays in memory.
//
// Invariant: a read-only disk changes no pack. So closing it is a crash of the index alone, which the packs make good.

// ErrHasRoom is the Err of a disk that was opened read-only, and should now be opened again.
var ErrHasRoom = errors.New("the disk has room again")

// ErrReadOnly is the ErrFull of such a disk.
var ErrReadOnly error = readOnlyError{}

type readOnlyError struct{}

func (readOnlyError) Error() string {
	return "the disk was full when the recorder started, so it can neither store nor delete; enlarge it, or remove other files from it"
}

func (readOnlyError) Is(target error) bool { return target == ErrFull }

// awaitReopening puts a read-only disk out of service once it has room to spare, unless it is closed first.
func (d *Disk) awaitReopening() {
	for !d.closing.Load() {
		if time.Sleep(time.Second); d.spareBeyond(reserve/8) >= 0 {
			d.fail(ErrHasRoom)
			return
		}
	}
}

// An overlay is a file system in memory, that begins with the files of one folder of another.
type overlay struct {
	*vfs.MemFS
	under vfs.FS
	kept  sync.Map // the paths that are still read from there; each has an empty file in memory
}

func newOverlay(under vfs.FS, folder string) (*overlay, error) {
	o := &overlay{MemFS: vfs.NewMem(), under: under}
	names, err := under.List(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := o.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	for _, name := range names {
		path := o.PathJoin(folder, name)
		file, err := o.MemFS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		o.kept.Store(path, nil)
		_ = file.Close() // it is in memory
	}
	return o, nil
}

func (o *overlay) holder(path string) vfs.FS {
	if _, kept := o.kept.Load(path); kept {
		return o.under
	}
	return o.MemFS
}

func (o *overlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return o.holder(path).Open(path, options...)
}

func (o *overlay) Stat(path string) (vfs.FileInfo, error) { return o.holder(path).Stat(path) }

func (o *overlay) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	o.kept.Delete(path)
	return o.MemFS.Create(path, category)
}

func (o *overlay) Remove(path string) error {
	o.kept.Delete(path)
	return o.MemFS.Remove(path)
}

// Rename is only for files that Pebble has just made.
func (o *overlay) Rename(from, to string) error {
	o.kept.Delete(to)
	return o.MemFS.Rename(from, to)
}
