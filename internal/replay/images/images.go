// Package images keeps images of replayed processes beside a window, so that a later replay can begin near an event
// and not at a checkpoint up to an epoch before it. See journal/kept-images.md.
//
// The invariant: an image gets its name only once the replay that it was taken from has been verified to its segment's end.
// All of it can be made again. So a file that cannot be written is skipped, and one that fails its checksums, or is of
// another event than its name says, is treated as absent.
package images

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/window"
)

const (
	// spare is the room that is left on the disk for what cannot be made again.
	spare = 2 << 30
	// mostOfProcess bounds the images of one process.
	mostOfProcess = 64
)

// A Store is a folder of images. Events have the same numbers in every window of a recording, so one Store serves
// all of those. A derived window needs its own. It is safe for concurrent use, by several commands too.
type Store struct{ window *window.Window }

// Of returns the Store in a window's cache, which its extensions share.
func Of(w *window.Window) *Store { return &Store{w.Root()} }

// MoveTo gives the images to another Store, which must have none.
func (st *Store) MoveTo(other *Store) {
	if other.window.MakeCache() == nil {
		_ = os.Rename(st.window.Cache("images"), other.window.Cache("images")) // it may have none
	}
}

// folder has a process's images. Each is an s2 stream, named by the event whose question the process is asking.
func (st *Store) folder(p *window.Process) string {
	return filepath.Join(st.window.Cache("images"), p.ID.String())
}

// events returns those that a process has images at, in order.
func (st *Store) events(p *window.Process) (events []uint64) {
	files, _ := os.ReadDir(st.folder(p)) // it may have none
	for _, f := range files {
		if at, err := strconv.ParseUint(f.Name(), 10, 64); err == nil && f.Type().IsRegular() {
			events = append(events, at)
		}
	}
	slices.Sort(events)
	return events
}

// Nearest returns the latest sound image of a segment's process that is at an event after one and no later than another.
// The process has followed all before that event. The image is nil if there is none.
func (st *Store) Nearest(s *window.Segment, after, through uint64) (at uint64, image []byte) {
	for _, at := range slices.Backward(st.events(s.Process)) {
		if max(after, s.Checkpoint) < at && at <= min(through, s.Last) {
			if image, err := st.read(s.Process, at); err == nil {
				return at, image
			}
		}
	}
	return 0, nil
}

func (st *Store) read(p *window.Process, at uint64) ([]byte, error) {
	f, err := os.Open(filepath.Join(st.folder(p), fmt.Sprint(at)))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	const usualRatio = 8
	var image bytes.Buffer
	room := int64(sandbox.FreeMemory() / 4) // a window may come with a hostile file
	if info, err := f.Stat(); err == nil {
		image.Grow(int(min(usualRatio*info.Size(), room)))
	}
	if _, err := image.ReadFrom(io.LimitReader(s2.NewReader(f), room)); err != nil {
		return nil, err
	}
	pages, err := format.NewImageReader(bytes.NewReader(image.Bytes()))
	if err == nil && (pages.Header.Process != uint64(p.ID) || pages.Header.Seq != at) {
		return nil, errors.New("it is the image of another event")
	}
	for err == nil {
		_, _, err = pages.Next()
	}
	if err != io.EOF {
		return nil, err
	}
	return image.Bytes(), nil
}

// A Draft is an image that is not yet known to be sound.
type Draft struct{ file, name string }

// Draft stores what write gives it, as the image of a process at an event. It returns nil if it cannot. Call Keep or Discard on the result.
func (st *Store) Draft(p *window.Process, at uint64, write func(io.Writer) error) *Draft {
	return st.draft(p, at, func(f io.Writer) error {
		z := s2.NewWriter(f, s2.WriterConcurrency(2), s2.WriterBlockSize(256<<10))
		return errors.Join(write(z), z.Close())
	})
}

// draft is Draft, given what writes the file itself.
func (st *Store) draft(p *window.Process, at uint64, write func(io.Writer) error) *Draft {
	dir := st.folder(p)
	if st.window.MakeCache() != nil || !makeFolder(filepath.Dir(dir)) || !makeFolder(dir) || len(st.events(p)) >= mostOfProcess {
		return nil
	}
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < spare {
		return nil
	}
	f, err := os.CreateTemp(dir, "draft-")
	if err != nil {
		return nil
	}
	d := &Draft{f.Name(), filepath.Join(dir, fmt.Sprint(at))}
	if errors.Join(write(f), f.Close()) != nil {
		d.Discard()
		return nil
	}
	return d
}

// makeFolder reports false of a link, through which a window from anyone could have a file written anywhere.
func makeFolder(dir string) bool {
	_ = os.Mkdir(dir, 0o700) // it may be there
	info, err := os.Lstat(dir)
	return err == nil && info.IsDir()
}

// Keep says that the segment has been verified. The Draft may be nil.
func (d *Draft) Keep() {
	if d != nil && os.Rename(d.file, d.name) != nil {
		d.Discard()
	}
}

// Discard removes a Draft, unless it has been kept. It may be nil.
func (d *Draft) Discard() {
	if d != nil {
		_ = os.Remove(d.file) // it may have its name by now
	}
}

// Has reports whether Nearest is likely to find an image of a segment at or before an event. It reads none.
func (st *Store) Has(s *window.Segment, through uint64) bool {
	return slices.ContainsFunc(st.events(s.Process), func(at uint64) bool { return s.Checkpoint < at && at <= min(through, s.Last) })
}

// Stored returns a segment's images as they are stored, by event.
func (st *Store) Stored(s *window.Segment) map[uint64][]byte {
	all := map[uint64][]byte{}
	for _, at := range st.events(s.Process) {
		if s.Checkpoint < at && at <= s.Last {
			if stored, err := os.ReadFile(filepath.Join(st.folder(s.Process), fmt.Sprint(at))); err == nil {
				all[at] = stored
			}
		}
	}
	return all
}

// Put adds an image that another Store has Stored.
func (st *Store) Put(p *window.Process, at uint64, stored []byte) {
	st.draft(p, at, func(f io.Writer) error {
		_, err := f.Write(stored)
		return err
	}).Keep()
}
