package window

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"reprise.dev/reprise/internal/format"
)

// Image returns the abi.Image stream of the checkpoint that begins s.
func (w *Window) Image(s *Segment) io.Reader {
	c, err := w.Contents(s)
	if err != nil {
		return &pieces{err: err}
	}
	return format.JoinImage(c.Image, w.Chunk)
}

// ImageSize estimates how many bytes the image that begins s holds, without unpacking it.
// Damage is left for whoever reads the image to find.
func (w *Window) ImageSize(s *Segment) uint64 {
	var head [format.ImageHead]byte
	c, _ := w.Contents(s)
	if len(c.Image) == 0 {
		return 0
	}
	return format.ImageSize(w.packs.Peek(c.Image[0], head[:]))
}

// pieces reads a binary, one piece in memory at a time.
type pieces struct {
	window *Window
	left   []format.Hash
	plain  []byte
	err    error
}

func (p *pieces) Read(b []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	for len(p.plain) == 0 {
		if len(p.left) == 0 {
			return 0, io.EOF
		}
		chunk, err := p.window.Chunk(p.left[0])
		if err != nil {
			return 0, err
		}
		if p.plain, err = format.ParsePiece(chunk); err != nil {
			return 0, damagedChunk(p.left[0], err)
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
