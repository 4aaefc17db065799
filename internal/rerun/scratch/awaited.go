package scratch

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A worker is usually waiting for a job at its checkpoint, so its log begins with an answer that has no request. Unless the copy is
// made to wait too, it gives that job to another worker, or keeps it, and no later answer about that queue is as recorded.
// Invariant: a request that is inferred is checked by the rehearsal like any other. If it is not known when its wait would
// have run out, any other answer to it than the recorded one, at the recorded time, is a guess.

// inferRequest returns the request that a connection was waiting on as its log began, or nil.
func (s *store) inferRequest(c *engine.Conn) *engine.Request {
	o := c.Opening
	e, canWait := s.engine.(engine.Waiting)
	if !canWait || c.IsOther || c.Keys != nil || !c.IsOlderThanLog() || len(o.Exchanges) == 0 {
		return nil
	}
	first := o.Exchanges[0]
	heard := first.Heard()
	if size, whole := s.engine.CutAnswer(nil, heard); len(first.Asks) > 0 || !whole || size != len(heard) {
		return nil
	}
	var later [][]byte
	for _, seq := range slices.Sorted(maps.Keys(o.Life.Said)) {
		write := o.Life.Said[seq]
		later = append(later, cutAll(s.engine, &write)...)
	}
	began, read := o.Life.Segments[0], first.Answers[0]
	request, timeout := e.Awaited(heard, read.Time-began.From, later)
	if request == nil {
		return nil
	}
	sent := began.From - 1
	if timeout != 0 {
		const margin = 2000 // µs, so that the copy's time has run out by then too
		sent = min(sent, read.Time-timeout-margin)
	}
	return &engine.Request{Conn: c, Seq: began.First, Bytes: request, Sent: sent, ClientClock: sent + read.Mono + read.Wall - read.Time, Inferred: true, IsUntimed: timeout == 0}
}

// doubtUntimed doubts an answer to such a request, unless that is as recorded.
func (x *exchange) doubtUntimed(isAsRecorded bool) *engine.Doubt {
	if !x.IsUntimed || isAsRecorded {
		return nil
	}
	return &engine.Doubt{Why: "it began to wait before the log did, and may have run out", Remedy: engine.EarlierWindow}
}
