package abi

// An Envelope is what the Write of a UDP socket says of its datagrams, besides their bytes. It is stored in
// fields that a Write does not otherwise use, all of which are 0 in the logs of 0.7 and earlier.
// Other records have one for the peer's address alone, where no answer to the service need hold that: an untagged connect,
// a transfer on a socket that blocks, and the Read of an untagged datagram whose source was not asked for.
// Those are for the agent, which leaves them out of the log.
//
//	Sent    | FirstDigest:32 | Segment:16 | Port:16 |
//	Stream  | High |
//	Offset  | Low  |
type Envelope struct {
	// High, Low and Port are the destination, as an IPv6 address into which one of IPv4 is mapped.
	// Port is 0 if the socket is connected and the call gave no address, or if the record's Peer is the reader.
	High, Low uint64
	Port      uint16

	// Segment is the size of the datagrams into which the kernel cuts the write (UDP_SEGMENT), or 0 if it is sent whole.
	Segment     uint16
	FirstDigest uint32 // the Checksum of the first of those
}

// SegmentedByOption marks a Write whose Segment is its socket's option, and was not given in a control message.
const SegmentedByOption = Once

// SetEnvelope stores e in a record.
func (r *Record) SetEnvelope(e *Envelope) {
	r.Sent, r.Stream, r.Offset = uint64(e.FirstDigest)<<32|uint64(e.Segment)<<16|uint64(e.Port), e.High, e.Low
}

// HasEnvelope reports whether r has an Envelope.
func (r *Record) HasEnvelope() bool {
	const connect = 42
	switch {
	case r.Sent == 0:
		return false
	case r.Kind == Write:
		return r.Conn == 0
	case r.Peer != 0:
		return false
	case r.Kind == Syscall:
		return r.Op == connect || r.Op.Transfers()
	}
	return r.Kind == Read && r.Conn == 0
}

// Transfers reports whether op is read, write, or one of their forms for vectors and sockets.
func (op Op) Transfers() bool {
	const read, write, readv, writev, sendto, recvmsg = 0, 1, 19, 20, 44, 47
	return op == read || op == write || op == readv || op == writev || sendto <= op && op <= recvmsg
}

// Envelope returns the record's Envelope, or the zero value if it has none.
func (r *Record) Envelope() Envelope {
	if !r.HasEnvelope() {
		return Envelope{}
	}
	return Envelope{High: r.Stream, Low: r.Offset, Port: uint16(r.Sent), Segment: uint16(r.Sent >> 16), FirstDigest: uint32(r.Sent >> 32)}
}

// DropEnvelope must be called before a record gets another Kind.
func (r *Record) DropEnvelope() {
	if r.HasEnvelope() {
		r.Sent, r.Stream, r.Offset, r.Flags = 0, 0, 0, r.Flags&^SegmentedByOption
	}
}
