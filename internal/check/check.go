// Package check verifies a window without replaying it:
//
//   - every chunk has its hash, and every image is that of its checkpoint;
//   - every segment's log is free of gaps, and its times never fall;
//   - the window is closed: each read has its payload, or a write in the same epoch to regenerate it;
//   - the order is causal: each read is stamped after its write, and each delivery after its send.
//
// It takes one epoch at a time, with the segments in parallel, so its memory does not grow with
// the window's length.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/window"
)

// A Report describes a window that has passed. Its counts include the run-up.
type Report struct {
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Derived string    `json:"derived,omitempty"`
	Absent  []string  `json:"absent,omitempty"`

	Processes int `json:"processes"`
	Epochs    int `json:"epochs"`
	Counts

	TagBytes     uint64 `json:"tag_bytes"`
	TaggedWrites uint64 `json:"tagged_writes"`
	window.Sizes
}

// Counts are what is counted in the logs.
type Counts struct {
	Events     uint64 `json:"events"`
	Deliveries uint64 `json:"deliveries"`
	// Paired counts the deliveries whose send is in the window. The rest came from outside, or
	// were on their way when the run-up began.
	Paired uint64 `json:"paired_deliveries"`
	// Inversions counts those of them that the two wall clocks put before their send.
	Inversions uint64 `json:"wall_clock_inversions"`
}

func (c *Counts) add(d Counts) {
	c.Events += d.Events
	c.Deliveries += d.Deliveries
	c.Paired += d.Paired
	c.Inversions += d.Inversions
}

// Window checks w. The error is a *window.Broken if it has a hole, and a *window.Damaged for the
// first thing found wrong. If progress is not nil, it is told of each epoch as it passes.
func Window(ctx context.Context, w *window.Window, progress func(done, epochs int)) (*Report, error) {
	sizes, err := w.Measure(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(w.Whole(), joins(w)); err != nil {
		return nil, err
	}
	epochs := w.Share(w.Held)
	report := &Report{
		From: window.Time(w.From), To: window.Time(w.To), Derived: w.Derived, Absent: w.Absent,
		Processes: len(w.Processes), Epochs: len(epochs),
		TagBytes: w.TagBytes, TaggedWrites: w.TaggedWrites, Sizes: sizes,
	}
	c := &checker{window: w, scans: map[*window.Segment]func() (*scan, error){}}
	for i, epoch := range epochs {
		counts, err := c.epoch(ctx, epoch)
		if err != nil {
			return nil, err
		}
		report.add(counts)
		if progress != nil {
			progress(i+1, len(epochs))
		}
	}
	return report, nil
}

// joins checks that each process's segments follow one another. Only the run-up may skip some.
func joins(w *window.Window) error {
	for _, p := range w.Processes {
		for i, s := range p.Segments[1:] {
			switch before := p.Segments[i]; {
			case s.From < before.To:
				return wrong(s, s.First, "it is stamped %d µs before event %d", before.To-s.From, before.Last)
			case before.Next == nil && before.To >= w.From:
				return wrong(s, before.Last+1, "it is missing, with those up to %d, and no hole says why", s.First-1)
			}
		}
	}
	return nil
}

func wrong(s *window.Segment, seq uint64, why string, args ...any) error {
	return &window.Damaged{What: s.Process.Event(seq).String(), Why: fmt.Sprintf(why, args...)}
}

// A checker remembers the scans of the epochs around the one that it is on.
type checker struct {
	window *window.Window

	mu    sync.Mutex
	scans map[*window.Segment]func() (*scan, error)
}

func (c *checker) scan(s *window.Segment) (*scan, error) {
	c.mu.Lock()
	get := c.scans[s]
	if get == nil {
		get = sync.OnceValues(func() (*scan, error) { return scanSegment(c.window, s) })
		c.scans[s] = get
	}
	c.mu.Unlock()
	return get()
}

func (c *checker) epoch(ctx context.Context, epoch window.Epoch) (total Counts, err error) {
	counts := make([]Counts, len(epoch.Segments))
	// Scanning all first keeps the workers from waiting on each other's scans. Going host by host,
	// they need each chunk for only a moment.
	byHost := slices.SortedStableFunc(slices.Values(epoch.Segments), func(a, b *window.Segment) int {
		return cmp.Compare(a.Process.Host, b.Process.Host)
	})
	err = each(ctx, byHost, func(_ int, s *window.Segment) error {
		_, err := c.scan(s)
		return err
	})
	if err == nil {
		err = each(ctx, epoch.Segments, func(i int, s *window.Segment) (err error) {
			counts[i], err = c.segment(s)
			return err
		})
	}
	for _, n := range counts {
		total.add(n)
	}
	// A message that is older still is rare, and its sender is scanned again.
	maps.DeleteFunc(c.scans, func(s *window.Segment, _ func() (*scan, error)) bool { return s.Epoch < epoch.Number })
	return total, err
}

// each runs f on all segments in parallel, and returns the error of the first in order, so that a
// window always fails in the same way.
func each(ctx context.Context, segments []*window.Segment, f func(int, *window.Segment) error) error {
	errs := make([]error, len(segments))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range segments {
		g.Go(func() error {
			if ctx.Err() == nil {
				errs[i] = f(i, s)
			}
			return nil
		})
	}
	return cmp.Or(errors.Join(g.Wait(), ctx.Err()), cmp.Or(errs...))
}

// segment matches what s received with what was sent.
func (c *checker) segment(s *window.Segment) (Counts, error) {
	own, err := c.scan(s)
	if err != nil {
		return Counts{}, err
	}
	m := matcher{checker: c, segment: s, counts: own.counts, seen: map[*window.Segment]*scan{}}
	for _, r := range own.reads {
		if err := m.read(r); err != nil {
			return Counts{}, err
		}
	}
	for _, d := range own.deliveries {
		if err := m.deliver(d); err != nil {
			return Counts{}, err
		}
	}
	return m.counts, nil
}
