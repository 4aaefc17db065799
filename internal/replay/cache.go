package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A cache holds what the replays under one context share. A verdict observes one window a dozen times, and starts one binary hundreds of times.
type cache struct {
	binaries binaries
	// transcripts has, for the *window.Manifest of each window that is kept, a *keptWindow.
	transcripts sync.Map
}

type keptWindow struct {
	dir string // of the files of its transcripts, or ""

	mu          sync.Mutex
	tried       bool
	transcripts // nil if they cannot be kept
}

type transcripts map[*window.Segment]*transcript

type cacheKey struct{}

// WithCache returns a context under which each binary is loaded once, and Keep has effect. Call free once its replays are over.
func WithCache(ctx context.Context) (_ context.Context, free func()) {
	c := new(cache)
	return context.WithValue(ctx, cacheKey{}, c), c.binaries.close
}

// WithCacheOf returns a context that shares another's cache.
func WithCacheOf(ctx, other context.Context) context.Context {
	return context.WithValue(ctx, cacheKey{}, cacheOf(other))
}

func cacheOf(ctx context.Context) *cache {
	c, _ := ctx.Value(cacheKey{}).(*cache)
	return c
}

// Keep makes the first Observe of a window replay all of it, and later ones read what that regenerated, until release is called.
// It does nothing for a window that is kept already, or whose messages do not fit in a small share of the free memory.
//
// If dir is not "", each segment's messages are kept in that folder too. They serve any window that has the same events of that
// process, so the folder must be one recording's, and never a rerun's.
func Keep(ctx context.Context, w *window.Window, dir string) (release func()) {
	return cacheOf(ctx).keep(w, &keptWindow{dir: dir})
}

func (c *cache) keep(w *window.Window, k *keptWindow) (release func()) {
	if c == nil {
		return func() {}
	}
	if _, kept := c.transcripts.LoadOrStore(w.Manifest, k); kept {
		return func() {}
	}
	return func() { c.transcripts.Delete(w.Manifest) }
}

// IsKept reports whether Observe has no process of a window to run. It makes the replay that Keep has put off.
func IsKept(ctx context.Context, w *window.Window) bool { return keptTranscripts(ctx, w) != nil }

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
	c := cacheOf(ctx)
	if c == nil {
		return nil
	}
	found, ok := c.transcripts.Load(w.Manifest)
	if !ok {
		return nil
	}
	k := found.(*keptWindow)
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.tried {
		k.transcripts, _ = transcribe(ctx, w, k.dir)
		k.tried = ctx.Err() == nil
	}
	return k.transcripts
}

var errTooLarge = errors.New("the window's messages are too large to keep")

func segmentsOf(w *window.Window) (all []*window.Segment) {
	for _, p := range w.Processes {
		all = append(all, p.Segments...)
	}
	return all
}

// transcribe replays those segments of a window whose transcripts are not in a folder, and adds theirs.
func transcribe(ctx context.Context, w *window.Window, dir string) (transcripts, error) {
	const entrySize = int64(unsafe.Sizeof(transcribed{}) + unsafe.Sizeof(abi.Record{})/2)
	var room atomic.Int64
	room.Store(int64(sandbox.FreeMemory() / 8))
	fileOf := func(s *window.Segment) string {
		return filepath.Join(dir, fmt.Sprintf("%v.%d.%d.%t.1", s.Process.ID, s.First, s.Last, s.Next != nil)) // the last is the version
	}
	segments := segmentsOf(w)
	loaded := make([]*transcript, len(segments))
	if dir != "" {
		parallel.For(len(segments), func(i int) {
			var size int64
			loaded[i], size = loadTranscript(fileOf(segments[i]), room.Load())
			room.Add(-size)
		})
	}
	all, fresh := transcripts{}, map[*window.Segment]bool{}
	for i, s := range segments {
		if all[s] = loaded[i]; all[s] == nil {
			all[s], fresh[s] = &transcript{next: s.First}, true
		}
	}
	if len(fresh) == 0 {
		return all, nil
	}
	spend := func(b []byte) error {
		if b != nil && room.Add(-int64(len(b))-entrySize) < 0 {
			return errTooLarge
		}
		return nil
	}
	_, err := Run(ctx, w, Options{
		Notes: true, Keys: true, noDigests: true,
		Only: func(s *window.Segment) bool { return fresh[s] },
		raced: func(s *window.Segment) {
			if fresh[s] {
				all[s].raced = true
			}
		},
		Observe: func(s *window.Segment, r *abi.Record, said []byte) error {
			all[s].addEvent(r.Seq, said)
			return spend(said)
		},
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			all[s].addPart(of, part)
			return spend(part)
		},
	})
	if err != nil {
		return nil, err
	}
	if dir != "" && os.MkdirAll(dir, 0o700) == nil {
		parallel.For(len(segments), func(i int) {
			if s := segments[i]; fresh[s] && !all[s].raced {
				all[s].store(fileOf(s))
			}
		})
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

// A Hearing is what one rerun's listeners hear. Each process's events are those of the window that was rerun, up to the first of its listener's.
type Hearing struct {
	rerun     *window.Window
	recorded  transcripts
	Listeners map[format.ProcessID]*Listener
}

// NewHearing returns one for a rerun of a window, or nil unless IsKept holds of that.
func NewHearing(ctx context.Context, w *window.Window) *Hearing {
	recorded := keptTranscripts(ctx, w)
	if recorded == nil {
		return nil
	}
	return &Hearing{w, recorded, map[format.ProcessID]*Listener{}}
}

// Keep is the function Keep for the rerun's window, and replays nothing.
func (h *Hearing) Keep(ctx context.Context, derived *window.Window) (release func()) {
	all := transcripts{}
	for _, s := range segmentsOf(derived) {
		was := new(transcript)
		if p := h.rerun.Process(s.Process.ID); p != nil && p.Segment(s.First) != nil {
			was = h.recorded[p.Segment(s.First)]
		}
		t := &transcript{said: between(was.said, s.First, s.Last), notes: between(was.notes, s.First, s.Last)}
		if l := h.Listeners[s.Process.ID]; l != nil {
			if t.said = nil; l.first > s.First {
				t.said = between(was.said, s.First, min(s.Last, l.first-1))
			}
			t.said = slices.Concat(t.said, between(l.said, s.First, s.Last))
			if notes := between(l.notes, s.First, s.Last); len(notes) > 0 || l.first <= s.Last {
				t.notes = notes
			}
		}
		all[s] = t
	}
	return cacheOf(ctx).keep(derived, &keptWindow{tried: true, transcripts: all})
}

// Prove replays a window that was kept by a Hearing. It fails unless that has the bytes which were heard, event by event.
func Prove(ctx context.Context, w *window.Window) error {
	heard := keptTranscripts(ctx, w)
	_, err := Run(ctx, w, Options{noDigests: true, Observe: func(s *window.Segment, r *abi.Record, said []byte) error {
		var kept []byte
		if entries := between(heard[s].said, r.Seq, r.Seq); len(entries) > 0 && entries[0].partOf == nil {
			kept = entries[0].bytes
		}
		if !bytes.Equal(kept, said) {
			return newDivergence(s.Process, r, "other bytes than the rerun had")
		}
		return nil
	}})
	return err
}
