package rerun

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A fork is the fleet just before the change: an image of each process, and the bytes in flight.
//
// To see what came of a change, both runs must be replayed, and most of that would be the run-up
// twice more. So a rerun leaves an EXCERPT of each in its cache: a window that begins at the fork.
// There each process's last event gives its place to a checkpoint, so that all later events keep
// their numbers, and the rest of its life is one segment of one epoch. Excerpts only save time, so if
// they cannot be written they are done without.
type fork struct {
	at       int64
	draft    string         // the folder of the excerpts, until the derived window has a hash
	original *window.Writer // that has the images, or nil
	inFlight map[simkernel.WriteID][]byte

	mu     sync.Mutex
	starts map[format.ProcessID]start
}

type start struct {
	seq   uint64
	image []format.Hash
}

const excerpts = "excerpts"

// Excerpt opens the end of a window, from the change that a rerun of it made, or else the end of
// that rerun. It returns nil if the rerun left none.
func Excerpt(derived, of *window.Window) *window.Window {
	w, _ := window.Open(filepath.Join(derived.Cache(excerpts), of.Hash.String()))
	return w
}

// take images the actors, who must be between turns.
func (f *fork) take(ctx context.Context, actors []*actor, inFlight map[simkernel.WriteID][]byte) {
	f.inFlight, f.starts = inFlight, map[format.ProcessID]start{}
	original, err := window.Create(filepath.Join(f.draft, "original"))
	if err != nil {
		return
	}
	err = parallel.Each(ctx, actors, func(a *actor) error {
		next, err := a.Peek(0)
		if err != nil || len(a.log.segments) == 0 || next == nil && a.life.Ends {
			return err
		}
		s := a.log.current()
		if s.Last < s.Checkpoint {
			return nil
		}
		image, err := a.image(ctx, s.Last, original)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.starts[a.life.Process.ID] = start{s.Last, image}
		return err
	})
	if f.original = original; err != nil {
		f.original, _ = nil, os.RemoveAll(f.draft) // the derived window may need the room
	}
}

// keep writes the excerpts of a window and of the rerun of it in dir.
func (f *fork) keep(ctx context.Context, original *window.Window, dir string) error {
	if f.original == nil {
		return nil
	}
	derived, err := window.Open(dir)
	if err != nil {
		return err
	}
	first, second := filepath.Join(f.draft, original.Hash.String()), filepath.Join(f.draft, derived.Hash.String())
	if err := f.write(ctx, f.original, derived.To, original); err != nil {
		return err
	} else if err := os.Rename(filepath.Join(f.draft, "original"), first); err != nil {
		return err
	}
	packs.Borrow(second, first) // for the images
	writer, err := window.Create(second)
	if err == nil {
		err = f.write(ctx, writer, derived.To, derived)
	}
	if err != nil {
		return err
	}
	return os.Rename(f.draft, derived.Cache(excerpts))
}

// write makes the excerpt of a window, with a writer that has the images.
func (f *fork) write(ctx context.Context, writer *window.Writer, until int64, w *window.Window) error {
	m := &window.Manifest{From: min(f.at, until), To: until, Derived: w.Derived, Ordered: true, Clocks: w.Clocks}
	for _, p := range w.Processes {
		m.Processes = append(m.Processes, &window.Process{Process: p.Process, Executable: p.Executable})
	}
	err := parallel.Each(ctx, m.Processes, func(p *window.Process) error {
		l := &log{ctx: ctx, writer: writer, process: p}
		for _, s := range w.Process(p.ID).Segments {
			if err := f.copy(l, w, s, until); err != nil {
				return err
			}
		}
		p.Segments = l.segments
		return l.flush()
	})
	if err = cmp.Or(err, copyChunks(ctx, w, m, writer)); err == nil {
		_, err = writer.Finish(m)
	}
	return err
}

// copy adds to a log as much of a segment as is between the fork and a time.
func (f *fork) copy(l *log, w *window.Window, s *window.Segment, until int64) error {
	start, forked := f.starts[s.Process.ID]
	if s.From > until || forked && s.Last < start.seq || !forked && s.To < f.at {
		return nil
	}
	c := w.Records(s)
	var err error
	switch {
	case len(l.segments) > 0 && l.current().Last+1 == s.First:
	case forked && s.First <= start.seq:
		c, err = w.RecordsFrom(s, start.seq), l.begin(0, start.seq, start.image)
	default:
		contents, unread := w.Contents(s)
		err = cmp.Or(unread, l.begin(0, s.Checkpoint, contents.Image))
	}
	if err != nil {
		return err
	}
	for c.Next() && c.Record.Time <= until {
		r := c.Record
		if forked && r.Seq == start.seq {
			r = abi.Record{Kind: abi.Checkpoint, Seq: r.Seq, Time: r.Time, Mono: r.Mono, Wall: r.Wall}
		} else if r.Kind == abi.Read && r.Flags&abi.Kept == 0 {
			f.supply(&r)
		}
		if err := l.append(&r); err != nil {
			return err
		}
	}
	return c.Err()
}

// supply makes a read keep its payload, if that was written before the fork.
func (f *fork) supply(r *abi.Record) {
	if b, ok := f.inFlight[simkernel.WriteID{Process: r.Peer, Seq: r.Sent}]; ok && r.Offset+uint64(r.Result) <= uint64(len(b)) {
		r.Flags, r.Data = r.Flags|abi.Kept, driver.WithPayload(nil, r.Data, b[r.Offset:][:r.Result])
	}
}
