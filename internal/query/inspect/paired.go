package inspect

import (
	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// writeOf returns the write that an event read from, or the send of a message that had a tag in its header.
func (in *Inspector) writeOf(s *window.Segment, r *abi.Record) (write causal.ID, known bool) {
	l, known := in.links.Cause(s, r)
	return idOf(l), known
}

func idOf(l links.Link) causal.ID { return causal.ID{Process: uint64(l.Process), Seq: l.Seq} }

// peer names the other end of a message or a socket. One that the window neither holds nor lists goes by its id.
func (in *Inspector) peer(s *window.Segment, r *abi.Record) string {
	id, recorded := in.links.Peer(s, r)
	switch p := in.Process(id); {
	case !recorded:
		return Outside
	case p != nil:
		return p.Name
	case id == 0:
		return "unknown"
	}
	return in.NameOfMissing(id)
}
