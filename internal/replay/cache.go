package replay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A cache holds what the replays under one context share. A verdict observes one window a dozen times, and starts one binary hundreds of times.
type cache struct {
	binaries binaries
	// transcripts has a *keptWindow for the *window.Manifest of each window that is kept.
	transcripts sync.Map
}

type keptWindow struct {
	once sync.Once
	transcripts
}

type cacheKey struct{}

// WithCache returns a context under which each binary is loaded once, and Keep has effect. Call free once its replays are over.
func WithCache(ctx context.Context) (_ context.Context, free func()) {
	c := new(cache)
	return context.WithValue(ctx, cacheKey{}, c), c.binaries.close
}

func cacheOf(ctx context.Context) *cache {
	c, _ := ctx.Value(cacheKey{}).(*cache)
	return c
}

// Keep makes the first Observe of a window replay all of it, and later ones read what that regenerated, until release is called.
// It does nothing for a window that is kept already, or whose messages do not fit in a small share of the free memory.
func Keep(ctx context.Context, w *window.Window) (release func()) {
	c := cacheOf(ctx)
	if c == nil {
		return func() {}
	}
	_, kept := c.transcripts.LoadOrStore(w.Manifest, new(keptWindow))
	if kept {
		return func() {}
	}
	return func() { c.transcripts.Delete(w.Manifest) }
}

// Observe is Run for one who wants only what the observers hear.
func Observe(ctx context.Context, w *window.Window, o Options) error {
	if all := keptTranscripts(ctx, w); all != nil && !o.Remember {
		return all.play(ctx, w, o)
	}
	o.noDigests = true
	_, err := Run(ctx, w, o)
	return err
}

// keptTranscripts returns nil if the window is not kept, or could not be transcribed. A replay of less of it may still succeed.
func keptTranscripts(ctx context.Context, w *window.Window) transcripts {
	if c := cacheOf(ctx); c != nil {
		if found, ok := c.transcripts.Load(w.Manifest); ok {
			k := found.(*keptWindow)
			k.once.Do(func() { k.transcripts, _ = transcribe(ctx, w) })
			return k.transcripts
		}
	}
	return nil
}

type transcripts map[*window.Segment]*transcript

// A transcript is all that a replay of one segment adds to its log.
type transcript struct {
	entries []transcribed
	next    uint64 // the event after the last that was observed
}

// A transcribed is the bytes of an event, or a part of a message.
type transcribed struct {
	before uint64      // the event after the last one that had been observed
	partOf *abi.Record // nil for the bytes of that last event
	bytes  []byte
}

var errTooLarge = errors.New("the window's messages are too large to keep")

func transcribe(ctx context.Context, w *window.Window) (transcripts, error) {
	all := transcripts{}
	for _, p := range w.Processes {
		for _, s := range p.Segments {
			all[s] = new(transcript)
		}
	}
	var room atomic.Int64
	room.Store(int64(sandbox.FreeMemory() / 16))
	add := func(s *window.Segment, partOf *abi.Record, bytes []byte) error {
		t := all[s]
		t.entries = append(t.entries, transcribed{t.next, partOf, slices.Clone(bytes)})
		if room.Add(-int64(len(bytes))-int64(unsafe.Sizeof(abi.Record{}))) < 0 {
			return errTooLarge
		}
		return nil
	}
	_, err := Run(ctx, w, Options{
		Notes: true, Keys: true, noDigests: true,
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			all[s].next = r.Seq + 1
			if bytes == nil {
				return nil
			}
			return add(s, nil, bytes)
		},
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			copied := *of
			copied.Data, copied.Body = slices.Clone(of.Data), slices.Clone(of.Body)
			return add(s, &copied, part)
		},
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (all transcripts) play(ctx context.Context, w *window.Window, o Options) error {
	return parallel.Each(ctx, w.Processes, func(p *window.Process) error {
		for _, s := range p.Segments {
			if o.Only != nil && !o.Only(s) {
				continue
			}
			if err := all[s].play(w, s, o); err != nil {
				return err
			}
		}
		return nil
	})
}

// play calls the observers as a replay of the segment would.
func (t *transcript) play(w *window.Window, s *window.Segment, o Options) error {
	rest, c := t.entries, w.Records(s)
	for c.Next() {
		r := &c.Record
		var bytes []byte
		if len(rest) > 0 && rest[0].partOf == nil && rest[0].before == r.Seq+1 {
			bytes, rest = slices.Clip(rest[0].bytes), rest[1:]
		}
		if o.Observe != nil && r.Kind != abi.Part {
			if err := o.Observe(s, r, bytes); err != nil {
				return err
			}
		}
		for ; len(rest) > 0 && rest[0].before <= r.Seq+1; rest = rest[1:] {
			of := *rest[0].partOf
			if o.Parts == nil || of.Seq == abi.NotesOf && !o.Notes || of.Seq == abi.KeysOf && !o.Keys {
				continue
			}
			if err := o.Parts(s, &of, slices.Clip(rest[0].bytes)); err != nil {
				return err
			}
		}
	}
	return c.Err()
}
