// Package window writes and reads windows. A window is a folder that needs no key and no node:
//
//	manifest.json    a Manifest: the span, the processes, and the hash of the list of segments
//	manifest.b3      its BLAKE3, in hex; written last, so a folder without it is not yet a window
//	packs, index     the chunks, each found by its BLAKE3; see package packs
//
// The list of segments is a chunk. It names a table for each segment, which is a chunk too, and
// which names that segment's image and logs. So the manifest's hash covers everything, opening a
// window reads nothing that grows with its events, and any epochs can be left out.
//
// Every byte is checked against its hash as it is read, and a mismatch is a *Damaged. The hashes
// guard against accident and against a change to any one file. They are not a signature.
package window

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window/packs"
)

const (
	manifestFile = "manifest.json"
	hashFile     = "manifest.b3"
)

// names lists all that a window's folder may hold.
var names = append([]string{manifestFile, hashFile, cacheFolder}, packs.Names...)

// A Window is an open window. Its methods may be called concurrently, and none changes the folder.
// It holds no file and makes none, so there is nothing to close, however its reader ends.
type Window struct {
	*Manifest
	Hash format.Hash // that of the manifest, and so of everything

	dir       string
	parent    *Window  // of an extension
	verified  sync.Map // by name, the Hash of each extension that was found sound
	packs     *packs.Reader
	remote    func(format.Hash) ([]byte, error) // in a Remote, it takes the place of packs
	fetcher   *Remote                           // and this is it
	processes map[format.ProcessID]*Process
	lives     map[string][]*Process
	logs      cache

	planning sync.Mutex
	plan     *Manifest // see SharedPlan

	overlay    overlay
	unsplicing sync.Mutex
	unspliced  *Window
}

// Open reads the manifest of the window in dir, which must hold all its epochs. Chunks are read,
// and checked, as they are needed.
func Open(dir string) (*Window, error) { return OpenShare(dir, Share{}) }

// OpenShare is Open for a caller that needs only a share of the epochs.
func OpenShare(dir string, want Share) (*Window, error) {
	w, err := OpenAny(dir)
	if err == nil && w.InPart() && w.Held != want {
		return nil, fmt.Errorf("%s holds only part %v of a window, which can be checked, or replayed with --part %[2]v; for more, pull it without --part", dir, w.Held)
	}
	return w, err
}

// OpenAny is Open, but also accepts a window of which only a Share was pulled. Callers must tell the user so.
func OpenAny(dir string) (*Window, error) {
	if !slices.ContainsFunc(names, func(name string) bool { _, err := os.Stat(filepath.Join(dir, name)); return err == nil }) {
		return nil, fmt.Errorf("%s is not a window; `reprise pull` and `reprise record` make one", dir)
	}
	w := &Window{dir: dir, Manifest: new(Manifest)}
	w.logs.chunk = w.Chunk
	var indexing sync.WaitGroup
	var indexErr error
	indexing.Go(func() { w.packs, indexErr = packs.Open(dir) })
	err := w.readManifest()
	if indexing.Wait(); err != nil {
		return nil, err
	} else if indexErr != nil {
		return nil, indexErr
	}
	list, err := w.Chunk(w.List)
	if err != nil {
		return nil, err
	}
	if err = w.parseList(list); err == nil {
		err = w.validate()
	}
	if err != nil {
		return nil, damaged("the list of segments", "%v", err)
	}
	w.index()
	return w, nil
}

// index readies a window whose manifest has been read.
func (w *Window) index() {
	w.link()
	w.processes, w.lives = map[format.ProcessID]*Process{}, map[string][]*Process{}
	for _, p := range w.Processes {
		w.processes[p.ID], w.lives[p.Life()] = p, append(w.lives[p.Life()], p)
	}
}

func (w *Window) readManifest() error {
	text, err := packs.ReadFile(w.dir, manifestFile)
	if err != nil {
		return err
	}
	want, err := packs.ReadFile(w.dir, hashFile)
	if err != nil {
		return err
	}
	if w.Hash = format.Sum(text); !bytes.Equal(want, hashLine(w.Hash)) {
		return damaged(manifestFile, "it does not have the hash in %s", hashFile)
	}
	switch err := json.Unmarshal(text, w.Manifest); {
	case w.Version > openedVersion:
		return fmt.Errorf("window of version %d, not %d: %w", w.Version, Version, format.ErrVersion)
	case err != nil:
		return damaged(manifestFile, "%v", err)
	case w.Version <= 0:
		return damaged(manifestFile, "it has no version")
	}
	for _, p := range w.Processes {
		if p != nil && w.Version == legacyVersion {
			p.Legacy = true
		}
	}
	w.blankControls()
	return nil
}

func hashLine(h format.Hash) []byte { return []byte(h.String() + "\n") }

// validate checks what readers take for granted.
func (m *Manifest) validate() error {
	if m.Held != (Share{}) && (m.Held.Index < 1 || m.Held.Index > m.Held.Of) {
		return errors.New("it is of no possible part")
	}
	seen := map[format.ProcessID]bool{}
	for _, p := range m.Processes {
		if len(p.Segments) == 0 || seen[p.ID] {
			return errors.New("a process is empty, or is listed twice")
		}
		seen[p.ID] = true
		for i, s := range p.Segments {
			if s.First > s.Checkpoint || s.Checkpoint > s.Last || s.To > m.To || i > 0 && s.First <= p.Segments[i-1].Last {
				return fmt.Errorf("segment %d of %s is out of place", i, p.Life())
			}
		}
	}
	return nil
}

// Dir returns the window's folder.
func (w *Window) Dir() string { return w.dir }

// cacheFolder holds what can be worked out again from the rest of a window. It may be deleted at any time.
const cacheFolder = "cache"

// Cache names a place there. No other window that is written to the same folder will share it.
func (w *Window) Cache(name string) string {
	return filepath.Join(w.dir, cacheFolder, name+"-"+w.Hash.String()[:16])
}

// Process returns a process of the window, or nil.
func (w *Window) Process(id format.ProcessID) *Process { return w.processes[id] }

// Chunk returns the stored bytes of a chunk.
func (w *Window) Chunk(h format.Hash) ([]byte, error) {
	if chunk, ok := w.overlay.chunks.Load(h); ok {
		return chunk.([]byte), nil
	}
	if w.remote != nil {
		return w.remote(h)
	}
	return w.packs.Get(h)
}

// Where returns the file that holds a chunk, and its place there.
func (w *Window) Where(h format.Hash) (path string, offset, size int64, err error) {
	return w.packs.Where(h)
}

// Has reports whether the window lists a chunk.
func (w *Window) Has(h format.Hash) bool {
	_, overlaid := w.overlay.chunks.Load(h)
	_, err := w.packs.Find(h)
	return overlaid || err == nil
}

// Contents reads a segment's table, which takes some tens of µs. The result is the caller's own.
// In a Share, the Logs of another's segment end early.
func (w *Window) Contents(s *Segment) (Contents, error) {
	if s.table.IsZero() {
		return Contents{}, w.lacks(s, s.First)
	}
	chunk, err := w.Chunk(s.table)
	if err != nil {
		return Contents{}, err
	}
	c, err := parseTable(s, chunk)
	if parts, ok := w.overlay.parts.Load(s); ok {
		c.Logs = slices.Clone(parts.([]Part))
	}
	switch {
	case err != nil:
		return c, damagedChunk(s.table, err)
	case !w.InPart() && c.Holding(s.Last) == len(c.Logs):
		return Contents{}, w.lacks(s, s.Last)
	}
	for i := 0; s.Process.Legacy && i < len(c.Logs); i++ { // a count of 0 would let a reader pass over the part
		c.Logs[i].Leaves, c.Logs[i].Returns = max(1, c.Logs[i].Leaves), max(1, c.Logs[i].Returns)
	}
	return c, nil
}

// lacks is the error for an event that no table places.
func (m *Manifest) lacks(s *Segment, seq uint64) error {
	if !m.InPart() {
		return damaged(s.Process.Event(seq), "no chunk is named for it")
	}
	return fmt.Errorf("event %v is not in part %v of the window; pull it without --part", s.Process.Event(seq), m.Held)
}

// Locate returns the segment that holds an event.
func (w *Window) Locate(id format.EventID) (found *Segment, err error) {
	for _, p := range w.lives[id.Life] {
		if s := p.Segment(id.Seq); s != nil && found != nil {
			return nil, noEvent("two processes have an event %v: pull a span that holds only one of them", id)
		} else if s != nil {
			found = s
		}
	}
	switch {
	case w.lives[id.Life] == nil:
		return nil, noEvent("the window has no process %s: `reprise events` lists what it holds", id.Life)
	case found == nil && w.Lacks(w.lives[id.Life][0], w.From, w.To):
		return nil, noEvent("the window does not hold event %v, and is partial: some events of that process are missing", id)
	case found == nil:
		return nil, noEvent("the window does not hold event %v: `reprise events --process` lists those that it does", id)
	}
	return found, nil
}
