package baseline

import "reprise.dev/reprise/internal/shim/abi"

// A sending is the write of a datagram.
type sending struct {
	seq  uint64
	time int64
}

// noteDatagram takes a write that succeeded.
func (st *lifeScan) noteDatagram(o *Opening, r *abi.Record) {
	if o.Type == abi.Datagrams && r.Flags&abi.Tagged == 0 && st.change <= r.Time && r.Time <= st.until {
		o.untagged = append(o.untagged, sending{r.Seq, r.Time})
	}
}

// SentSince returns when the socket sent each datagram with no tag, from an event on. The opening may be nil.
func (o *Opening) SentSince(seq uint64) (times []int64) {
	if o == nil {
		return nil
	}
	for _, s := range o.untagged {
		if s.seq >= seq {
			times = append(times, s.time)
		}
	}
	return times
}
