package format

import (
	"encoding/binary"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Splice is the payload of a read, less the bodies of HTTP and gRPC messages that a replay of their senders regenerates.
// It is the second piece of a Read with abi.Spliced, whose first is empty. Only agents of 0.8 wrote those, with small_logs.
//
//	| checksum:32 | count | for each insert: gap | sender:64 | event | back | size | ... | rest |
type Splice struct {
	Checksum uint32   // of the whole payload
	Inserts  []Insert // in order of At, and disjoint
	Rest     []byte   // the payload's other bytes, joined
}

// An Insert is some bytes of a payload that are in a sender's Outflow.
type Insert struct {
	At, Size uint64 // in the payload
	Sender   ProcessID
	Seq      uint64 // the event that ends the Outflow
	Back     uint64 // how far before its end the bytes begin
}

// An Outflow is the bytes of outgoing bodies that a process shows after one Send or Write, up to and including the next.
// Positions in it count from its end, so one who has missed its start can still name them.
type Outflow []byte

// EndsOutflow reports whether an event ends an Outflow. If it is a Send, its own body comes last.
func EndsOutflow(r *abi.Record) bool { return r.Kind == abi.Send || r.Kind == abi.Write }

// IsBodyPart reports whether a part, as a tape returns it, is of a message's body, and whether that message is outgoing.
func IsBodyPart(of *abi.Record) (isBody, outgoing bool) {
	const marks = abi.TraceOf | abi.MetadataOf | abi.Decrypted | abi.HeaderField | abi.KeysOf | abi.NotesOf | abi.StatementOf
	return of.Seq&marks == 0, abi.PartTraits(of.Result)&abi.Outgoing != 0
}

// SpliceOut returns a kept read of one piece, with some inserts cut out of its payload.
func SpliceOut(r abi.Record, inserts []Insert) abi.Record {
	payload, _, _ := abi.NextPiece(r.Data)
	s, end := Splice{Checksum: abi.Checksum(payload), Inserts: inserts}, uint64(0)
	for _, in := range inserts {
		s.Rest, end = append(s.Rest, payload[end:in.At]...), in.At+in.Size
	}
	s.Rest = append(s.Rest, payload[end:]...)
	c := coder{b: binary.LittleEndian.AppendUint32(nil, s.Checksum)}
	c.inserts(&s)
	c.b = append(c.b, s.Rest...)
	r.Flags, r.Data = r.Flags&^abi.Kept|abi.Spliced, make([]byte, 2*abi.PieceOverhead+len(c.b))
	abi.PutPiece(r.Data[abi.PieceOverhead:], c.b)
	return r
}

// Unspliced returns a spliced read as it was recorded.
func Unspliced(r abi.Record, payload []byte) abi.Record {
	r.Flags, r.Data = r.Flags&^abi.Spliced|abi.Kept, make([]byte, abi.PieceOverhead+len(payload))
	abi.PutPiece(r.Data, payload)
	return r
}

func (c *coder) inserts(s *Splice) {
	end := uint64(0)
	list(c, &s.Inserts, func(in *Insert) {
		set(c, &in.At, end+c.uint(in.At-end))
		set(c, &in.Sender, ProcessID(c.word(uint64(in.Sender))))
		c.uints(&in.Seq, &in.Back, &in.Size)
		end = in.At + in.Size
	})
}

// SpliceOf returns the Splice of a read, and whether it has one that is well formed. Rest points into the record.
func SpliceOf(r *abi.Record) (Splice, bool) {
	const checksumSize = 4
	if r.Kind != abi.Read || r.Flags&abi.Spliced == 0 {
		return Splice{}, false
	}
	_, pieces, _ := abi.NextPiece(r.Data)
	b, _, _ := abi.NextPiece(pieces)
	if len(b) < checksumSize || r.Result <= 0 || r.Result > abi.MaxData {
		return Splice{}, false
	}
	s, c := Splice{Checksum: binary.LittleEndian.Uint32(b)}, coder{b: b[checksumSize:], reading: true}
	c.inserts(&s)
	s.Rest = c.b
	size, end, total := uint64(r.Result), uint64(0), uint64(len(s.Rest))
	for _, in := range s.Inserts {
		if in.At < end || in.At > size || in.Size > size-in.At || in.Size > in.Back {
			return Splice{}, false
		}
		end, total = in.At+in.Size, total+in.Size
	}
	if c.failed || total != size {
		return Splice{}, false
	}
	return s, true
}

// Draft returns the payload, with zeros in place of the inserts.
func (s *Splice) Draft() (payload []byte) {
	rest := s.Rest
	for _, in := range s.Inserts {
		n := in.At - uint64(len(payload))
		payload, rest = append(append(payload, rest[:n]...), make([]byte, in.Size)...), rest[n:]
	}
	return slices.Concat(payload, rest)
}

// Fill copies the insert's bytes into a draft, and reports whether the outflow has them.
func (in *Insert) Fill(draft []byte, from Outflow) bool {
	if in.Back > uint64(len(from)) {
		return false
	}
	copy(draft[in.At:][:in.Size], from[uint64(len(from))-in.Back:])
	return true
}
