package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A connection gets its tags late if it is made before the client's host has heard of the listener, or if a
// Hello is lost. A read that names its write shows that both ends had counted every byte before it. So if both
// ends were opened in the logs, the earlier reads took the earlier writes' bytes, in order, as unlinked reads do.

// noteLink is called for each read.
func (o *Opening) noteLink(r *abi.Record) {
	if o.firstLinked == 0 && r.Kind == abi.Read && r.Flags&abi.Tagged != 0 {
		o.firstLinked, o.firstNamed = r.Seq, r.Sent
	}
}

func (o *Opening) seenFromItsStart() bool {
	return o != nil && o.Peer != nil && o.Opened != 0 && o.Peer.Opened != 0
}

// ReadBeforeTags reports whether r is such a read of o's.
func (o *Opening) ReadBeforeTags(r *abi.Record) bool {
	return o.seenFromItsStart() && r.Kind == abi.Read && r.Seq < o.firstLinked
}

// WroteBeforeTags reports whether a write of o's is one that such reads took.
func (o *Opening) WroteBeforeTags(write uint64) bool {
	return o.seenFromItsStart() && o.Opened < write && write < o.Peer.firstNamed
}

// noteReadsBeforeTags counts them among o's unlinked reads, and notes if their writes may be on their way at the change.
func (o *Opening) noteReadsBeforeTags() {
	for _, s := range o.steps {
		if s.Flags&abi.Unlinked == 0 && o.ReadBeforeTags(&s.Record) {
			o.unlinked = append(o.unlinked, s.Time)
		}
	}
	slices.Sort(o.unlinked)
	if o.seenFromItsStart() && o.firstLinked != 0 && o.drained == 0 && o.Peer.Opened < o.Peer.Life.Resumes {
		o.Peer.Life.lateTagged = append(o.Peer.Life.lateTagged, o.Peer)
	}
}
