package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// Undoing encodings costs ten times as much as looking for the text as it is: on a busy host, half a minute of CPU for 20 minutes.
// So once a story has been found as it is, a sweep undoes them only within a budget around it, and the answer says so.
// The rest is scanned for the plain text, unless locate has done that. See journal/history-in-tasks.md.

// decodedBytes is how many bytes of frames a host's sweep decodes, on average. That takes about 2.5 s of CPU.
const decodedBytes = 96 << 20

// A sweepPart is one query of a sweep, and its answer.
type sweepPart struct {
	caches.Query
	*scan // what locate has already, and then all
}

// divideSweep has the sweep decode only around a story, if the hosts are too busy for more. Plain has the scans that located it.
func (w *Widening) divideSweep(story seal.Stretch, plain []*scan) {
	whole := w.swept.parts[0].Query
	first := plain[0]
	if w.Thorough || first.Work == 0 || len(first.Accounts) == 0 {
		return
	}
	const step = int64(10 * time.Second / time.Microsecond) // the rate differs a little from one search to the next
	rate := float64(first.Work) / float64(len(first.Accounts)) / float64(first.To-first.From+1)
	reach := int64(min(decodedBytes/rate/2, float64(whole.To-whole.From)))
	decoded := seal.Stretch{From: max((story.From-reach)/step*step, whole.From), To: min((story.To+reach+step-1)/step*step, whole.To)}
	w.swept.decoded, w.swept.parts = decoded, []sweepPart{{Query: caches.Query{From: decoded.From, To: decoded.To, HitsOnly: true}}}
	rest := seal.Stretches{decoded}.Around(whole.From, whole.To)
	for _, s := range plain {
		for _, known := range rest.Within(s.From, s.To) {
			w.swept.parts = append(w.swept.parts, sweepPart{caches.Query{From: known.From, To: known.To, Plain: true, HitsOnly: true}, s})
		}
		rest = rest.Without(seal.Stretches{{From: s.From, To: s.To}})
	}
	for _, s := range rest {
		w.swept.parts = append(w.swept.parts, sweepPart{Query: caches.Query{From: s.From, To: s.To, Plain: true, HitsOnly: true}})
	}
}

// scanAll fills in the answers of some parts.
func (sc *scanner) scanAll(ctx context.Context, parts []sweepPart) error {
	var all errgroup.Group
	for i := range parts {
		all.Go(func() error {
			p := &parts[i]
			more, err := sc.scanAfter(ctx, p.Query, p.scan)
			if err == nil {
				p.scan = more
			}
			return err
		})
	}
	return all.Wait()
}

// undecoded describes the time of the sweep in which no encoding was undone.
func (w *Widening) undecoded() (list []string) {
	if w.swept.decoded == (seal.Stretch{}) {
		return nil
	}
	known := seal.Stretches{w.swept.decoded}.With(w.stretch)
	for _, s := range slices.Clone(known.Around(w.limit.From, w.limit.To)) {
		side := "later"
		if s.To < w.stretch.From {
			side = "earlier"
		}
		list = append(list, fmt.Sprintf("%s: from %s to %s the hosts looked for the text only as it is, and within one event; --thorough also undoes encodings",
			side, window.Time(s.From).Format(TimeLayout), window.Time(s.To).Format(TimeLayout)))
	}
	return list
}
