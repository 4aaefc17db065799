package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A Scanned says what remains to be searched of the lazy window that Widen has just written.
type Scanned struct {
	// Every sealed event from one time through the other was scanned on its host, or is in one of the Suspects.
	From, To int64
	// Suspects chooses the window's segments that may hold the text.
	Suspects func(*window.Segment) bool
	// Unscanned lists the hosts that could not scan all of their exact segments, each as "HOST: why".
	Unscanned []string
	// Unverified describes the hits of that time in events that are not sealed, one for each process.
	Unverified []string
	// Opaque is what the hosts could not see into, in the other segments.
	Opaque []Opaque
}

// Opaque is a caches.Opaque, with the id of its first event.
type Opaque struct {
	Reason string
	First  format.EventID
	Count  int
}

// Widen has the hosts search some epochs, and pulls a lazy window of the segments there that may hold the text.
// At first those epochs reach from Around to the nearest hits. They then grow by so many steps earlier and later.
func (c *Catalog) Widen(ctx context.Context, w *Widening, earlier, later int) (*Scanned, error) {
	if err := c.mayPullInto(w.Dir); err != nil {
		return nil, err
	}
	if w.scanner == nil {
		if err := c.locate(ctx, w); err != nil {
			return nil, err
		}
	}
	var m *window.Manifest
	var from *origin
	holds, err := c.widen(w, c.epochsAfter(w, 0, earlier), c.epochsAfter(w, 1, later), func(r Request) (_ *window.Manifest, err error) {
		m, from, err = c.planAndScan(ctx, w, r)
		return m, err
	})
	if err != nil {
		return nil, err
	}
	scanned := w.choose(m, holds, c.frames(w.scanner))
	_, err = c.write(ctx, w.Dir, m, from.source)
	return scanned, err
}

// locate has the hosts search outwards from Around, and notes how many epochs it takes to hold the nearest hits.
// That only saves steps: what a host could not scan is searched in any case.
func (c *Catalog) locate(ctx context.Context, w *Widening) error {
	v, err := c.lookPatiently(ctx, w.Wait)
	if err != nil {
		return err
	}
	w.now, w.suspects = v.now, map[segmentID]bool{}
	w.scanner = &scanner{source: c.caches, text: w.Text, view: v, failed: map[caches.Host]string{}}
	if w.Text == "" {
		w.scanner.source = nil
	}
	around, length, gap := min(w.Around, w.now), c.settings.CheckpointEvery.Microseconds(), w.Gap.Microseconds()
	from, to, epoch := c.epochs(around, 0, 0)
	from, to = c.withRunUp(from), min(to, w.now)
	if w.latest, err = w.scanner.scan(ctx, from, to); err != nil {
		return err
	}
	hits := w.latest.hits
	earliest, latest := max(w.Around-w.Within.Microseconds(), v.began), min(w.Around+w.Within.Microseconds(), w.now)
	for step := length; len(hits) == 0 && (from > earliest || to < latest); step *= 2 {
		sides := [2][2]int64{{max(from-step, earliest), from - 1}, {to + 1, min(to+step, latest)}}
		var scans [2]*scan
		var both errgroup.Group
		for i, side := range sides {
			both.Go(func() (err error) {
				scans[i], err = w.scanner.scan(ctx, side[0], side[1])
				return err
			})
		}
		if err := both.Wait(); err != nil {
			return err
		}
		hits, from, to = slices.Concat(scans[0].hits, scans[1].hits), from-step, to+step
	}
	if len(hits) > 0 {
		first, last := nearest(hits, around, gap)
		_, _, firstEpoch := c.epochs(max(first-gap, earliest), 0, 0)
		_, _, lastEpoch := c.epochs(min(last+gap, latest), 0, 0)
		w.located = [2]int{int(max(epoch-firstEpoch, 0)), int(max(lastEpoch-epoch, 0))}
	}
	w.doubles = len(hits) == 0 && len(w.latest.Scanned) > 0
	return nil
}

// epochsAfter returns how many epochs one side has after some steps.
func (c *Catalog) epochsAfter(w *Widening, side, steps int) int {
	if !w.doubles {
		return w.located[side] + steps
	}
	return max(steps, min(1<<min(steps, 20)-1, int(w.Within/c.settings.CheckpointEvery)))
}

// withRunUp returns the start of the epoch that a time is in.
func (c *Catalog) withRunUp(t int64) int64 { return t - t%c.settings.CheckpointEvery.Microseconds() }

// planAndScan plans a request's window, and leaves one scan of all its time in w.latest. Scans of parts
// of that time would miss a text that begins in one and ends in the next.
func (c *Catalog) planAndScan(ctx context.Context, w *Widening, r Request) (*window.Manifest, *origin, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from, to := r.Span(w.now)
	from, before := c.withRunUp(from), w.latest
	// The hosts may not have cached a recent span's end until it is sealed.
	settled := to < w.now-usualLag.Microseconds()
	scanned := sync.OnceValues(func() (*scan, error) {
		if settled && before.From == from && before.To == to {
			return before, nil
		}
		return w.scanner.scan(ctx, from, to)
	})
	if settled {
		go func() { _, _ = scanned() }() // its result is taken below
	}
	r.needsProcess = true
	// A host that is silent is waited for only until Wait after the span's end.
	r.Wait = max(r.Wait-time.Duration(w.now-to)*time.Microsecond, 0)
	m, origin, err := c.plan(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	s, err := scanned()
	w.latest = cmp.Or(s, before)
	return m, origin, err
}

// choose has a planned window fetch the suspects of the latest scan, and those of the earlier ones.
func (w *Widening) choose(m *window.Manifest, holds func(*window.Segment) bool, frames window.FrameSource) *Scanned {
	hit, unscanned := w.latest.suspects(m, holds)
	for _, s := range slices.Concat(hit, unscanned) {
		// A text, or a call and its reply, may lie across a checkpoint.
		all := s.Process.Segments
		i := slices.Index(all, s)
		for _, near := range all[max(i-1, 0):min(i+2, len(all))] {
			w.suspects[idOf(near)] = true
		}
	}
	chosen := func(s *window.Segment) bool { return w.suspects[idOf(s)] }
	scanned := &Scanned{Suspects: func(s *window.Segment) bool { return chosen(s) && holds(s) }}
	scanned.From, scanned.To = m.SpanOf(holds)
	scanned.Unverified = w.latest.unverified(m, scanned.From, scanned.To)

	hosts := map[string]bool{}
	for _, s := range unscanned {
		if s.IsExact() && w.scanner.source != nil {
			hosts[s.Process.Host+": "+cmp.Or(w.scanner.failure(&s.Process.Process), "its cache does not cover all of that time")] = true
		}
	}
	scanned.Unscanned = slices.Sorted(maps.Keys(hosts))

	byID, everyone := map[format.ProcessID]*window.Process{}, true
	for _, p := range m.Processes {
		byID[p.ID], everyone = p, everyone && slices.ContainsFunc(p.Segments, chosen)
	}
	for _, o := range w.latest.Opaque {
		p := byID[o.Process]
		if p != nil && slices.ContainsFunc(p.Segments, func(s *window.Segment) bool { return holds(s) && !chosen(s) }) {
			scanned.Opaque = append(scanned.Opaque, Opaque{o.Reason, p.Event(o.First), o.Count})
		}
	}
	if everyone { // the senders are replayed in any case
		frames = nil
	}
	m.Choose(window.Choice{Segments: chosen, Frames: frames})
	return scanned
}
