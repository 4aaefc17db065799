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
// It goes through the window a STRETCH of epochs at a time. Each segment is first scanned by itself, which leaves only the ends of
// its messages, and those of a stretch are then joined. It keeps the ends of three stretches, so its memory does not grow with the window.
package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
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

	// AsRecorded says that the window was not ordered. Only the Paired deliveries were then checked, and nothing is said of closure or of the outside.
	AsRecorded bool `json:"as_recorded,omitempty"`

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
	// Unsettled counts, in a window that is taken as recorded, the messages that do not fit the sends which they name. Ordering may show why.
	Unsettled uint64 `json:"unsettled,omitempty"`
}

func (c *Counts) add(d Counts) {
	c.Events += d.Events
	c.Deliveries += d.Deliveries
	c.Paired += d.Paired
	c.Inversions += d.Inversions
	c.Inputs += d.Inputs
	c.Unsettled += d.Unsettled
}

// A tally is what some scans have found.
type tally struct {
	Counts
	Unread []unreadWrite
}

func (t *tally) add(u tally) {
	t.Counts.add(u.Counts)
	t.Unread = append(t.Unread, u.Unread...)
}

const (
	// cacheBytes holds the unpacked logs of the hosts that are being scanned, which each of their processes reads.
	cacheBytes = 512 << 20
)

// Window checks w. The error is a *window.Broken if it has a hole, and a *window.Damaged for the
// first thing found wrong. If progress is not nil, it is told how many events have passed.
func Window(ctx context.Context, w *window.Window, progress func(done, events uint64)) (*Report, error) {
	return inStretches(ctx, w, progress, threshold.Of.LeastChecked)
}

func inStretches(ctx context.Context, w *window.Window, progress func(done, events uint64), least uint64) (*Report, error) {
	sizes, err := w.Measure(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(w.Whole(), joins(w.Manifest)); err != nil {
		return nil, err
	}
	w.CacheLogs(cacheBytes)
	c := newChecker(ctx, w, stretchesOf(w.Manifest, least), progress)
	for i, segments := range c.stretches {
		if err := parallel.Each(ctx, slices.Concat(c.stretches[i:min(i+2, len(c.stretches))]...), c.scan); err != nil {
			return nil, err
		}
		counts, err := join{window: w, endsOf: c.endsOf}.run(ctx, segments)
		if err != nil {
			return nil, err
		}
		c.sum.Counts.add(counts)
		c.forgetBut(c.stretches[i:min(i+2, len(c.stretches))])
	}
	unread := c.sum.unread(w.Manifest, func(s *window.Segment) window.Contents {
		contents, _ := w.Contents(s) // one that is held has been read
		return contents
	})
	return newReport(w.Manifest, c.processes, c.sum.Counts, orderOf(w.Manifest, hasOneClock(w), unread), sizes), nil
}

// stretchesOf divides the segments that are held, in order of time. Those of a host are together, since they share their chunks.
func stretchesOf(w *window.Manifest, least uint64) (stretches [][]*window.Segment) {
	held := w.Share(w.Held)
	for _, e := range w.EpochsByTime() {
		if !slices.ContainsFunc(held, func(h window.Epoch) bool { return h.Number == e.Number }) {
			continue
		}
		if n := len(stretches); n > 0 && eventsOf(stretches[n-1]) < least {
			stretches[n-1] = append(stretches[n-1], e.Segments...)
		} else {
			stretches = append(stretches, e.Segments)
		}
	}
	for _, segments := range stretches {
		slices.SortStableFunc(segments, func(a, b *window.Segment) int { return hostid.Compare(a.Process.HostID(), b.Process.HostID()) })
	}
	return stretches
}

func eventsOf(segments []*window.Segment) (events uint64) {
	for _, s := range segments {
		events += s.Events()
	}
	return events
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

// A checker scans the segments of a window that is here.
type checker struct {
	stretches [][]*window.Segment
	processes int // that have a segment in those
	scanNow   func(*window.Segment) (*ends, error)

	mu      sync.Mutex
	scanned map[*window.Segment]func() (*ends, error) // has every segment that is held
	sum     tally
}

func newChecker(ctx context.Context, w *window.Window, stretches [][]*window.Segment, progress func(done, events uint64)) *checker {
	c := &checker{stretches: stretches, scanned: map[*window.Segment]func() (*ends, error){}}
	table, counted, processes, events := links.New(w), map[*window.Segment]bool{}, map[*window.Process]bool{}, uint64(0)
	for _, s := range slices.Concat(stretches...) {
		c.scanned[s], processes[s.Process], events = nil, true, events+s.Events()
	}
	c.processes, c.scanNow = len(processes), func(s *window.Segment) (*ends, error) {
		e, found, err := scanSegment(ctx, w, table, s)
		c.mu.Lock()
		defer c.mu.Unlock()
		if !counted[s] { // it is scanned again for a message that was long on its way
			counted[s] = true
			c.sum.add(found)
		}
		if progress != nil {
			progress(c.sum.Events, events)
		}
		return e, err
	}
	return c
}

func (c *checker) endsOf(s *window.Segment) (*ends, error) {
	c.mu.Lock()
	scan, isHeld := c.scanned[s]
	if isHeld && scan == nil {
		scan = sync.OnceValues(func() (*ends, error) { return c.scanNow(s) })
		c.scanned[s] = scan
	}
	c.mu.Unlock()
	if !isHeld {
		return nil, nil
	}
	return scan()
}

func (c *checker) scan(s *window.Segment) error {
	_, err := c.endsOf(s)
	return err
}

// forgetBut frees the ends of all segments but those of some stretches.
func (c *checker) forgetBut(stretches [][]*window.Segment) {
	kept := map[*window.Segment]bool{}
	for _, s := range slices.Concat(stretches...) {
		kept[s] = true
	}
	for s := range c.scanned {
		if !kept[s] {
			c.scanned[s] = nil
		}
	}
}

// endsInAnEarlierHole reports whether a hole before the window follows a segment, whose corrected stamps may be later than the hole's.
func endsInAnEarlierHole(w *window.Manifest, s *window.Segment) bool {
	return slices.ContainsFunc(w.Holes, func(h window.Hole) bool {
		return h.ID == s.Process.ID && h.First == s.Last+1 && h.To.UnixMicro() < w.From
	})
}
