package baseline

import (
	"math"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A life may end in a silence, with no event to say whether it was idle or paused. It was paused if it left
// a message unread, if its wait should have timed out, or if it was not waiting at all.

// LastSegment is the last that a rerun needs.
func (l *Life) LastSegment() *window.Segment { return l.Segments[len(l.Segments)-1] }

// SilentToTheEnd reports whether the window holds no answer that ends the life's silence.
func (l *Life) SilentToTheEnd() bool { return l.LastSegment().Next == nil }

// noteSilence looks at what follows the last event that has been studied.
func (st *lifeScan) noteSilence(w *window.Window) error {
	if st.Ends {
		return nil
	}
	end := w.To + 1
	if next := st.LastSegment().Next; next != nil {
		end = next.From
		c := w.Records(next)
		for c.Next() && !format.IsAnswer(&c.Record) {
		}
		if err := c.Err(); err != nil {
			return err
		}
		if format.IsAnswer(&c.Record) {
			st.noteTiming(&c.Record)
		}
	}
	if end-st.LastAt > quiet {
		st.SilentFrom, st.SilentUntil = st.LastAt, end
	}
	return nil
}

// findLastStalls finds the silent processes that left unread for 0.1 s what their own cluster had sent them.
func findLastStalls(lives []*Life) {
	for _, sender := range lives {
		for _, w := range sender.Writes {
			if w.To != nil || w.From == nil || w.From.Peer == nil {
				continue
			}
			l, open := w.From.Peer.Life, w.From.Peer.Closed == math.MaxUint64
			unread := l.SilentFrom != 0 && w.Time > l.SilentFrom && l.SilentUntil-w.Time >= quiet
			if unread && open && sender.Process.Cluster == l.Process.Cluster && !l.pausedAtLast() {
				l.Tempo.stalls = append(l.Tempo.stalls, Stall{l.SilentFrom, l.SilentUntil})
			}
		}
	}
}

// pausedAtLast reports whether the silence is known to end in a stall.
func (l *Life) pausedAtLast() bool {
	n := len(l.Tempo.stalls)
	return n > 0 && l.Tempo.stalls[n-1].To >= l.SilentUntil
}

// noteSlice takes an event, and the time that led up to it.
func (l *Life) noteSlice(took int64, r *abi.Record) {
	const slowCheck = 200 // µs
	if r.Op == abi.OpPreempt && took >= slowCheck*int64(max(r.Checks, 1)) {
		l.slowSlices++
	} else if r.Op == abi.OpPreempt || r.Op == abi.OpWait {
		l.slowSlices = 0
	}
}

// EndsInAssembly reports whether the life's last slices each had very few preemption checks, as when it hashes large buffers.
// One or two such slices may only have been stalled.
func (l *Life) EndsInAssembly() bool { return l.slowSlices >= 3 }

// MayBePaused reports whether only the life's last question can tell if it was paused before a time.
func (l *Life) MayBePaused(until int64) bool {
	return l.SilentFrom != 0 && l.SilentFrom < until && l.SilentToTheEnd() && !l.pausedAtLast()
}

// NoteLastQuestion takes what the process was asking during its silence. The timeout is that of a wait, in ns.
func (l *Life) NoteLastQuestion(op abi.Op, timeout int64) {
	silence := Stall{l.SilentFrom, l.SilentUntil}
	if op != abi.OpWait {
		l.Tempo.stalls = append(l.Tempo.stalls, silence)
		return
	}
	toldAt := l.toldAt
	if toldAt == 0 { // it was waiting already at its checkpoint
		toldAt = l.SilentFrom
	}
	if deadline := toldAt + timeout/1000; timeout >= 0 && silence.To-deadline > longestWaking {
		l.Tempo.overdue(silence, deadline)
	}
}
