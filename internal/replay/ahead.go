package replay

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/format"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A window cannot be cut until its ends have been ordered. That takes a large fleet minutes, on two workers. Meanwhile
// the others replay the segments that no cut can touch.
//
// Invariant: a head start only saves time. Deal takes an outcome from it just where it would take a stored one, by the Identity of
// its own plan's segment, and does all else as if there had been none.

// A HeadStart is the replay of a window's inner segments, begun before the window is cut.
type HeadStart struct {
	began  time.Time
	cancel context.CancelFunc
	ended  chan struct{}

	// These may be read once it has ended.
	outcomes map[format.Hash]segmentOutcome
	costs    map[uint64]*[2]Cost
}

// StartAhead begins one, given a manifest that has just been planned. It is done with that when it returns.
func StartAhead(ctx context.Context, dealer *tasks.Dealer, uncut *window.Manifest, progress func(done, total uint64)) *HeadStart {
	d := newDealing(dealer, uncut, Options{})
	h := &HeadStart{began: time.Now(), ended: make(chan struct{}), outcomes: map[format.Hash]segmentOutcome{}, costs: d.costs}
	ctx, h.cancel = context.WithCancel(ctx)
	identities := map[window.SegmentID]format.Hash{}
	for id, s := range d.segments {
		if d.total += s.Events(); uncut.IsInner(s) && !d.uncached[s] {
			d.pending[s], identities[id] = true, s.Identity()
		}
	}
	round, err := d.batches()
	go func() {
		defer close(h.ended)
		if err != nil {
			return
		}
		_ = replayBatch.Run(ctx, dealer, round, tasks.Hooks[batchResult]{ // Deal meets any failure again
			Progress: func(done, _ uint64) { progress(done, d.total) },
			Done: func(_ int, r batchResult, _ string) error {
				d.noteCost(r)
				for _, o := range r.Outcomes {
					if r.Diverged == nil && o.standsAlone() {
						h.outcomes[identities[o.Segment]] = o
					}
				}
				return nil
			},
		})
	}()
	return h
}

// Stop cancels what it has yet to do. It may be called again, and on nil.
func (h *HeadStart) Stop() {
	if h != nil {
		h.cancel()
		<-h.ended
	}
}

// takeAhead ends a head start, and takes its outcomes. It returns when the replay began.
func (d *dealing) takeAhead(h *HeadStart) (began time.Time, _ error) {
	if h.Stop(); h == nil || d.options.Logs != "" {
		return time.Now(), nil
	}
	d.costs = h.costs
	var ahead batchResult
	for s := range d.pending {
		if o, ok := h.outcomes[s.Identity()]; ok && o.Segment == s.ID() {
			ahead.Outcomes = append(ahead.Outcomes, o)
		}
	}
	return h.began, d.take(batchArgs{}, ahead)
}
