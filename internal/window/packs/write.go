package packs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
)

const (
	// packSize is where a pack ends. To be rid of a chunk, the rest of its pack is copied.
	packSize = 64 << 20
	// lanes is how many packs may be growing at once, since the kernel takes a file's writes in turn.
	lanes = 8
)

// A Writer adds chunks to a folder, from any goroutine. Nothing is synced: as a rule a window can be
// had again, and whatever a crash spoils is found by its hash.
type Writer struct {
	dir     string
	writing chan struct{} // holds a token for each lane in use

	mu       sync.Mutex
	entries  map[format.Hash]entry
	names    map[format.Hash]format.Hash // from a store's name to the hash
	claimed  map[format.Hash]chan struct{}
	idle     []*lane
	nextPack uint32
}

// A lane is the end of a pack that is still growing.
type lane struct{ pack, size uint32 }

// Create begins to write in dir. It keeps the sound chunks that are there already, whether of a
// finished window or of one that was interrupted, and never changes a pack that it finds whole.
func Create(dir string) (*Writer, error) {
	w := &Writer{
		dir: dir, writing: make(chan struct{}, lanes),
		entries: map[format.Hash]entry{}, names: map[format.Hash]format.Hash{}, claimed: map[format.Hash]chan struct{}{},
	}
	// A window holds every secret in its processes' memory.
	if err := os.MkdirAll(filepath.Join(dir, Folder), 0o700); err != nil {
		return nil, err
	}
	old, _ := readIndex(dir) // what cannot be read is fetched again
	origins, _ := ReadFile(dir, originsFile)
	found := old.all()
	eachOrigin(origins, func(name format.Hash, e entry) { w.names[name], found = e.hash, append(found, e) })
	if err := w.adopt(found); err != nil {
		return nil, err
	}
	_, err := w.tidy()
	return w, errors.Join(err, os.RemoveAll(filepath.Join(dir, indexFile)))
}

// adopt takes up the entries that are sound, and cuts each pack after the last of them.
func (w *Writer) adopt(found []entry) error {
	packs := byPack(found)
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, entries := range packs {
		g.Go(func() error {
			sound, err := walk(w.dir, entries, func(entry, []byte) error { return nil })
			if _, damaged := errors.AsType[*Damaged](err); !damaged {
				return err
			} else if packs[i] = entries[:sound]; sound == 0 {
				return nil
			}
			return cut(filepath.Join(w.dir, packFile(entries[0].pack)), entries[sound-1].end())
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for _, entries := range packs {
		// A crash in the midst of copying leaves a chunk twice. The later pack is let go.
		if len(entries) > 0 && !slices.ContainsFunc(entries, func(e entry) bool { return w.has(e.hash) }) {
			for _, e := range entries {
				w.entries[e.hash] = e
			}
			w.nextPack = entries[0].pack + 1
		}
	}
	return nil
}

// cut puts the start of a file in its place. It leaves the file itself alone, which may be borrowed.
func cut(path string, size int64) error {
	whole, err := os.Open(path)
	if err != nil {
		return err
	}
	defer whole.Close()
	start, err := os.CreateTemp(filepath.Dir(path), "cut") // tidy removes one that is left behind
	if err != nil {
		return err
	}
	_, err = io.CopyN(start, whole, size)
	if err := errors.Join(err, start.Close()); err != nil {
		return err
	}
	return os.Rename(start.Name(), path)
}

func (w *Writer) has(h format.Hash) bool { _, ok := w.entries[h]; return ok }

// tidy makes the folder agree with the entries, and returns the origins.
func (w *Writer) tidy() (origins []byte, err error) {
	used := map[uint32]bool{}
	for _, e := range w.entries {
		used[e.pack] = true
	}
	files, err := os.ReadDir(filepath.Join(w.dir, Folder))
	for _, f := range files {
		var n uint32
		if _, bad := fmt.Sscanf(f.Name(), "%d", &n); bad != nil || !used[n] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(w.dir, Folder, f.Name())))
		}
	}
	maps.DeleteFunc(w.names, func(_, h format.Hash) bool { return !w.has(h) })
	for name, h := range w.names {
		origins = appendOrigin(origins, name, w.entries[h])
	}
	// It is removed first, since it may be a link to another window's.
	if err = errors.Join(err, os.RemoveAll(filepath.Join(w.dir, originsFile))); err == nil && len(origins) > 0 {
		err = os.WriteFile(filepath.Join(w.dir, originsFile), origins, 0o600)
	}
	return origins, err
}

// Put stores a chunk, unless it is there, and returns its hash.
func (w *Writer) Put(chunk []byte) (format.Hash, error) {
	h := format.Sum(chunk)
	if len(chunk) > maxChunk {
		return h, fmt.Errorf("a chunk of %d bytes is too large for a window", len(chunk))
	}
	w.writing <- struct{}{}
	defer func() { <-w.writing }()
	l := w.claim(h)
	if l == nil {
		return h, nil
	}
	err := appendFile(filepath.Join(w.dir, packFile(l.pack)), chunk)

	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.claimed[h])
	delete(w.claimed, h)
	if err != nil {
		return h, err // and the lane is left, since its end is not known
	}
	w.entries[h] = entry{hash: h, pack: l.pack, offset: l.size, size: uint32(len(chunk))}
	if l.size += uint32(len(chunk)); l.size < packSize {
		w.idle = append(w.idle, l)
	}
	return h, nil
}

// claim returns a lane to write a chunk in, or nil once someone else has written it.
func (w *Writer) claim(h format.Hash) *lane {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.claimed[h] != nil {
		written := w.claimed[h]
		w.mu.Unlock()
		<-written
		w.mu.Lock()
	}
	if w.has(h) {
		return nil
	}
	w.claimed[h] = make(chan struct{})
	if n := len(w.idle) - 1; n >= 0 {
		l := w.idle[n]
		w.idle = w.idle[:n]
		return l
	}
	w.nextPack++
	return &lane{pack: w.nextPack - 1}
}

func appendFile(path string, b []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Close())
}

// PutFetched is Put for chunks that a store has names of its own for, which Fetched then knows,
// even to a later Writer.
func (w *Writer) PutFetched(names []format.Hash, chunks [][]byte) error {
	var origins []byte
	for i, chunk := range chunks {
		h, err := w.Put(chunk)
		if err != nil {
			return err
		}
		w.mu.Lock()
		w.names[names[i]], origins = h, appendOrigin(origins, names[i], w.entries[h])
		w.mu.Unlock()
	}
	return appendFile(filepath.Join(w.dir, originsFile), origins)
}

// Fetched returns the hash of the chunk that a store calls by a name, if it is here.
func (w *Writer) Fetched(name format.Hash) (format.Hash, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	h, ok := w.names[name]
	return h, ok
}

// Empty reports whether no chunk has been fetched, so that nothing here is worth keeping.
func (w *Writer) Empty() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.names) == 0
}

// Get returns a chunk that was stored.
func (w *Writer) Get(h format.Hash) ([]byte, error) {
	w.mu.Lock()
	e, ok := w.entries[h]
	w.mu.Unlock()
	if !ok {
		return nil, missing(h)
	}
	return get(w.dir, e)
}

// Finish removes every chunk that is not wanted, writes the index, and returns the size of it all.
// Nothing may be put during it, or after.
func (w *Writer) Finish(wanted map[format.Hash]bool) (size int64, err error) {
	for h := range wanted {
		if !w.has(h) {
			return 0, fmt.Errorf("chunk %v is named, and was never stored", h)
		}
	}
	if err := w.keepOnly(wanted); err != nil {
		return 0, err
	}
	origins, err := w.tidy()
	if err != nil {
		return 0, err
	}
	entries := slices.Collect(maps.Values(w.entries))
	for _, e := range entries {
		size += int64(e.size)
	}
	index := encodeIndex(entries, format.Sum(origins))
	return size + int64(len(index)+len(origins)), os.WriteFile(filepath.Join(w.dir, indexFile), index, 0o600)
}

// keepOnly moves what is wanted out of each pack that holds anything else.
func (w *Writer) keepOnly(wanted map[format.Hash]bool) error {
	spoiled := map[uint32]bool{}
	for h, e := range w.entries {
		if !wanted[h] {
			spoiled[e.pack] = true
		}
	}
	var moving []entry
	for h, e := range w.entries {
		if spoiled[e.pack] {
			if delete(w.entries, h); wanted[h] {
				moving = append(moving, e)
			}
		}
	}
	w.idle = nil
	var g errgroup.Group
	g.SetLimit(lanes)
	for _, entries := range byPack(moving) {
		g.Go(func() error {
			for _, e := range entries {
				chunk, err := get(w.dir, e)
				if err == nil {
					_, err = w.Put(chunk)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// Borrow gives an empty folder the chunks that were fetched into another, by hard links, so that
// they need not be fetched again. Where it cannot, it gives fewer.
func Borrow(dir, from string) {
	if _, err := os.Stat(filepath.Join(dir, Folder)); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	files, _ := filepath.Glob(filepath.Join(from, Folder, "*"))
	_ = os.MkdirAll(filepath.Join(dir, Folder), 0o700)
	for _, f := range files {
		_ = os.Link(f, filepath.Join(dir, Folder, filepath.Base(f)))
	}
	for _, name := range []string{originsFile, indexFile} {
		_ = os.Link(filepath.Join(from, name), filepath.Join(dir, name))
	}
}
