package inspect

import (
	"cmp"
	"container/heap"
	"iter"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Scan reads records in the stored order, which respects happened-before. The logs are decoded
// on all cores, a little ahead of the reader.
type Scan struct {
	Window    *window.Window
	Processes []*window.Process
	// Keep, if set, chooses the records. It is called for different processes at once.
	Keep func(*window.Segment, *abi.Record) bool
	// Skip, if set, names the parts of logs in which Keep would choose nothing, and spares decoding them.
	Skip func(_ *window.Part, followsAGap bool) bool
	// Err is the first error that cut a reading short.
	Err error
}

const (
	// aheadRecords bounds the records that have been decoded and not yet yielded.
	aheadRecords = 1 << 19
	// A scan first looks only a little ahead, in µs, since its reader may soon have had enough.
	firstAhead, furthestAhead = 1000, 4_000_000
)

// Records yields the records from one time through another. Each is valid until the next.
func (sc *Scan) Records(from, through int64) iter.Seq2[*window.Segment, *abi.Record] {
	return func(yield func(*window.Segment, *abi.Record) bool) {
		var logs []*reading
		for _, p := range sc.Processes {
			first := sort.Search(len(p.Segments), func(i int) bool { return p.Segments[i].To >= from })
			logs = append(logs, &reading{Scan: sc, unread: p.Segments[first:], from: from, through: through})
		}
		// Ids are random, so in this order few cores wait for the same host's chunk to be unpacked.
		slices.SortFunc(logs, func(a, b *reading) int { return cmp.Compare(a.process(), b.process()) })
		parallel.For(len(logs), func(i int) { logs[i].step() })
		for ahead := int64(firstAhead); len(logs) > 0 && sc.Err == nil; ahead = min(2*ahead, furthestAhead) {
			now, room := frontier(logs).Time, max(16, min(aheadRecords/len(logs), 4096))
			parallel.For(len(logs), func(i int) { logs[i].fill(now, ahead, room) })
			for _, l := range logs {
				sc.Err = cmp.Or(sc.Err, l.err)
			}
			if sc.Err != nil || !yieldBefore(logs, frontier(logs), yield) {
				return
			}
			logs = slices.DeleteFunc(logs, func(l *reading) bool { return l.next == theEnd && len(l.ready) == 0 })
		}
	}
}

var theEnd = causal.Stamp{ID: causal.ID{Process: math.MaxUint64, Seq: math.MaxUint64}, Time: math.MaxInt64}

// frontier returns the first event that is not yet decoded.
func frontier(logs []*reading) causal.Stamp {
	return slices.MinFunc(logs, func(a, b *reading) int { return causal.Compare(a.next, b.next) }).next
}

func yieldBefore(logs []*reading, end causal.Stamp, yield func(*window.Segment, *abi.Record) bool) bool {
	var m merge
	for _, l := range logs {
		if len(l.ready) > 0 {
			m = append(m, head{l.ready[0].stamp(), l})
		}
	}
	for heap.Init(&m); len(m) > 0 && (end == theEnd || causal.Compare(m[0].at, end) < 0); {
		l := m[0].log
		if !yield(l.ready[0].segment, &l.ready[0].Record) {
			return false
		}
		if l.ready = l.ready[1:]; len(l.ready) == 0 {
			heap.Pop(&m)
		} else {
			m[0].at = l.ready[0].stamp()
			heap.Fix(&m, 0)
		}
	}
	return true
}

// A reading is a place in one process's log.
type reading struct {
	*Scan
	from, through int64

	unread  []*window.Segment
	segment *window.Segment
	parts   []window.Part // of segment, after the cursor's
	first   uint64        // the event that they begin with
	cursor  *window.Cursor
	next    causal.Stamp // that of the cursor's Record, or theEnd
	err     error

	ready, room []kept // ready lies in room
}

type kept struct {
	segment *window.Segment
	abi.Record
}

func (k *kept) stamp() causal.Stamp { return stamp(k.segment, &k.Record) }

func (l *reading) process() uint64 {
	if len(l.unread) == 0 {
		return 0
	}
	return uint64(l.unread[0].Process.ID)
}

// fill decodes until it is the given time ahead of now, or has the given number of records ready.
func (l *reading) fill(now, ahead int64, most int) {
	l.ready = append(l.room[:0], l.ready...)
	for ; l.next != theEnd && l.next.Time-now <= ahead && len(l.ready) < most; l.step() {
		if r := &l.cursor.Record; l.Keep == nil || l.Keep(l.segment, r) {
			l.ready = append(l.ready, kept{l.segment, *r})
		}
	}
	l.room = l.ready
}

// step moves the cursor to the next record within the times.
func (l *reading) step() {
	for l.next = theEnd; l.err == nil; {
		switch {
		case l.cursor != nil && l.cursor.Next():
			if r := &l.cursor.Record; r.Time > l.through {
				return
			} else if r.Time >= l.from {
				l.next = stamp(l.segment, r)
				return
			}
		case l.cursor != nil:
			l.err, l.cursor = l.cursor.Err(), nil
		case len(l.parts) > 0:
			if l.Skip == nil || !l.Skip(&l.parts[0], resumes(l.segment, l.first)) {
				l.cursor = l.Window.Read(l.segment, l.parts[:1], l.first)
			}
			l.first, l.parts = l.parts[0].Last+1, l.parts[1:]
		case len(l.unread) > 0 && l.unread[0].From <= l.through:
			var c window.Contents
			l.segment, l.unread = l.unread[0], l.unread[1:]
			c, l.err = l.Window.Contents(l.segment)
			i := c.Reaching(l.from)
			l.first, l.parts = c.Begins(l.segment, i), c.Logs[i:]
		default:
			return
		}
	}
}

// A merge is a heap of the readings' first ready records, the earliest first.
type merge []head

type head struct {
	at  causal.Stamp
	log *reading
}

func (m merge) Len() int { return len(m) }
func (m merge) Less(i, j int) bool {
	if a, b := m[i].at.Time, m[j].at.Time; a != b {
		return a < b
	}
	return causal.Compare(m[i].at, m[j].at) < 0
}
func (m merge) Swap(i, j int) { m[i], m[j] = m[j], m[i] }
func (m *merge) Push(x any)   { *m = append(*m, x.(head)) }
func (m *merge) Pop() any     { *m = (*m)[:len(*m)-1]; return nil }
