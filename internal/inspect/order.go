package inspect

import (
	"container/heap"
	"iter"
	"slices"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Scan reads records in the stored order, which respects happened-before.
type Scan struct {
	Window    *window.Window
	Processes []*window.Process
	// Keep, if set, chooses the records. It runs before they are merged, which is the costly part.
	Keep func(*window.Segment, *abi.Record) bool
	// Err is the first error that cut a reading short.
	Err error
}

// Records yields the records from one time through another. Each is valid until the next.
func (sc *Scan) Records(from, through int64) iter.Seq2[*window.Segment, *abi.Record] {
	return func(yield func(*window.Segment, *abi.Record) bool) {
		// A short stretch costs little but the decoding of its first chunks, so that is done on all cores.
		starts := make([]*reading, len(sc.Processes))
		var seeking sync.WaitGroup
		for i, p := range sc.Processes {
			seeking.Go(func() { starts[i] = sc.seek(p, from) })
		}
		seeking.Wait()
		logs := merge(slices.DeleteFunc(starts, func(l *reading) bool { return l == nil || !sc.advance(l, from, through) }))
		for heap.Init(&logs); len(logs) > 0 && sc.Err == nil; {
			if !yield(logs[0].segments[0], &logs[0].Record) {
				return
			}
			if sc.advance(logs[0], from, through) {
				heap.Fix(&logs, 0)
			} else {
				heap.Pop(&logs)
			}
		}
	}
}

// A reading is a place in one process's log.
type reading struct {
	*window.Cursor
	segments []*window.Segment // the first is the cursor's
	at       causal.Stamp
}

// seek returns a reading that is shortly before a time, or nil if the log ends sooner.
func (sc *Scan) seek(p *window.Process, from int64) *reading {
	i := sort.Search(len(p.Segments), func(i int) bool { return p.Segments[i].To >= from })
	if i == len(p.Segments) {
		return nil
	}
	// An error is left for the reading to run into.
	s := p.Segments[i]
	c, _ := sc.Window.Contents(s)
	return &reading{Cursor: sc.Window.RecordsFrom(s, c.Begins(s, c.Reaching(from))), segments: p.Segments[i:]}
}

// advance moves to the next record that is wanted, and reports whether there is one.
func (sc *Scan) advance(l *reading, from, through int64) bool {
	for {
		for l.Next() {
			if l.Record.Time > through {
				return false
			}
			if l.Record.Time >= from && (sc.Keep == nil || sc.Keep(l.segments[0], &l.Record)) {
				l.at = stamp(l.segments[0], &l.Record)
				return true
			}
		}
		if sc.Err == nil {
			sc.Err = l.Err()
		}
		if l.segments = l.segments[1:]; len(l.segments) == 0 || sc.Err != nil {
			return false
		}
		l.Cursor = sc.Window.Records(l.segments[0])
	}
}

// A merge is a heap of readings, the earliest first.
type merge []*reading

func (m merge) Len() int           { return len(m) }
func (m merge) Less(i, j int) bool { return causal.Compare(m[i].at, m[j].at) < 0 }
func (m merge) Swap(i, j int)      { m[i], m[j] = m[j], m[i] }
func (m *merge) Push(x any)        { *m = append(*m, x.(*reading)) }
func (m *merge) Pop() any {
	last := (*m)[len(*m)-1]
	*m = (*m)[:len(*m)-1]
	return last
}
