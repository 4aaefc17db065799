// Package durable keeps small JSON records that cannot be made again, one to a file.
//
// Invariant: once Put has returned, the record survives a power failure, and until then a reader finds the old record or the new,
// and never a part of one. A crash can leave only a draft beside them, which the next Open deletes.
package durable

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const recordSuffix, draftSuffix = ".json", ".draft"

// A Folder holds records of one type. It is safe for concurrent use. Callers choose names that are safe in a path.
type Folder[T any] struct {
	fs     vfs.FS
	dir    string
	drafts atomic.Uint64
}

// At returns a folder to read, which may not exist.
func At[T any](fs vfs.FS, parent, name string) *Folder[T] {
	return &Folder[T]{fs: fs, dir: fs.PathJoin(parent, name)}
}

// Open opens a folder within one that exists, and makes it if it must.
func Open[T any](fs vfs.FS, parent, name string) (*Folder[T], error) {
	f := At[T](fs, parent, name)
	if err := fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	files, err := fs.List(f.dir)
	for _, file := range files {
		if strings.HasSuffix(file, draftSuffix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(f.dir, file)))
		}
	}
	return f, errors.Join(err, SyncDir(fs, parent))
}

// SyncDir makes a folder's list of files durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (f *Folder[T]) path(name string) string { return f.fs.PathJoin(f.dir, name+recordSuffix) }

// Put stores a record, in place of any with that name.
func (f *Folder[T]) Put(name string, record T) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	draft := fmt.Sprintf("%s.%d%s", f.path(name), f.drafts.Add(1), draftSuffix)
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.fs.Rename(draft, f.path(name))
	}
	if err != nil {
		_ = f.fs.Remove(draft) // or else the next Open does
		return err
	}
	return SyncDir(f.fs, f.dir)
}

// Get returns a record. The error is os.ErrNotExist if there is none.
func (f *Folder[T]) Get(name string) (record T, _ error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return record, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		return record, fmt.Errorf("%s cannot be read: %w", f.path(name), err)
	}
	return record, nil
}

// Remove deletes a record, if it exists.
func (f *Folder[T]) Remove(name string) error {
	if err := f.fs.Remove(f.path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return SyncDir(f.fs, f.dir)
}

// All returns the records by name, and an error for each that cannot be read. Those are left as they are.
func (f *Folder[T]) All() (records map[string]T, unreadable []error, _ error) {
	files, err := f.fs.List(f.dir)
	records = map[string]T{}
	for _, file := range files {
		name, isRecord := strings.CutSuffix(file, recordSuffix)
		if !isRecord {
			continue
		}
		if record, err := f.Get(name); err != nil {
			unreadable = append(unreadable, err)
		} else {
			records[name] = record
		}
	}
	return records, unreadable, err
}
