// Package check verifies a window without replaying it:
//
//   - every chunk has its hash, and every image is that of its checkpoint;
//   - every segment's log is free of gaps, and its times never fall;
//   - the tables say of each part of a log just what is in it;
//   - the window is closed: each read has its payload, kept or cached, or a write in the same epoch to regenerate it,
//     and no read names a write that comes after the window's end;
//   - each read is stamped after its write, and each delivery after its send.
//
// It cannot verify the order of a cause that passed outside the record, and reports what that rests on.
//
// It goes through the window a few seconds at a time, with the processes in parallel. Since a cause
// is stamped before its effect, only the last two such slices need be remembered, and its memory
// grows with neither the window nor its epochs.
package check

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A Report describes a window that has passed. Its counts include the run-up.
type Report struct {
	From    time.Time    `json:"from"`
	To      time.Time    `json:"to"`
	Derived string       `json:"derived,omitempty"`
	Absent  []string     `json:"absent,omitempty"`
	Missing []window.Gap `json:"missing,omitempty"`
	Hosts   []string     `json:"hosts,omitempty"`
	Outside []string     `json:"outside_peers,omitempty"`

	Inventories []window.Inventory `json:"inventories,omitempty"`

	Named []string `json:"-"` // the same, with their names

	// Part is set if only those epochs are there, and were checked.
	Part window.Share `json:"part,omitzero"`

	Processes int `json:"processes"`
	Epochs    int `json:"epochs"`
	Counts
	Order

	TagBytes     uint64 `json:"tag_bytes"`
	TaggedWrites uint64 `json:"tagged_writes"`
	window.Sizes

	Tasks *task.Accounts `json:"tasks,omitempty"` // nil unless workers did the check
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
	// Inputs counts the events by which a cause may have come from outside the record.
	Inputs uint64 `json:"outside_inputs"`
}

func (c *Counts) add(d Counts) {
	c.Events += d.Events
	c.Deliveries += d.Deliveries
	c.Paired += d.Paired
	c.Inversions += d.Inversions
	c.Inputs += d.Inputs
}

const (
	// A slice is read before its messages are matched. It has about so many events at most, and so
	// many stored bytes, which take several times as much once they are unpacked.
	sliceEvents, sliceBytes = 6 << 20, 32 << 20
	// shortestSlice is longer than nearly every message is on its way, in µs.
	shortestSlice = 1e6
	// cacheBytes holds the chunks of a slice, which is all that is read twice.
	cacheBytes = 512 << 20
)

// Window checks w. The error is a *window.Broken if it has a hole, and a *window.Damaged for the
// first thing found wrong. If progress is not nil, it is told how many events have passed.
func Window(ctx context.Context, w *window.Window, progress func(done, events uint64)) (*Report, error) {
	sizes, err := w.Measure(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(w.Whole(), joins(w.Manifest)); err != nil {
		return nil, err
	}
	c := newChecker(w, w.Share(w.Held))
	counts, err := c.runSliced(ctx, sizes, progress)
	if err != nil {
		return nil, err
	}
	var unread []format.EventID
	for _, sc := range c.scans {
		unread = append(unread, sc.unread...)
	}
	return newReport(w.Manifest, len(c.scans), counts, orderOf(w.Manifest, hasOneClock(w), unread), sizes), nil
}

func newReport(w *window.Manifest, processes int, counts Counts, order Order, sizes window.Sizes) *Report {
	report := &Report{
		From: window.Time(w.From), To: window.Time(w.To), Derived: w.Derived, Absent: w.Absent, Missing: w.Missing, Hosts: w.Hosts, Inventories: w.Inventories, Outside: w.Outside, Named: w.NamedOutside(),
		Processes: processes, Epochs: len(w.Share(w.Held)), Counts: counts, Order: order,
		TagBytes: w.TagBytes, TaggedWrites: w.TaggedWrites, Sizes: sizes,
	}
	if w.InPart() {
		report.Part = w.Held
	}
	return report
}

// joins checks that each process's segments follow one another. Only the run-up, or a gap, may skip some.
func joins(w *window.Manifest) error {
	for _, p := range w.Processes {
		for i, s := range p.Segments[1:] {
			switch before := p.Segments[i]; {
			case s.From < before.To:
				return wrong(s, s.First, "it is stamped %d µs before event %d", before.To-s.From, before.Last)
			case before.Last+1 != s.First && before.To >= w.From && !endsInAnEarlierHole(w, before) && !w.Lacks(p, before.From, s.From):
				return wrong(s, before.Last+1, "it is missing, with those up to %d, and no hole says why", s.First-1)
			}
		}
	}
	return nil
}

func wrong(s *window.Segment, seq uint64, why string, args ...any) error {
	return &window.Damaged{What: s.Process.Event(seq).String(), Why: fmt.Sprintf(why, args...)}
}

// A checker has a scan for each process with a segment in the epochs that are held.
type checker struct {
	window   *window.Window
	held     map[int64]bool // epochs
	scans    []*scan
	byID     map[format.ProcessID]*scan
	from, to int64
	events   uint64
}

func newChecker(w *window.Window, epochs []window.Epoch) *checker {
	c := &checker{window: w, held: map[int64]bool{}, byID: map[format.ProcessID]*scan{}, from: w.To}
	for _, e := range epochs {
		c.held[e.Number] = true
	}
	table := links.New(w)
	for _, p := range w.Processes {
		sc := &scan{window: w, process: p, links: table}
		sc.segments = slices.DeleteFunc(slices.Clone(p.Segments), func(s *window.Segment) bool { return !c.held[s.Epoch] })
		for _, s := range sc.segments {
			c.from, c.to, c.events = min(c.from, s.From), max(c.to, s.To), c.events+s.Last-s.First+1
		}
		if len(sc.segments) > 0 {
			c.scans, c.byID[p.ID] = append(c.scans, sc), sc
		}
	}
	// Ids are random, so in this order few workers wait for the same host's chunk to be unpacked.
	slices.SortFunc(c.scans, func(a, b *scan) int { return cmp.Compare(a.process.ID, b.process.ID) })
	return c
}

// runSliced runs in slices that suit the sizes of what is checked.
func (c *checker) runSliced(ctx context.Context, sizes window.Sizes, progress func(done, events uint64)) (Counts, error) {
	c.window.CacheLogs(cacheBytes)
	n := max(1, c.events/sliceEvents, uint64(sizes.Log+sizes.Payload)/sliceBytes)
	return c.run(ctx, max(shortestSlice, (c.to-c.from)/int64(n)), progress)
}

func (c *checker) run(ctx context.Context, slice int64, progress func(done, events uint64)) (total Counts, err error) {
	for next := c.from; next != math.MaxInt64; {
		through := next + min(slice, math.MaxInt64-max(next, 0))
		if err := parallel.Each(ctx, c.scans, func(sc *scan) error { return sc.advance(through) }); err != nil {
			return total, err
		}
		if err := parallel.Each(ctx, c.scans, func(sc *scan) error { return c.match(sc) }); err != nil {
			return total, err
		}
		next, total = math.MaxInt64, Counts{}
		for _, sc := range c.scans {
			next = min(next, sc.due())
			total.add(sc.counts)
		}
		if progress != nil {
			progress(total.Events, c.events)
		}
	}
	return total, nil
}

// endsInAnEarlierHole reports whether a hole before the window follows a segment, whose corrected stamps may be later than the hole's.
func endsInAnEarlierHole(w *window.Manifest, s *window.Segment) bool {
	return slices.ContainsFunc(w.Holes, func(h window.Hole) bool {
		return h.ID == s.Process.ID && h.First == s.Last+1 && h.To.UnixMicro() < w.From
	})
}
