package window

import (
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// An overlay has, in memory, the logs of the segments whose spliced reads have been given their payloads.
type overlay struct {
	parts  sync.Map // []Part, by *Segment
	chunks sync.Map // []byte, by format.Hash
}

// Unspliced returns a view of the window in which no read is spliced. It is made once, by a function that calls Unsplice
// on the view for each segment that has such reads, and reports whether any did.
func (w *Window) Unspliced(fill func(view *Window) (changed bool, err error)) (*Window, error) {
	w.unsplicing.Lock()
	defer w.unsplicing.Unlock()
	if w.unspliced != nil {
		return w.unspliced, nil
	}
	view := &Window{Manifest: w.Manifest, Hash: w.Hash, dir: w.dir, packs: w.packs, remote: w.remote, fetcher: w.fetcher, processes: w.processes, lives: w.lives}
	view.logs.chunk, view.unspliced = view.Chunk, view
	changed, err := fill(view)
	if err != nil {
		return nil, err
	}
	if !changed {
		view = w
	}
	w.unspliced = view
	return view, nil
}

// Unsplice gives a segment's spliced reads their payloads, which are by event number.
func (w *Window) Unsplice(s *Segment, payloads map[uint64][]byte) error {
	contents, err := w.Contents(s)
	if err != nil {
		return err
	}
	for i := range contents.Logs {
		var log format.LogWriter
		var recounted Part
		c := w.Read(s, contents.Logs[i:i+1], contents.Begins(s, i)).WithAllTags()
		for c.Next() {
			r := c.Record
			if r.Flags&abi.Spliced != 0 {
				r = format.Unspliced(r, payloads[r.Seq])
			}
			log.Append(s.Process.ID, &r)
			recounted.Add(&r)
		}
		if err := c.Err(); err != nil {
			return err
		}
		chunk, part := log.Finish(), &contents.Logs[i]
		part.Chunk, part.Heard = format.Sum(chunk), recounted.Heard
		w.overlay.chunks.Store(part.Chunk, chunk)
	}
	w.overlay.parts.Store(s, contents.Logs)
	return nil
}
