package replay

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// needsWrite reports whether an event's payload must come from the replay of its sender.
func needsWrite(r *abi.Record) bool {
	return r.Kind == abi.Read && r.Flags&abi.Kept == 0 && r.Result > 0
}

// answer turns an event into its form on a tape, which may use scratch. A log and a tape differ in
// two ways: a read carries its payload, and the count of preemption checks that lead up to the
// next event is on this one.
func answer(event *abi.Record, payload []byte, next *abi.Record, scratch *[]byte) abi.Record {
	r := *event
	if needsWrite(&r) {
		_, rest, _ := abi.NextPiece(r.Data)
		b := slices.Grow((*scratch)[:0], abi.PieceOverhead+len(payload))
		*scratch = append(b[:abi.PutPiece(b[:cap(b)], payload)], rest...)
		r.Data = *scratch
	}
	switch {
	case next.Op == abi.OpPreempt, next.Kind == abi.Checkpoint:
		r.Checks = next.Checks
	case endsLog(next):
		r.Checks = 1 // the log ends here, and a busy goroutine would never ask another question
	default:
		r.Checks = 0
	}
	return r
}

// endsLog reports whether a record, or the lack of one, says nothing of what the process asked next.
func endsLog(next *abi.Record) bool {
	return next.Kind == 0 || next.Kind != abi.Checkpoint && !format.IsAnswer(next)
}
