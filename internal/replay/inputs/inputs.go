// Package inputs remembers the payloads that a replay has regenerated, so that any one process can
// afterwards replay alone. They are kept inside the window's folder, being as secret as the rest of it.
//
// All of it can be made again. So a file that cannot be written is skipped, and one that
// fails its checksums is treated as absent. A file is the payloads of one segment's unkept reads,
// end to end, as zstd frames; it gets its name only when it is whole.
package inputs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/window"
)

const (
	// frameSize is how much a segment gathers in memory. Thousands may be gathering at once.
	frameSize = 128 << 10
	// spare is the room that is left on the disk for what cannot be made again.
	spare = 2 << 30
	// largest bounds a file's contents, since a window may come with a hostile one.
	largest = 4 << 30
)

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(frameSize), zstd.WithZeroFrames(true))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largest))
)

func path(w *window.Window, s *window.Segment) string {
	return filepath.Join(w.Cache("inputs"), fmt.Sprintf("%v.%d", s.Process.ID, s.Checkpoint))
}

// Load returns a segment's payloads, if they are remembered.
func Load(w *window.Window, s *window.Segment) (payloads []byte, ok bool) {
	if info, err := os.Lstat(path(w, s)); err != nil || !info.Mode().IsRegular() || info.Size() > largest {
		return nil, false
	}
	frames, err := os.ReadFile(path(w, s))
	if err != nil || len(frames) == 0 {
		return nil, false
	}
	payloads, err = decoder.DecodeAll(frames, nil)
	if err != nil {
		return nil, false
	}
	return payloads, true
}

// A Keeper stores payloads as a replay makes them. Different segments may be added to at once.
type Keeper struct {
	window *window.Window
	drafts sync.Map // by segment
}

type draft struct {
	file    string
	pending []byte
	failed  bool
}

// NewKeeper returns a Keeper, which must be closed.
func NewKeeper(w *window.Window) *Keeper { return &Keeper{window: w} }

// Add takes a segment's next payload.
func (k *Keeper) Add(s *window.Segment, payload []byte) {
	d := k.draft(s)
	if d.pending = append(d.pending, payload...); len(d.pending) >= frameSize {
		d.flush(path(k.window, s))
	}
}

// Finish says that a segment has no more.
func (k *Keeper) Finish(s *window.Segment) {
	d, name := k.draft(s), path(k.window, s)
	if d.flush(name); !d.failed && os.Rename(d.file, name) == nil {
		k.drafts.Delete(s)
	}
}

// Close removes what was never finished.
func (k *Keeper) Close() {
	for _, d := range k.drafts.Range {
		_ = os.Remove(d.(*draft).file) // it may have none
	}
}

func (k *Keeper) draft(s *window.Segment) *draft {
	d, ok := k.drafts.Load(s)
	if !ok {
		d, _ = k.drafts.LoadOrStore(s, new(draft))
	}
	return d.(*draft)
}

func (d *draft) flush(name string) {
	d.failed = d.failed || d.append(name, encoder.EncodeAll(d.pending, nil)) != nil
	d.pending = d.pending[:0]
}

// makeFolder makes the folder of a window's inputs, and the cache around it. It fails if either is a link,
// through which a window from anyone could have a file written anywhere.
func makeFolder(dir string) error {
	for _, folder := range []string{filepath.Dir(dir), dir} {
		made := os.Mkdir(folder, 0o700)
		if info, err := os.Lstat(folder); err != nil || !info.IsDir() {
			return errors.Join(made, unix.ENOTDIR)
		}
	}
	return nil
}

// append opens the file each time, so that descriptors do not grow with the fleet.
func (d *draft) append(name string, frames []byte) (err error) {
	var f *os.File
	dir := filepath.Dir(name)
	if d.file != "" {
		f, err = os.OpenFile(d.file, os.O_WRONLY|os.O_APPEND, 0)
	} else if err = makeFolder(dir); err == nil {
		f, err = os.CreateTemp(dir, "draft-")
	}
	if err != nil {
		return err
	}
	defer f.Close()
	d.file = f.Name()
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < spare {
		return unix.ENOSPC
	}
	_, err = f.Write(frames)
	return err
}

// Has reports whether Load is likely to find a segment's payloads. It does not read them.
func Has(w *window.Window, s *window.Segment) bool {
	info, err := os.Lstat(path(w, s))
	return err == nil && info.Mode().IsRegular()
}

// Stored returns a segment's payloads as they are stored, or nil.
func Stored(w *window.Window, s *window.Segment) []byte {
	stored, err := os.ReadFile(path(w, s))
	if err != nil {
		return nil
	}
	return stored
}

// Put adds what another window has Stored of a segment.
func Put(w *window.Window, s *window.Segment, stored []byte) {
	var d draft
	if name := path(w, s); d.append(name, stored) != nil || os.Rename(d.file, name) != nil {
		_ = os.Remove(d.file) // it may have none
	}
}
