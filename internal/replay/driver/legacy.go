package driver

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// legacyParts completes the parts of bodies that a binary of release 0.1 shows. Such a part has only its
// bytes and its message's number, so the rest is taken from that message. Nor does it say which event it
// follows. The driver therefore has every event shown, and all that came before a part has been observed.
type legacyParts struct {
	heads  map[uint64]*abi.Record // messages, by number; nil for one that the window lacks
	lookUp func(seq uint64) (*abi.Record, error)
}

func (l *legacyParts) queued(r *abi.Record) {
	if r.Flags&abi.ShowParts != 0 && (r.Kind == abi.Send || r.Kind == abi.Deliver) {
		l.heads[r.Seq] = new(cloned(r))
	}
}

// pass gives a part to an observer. One whose message is before the window is left out, since it cannot be told which way it went.
func (l *legacyParts) pass(part *abi.Record, observe func(of *abi.Record, part []byte) error) (err error) {
	seq := part.Seq &^ abi.TraceOf
	head, known := l.heads[seq]
	if !known {
		head, err = l.lookUp(seq)
		l.heads[seq] = head
	}
	if head == nil {
		return err
	}
	traits := abi.Sized // 0.1 shows no body's end, and this keeps a short body with its message all the same
	if head.Kind == abi.Send {
		traits |= abi.Outgoing
	}
	return observe(&abi.Record{
		Op: abi.OpBody, Seq: part.Seq, Flags: head.Flags & abi.Reply, Result: int64(traits),
		FD: head.FD, Peer: head.Peer, Conn: head.Conn, Stream: head.Stream >> 32 << 32, Data: slices.Clone(head.Data),
	}, part.Data)
}
