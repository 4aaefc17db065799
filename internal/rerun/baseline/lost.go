package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// The two ends of a connection begin at checkpoints that were taken at different times. Tags say which bytes were
// then in flight, or had been read already. Where tags were lost, the checkpoints' counts of bytes say it.

// An earlyWrite is a write that its reader may have read before its checkpoint.
type earlyWrite struct{ seq, start, end uint64 }

func (o *Opening) noteEarlyWrite(r *abi.Record) {
	start := o.Sent
	if n := len(o.early); n > 0 {
		start = o.early[n-1].end
	}
	o.early = append(o.early, earlyWrite{r.Seq, start, start + uint64(r.Result)})
}

func (o *Opening) countedAtBothEnds() bool {
	counted := func(o *Opening) bool { return o.Opened != 0 || o.Traits&abi.IsCounted != 0 }
	return o.Type == abi.Stream && o.Peer != nil && counted(o) && counted(o.Peer)
}

// correctHeard moves Heard and Offset past the reads before o's checkpoint whose tags were lost.
func (o *Opening) correctHeard() {
	if !o.countedAtBothEnds() || o.Received < o.Peer.Sent {
		return
	}
	o.CaughtUp = true
	i := slices.IndexFunc(o.Peer.early, func(w earlyWrite) bool { return w.start < o.Received && o.Received <= w.end })
	if i >= 0 && o.Peer.early[i].seq >= o.Heard {
		o.Heard, o.Offset = o.Peer.early[i].seq, int64(o.Received-o.Peer.early[i].start)
	}
}

// noteUnlinkedArrival adds to o's Arrivals as much of a read whose tag was lost as its peer had written
// before its checkpoint, since a rerun does not make those writes again.
func (o *Opening) noteUnlinkedArrival(s step) {
	if !o.countedAtBothEnds() || s.Flags&abi.Peeked != 0 || o.DrainedAfter(s.Seq) {
		return
	}
	if start := o.Received + s.taken - uint64(s.Result); start < o.Peer.Sent {
		s.Payload = s.Payload[:min(uint64(len(s.Payload)), o.Peer.Sent-start)]
		s.Result, s.Peer = int64(len(s.Payload)), 0 // it names no write
		o.Arrivals, o.CaughtUp = append(o.Arrivals, s.Input), start+uint64(s.Result) == o.Peer.Sent
	}
}
