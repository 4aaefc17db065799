package simkernel

import "reprise.dev/reprise/internal/shim/abi"

// A read whose tag was lost, or that came before its connection had tags, names no write,
// but its peer makes that write again in a rerun. On a stream the order of the bytes says which they are: the next ones.

// unlinked reports whether r is such a read.
func (s *socket) unlinked(r *abi.Record) bool {
	return (r.Flags&abi.Unlinked != 0 || s.recorded.ReadBeforeTags(r)) && s.kind == abi.Stream && s.peer != nil
}

// lacksUnlinked reports whether the bytes of an unlinked read have not all come.
func (s *socket) lacksUnlinked(r *abi.Record) bool {
	missing := int(r.Result)
	for _, f := range s.inbox {
		if missing <= 0 || !f.recorded || f.end {
			break
		}
		missing -= len(f.bytes) - f.read
	}
	return missing > 0 && !s.recorded.DrainedAfter(r.Seq)
}

// takeUnlinked drops the bytes of an unlinked read, which its record holds.
func (s *socket) takeUnlinked(r *abi.Record) {
	if s.recorded.DrainedAfter(r.Seq) {
		return
	}
	for left := int(r.Result); left > 0 && len(s.inbox) > 0 && !s.inbox[0].end; {
		left -= len(s.take(s.inbox[0], left, false))
	}
}
