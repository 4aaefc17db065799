package fleetsearch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A story's processes take minutes of CPU to replay, and their images and cached reads are in three regions. So each process is
// a task, on a worker of its own cluster, and all run at once. Only what was found, and what a trace needs, comes back.
//
// Invariant: a process's answer is used only for the very segments that it came from, and for a time that it searched.
// So one that was begun on a guess, or for an earlier step, is what a new task would give. See journal/history-in-tasks.md.

// A Spread has the processes of one command replayed on a fleet's workers. It must be closed.
type Spread struct {
	dealer *task.Dealer
	search inspect.Search // its Text, Decoded, Most and Progress

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	hearings map[format.ProcessID]*hearing // the latest of each
	latest   func() ([]*hearing, error)    // waits for those of the latest order that was no guess
	heard    map[window.SegmentID]heard

	counting    sync.Mutex
	done, total uint64 // events, of all orders, since a guess may run beside a later one
}

// A heard is what trace.Listen gave for a segment, through some event.
type heard struct {
	last     uint64
	log      []byte
	searched bool
}

// A hearing is one replay of some segments of a process.
type hearing struct {
	segments []*window.Segment
	identity format.Hash
	from, to int64 // the time that is searched
	images   map[window.SegmentID][]int64

	end      func()        // closes done, and may be called again
	done     chan struct{} // is closed once the next two are set for good
	answer   *answer       // or nil
	uncached []window.SegmentID
}

// NewSpread returns one whose tasks end with a context.
func NewSpread(ctx context.Context, d *task.Dealer, search inspect.Search) *Spread {
	s := &Spread{dealer: d, search: search, hearings: map[format.ProcessID]*hearing{}, heard: map[window.SegmentID]heard{}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// Close ends the tasks that are left.
func (s *Spread) Close() {
	s.cancel()
	s.running.Wait()
}

// hearingsOf divides some segments of a plan by process.
func hearingsOf(plan *window.Manifest, segments []*window.Segment) (all []*hearing) {
	of := map[*window.Process]*hearing{}
	for _, segment := range segments {
		h := of[segment.Process]
		if h == nil {
			done := make(chan struct{})
			h = &hearing{done: done, end: sync.OnceFunc(func() { close(done) })}
			of[segment.Process], all = h, append(all, h)
		}
		identity := plan.UncutIdentity(segment)
		h.segments, h.identity = append(h.segments, segment), format.Sum(slices.Concat(h.identity[:], identity[:]))
	}
	return all
}

func (h *hearing) process() *window.Process { return h.segments[0].Process }

// serves reports whether h's answer will do for another hearing, which must search some time.
func (h *hearing) serves(other *hearing, from, to int64) bool {
	from, to = max(from, other.segments[0].From), min(to, other.segments[len(other.segments)-1].To)
	return h.identity == other.identity && h.from <= from && (h.to == 0 || h.to >= to)
}

// mostRemembered is how many of a story's processes send an image, so that their first `state` needs no replay.
const mostRemembered = 40

// askForImages chooses the times at which the first processes of the story are imaged.
func askForImages(all []*hearing, moments func(*window.Segment) []int64) {
	const worthAnother = 15_000_000 // µs of a process's time, between its two moments
	firstHit := map[*hearing]int64{}
	for _, h := range all {
		h.images = map[window.SegmentID][]int64{}
		for _, segment := range h.segments {
			times := moments(segment)
			if len(times) == 0 {
				continue
			}
			last := times[len(times)-1]
			if firstHit[h] = cmp.Or(firstHit[h], last); last-max(times[0], segment.From) < worthAnother {
				times = times[:1]
			}
			h.images[segment.ID()] = times
		}
	}
	byHit := slices.SortedFunc(maps.Keys(firstHit), func(a, b *hearing) int { return cmp.Compare(firstHit[a], firstHit[b]) })
	for _, h := range byHit[min(len(byHit), mostRemembered):] {
		h.images = nil
	}
}

// Begin is a catalog.Apart.
func (s *Spread) Begin(o catalog.Order) (await func() (map[format.ProcessID]bool, error)) {
	all, earlier := hearingsOf(o.Plan, o.Segments), map[*hearing]*hearing{}
	askForImages(all, o.Moments)
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.IsGuess && s.latest != nil { // it has come too late
		return nil
	}
	for _, h := range all {
		if o.Located { // undoing encodings is much of a replay's cost
			h.from, h.to = o.Within.From-caches.Margin, o.Within.To+caches.Margin
		}
		id := h.process().ID
		if e := s.hearings[id]; e != nil && e.serves(h, o.Within.From, o.Within.To) {
			earlier[h], h.from, h.to = e, e.from, e.to
		}
		s.hearings[id] = h
	}
	var failure error
	ended := make(chan struct{})
	s.running.Go(func() {
		defer close(ended)
		r := &rounds{Spread: s, Order: o, text: s.search.Text}
		failure = r.settle(s.ctx, all, earlier)
	})
	if o.IsGuess {
		return nil
	}
	wait := sync.OnceValues(func() ([]*hearing, error) {
		if <-ended; failure == nil {
			s.note(all, true)
		}
		return all, failure
	})
	s.latest = wait
	return func() (map[format.ProcessID]bool, error) {
		all, err := wait()
		found := map[format.ProcessID]bool{}
		for _, h := range all {
			found[h.process().ID] = err == nil && len(h.answer.Finds.Found) > 0
		}
		return found, err
	}
}

func (s *Spread) note(all []*hearing, searched bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range all {
		for _, segment := range h.segments {
			if log, ok := h.answer.Heard[segment.ID()]; ok {
				s.heard[segment.ID()] = heard{segment.Last, log, searched}
			}
		}
	}
}

func (s *Spread) awaitLatest() ([]*hearing, error) {
	s.mu.Lock()
	wait := s.latest
	s.mu.Unlock()
	if wait == nil {
		return nil, nil
	}
	return wait()
}

// finds is for an inspect.Stretch.
func (s *Spread) finds() (finds []*inspect.Finds, _ error) {
	all, err := s.awaitLatest()
	if err != nil {
		return nil, err
	}
	for _, h := range all {
		finds = append(finds, &h.answer.Finds)
	}
	return finds, nil
}

// LeaveIn puts beside the history's window what makes a later state, trace or rerun quick.
func (s *Spread) LeaveIn(w *window.Window) {
	all, err := s.awaitLatest()
	if err != nil || !w.Imageless {
		return
	}
	for _, h := range all {
		for _, r := range h.answer.Remembered {
			r.AddTo(w)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, h := range s.heard {
		if p := w.Process(id.Process); p != nil {
			h.store(w, id)
		}
	}
}

// What has been heard is kept in the cache of the lazy window, in a file for each segment, after the number of its last event.
func fileOf(lazy *window.Window, id window.SegmentID) string {
	return filepath.Join(lazy.Cache("heard"), fmt.Sprintf("%v.%d", id.Process, id.First))
}

// store only saves time, so a failure leaves nothing.
func (h heard) store(lazy *window.Window, id window.SegmentID) {
	name := fileOf(lazy, id)
	if lazy.MakeCache() != nil || os.MkdirAll(filepath.Dir(name), 0o700) != nil {
		return
	}
	draft, err := os.CreateTemp(filepath.Dir(name), "draft-")
	if err != nil {
		return
	}
	_, err = draft.Write(append(fmt.Appendf(nil, "%020d", h.last), h.log...))
	if errors.Join(err, draft.Close()) != nil || os.Rename(draft.Name(), name) != nil {
		_ = os.Remove(draft.Name())
	}
}

func loadHeard(lazy *window.Window, id window.SegmentID) (h heard) {
	const digits = 20
	stored, err := packs.ReadFile(filepath.Split(fileOf(lazy, id)))
	if err == nil && len(stored) > digits {
		_, _ = fmt.Sscanf(string(stored[:digits]), "%d", &h.last) // it then covers no event
		h.log = stored[digits:]
	}
	return h
}

// For returns the trace.Elsewhere of a lazy window, and of its extensions.
func (s *Spread) For(lazy *window.Window) *Elsewhere { return &Elsewhere{s, lazy} }

// An Elsewhere is a trace.Elsewhere.
type Elsewhere struct {
	*Spread
	lazy *window.Window
}

func (s *Spread) heardOf(segment *window.Segment) heard {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.heard[segment.ID()]; h.last >= segment.Last {
		return h
	}
	return heard{}
}

// HasSearched implements trace.Elsewhere.
func (e *Elsewhere) HasSearched(segment *window.Segment) bool { return e.heardOf(segment).searched }

// Heard implements trace.Elsewhere.
func (e *Elsewhere) Heard(ctx context.Context, w *window.Window, segments []*window.Segment) ([][]byte, error) {
	logs, wanted := make([][]byte, len(segments)), map[window.SegmentID]int{}
	for i, segment := range segments {
		h := e.heardOf(segment)
		if h.log == nil {
			h = loadHeard(e.lazy, segment.ID())
		}
		if logs[i] = h.log; h.log == nil || h.last < segment.Last {
			wanted[segment.ID()] = i
		}
	}
	if len(wanted) == 0 {
		return logs, nil
	}
	plan, err := e.lazy.SharedPlan()
	if err != nil {
		return nil, err
	}
	planned := plan.SegmentsByID()
	var goals []*window.Segment
	for _, segment := range segments {
		if _, is := wanted[segment.ID()]; is && planned[segment.ID()] == nil {
			return nil, fmt.Errorf("the window's plan lacks the segment of %v", segment.Process.Event(segment.First))
		} else if is {
			goals = append(goals, planned[segment.ID()])
		}
	}
	all, r := hearingsOf(plan, goals), &rounds{Spread: e.Spread, Order: catalog.Order{Plan: plan}}
	if err := r.settle(ctx, all, nil); err != nil {
		return nil, err
	}
	e.note(all, false)
	for id, i := range wanted {
		h := e.heardOf(segments[i])
		logs[i] = h.log
		h.store(e.lazy, id)
	}
	return logs, nil
}
