package catalog

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// A Widening is wider and wider lazy windows around one time, each pulled in the place of the last. They are
// partial wherever the time is not sealed as a whole, since a story needs only its own processes.
type Widening struct {
	Request // but for its Span, and Partial
	Around  int64
	// Text is what the hosts are to search for. If it is empty they are not asked, and every segment is a suspect.
	Text string
	// Within is how far from Around to look, and Gap is how long the text must be absent at each end of the window.
	Within, Gap time.Duration
	// SpareEvents is how many events that time may have for what the hosts cannot scan beyond the Gap to be replayed.
	SpareEvents uint64
	// Cores is how many the replays have, here or on workers. With more, more is replayed that no message of the story names.
	Cores int
	// Thorough has all of that replayed, however much it is.
	Thorough bool
	// Found, if set, is given the whole frames that have the first hits, before anything is replayed. It may be called from any goroutine.
	Found func([]Sighted)
	// Apart, if set, has the suspects searched elsewhere. See apart.go.
	Apart Apart
	// Rebuild, if set, returns the Choice's for a plan that will not change.
	Rebuild func(plan *window.Manifest) window.Rebuild
	// Doing, if set, is told as each step begins.
	Doing func(step string)

	planned       *planned                    // the latest
	limit         seal.Stretch                // the kept time that is Within
	around        int64                       // the recorded time that is nearest to Around, if any is Within
	centre        int64                       // the time of the hit that is nearest to Around, or 0 if there was none
	stretch       seal.Stretch                // of the latest Scanned
	names         map[format.ProcessID]string // of the latest plan's processes
	density       float64                     // of the latest plan, in events a µs
	swept         sweep
	scanner       *scanner
	listing       sync.WaitGroup // for the readAhead of its view
	guess         guess
	latest        *scan // the last full scan
	suspects      suspects
	sides         [2]side
	mostUnscanned bool // the hosts of most processes did not scan the latest step
	leaps         bool // the hosts found nothing, so a step costs little, and the first goes all the way

	now  int64 // at the first pull, or a search for what is not there would chase the present
	back int   // 1 if nothing ran in the first epoch, so that the one before goes with it
}

// A planned is a Widening's plan of some span, which is never changed, and what its window has of that.
type planned struct {
	span      seal.Stretch
	plan      *window.Manifest
	origin    *origin
	written   []segmentID // nil until a window has been
	imageless bool
}

func (w *Widening) doing(step string) {
	if w.Doing != nil {
		w.Doing(step)
	}
}

// middle returns the time that the Widening's windows grow from.
func (w *Widening) middle() int64 { return cmp.Or(w.centre, w.around, min(w.Around, w.now)) }

// present returns the latest time to plan. The last few seconds would have to be waited for, and are left out if the story ended well before.
func (w *Widening) present() int64 {
	const usuallySealed, roomToRerun = 4_000_000, 10_000_000
	if w.centre == 0 || w.sides[1].edge > w.now {
		return w.now
	}
	return min(w.now, max(w.now-usuallySealed, w.sides[1].edge+roomToRerun))
}

// widen plans the epoch that the middle is in, with so many earlier and later ones. It returns which
// of the window's segments are of those epochs.
func (c *Catalog) widen(w *Widening, earlier, later int, plan func(Request) (*window.Manifest, error)) (func(*window.Segment) bool, error) {
	earlier += w.back
	for i, epochs := range [2]int{earlier, later} {
		if s := &w.sides[i]; s.clipped && epochs > s.planned {
			return nil, s.beyond
		}
	}
	var last int64
	var clipped [2]bool
	w.Partial = true
	w.Span = func(now int64) (from, to int64) {
		w.now = cmp.Or(w.now, now)
		from, to, last = c.epochs(w.middle(), earlier, later)
		ends := [2]int64{from, min(to, w.present())}
		for i, outside := range [2]bool{ends[0] < w.sides[0].limit, ends[1] > w.sides[1].limit} {
			if outside && w.sides[i].beyond != nil {
				ends[i], clipped[i] = w.sides[i].limit, true
			}
		}
		return ends[0], ends[1]
	}
	m, err := plan(w.Request)
	if errors.Is(err, errIdle) && earlier == 0 {
		w.back = 1
		return c.widen(w, 0, later, plan)
	} else if err != nil {
		return nil, err
	}
	if m.Partial() { // what did not come in one wait is not waited for at every step
		w.Wait = 0
	}
	for i, epochs := range [2]int{earlier, later} {
		w.sides[i].planned, w.sides[i].clipped = epochs, clipped[i]
	}
	// The window also has a run-up, and the start of the next epoch. They are told by their times, since
	// stored epochs are numbered by the checkpoint_every of their own day.
	next := (last + 1) * c.settings.CheckpointEvery.Microseconds()
	return func(s *window.Segment) bool { return s.To >= m.From && (s.From < next || clipped[1]) }, nil
}

// checkpointRound is how long after an epoch begins its checkpoints have usually all been taken.
func (c *Catalog) checkpointRound() int64 {
	const late = 250 * time.Millisecond
	return (c.settings.Stagger()*3/2 + late).Microseconds()
}

// epochs returns the span to pull for the epoch that a time is in, with so many earlier and later
// ones, and the number of the last. It runs from just after one round of checkpoints to just after
// another, so it needs next to no run-up, and holds the checkpoints against which its own are verified.
func (c *Catalog) epochs(t int64, earlier, later int) (from, to, last int64) {
	length, taken := c.settings.CheckpointEvery.Microseconds(), c.checkpointRound()
	nearest := (t - taken) / length
	last = nearest + int64(later)
	return (nearest-int64(earlier))*length + taken, (last+1)*length + taken, last
}
