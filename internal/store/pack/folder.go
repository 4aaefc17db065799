package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/store/api"
)

// ErrSync says that a sync failed. The kernel may have dropped the bytes and would call a second
// sync a success, so the folder takes no more writes until it is opened and scanned again.
var ErrSync = errors.New("the disk failed to sync")

// laterFormat is a file that a release must write in a folder before it stores there what earlier ones cannot read.
// They would take such frames for damage, and in time delete them.
const laterFormat = "format"

// A Place is where a frame is.
type Place struct {
	Pack         uint64
	Offset, Size int64
}

// End is the offset after the frame.
func (p Place) End() int64 { return p.Offset + p.Size }

// A Folder is a set of packs. Append, AppendDelta, Expanded, Sync, Writing and Finish must be called one at a time;
// the other methods may be called at any time.
type Folder struct {
	fs   vfs.FS
	path string

	file     vfs.File // the pack being written, or nil
	number   uint64   // of that pack, or of the last
	size     int64
	failed   error
	bases    map[string]*base // by topic
	expanded int64            // see Expanded
	marked   bool             // it is of deltaFormat
}

// Open opens a folder of packs, making it if need be.
func Open(fsys vfs.FS, path string) (*Folder, error) {
	format, marked := readFormat(fsys, path)
	if marked && format != deltaFormat {
		return nil, fmt.Errorf("a later release of Reprise wrote %s, and this one cannot read it: run that release, or use another folder; nothing was changed", path)
	}
	if err := MakeFolder(fsys, path); err != nil {
		return nil, err
	}
	f := &Folder{fs: fsys, path: path, bases: map[string]*base{}, marked: marked}
	numbers, err := f.Packs()
	if len(numbers) > 0 {
		f.number = slices.Max(numbers)
	}
	return f, err
}

// MakeFolder makes a folder and any missing parents, durably.
func MakeFolder(fsys vfs.FS, path string) error {
	parent := fsys.PathDir(path)
	if _, err := fsys.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := MakeFolder(fsys, parent); err != nil {
			return err
		}
	}
	if err := fsys.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncFolder(fsys, parent)
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(fsys vfs.FS, path string) error {
	dir, err := fsys.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *Folder) name(number uint64) string {
	return f.fs.PathJoin(f.path, fmt.Sprintf("%016x.pack", number))
}

// Packs lists the packs' numbers, oldest first.
func (f *Folder) Packs() ([]uint64, error) {
	names, err := f.fs.List(f.path)
	var numbers []uint64
	for _, name := range names {
		digits, isPack := strings.CutSuffix(name, ".pack")
		if number, err := strconv.ParseUint(digits, 16, 64); isPack && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Size returns the size of a pack's file.
func (f *Folder) Size(number uint64) (int64, error) {
	info, err := f.fs.Stat(f.name(number))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Idle says how long ago a pack was last written.
func (f *Folder) Idle(number uint64) (time.Duration, error) {
	info, err := f.fs.Stat(f.name(number))
	if err != nil {
		return 0, err
	}
	return time.Since(info.ModTime()), nil
}

// Append writes an item, which is not safe until Sync. After a failure to write, as on a full
// disk, the next item goes in the same place.
func (f *Folder) Append(it *api.Item) (Place, error) {
	head, err := frameHead(it)
	if err != nil {
		return Place{}, err
	}
	return f.write(head, it.Body)
}

func (f *Folder) write(head, body []byte) (Place, error) {
	if f.failed != nil {
		return Place{}, f.failed
	}
	if f.file == nil {
		if err := f.begin(); err != nil {
			return Place{}, err
		}
	}
	place := Place{Pack: f.number, Offset: f.size}
	for _, part := range [][]byte{head, body} {
		if _, err := f.file.WriteAt(part, place.End()); err != nil {
			return Place{}, err
		}
		place.Size += int64(len(part))
	}
	f.size = place.End()
	return place, nil
}

// begin starts a pack. Numbers follow the wall clock where they can, so that a folder that was
// rolled back does not use again the numbers that it forgot.
func (f *Folder) begin() error {
	number := max(f.number+1, uint64(max(0, time.Now().UnixMicro())))
	file, err := f.fs.Create(f.name(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.file, f.number, f.size = file, number, 0
	return f.synced(SyncFolder(f.fs, f.path))
}

func (f *Folder) synced(err error) error {
	if err != nil && f.failed == nil {
		f.failed = fmt.Errorf("%w in %s: %w", ErrSync, f.path, err)
	}
	return f.failed
}

// Sync makes all that was appended safe.
func (f *Folder) Sync() error {
	if f.file == nil || f.failed != nil {
		return f.failed
	}
	return f.synced(f.file.SyncData())
}

// Writing returns the number and size of the pack that is being written, or zeros.
func (f *Folder) Writing() (number uint64, size int64) {
	if f.file == nil {
		return 0, 0
	}
	return f.number, f.size
}

// Finish syncs and closes the pack that is being written. The next item begins another.
func (f *Folder) Finish() error {
	if f.file == nil {
		return f.failed
	}
	err := errors.Join(f.Sync(), f.file.Close())
	f.file, f.expanded = nil, 0
	f.ForgetBases()
	return err
}

// Remove deletes a finished pack.
func (f *Folder) Remove(number uint64) error { return f.fs.Remove(f.name(number)) }

// Read returns the item at a place, once its label and its body have passed their checks.
func (f *Folder) Read(p Place) (*api.Item, error) {
	r := f.Reader()
	defer r.Close()
	return r.read(p, true)
}

// A Reader keeps a pack open from one read to the next. It is for one goroutine, and one listing.
type Reader struct {
	folder *Folder
	file   vfs.File // or nil
	number uint64
}

// Reader returns one that must be closed.
func (f *Folder) Reader() *Reader { return &Reader{folder: f} }

// Label returns the label at a place, and does not read the body.
func (r *Reader) Label(p Place) (*api.Label, error) {
	it, err := r.read(p, false)
	return it.GetLabel(), err
}

func (r *Reader) read(p Place, withBody bool) (*api.Item, error) {
	f := r.folder
	if r.file == nil || r.number != p.Pack {
		r.Close()
		file, err := f.fs.Open(f.name(p.Pack))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		} else if err != nil {
			return nil, err
		}
		r.file, r.number = file, p.Pack
	}
	it, _, err := readFrame(r.file, p.Offset, withBody)
	if err != nil {
		return nil, fmt.Errorf("%s at %d: %w", f.name(p.Pack), p.Offset, err)
	}
	return it, nil
}

// Close closes the pack that is open, if any.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
	}
}

// Recover visits each sound item that an earlier writer left in a pack, from an offset on. It
// returns the pack's size, and how many bytes were not sound.
//
// That writer may have died before its sync, or seen it fail. So the pack is synced first, and
// then read from the disk and not from the kernel's cache: what is visited is safe.
func (f *Folder) Recover(number uint64, offset int64, visit func(*api.Item, Place) error) (size, skipped int64, err error) {
	if size, err = f.Size(number); err != nil || size <= offset {
		return size, 0, err
	}
	file, err := f.fs.Open(f.name(number))
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	if err := f.synced(errors.Join(file.Sync(), SyncFolder(f.fs, f.path))); err != nil {
		return 0, 0, err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), offset, 0, unix.FADV_DONTNEED) // only advice, which tmpfs cannot take
	}
	skipped, err = scan(file, offset, size, func(it *api.Item, offset, size int64) error {
		return visit(it, Place{number, offset, size})
	})
	return size, skipped, err
}
