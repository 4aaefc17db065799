package links

import (
	"encoding/binary"
	"iter"
	"sort"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// To link a delivery by its connection takes two logs, which may be on two machines. So it has two halves: the reader's log gives
// what is Sought, and the sender's gives its Sends.

// A Name is a hash of a message's, and is the same in every process.
type Name uint64

func (m message) name() Name {
	var b [25]byte
	for i, n := range [...]uint64{m.conn, m.stream, m.method} {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	if m.reply {
		b[24] |= 1
	}
	if m.plain {
		b[24] |= 2
	}
	return Name(xxh3.Hash(b[:]))
}

// A Sought is a delivery whose send must be looked for in its sender's log.
type Sought struct {
	Sender format.ProcessID
	Time   int64
	Tagged bool
	Names  []Name // its own, and then those that an end of another kind gives it
}

// Seek returns what to look for, given a delivery that has no Cause. It reads no other process's log.
func (t *Table) Seek(s *window.Segment, r *abi.Record) (Sought, bool) {
	return t.seekAt(t.namedSocketPeer(s, r), s, r)
}

func (t *Table) seekAt(sender format.ProcessID, s *window.Segment, r *abi.Record) (Sought, bool) {
	if sender == 0 || r.Conn == 0 {
		return Sought{}, false
	}
	m := t.messageOf(s, r)
	q := Sought{Sender: sender, Time: r.Time, Tagged: evidenceOf(r) == ByTag, Names: append(make([]Name, 0, 3), m.name())}
	for _, crossed := range crossedNames(m, r) {
		q.Names = append(q.Names, crossed.name())
	}
	return q, true
}

// A Send is the first of some name in one part of a log.
type Send struct {
	Name Name
	Seq  uint64
	Time int64
}

// Resolve returns the link of a delivery, given a function that looks in the sender's parts Between two times.
func (q Sought) Resolve(find func(name Name, from, to int64) (Send, bool)) (Link, bool) {
	send, found := find(q.Names[0], q.Time, q.Time-Reach)
	if !found && q.Tagged { // only a damaged window has it there, and check must see that
		send, found = find(q.Names[0], q.Time, q.Time+pairing.MaxSkew)
	}
	for i := 1; !found && i < len(q.Names); i++ {
		if send, found = find(q.Names[i], q.Time, q.Time-Reach); found && send.Time >= q.Time {
			return Link{}, false
		}
	}
	switch {
	case found && q.Tagged:
		return Link{q.Sender, send.Seq, ByTag}, true
	case found && send.Time < q.Time:
		return Link{q.Sender, send.Seq, ByConnection}, true
	}
	return Link{}, false
}

// Between yields the parts of a process's log that may have events between two times, beginning at the first of them.
// Of a segment's Contents it needs only when each part ends.
func Between(p *window.Process, from, to int64, contents func(*window.Segment) window.Contents) iter.Seq2[*window.Segment, int] {
	return func(yield func(*window.Segment, int) bool) {
		earliest, latest, backwards := min(from, to), max(from, to), to < from
		all := p.Segments
		all = all[sort.Search(len(all), func(i int) bool { return all[i].To >= earliest }):]
		all = all[:sort.Search(len(all), func(i int) bool { return all[i].From > latest })]
		for _, s := range inOrder(all, backwards) {
			c := contents(s)
			first, end := c.Reaching(earliest), min(c.Reaching(latest+1)+1, len(c.Logs))
			for n := range end - first {
				i := first + n
				if backwards {
					i = end - 1 - n
				}
				if !yield(s, i) {
					return
				}
			}
		}
	}
}

// Sends finds those of one part of a log, whose records it is given in order.
type Sends struct {
	table   *Table
	segment *window.Segment
	found   func(Send)
	// In an old log, a client may send before it has its connection's number. Such sends wait here, by descriptor,
	// for the first event that has it. Those on a closed socket do not, since all of those have the descriptor -1.
	early map[int32][]abi.Record
}

// Sends returns one that tells a function of each. Of several with one name, the first that it is told of counts.
func (t *Table) Sends(s *window.Segment, found func(Send)) *Sends {
	return &Sends{t, s, found, map[int32][]abi.Record{}}
}

// Take takes the part's next record.
func (x *Sends) Take(r *abi.Record) {
	add := func(send *abi.Record) { x.found(Send{x.table.messageOf(x.segment, send).name(), send.Seq, send.Time}) }
	if len(x.early) > 0 && (r.Conn != 0 || r.Op == kernel.SysClose) {
		for _, send := range x.early[r.FD] {
			send.Conn = r.Conn
			add(&send)
		}
		delete(x.early, r.FD)
	}
	switch {
	case r.Kind != abi.Send:
	case r.Conn != 0:
		add(r)
	case r.Flags&abi.Reply == 0 && r.FD >= 0:
		x.early[r.FD] = append(x.early[r.FD], *r)
	}
}
