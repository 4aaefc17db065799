package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
)

// A Repeat makes an outside client's recorded request once more, on a new connection.
type Repeat struct {
	Delivery format.EventID
	At       int64
}

// repeatable returns, by its delivery, each turn of an outside client that is one whole request in HTTP/1.
func (w *World) repeatable() map[format.EventID]*baseline.Exchange {
	found := map[format.EventID]*baseline.Exchange{}
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if !o.Outside() || o.Dialled() || !o.HTTP1 {
				continue
			}
			for _, x := range slices.DeleteFunc(slices.Clone(o.Exchanges), func(x *baseline.Exchange) bool { return !asks(x) }) {
				_, whole := httpwire.ParseRequest(x.Plain())
				if request := requestIn(x); whole && request != nil {
					found[p.Process.Event(request.Seq)] = x
				}
			}
		}
	}
	return found
}

// scheduleRepeats adds the deferred operations of Options.Repeats, and lists the requests that another run could repeat.
func (w *World) scheduleRepeats() {
	requests := w.repeatable()
	w.outcome.Repeatable = map[format.EventID]bool{}
	for id := range requests {
		w.outcome.Repeatable[id] = true
	}
	for _, r := range w.Repeats {
		if x := requests[r.Delivery]; x != nil {
			w.askAgain(x, nil, w.changedAt, r.At)
		}
	}
}
