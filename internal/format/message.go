package format

import "reprise.dev/reprise/internal/shim/abi"

// IsDelivery reports whether an event is a message arriving: an RPC's, or on a connection that
// carries none, a read.
func IsDelivery(r *abi.Record) bool {
	return r.Kind == abi.Deliver || r.Kind == abi.Read && r.Flags&abi.Carrier == 0
}

// IsBlockingRead reports whether an event completes a read that a worker thread waited for. The log does not say
// whether that was of a socket. If so, it took no tag, and its writer may not yet have known that.
func IsBlockingRead(r *abi.Record) bool {
	switch r.Op {
	case 0, 19, 45, 47: // read, readv, recvfrom, recvmsg
		return r.Kind == abi.Syscall && r.Flags&abi.Collect != 0 && r.Result > 0
	}
	return false
}

// StoredBytes returns the payload, output or body of a record with abi.AtMessages.
func StoredBytes(r *abi.Record) []byte {
	switch r.Kind {
	case abi.Write, abi.Output:
		return r.Data
	case abi.Read:
		payload, _, _ := abi.NextPiece(r.Data)
		return payload
	}
	return r.Body
}

// HeaderFields returns the names and values of HTTP/2 header fields that a shown part holds.
func HeaderFields(of *abi.Record, part []byte) (fields [][]byte) {
	if of.Seq == abi.HeaderField {
		return [][]byte{part}
	}
	for of.Seq == abi.HeaderFields && len(part) > 0 {
		var field []byte
		field, part, _ = abi.NextPiece(part)
		if len(field) > 0 {
			fields = append(fields, field)
		}
	}
	return fields
}

// ShownPart converts a stored Part to the form in which a replayed process reports it. after is the number of
// the event that precedes it. The returned record's Data is the method.
func ShownPart(r *abi.Record, after uint64) (of abi.Record, part []byte) {
	of = *r
	of.Kind, of.Seq, of.Sent, of.Offset = 0, r.Offset, after, 0
	part, rest, _ := abi.NextPiece(r.Data)
	of.Data, _, _ = abi.NextPiece(rest)
	return of, part
}
