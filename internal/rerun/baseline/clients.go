package baseline

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// IsTLSRecord reports whether b begins like one.
func IsTLSRecord(b []byte) bool {
	const firstType, lastType = 20, 23
	return len(b) > 5 && firstType <= b[0] && b[0] <= lastType && b[1] == 3
}

// BringsOnlyAHandshake reports whether an outside client began TLS and sent nothing more, as on a connection that its pool never used.
// In TLS 1.3 the handshake ends with a record that looks like data, and any data must be in a later one.
func (o *Opening) BringsOnlyAHandshake() bool {
	const changeCipher, handshake, data, header, clientHello, mostTurns = 20, 22, 23, 5, 1, 4
	if o.Opened == 0 || o.HTTP1 || len(o.Requests) > 0 || len(o.Exchanges) > mostTurns {
		return false
	}
	var b []byte
	for _, x := range o.Exchanges {
		for _, in := range x.Answers {
			if b = append(b, in.Payload...); int64(len(in.Payload)) < in.Result {
				return false
			}
		}
	}
	if !IsTLSRecord(b) || b[0] != handshake || b[header] != clientHello {
		return false
	}
	var types []byte
	for len(b) >= header {
		size := header + int(binary.BigEndian.Uint16(b[3:]))
		if size > len(b) {
			return false
		}
		if b[0] != changeCipher {
			types = append(types, b[0])
		}
		b = b[size:]
	}
	return len(b) == 0 && (bytes.Count(types, []byte{handshake}) == len(types) || bytes.Equal(types, []byte{handshake, data}))
}

// hasTLSClient reports whether o is an outside client's connection, with HTTP/1 inside TLS.
func (o *Opening) hasTLSClient() bool {
	first := slices.IndexFunc(o.Exchanges, func(x *Exchange) bool { return len(x.Heard()) > 0 })
	if !o.Outside() || o.Dialled() || !o.HTTP1 || first < 0 {
		return false
	}
	// The first may begin within a record.
	return slices.ContainsFunc(o.Exchanges[first:min(len(o.Exchanges), first+2)], func(x *Exchange) bool { return IsTLSRecord(x.Heard()) })
}

// TLSClients returns every such connection.
func TLSClients(lives []*Life) (all []*Opening) {
	for _, l := range lives {
		for _, o := range l.Openings {
			if o.Conn != 0 && o.hasTLSClient() {
				all = append(all, o)
			}
		}
	}
	return all
}

// IsDecrypted reports whether o is such a connection, and has its Transcript. It may be nil.
func (o *Opening) IsDecrypted() bool {
	return o != nil && o.Transcript != nil && len(o.Transcript.Decrypted) > 0
}

// Plain is Heard, with any TLS of a client undone.
func (x *Exchange) Plain() (b []byte) {
	o := x.Opening
	if !o.IsDecrypted() || len(x.Answers) == 0 {
		return x.Heard()
	}
	from := func(chunks []Chunk, seq uint64) []Chunk {
		return chunks[sort.Search(len(chunks), func(i int) bool { return chunks[i].Seq >= seq }):]
	}
	own := from(o.Transcript.Decrypted, x.Answers[0].Seq)
	if laterReads := from(o.Transcript.Read, x.Answers[len(x.Answers)-1].Seq+1); len(laterReads) > 0 {
		own = own[:len(own)-len(from(own, laterReads[0].Seq))]
	}
	for _, c := range own {
		b = append(b, c.Bytes...)
	}
	return b
}
