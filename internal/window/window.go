// Package window writes and reads windows. A window is a folder that needs no key and no node:
//
//	manifest.json    a Manifest
//	manifest.b3      its BLAKE3, in hex; written last, so a folder without it is not yet a window
//	chunks/XX/HASH   each chunk that the manifest names, under its BLAKE3; XX is how that begins
//
// Every byte is checked against its hash as it is read, and a mismatch is a *Damaged. The hashes
// guard against accident and against a change to any one file. They are not a signature.
package window

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
)

const (
	manifestFile = "manifest.json"
	hashFile     = "manifest.b3"
	chunksFolder = "chunks"
)

// chunkFile returns where in a window a chunk is.
func chunkFile(h format.Hash) string {
	name := h.String()
	return filepath.Join(chunksFolder, name[:2], name)
}

// A Window is an open window. Its methods may be called concurrently, and none changes the folder.
type Window struct {
	*Manifest
	Hash format.Hash // that of the manifest, and so of everything

	dir       string
	processes map[format.ProcessID]*Process
	logs      cache

	mu          sync.Mutex
	scratch     string // where executables are unpacked
	executables map[string]func() (string, error)
}

// Open reads the manifest of the window in dir. Chunks are read, and checked, as they are needed.
func Open(dir string) (*Window, error) {
	text, err := readFile(dir, manifestFile)
	want, hashErr := readFile(dir, hashFile)
	if _, chunksErr := os.Stat(filepath.Join(dir, chunksFolder)); err != nil && hashErr != nil && chunksErr != nil {
		return nil, fmt.Errorf("%s is not a window; `reprise pull` and `reprise record` make one: %w", dir, err)
	}
	if err != nil {
		return nil, unreadable(manifestFile, err)
	}
	if hashErr != nil {
		return nil, unreadable(hashFile, hashErr)
	}
	hash := format.Sum(text)
	if !bytes.Equal(want, hashLine(hash)) {
		return nil, damaged(manifestFile, "it does not have the hash in %s", hashFile)
	}
	m, err := parseManifest(text)
	if err != nil {
		return nil, err
	}
	w := newWindow(dir, m)
	w.Hash = hash
	return w, nil
}

func newWindow(dir string, m *Manifest) *Window {
	w := &Window{
		Manifest: m, dir: dir,
		processes:   map[format.ProcessID]*Process{},
		executables: map[string]func() (string, error){},
	}
	for _, p := range m.Processes {
		w.processes[p.ID] = p
	}
	return w
}

func hashLine(h format.Hash) []byte { return []byte(h.String() + "\n") }

// readFile reads one of a window's files. A pipe or a device in its place would never end.
func readFile(dir, file string) ([]byte, error) {
	path := filepath.Join(dir, file)
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, damaged(file, "it is not an ordinary file")
	}
	return os.ReadFile(path)
}

// unreadable tells a file that is gone, which is damage, from a machine that is in trouble.
func unreadable(file string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return damaged(file, "it is missing")
	}
	return err
}

func parseManifest(text []byte) (*Manifest, error) {
	m := new(Manifest)
	err := json.Unmarshal(text, m)
	if m.Version > format.Version {
		return nil, fmt.Errorf("window of version %d, not %d: %w", m.Version, format.Version, format.ErrVersion)
	}
	if err == nil {
		err = m.validate()
	}
	if err != nil {
		return nil, damaged(manifestFile, "%v", err)
	}
	m.link()
	return m, nil
}

// validate checks what readers take for granted.
func (m *Manifest) validate() error {
	if m.Version != format.Version {
		return errors.New("it has no version")
	}
	seen := map[format.ProcessID]bool{}
	for _, p := range m.Processes {
		if p == nil || len(p.Segments) == 0 || seen[p.ID] {
			return errors.New("a process is empty, or is listed twice")
		}
		seen[p.ID] = true
		for i, s := range p.Segments {
			if s == nil || len(s.Logs) == 0 || s.Logs[len(s.Logs)-1].Last != s.Last ||
				s.First > s.Checkpoint || s.Checkpoint > s.Last || s.To > m.To || i > 0 && s.First <= p.Segments[i-1].Last {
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
	file := chunkFile(h)
	chunk, err := readFile(w.dir, file)
	if err != nil {
		return nil, unreadable(file, err)
	}
	if format.Sum(chunk) != h {
		return nil, damaged(file, "it does not have the hash that it is named by")
	}
	return chunk, nil
}

// Sizes is how a window's chunks divide up, in stored bytes. A chunk that is shared counts once.
type Sizes struct {
	Log        int64 `json:"log_bytes"`
	Payload    int64 `json:"payload_bytes"`
	Checkpoint int64 `json:"checkpoint_bytes"`
	Binary     int64 `json:"binary_bytes"`
}

// Verify checks the hash of every chunk.
func (w *Window) Verify(ctx context.Context) error {
	_, err := w.Measure(ctx)
	return err
}

// Measure checks the hash of every chunk, and adds up their sizes.
func (w *Window) Measure(ctx context.Context) (Sizes, error) {
	var sizes Sizes
	var mu sync.Mutex
	g, stopped := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for h, use := range w.Chunks() {
		if stopped.Err() != nil {
			break
		}
		g.Go(func() error {
			chunk, err := w.Chunk(h)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			switch use {
			case ForImage:
				sizes.Checkpoint += int64(len(chunk))
			case ForBinary:
				sizes.Binary += int64(len(chunk))
			case ForLog:
				payload, err := format.PayloadBytes(chunk)
				if err != nil {
					return damaged(chunkFile(h), "%v", err)
				}
				sizes.Payload += int64(payload)
				sizes.Log += int64(len(chunk) - payload)
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return Sizes{}, err
	}
	return sizes, ctx.Err()
}

// Image returns the abi.Image stream of the checkpoint that begins s.
func (w *Window) Image(s *Segment) io.Reader { return &pieces{window: w, left: s.Image} }

// pieces reads an image or a binary, one piece in memory at a time.
type pieces struct {
	window *Window
	left   []format.Hash
	plain  []byte
}

func (p *pieces) Read(b []byte) (int, error) {
	for len(p.plain) == 0 {
		if len(p.left) == 0 {
			return 0, io.EOF
		}
		chunk, err := p.window.Chunk(p.left[0])
		if err != nil {
			return 0, err
		}
		if p.plain, err = format.ParsePiece(chunk); err != nil {
			return 0, damaged(chunkFile(p.left[0]), "%v", err)
		}
		p.left = p.left[1:]
	}
	n := copy(b, p.plain)
	p.plain = p.plain[n:]
	return n, nil
}

// Executable returns the path of a copy of p's binary, which lasts until Close. Processes that
// ran the same binary share one copy.
func (w *Window) Executable(p *Process) (string, error) {
	key := fmt.Sprint(p.Executable)
	w.mu.Lock()
	unpack := w.executables[key]
	if unpack == nil {
		unpack = sync.OnceValues(func() (string, error) { return w.unpack(p) })
		w.executables[key] = unpack
	}
	w.mu.Unlock()
	return unpack()
}

func (w *Window) unpack(p *Process) (string, error) {
	binary, err := io.ReadAll(&pieces{window: w, left: p.Executable})
	if err != nil {
		return "", err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.scratch == "" {
		if w.scratch, err = os.MkdirTemp("", "reprise-binaries-"); err != nil {
			return "", err
		}
	}
	// A child forked while the file is open would hold it until its exec, and the kernel refuses
	// to run a file that anyone has open for writing.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	path := filepath.Join(w.scratch, p.ID.String())
	return path, os.WriteFile(path, binary, 0o500)
}

// Close removes the copies that Executable made.
func (w *Window) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	scratch := w.scratch
	w.scratch = ""
	clear(w.executables)
	return os.RemoveAll(scratch)
}
