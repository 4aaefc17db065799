package inspect

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A Stretch is some epochs of a window.
type Stretch struct {
	In    *Inspector
	Holds func(*window.Segment) bool // nil for all
	// Hosts is set if the hosts have searched their caches. Holds then chooses only the segments that may hold the text.
	Hosts *HostSearch
	// Finds is set if those segments are searched elsewhere. It waits for all that has been found in them.
	Finds func() ([]*Finds, error)
}

// A HostSearch is what the hosts contribute to the search of a Stretch.
type HostSearch struct {
	From, To   int64        // as in a History, once the stretch has been searched too
	Unscanned  []string     // likewise
	Unfinished []string     // likewise: the hits in what cannot be replayed, and what was neither scanned nor replayed
	Skipped    []window.Gap // the times in the stretch that were neither
	Opaque     []Opaque
	// Exactly says that the segments need be searched only in that time, since the hosts have searched the rest or said that they could not.
	Exactly bool
	// Moments gives the times of a segment that later questions are likely to begin at.
	Moments func(*window.Segment) []int64

	// Follow is told, once the stretch has been searched, where the story's messages lead. It reports whether the same step would now
	// choose more. If not, it returns what is unfinished beyond the stretch.
	Follow func([]caches.Lead) (again bool, unfinished []string, err error)
}

// Opaque is the events of one process that its host could not see into, for one reason.
type Opaque struct {
	Reason string // as the table of reasons words it
	First  format.EventID
	Count  int
}

// A Hunt says how to look for a history, outwards from the epoch that it is likeliest to be in.
type Hunt struct {
	// Reach returns that epoch, with so many earlier and later ones. If it has to put one window in
	// the place of another, the last must be left as it is by a failure.
	Reach func(earlier, later int) (Stretch, error)
	// Around is the likeliest time. Nothing is looked at that is further from it than Within.
	Around int64
	Within time.Duration
	// Gap is how long the text must have been absent at each end for the history to be over. So much is
	// searched on each side of Around in any case.
	Gap time.Duration
	// SpareEvents is how many events a window may have Within for all of them to be searched, whatever the Gap.
	// If it has more, the history says where it stopped. Hosts search all of that time in any case.
	SpareEvents uint64
	// Searched, if set, is told of each widening.
	Searched func(from, to int64, found int)
}

// Trace searches a wider and wider stretch, until the text is found and has stopped appearing.
func Trace(ctx context.Context, q Search, h Hunt) (*History, error) {
	const earlier, later = 0, 1
	q.tally = new(tally)
	t := trail{Search: q}
	var epochs [2]int
	var ended [2]string // why a side can be widened no more
	for side := -1; ; {
		before := t.reach()
		stretch, err := h.Reach(epochs[earlier], epochs[later])
		switch {
		case err != nil && (side < 0 || ctx.Err() != nil):
			return nil, err
		case err != nil:
			epochs[side], ended[side] = epochs[side]-1, err.Error()
		default:
			if err := t.follow(ctx, stretch, func() (Stretch, error) { return h.Reach(epochs[earlier], epochs[later]) }); err != nil {
				return nil, err
			}
			if side >= 0 && t.reach() == before {
				ended[side] = "the recording has no more"
				if stretch.Hosts == nil {
					ended[side] = windowEnds
				}
			} else if h.Searched != nil {
				h.Searched(t.from, t.to, len(t.found))
			}
		}

		// Of the ends that may hide more, the nearer is widened.
		distance, quiet := [2]int64{h.Around - t.from, t.to - h.Around}, t.quiet()
		hasMore := [2]bool{t.from > max(t.in.From, t.From), t.to < min(t.in.To, until(t.To))}
		var unfinished []string
		side = -1
		for s, name := range [2]string{"earlier", "later"} {
			if ended[s] == "" && distance[s] >= h.Within.Microseconds() {
				ended[s] = "that is as far as was asked"
			}
			isQuiet := quiet[s] >= h.Gap.Microseconds()
			isOver := isQuiet && distance[s] >= h.Gap.Microseconds()
			switch {
			case isQuiet && (ended[s] != "" || t.hosts.To != 0), isOver && !hasMore[s]:
			case isOver && t.in.CountEvents(h.Around-h.Within.Microseconds(), h.Around+h.Within.Microseconds()) > h.SpareEvents:
				unfinished = append(unfinished, fmt.Sprintf("%s: the window is large, and was not searched beyond %s, when the text had been absent for %v",
					name, window.Time([2]int64{t.from, t.to}[s]).Format(time.RFC3339Nano), h.Gap))
			case ended[s] != "":
				unfinished = append(unfinished, name+": "+ended[s])
			case side < 0 || distance[s] < distance[side]:
				side = s
			}
		}
		if side < 0 {
			history, err := t.history()
			if err == nil {
				history.Unfinished = append(unfinished, history.Unfinished...)
			}
			return history, err
		}
		epochs[side]++
	}
}

// follow searches a stretch, and then the same step again for as long as the hosts' search finds more to replay.
func (t *trail) follow(ctx context.Context, stretch Stretch, repeat func() (Stretch, error)) error {
	for {
		if err := t.extend(ctx, stretch); err != nil || t.hosts.Follow == nil {
			return err
		}
		again, unfinished, err := t.hosts.Follow(t.leads())
		if err != nil || !again {
			t.hosts.Unfinished = slices.Concat(t.hosts.Unfinished, unfinished)
			return err
		}
		if stretch, err = repeat(); err != nil {
			return err
		}
	}
}

// leads returns the other ends of the messages that have been found.
func (t *trail) leads() (leads []caches.Lead) {
	type processCall struct {
		*window.Process
		call
	}
	answered := map[processCall]bool{}
	for _, u := range t.found {
		if u.record.Kind == abi.Deliver && u.record.Flags&abi.Reply != 0 {
			answered[processCall{u.segment.Process, callOf(&u.record)}] = true
		}
	}
	for _, u := range t.found {
		r := &u.record
		if r.Kind == abi.Output {
			continue
		}
		peer, mayBeRecorded := t.in.links.Peer(u.segment, r)
		if r.Kind == abi.Send && r.Flags&abi.Reply == 0 { // a request through a proxy names no peer, and its reply does
			mayBeRecorded = !answered[processCall{u.segment.Process, callOf(r)}]
		}
		if peer != 0 || mayBeRecorded {
			leads = append(leads, caches.Lead{Peer: peer, Time: r.Time})
		}
	}
	return leads
}

// Around returns a Hunt's Reach within this window.
func (in *Inspector) Around(t int64) func(earlier, later int) (Stretch, error) {
	epochs, places := in.EpochsByTime(), map[int64]int{}
	// The nearest is the last in which most processes had begun by then.
	nearest := 0
	for i, e := range epochs {
		places[e.Number] = i
		begun := 0
		for _, s := range e.Segments {
			if s.From <= t {
				begun++
			}
		}
		if 2*begun > len(e.Segments) {
			nearest = i
		}
	}
	// Each start adds a segment, since a widening that adds none is taken for the recording's end.
	var starts []func(*window.Segment) bool
	for first := min(nearest, len(epochs)-1); first >= 0; first-- {
		if n := len(starts); n > 0 && first > 0 && !slices.ContainsFunc(epochs[first].Segments, func(s *window.Segment) bool { return !starts[n-1](s) }) {
			continue
		}
		// A process that has taken no checkpoint for long is still in an earlier epoch.
		from, to := epochs[first].Times()
		overdue := from + (to-from)/2
		starts = append(starts, func(s *window.Segment) bool { return first <= places[s.Epoch] || s.To >= overdue })
	}
	return func(earlier, later int) (Stretch, error) {
		if len(epochs) == 0 {
			return Stretch{In: in}, nil
		}
		since, last := starts[min(earlier, len(starts)-1)], min(nearest+later, len(epochs)-1)
		return Stretch{In: in, Holds: func(s *window.Segment) bool { return places[s.Epoch] <= last && since(s) }}, nil
	}
}
