package check

import (
	"encoding/binary"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
)

// The ends of a segment's messages are all that other segments are checked against. They take about 60 bytes a message, which is a
// tenth of the log, and hold no payload. Each list is varints, and most are less the same number of the one before.

// ends are those of one segment. The fields are exported only so that they can be encoded.
type ends struct {
	Given []given                     // by part
	Taken map[format.ProcessID][]byte // its reads, by sender
}

func (e *ends) size() (bytes int64) {
	for _, part := range e.Given {
		bytes += int64(cap(part.Writes) + cap(part.Sends))
	}
	for _, reads := range e.Taken {
		bytes += int64(cap(reads))
	}
	return bytes
}

// given has the writes of one part of a log, and the names of its sends.
type given struct {
	Last          uint64
	To            int64
	Writes, Sends []byte
}

// A moment is an event's place on both clocks.
type moment struct {
	seq        uint64
	time, wall int64
}

func momentOf(r *abi.Record) moment { return moment{seq: r.Seq, time: r.Time, wall: r.Mono + r.Wall} }

// A write is a Write or a Send.
type write struct {
	moment
	size uint64
	rpc  bool
}

// A read is a Read or a Deliver that is linked to its write, or whose send is sought. Only a read's tag gives the offset and the size.
type read struct {
	moment
	sent, offset, size  uint64
	kept, delivery, rpc bool

	names           []links.Name // if it is sought
	tagged, returns bool         // the second says that it is an input from outside, if no send is found
}

// A list is being written or read.
type list struct {
	b    []byte
	last moment
	sent uint64
}

func (l *list) put(numbers ...int64) {
	for _, n := range numbers {
		l.b = binary.AppendVarint(l.b, n)
	}
}

// get returns 0 for what is not there.
func (l *list) get() int64 {
	n, size := binary.Varint(l.b)
	if size <= 0 {
		size = len(l.b)
	}
	l.b = l.b[size:]
	return n
}

func (l *list) putMoment(m moment) {
	l.put(int64(m.seq-l.last.seq), m.time-l.last.time, m.wall-m.time-(l.last.wall-l.last.time))
	l.last = m
}

func (l *list) getMoment() moment {
	seq, passed := uint64(l.get()), l.get()
	l.last = moment{l.last.seq + seq, l.last.time + passed, l.last.wall + passed + l.get()}
	return l.last
}

func (l *list) putName(name links.Name) { l.b = binary.LittleEndian.AppendUint64(l.b, uint64(name)) }

func (l *list) getName() links.Name {
	var b [8]byte
	l.b = l.b[copy(b[:], l.b):]
	return links.Name(binary.LittleEndian.Uint64(b[:]))
}

func bits(all ...bool) (n int64) {
	for i, b := range all {
		if b {
			n |= 1 << i
		}
	}
	return n
}

func (l *list) putWrite(r *abi.Record) {
	l.putMoment(momentOf(r))
	l.put(max(r.Result, 0)<<1 | bits(r.Kind == abi.Send))
}

func (l *list) getWrite() write {
	at, n := l.getMoment(), l.get()
	return write{at, uint64(n) >> 1, n&1 != 0}
}

func (l *list) putSend(s links.Send) {
	l.putName(s.Name)
	l.put(int64(s.Seq-l.last.seq), s.Time-l.last.time)
	l.last = moment{seq: s.Seq, time: s.Time}
}

func (l *list) getSend() links.Send {
	name := l.getName()
	l.last = moment{seq: l.last.seq + uint64(l.get()), time: l.last.time + l.get()}
	return links.Send{Name: name, Seq: l.last.seq, Time: l.last.time}
}

const readFlags = 5

func (l *list) putRead(r *read) {
	l.putMoment(r.moment)
	l.put(int64(len(r.names))<<readFlags | bits(r.kept, r.delivery, r.rpc, r.tagged, r.returns))
	for _, name := range r.names {
		l.putName(name)
	}
	if len(r.names) == 0 {
		l.put(int64(r.sent-l.sent), int64(r.offset), int64(r.size))
		l.sent = r.sent
	}
}

// getRead uses the memory of r.
func (l *list) getRead(r *read) {
	at, flags := l.getMoment(), l.get()
	*r = read{moment: at, kept: flags&1 != 0, delivery: flags&2 != 0, rpc: flags&4 != 0, tagged: flags&8 != 0, returns: flags&16 != 0, names: r.names[:0]}
	for range min(flags>>readFlags, int64(len(l.b))) {
		r.names = append(r.names, l.getName())
	}
	if len(r.names) == 0 {
		l.sent += uint64(l.get())
		r.sent, r.offset, r.size = l.sent, uint64(l.get()), uint64(l.get())
	}
}
