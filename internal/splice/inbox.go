package splice

import (
	"bytes"
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// An Inbox is what one frame's process received by header, and the kept reads that may hold those bytes.
type Inbox struct {
	epoch      uint32
	deliveries []*delivery
	sockets    map[int32]*socket
}

type delivery struct {
	Message
	body   []byte
	socket *socket
	reads  int // how many of the socket's had been made when the body's last part was shown
}

type socket struct {
	reads  []*read
	misses int // how many bodies in a row were not found in them, as under TLS
}

type read struct {
	seq     uint64
	time    int64
	payload []byte
	inserts []format.Insert // in order
}

// NewInbox reads a frame of some epoch. It keeps references to the frame's records.
func NewInbox(frame *format.Frame, epoch int64) *Inbox {
	const sysRead, examined = 0, abi.Kept | abi.Carrier | abi.Tagged | abi.Unlinked | abi.Peeked
	in, bySeq := &Inbox{epoch: uint32(epoch), sockets: map[int32]*socket{}}, map[uint64]*delivery{}
	_ = frame.Each(func(r *abi.Record) error { // the collector has just encoded it
		s := in.sockets[r.FD]
		switch {
		case r.Kind == abi.Read && r.Op == sysRead && r.Flags&examined == abi.Kept|abi.Carrier:
			if s == nil {
				s = new(socket)
				in.sockets[r.FD] = s
			}
			s.reads = append(s.reads, &read{seq: r.Seq, time: r.Time, payload: format.StoredBytes(r)})
		case r.Kind == abi.Deliver && r.Flags&abi.Headed != 0 && s != nil && format.ProcessID(r.Peer) != frame.Process:
			d := &delivery{Message: messageOf(format.ProcessID(r.Peer), r), socket: s, reads: len(s.reads)}
			if !isHTTP(r) {
				d.body = slices.Clip(r.Body)
			}
			in.deliveries, bySeq[r.Seq] = append(in.deliveries, d), d
		case r.Kind == abi.Part:
			of, part := format.ShownPart(r, r.Seq)
			if d := bySeq[of.Seq]; d != nil {
				d.body, d.reads = append(d.body, part...), len(d.socket.reads)
			}
		}
		return nil
	})
	in.deliveries = slices.DeleteFunc(in.deliveries, func(d *delivery) bool { return len(d.body) < minInsert })
	return in
}

// Wanted returns the messages whose claims could shorten the log.
func (in *Inbox) Wanted() (wanted []Message) {
	for _, d := range in.deliveries {
		wanted = append(wanted, d.Message)
	}
	return wanted
}

// Inserts returns, by the number of each read, what the claims allow to be cut out of it. It may be called once.
func (in *Inbox) Inserts(signer Signer, claims map[Message][]Claim) map[uint64][]format.Insert {
	const maxMisses = 4
	for _, d := range in.deliveries {
		if len(claims[d.Message]) == 0 || d.socket.misses == maxMisses {
			continue
		}
		d.socket.misses++
		at := cursor{reads: d.socket.reads[:d.reads], end: -1}
		for _, c := range slices.Backward(claims[d.Message]) {
			end := uint64(c.Offset) + uint64(c.Size)
			if c.Epoch == in.epoch && end <= uint64(len(d.body)) && signer.sum(c, d.body[c.Offset:end]) == c.Sum && at.cut(&c, d.body[c.Offset:end]) {
				d.socket.misses = 0
			}
		}
	}
	found := map[uint64][]format.Insert{}
	for _, s := range in.sockets {
		for _, r := range s.reads {
			if r.inserts != nil {
				found[r.seq] = r.inserts
			}
		}
	}
	return found
}

// A cursor goes backward through a socket's reads. A body may be divided among them, and by HTTP/2's frames or HTTP/1's chunks.
type cursor struct {
	reads []*read
	end   int // the part of the last read that is yet to be searched, or -1 for all
}

// cut makes inserts of as much of a claim's bytes as it finds, and reports whether that is any.
func (at *cursor) cut(c *Claim, b []byte) (found bool) {
	for misses := 0; len(b) >= minInsert && misses < 2; {
		r, from, to := at.find(b, c.Time)
		if r == nil { // a boundary may divide those last bytes
			b, misses = b[:len(b)-minInsert], misses+1
			continue
		}
		b, misses, found = b[:len(b)-(to-from)], 0, true
		insert := format.Insert{At: uint64(from), Size: uint64(to - from), Sender: c.Sender, Seq: c.Seq, Back: uint64(c.Back) - uint64(len(b))}
		i, _ := slices.BinarySearchFunc(r.inserts, insert, func(a, b format.Insert) int { return cmp.Compare(a.At, b.At) })
		r.inserts = slices.Insert(r.inserts, i, insert)
	}
	return found
}

// find moves to the latest range, of a read after some time, that holds the end of b and is in no insert.
func (at *cursor) find(b []byte, after int64) (r *read, from, to int) {
	const reach = 16 // reads
	for i := len(at.reads) - 1; i >= max(0, len(at.reads)-reach) && at.reads[i].time > after; i-- {
		r, end := at.reads[i], len(at.reads[i].payload)
		if i == len(at.reads)-1 && at.end >= 0 {
			end = at.end
		}
		if from, to := r.findSuffix(b, end); from < to {
			at.reads, at.end = at.reads[:i+1], from
			return r, from, to
		}
	}
	return nil, 0, 0
}

// findSuffix searches the gaps between the inserts, before an offset. It returns an empty range if none has the end of b.
func (r *read) findSuffix(b []byte, end int) (from, to int) {
	for i := len(r.inserts); i >= 0; i-- {
		start := 0
		if i > 0 {
			start = int(r.inserts[i-1].At + r.inserts[i-1].Size)
		}
		if i < len(r.inserts) {
			end = min(end, int(r.inserts[i].At))
		}
		found := bytes.LastIndex(r.payload[min(start, end):end], b[len(b)-minInsert:])
		if found < 0 {
			continue
		}
		from, to = start+found, start+found+minInsert
		for from > start && to-from < len(b) && r.payload[from-1] == b[len(b)-1-(to-from)] {
			from--
		}
		return from, to
	}
	return 0, 0
}
