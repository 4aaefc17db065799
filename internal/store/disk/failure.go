package disk

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/store/pack"
)

// Pebble panics when it cannot write its manifest or sync a folder, and retries any other write for
// ever. The index holds nothing that the packs do not. So when a write of it fails, the disk goes out
// of service, Pebble is allowed to carry on until it is closed, and the index is then deleted.

// failIndex takes the disk out of service because the index could not be written.
func (d *Disk) failIndex(err error) {
	d.untrusted.Store(true)
	d.fail(fmt.Errorf("the index in %s cannot be written: %w", d.path, err))
}

// discardUntrustedIndex deletes an index that is damaged, or may be. It must be closed.
func (d *Disk) discardUntrustedIndex() error {
	if !d.untrusted.Load() {
		return nil
	}
	return errors.Join(d.fs.RemoveAll(d.indexPath()), pack.SyncFolder(d.fs, d.path)) // or a crash brings it back
}

// flushIndex returns nil once the index is durable, or an error once the disk is out of service.
func (d *Disk) flushIndex() error {
	flushed, err := d.index.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-d.failed:
	}
	return d.Err()
}

// backgroundError is told why a flush or a compaction failed.
func (d *Disk) backgroundError(err error) {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.ENOENT) {
		d.failIndex(err)
	} else if d.Err() == nil {
		d.log.Error("the index will try again", "error", err.Error())
	}
}

// An indexFS is the file system that Pebble sees. No sync fails in it.
type indexFS struct {
	vfs.FS
	disk *Disk
}

func (f indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.watch(f.FS.Create(name, category))
}

func (f indexFS) OpenDir(name string) (vfs.File, error) { return f.watch(f.FS.OpenDir(name)) }

func (f indexFS) Unwrap() vfs.FS { return f.FS }

func (f indexFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return indexFile{file, f.disk}, nil
}

type indexFile struct {
	vfs.File
	disk *Disk
}

func (f indexFile) Sync() error     { return f.synced(f.File.Sync()) }
func (f indexFile) SyncData() error { return f.synced(f.File.SyncData()) }

func (f indexFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.synced(err)
}

func (f indexFile) synced(err error) error {
	if err != nil {
		f.disk.failIndex(err)
	}
	return nil
}

// pebbleLog passes on what Pebble has to say.
type pebbleLog struct{ disk *Disk }

func (l pebbleLog) Infof(format string, args ...any)  { l.disk.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.disk.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf returns if the cause is the disk, and Pebble then fails the operation. Anything else is a broken invariant.
func (l pebbleLog) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok && errors.As(err, new(syscall.Errno)) {
			l.disk.failIndex(err)
			return
		}
	}
	panic(fmt.Sprintf(format, args...))
}
