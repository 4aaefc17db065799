package window

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
)

// A Writer makes a window: chunks first, in any order and from any goroutine, then the manifest.
// It is a collect.Sink, for those who have summaries only as they come.
type Writer struct {
	dir string

	mu        sync.Mutex
	summaries []*format.Summary
}

// Replaceable returns an error unless dir is missing, or empty, or a window.
func Replaceable(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, e := range entries {
		if !slices.Contains([]string{manifestFile, hashFile, chunksFolder, cacheFolder}, e.Name()) {
			return fmt.Errorf("%s holds %s, which is no part of a window: choose a new or empty folder", dir, e.Name())
		}
	}
	return nil
}

// Create begins a window in dir, which must be Replaceable.
func Create(dir string) (*Writer, error) {
	if err := Replaceable(dir); err != nil {
		return nil, err
	}
	// A window holds every secret in its processes' memory.
	return &Writer{dir: dir}, errors.Join(
		os.RemoveAll(filepath.Join(dir, hashFile)),
		os.RemoveAll(filepath.Join(dir, manifestFile)),
		os.RemoveAll(filepath.Join(dir, cacheFolder)),
		os.MkdirAll(filepath.Join(dir, chunksFolder), 0o700),
	)
}

// Put stores a chunk and returns its hash.
func (w *Writer) Put(_ context.Context, chunk []byte) (format.Hash, error) {
	h := format.Sum(chunk)
	path := filepath.Join(w.dir, chunkFile(h))
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return h, err
	}
	// The file is not truncated, so two who put the same chunk write the same bytes over each
	// other, and whatever an earlier, damaged window left under this name is mended.
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return h, err
	}
	_, err = f.Write(chunk)
	return h, errors.Join(err, f.Truncate(int64(len(chunk))), f.Close())
}

// Commit keeps a summary for Summaries.
func (w *Writer) Commit(_ context.Context, s *format.Summary) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.summaries = append(w.summaries, s)
	return nil
}

// Summaries returns what was committed, to Plan by.
func (w *Writer) Summaries() []*format.Summary {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.summaries)
}

// Finish cuts m's segments at m.To, stores it, and removes the chunks that it does not name.
// It returns the window's size.
func (w *Writer) Finish(m *Manifest) (bytes int64, err error) {
	m.Version = format.Version
	m.link()
	if err := newWindow(w.dir, m).cut(); err != nil {
		return 0, err
	}
	if err := m.validate(); err != nil {
		return 0, fmt.Errorf("writing the manifest: %w", err)
	}
	if bytes, err = w.sweep(m.Chunks()); err != nil {
		return 0, err
	}
	text, err := json.Marshal(m)
	if err != nil {
		return 0, err
	}
	if err := os.WriteFile(filepath.Join(w.dir, manifestFile), text, 0o600); err != nil {
		return 0, err
	}
	return bytes + int64(len(text)), os.WriteFile(filepath.Join(w.dir, hashFile), hashLine(format.Sum(text)), 0o600)
}

// sweep removes the chunks that are not wanted, and returns the size of those that are.
func (w *Writer) sweep(wanted map[format.Hash]Use) (bytes int64, err error) {
	found := 0
	err = filepath.WalkDir(filepath.Join(w.dir, chunksFolder), func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		var h format.Hash
		err = h.UnmarshalText([]byte(e.Name()))
		if _, ok := wanted[h]; !ok || err != nil {
			return os.Remove(path)
		}
		info, err := e.Info()
		if err == nil {
			found, bytes = found+1, bytes+info.Size()
		}
		return err
	})
	if err == nil && found != len(wanted) {
		err = fmt.Errorf("the manifest names %d chunks, but only %d of them were stored", len(wanted), found)
	}
	return bytes, err
}

// cut ends each process at its last event at or before To. Summaries tell only when a run began
// and ended, so that takes reading the chunks that To falls in.
func (w *Window) cut() error {
	for _, p := range w.Processes {
		for len(p.Segments) > 0 && p.Segments[len(p.Segments)-1].To > w.To {
			s := p.Segments[len(p.Segments)-1]
			if err := w.cutSegment(s); err != nil {
				return err
			}
			if s.To > w.To || s.Last < s.Checkpoint {
				p.Segments = p.Segments[:len(p.Segments)-1]
			}
		}
	}
	w.Processes = slices.DeleteFunc(w.Processes, func(p *Process) bool { return len(p.Segments) == 0 })
	w.link()
	return nil
}

// cutSegment shortens s to its events at or before To. If it has none, s is left as it is.
func (w *Window) cutSegment(s *Segment) error {
	for i := len(s.Logs) - 1; i >= 0; i-- {
		first := s.First
		if i > 0 {
			first = s.Logs[i-1].Last + 1
		}
		c, found := w.RecordsFrom(s, first), false
		for c.Next() && c.Record.Time <= w.To {
			s.Last, s.To, found = c.Record.Seq, c.Record.Time, true
		}
		if err := c.Err(); err != nil {
			return err
		}
		if found {
			s.Logs = append(s.Logs[:i], Part{Chunk: s.Logs[i].Chunk, Last: s.Last})
			break
		}
	}
	return nil
}

// fetchers is how many chunks Write asks for at once: enough to fill a long link, though a chunk
// averages only 50 KB and costs a round trip.
const fetchers = 256

// Write makes a window in dir from a manifest that names chunks as a store does, and returns its
// size. It calls fetch, concurrently, for the plain bytes of each chunk. It leaves m as stored.
func Write(ctx context.Context, dir string, m *Manifest, fetch func(context.Context, format.Hash) ([]byte, error)) (bytes int64, err error) {
	w, err := Create(dir)
	if err != nil {
		return 0, err
	}
	var mu sync.Mutex
	hashes := map[format.Hash]format.Hash{}
	g, stopped := errgroup.WithContext(ctx)
	g.SetLimit(fetchers)
	for name := range m.Chunks() {
		if stopped.Err() != nil {
			break
		}
		g.Go(func() error {
			chunk, err := fetch(stopped, name)
			if err != nil {
				return err
			}
			h, err := w.Put(stopped, chunk)
			mu.Lock()
			defer mu.Unlock()
			hashes[name] = h
			return err
		})
	}
	if err := cmp.Or(g.Wait(), ctx.Err()); err != nil {
		return 0, err
	}
	// A caller's segments may share a list, whose names then come by twice.
	m.eachName(func(name *format.Hash, _ Use) { *name = cmp.Or(hashes[*name], *name) })
	return w.Finish(m)
}
