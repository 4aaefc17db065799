package packs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
)

// A Reader reads the chunks in a folder, from any goroutine. It holds no file open.
type Reader struct {
	dir   string
	index index
}

// Open reads the index in dir.
func Open(dir string) (*Reader, error) {
	x, err := readIndex(dir)
	return &Reader{dir: dir, index: x}, err
}

// Len returns how many chunks there are.
func (r *Reader) Len() int { return r.index.len() }

// Find returns a chunk's number, which is below Len.
func (r *Reader) Find(h format.Hash) (int, error) {
	i, found := r.index.find(h)
	if !found {
		return 0, missing(h)
	}
	return i, nil
}

func missing(h format.Hash) error { return &Damaged{"chunk " + h.String(), "it is missing"} }

// Where returns the file that holds a chunk, and its place in that.
func (r *Reader) Where(h format.Hash) (path string, offset, size int64, err error) {
	i, err := r.Find(h)
	if err != nil {
		return "", 0, 0, err
	}
	e := r.index.at(i)
	return filepath.Join(r.dir, packFile(e.pack)), int64(e.offset), int64(e.size), nil
}

// Get returns a chunk, having checked its hash.
func (r *Reader) Get(h format.Hash) ([]byte, error) {
	i, err := r.Find(h)
	if err != nil {
		return nil, err
	}
	return get(r.dir, r.index.at(i))
}

// Peek reads as much of a chunk's start as it can into b, and checks nothing.
func (r *Reader) Peek(h format.Hash, b []byte) []byte {
	i, found := r.index.find(h)
	if !found {
		return nil
	}
	e := r.index.at(i)
	f, err := openPack(r.dir, e)
	if err != nil {
		return nil
	}
	defer f.Close()
	n, _ := f.ReadAt(b[:min(len(b), int(e.size))], int64(e.offset))
	return b[:n]
}

func (e entry) damaged(why string) error {
	return &Damaged{fmt.Sprintf("chunk %v in %s", e.hash, packFile(e.pack)), why}
}

// openPack does not wait, as it would on a pipe that has been put in the pack's place.
func openPack(dir string, e entry) (*os.File, error) {
	fd, err := syscall.Open(filepath.Join(dir, packFile(e.pack)), syscall.O_RDONLY|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, e.damaged("that file is missing")
	case err != nil:
		return nil, &fs.PathError{Op: "open", Path: filepath.Join(dir, packFile(e.pack)), Err: err}
	}
	return os.NewFile(uintptr(fd), packFile(e.pack)), nil
}

func get(dir string, e entry) ([]byte, error) {
	f, err := openPack(dir, e)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	chunk := make([]byte, e.size)
	return chunk, e.read(f, chunk)
}

func (e entry) read(f *os.File, chunk []byte) error {
	switch _, err := f.ReadAt(chunk, int64(e.offset)); {
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ESPIPE), errors.Is(err, syscall.EISDIR):
		return e.damaged("that file is cut short")
	case err != nil:
		return err
	case format.Sum(chunk) != e.hash:
		return e.damaged("it does not have the hash that it is named by")
	}
	return nil
}

// walk reads the entries of one pack, which must lie end to end from its start. It returns how
// many were sound. A chunk is valid only during its visit.
func walk(dir string, entries []entry, visit func(entry, []byte) error) (sound int, err error) {
	f, err := openPack(dir, entries[0])
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var chunk []byte
	var end int64
	for i, e := range entries {
		if int64(e.offset) != end {
			return i, e.damaged("it does not begin where the last one ends")
		}
		chunk, end = slices.Grow(chunk[:0], int(e.size))[:e.size], e.end()
		if err := e.read(f, chunk); err != nil {
			return i, err
		}
		if err := visit(e, chunk); err != nil {
			return i, err
		}
	}
	if n, _ := f.ReadAt([]byte{0}, end); n > 0 {
		err = &Damaged{packFile(entries[0].pack), "it goes on after its last chunk"}
	}
	return len(entries), err
}

// Verify checks every byte of every file, reading each from start to end. It shows each chunk to
// visit, with its number, from several goroutines.
func (r *Reader) Verify(ctx context.Context, visit func(n int, chunk []byte) error) error {
	g, stopped := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	g.Go(func() error {
		if r.index.origins == format.Sum(nil) {
			return nil
		}
		origins, err := ReadFile(r.dir, originsFile)
		if err == nil && format.Sum(origins) != r.index.origins {
			err = &Damaged{originsFile, "it does not have the hash that the index gives it"}
		}
		return err
	})
	for _, entries := range byPack(r.index.all()) {
		g.Go(func() error {
			if stopped.Err() != nil {
				return nil
			}
			_, err := walk(r.dir, entries, func(e entry, chunk []byte) error {
				n, err := r.Find(e.hash)
				if err != nil {
					return err
				}
				return visit(n, chunk)
			})
			return err
		})
	}
	return cmp.Or(g.Wait(), ctx.Err())
}
