package pairing

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"iter"
	"slices"
)

// packedReadings is a list of readings. A busy server has several for each request, so each is stored as
// three varints: the growth of its number, of its monotonic time, and of its stamp's lead on that.
type packedReadings struct {
	encoded []byte
	last    reading
}

func (p *packedReadings) add(r reading) {
	for _, n := range [...]int64{int64(r.seq - p.last.seq), r.mono - p.last.mono, r.time - r.mono - (p.last.time - p.last.mono)} {
		p.encoded = binary.AppendVarint(p.encoded, n)
	}
	p.last = r
}

// A readingCursor decodes a packedReadings.
type readingCursor struct {
	reading
	unread []byte
	from   *node
}

func (c *readingCursor) next() bool {
	if len(c.unread) == 0 {
		return false
	}
	var numbers [3]int64
	for i := range numbers {
		n, size := binary.Varint(c.unread)
		numbers[i], c.unread = n, c.unread[size:]
	}
	c.seq, c.mono, c.time = c.seq+uint64(numbers[0]), c.mono+numbers[1], c.time+numbers[1]+numbers[2]
	return true
}

func compareReadings(a, b reading) int {
	return cmp.Or(cmp.Compare(uint64(a.mono), uint64(b.mono)), cmp.Compare(a.time, b.time))
}

// packLeaves moves the first n leaves into the sorted runs. There is one run, unless a reading goes back.
func (c *crossings) packLeaves(n int) {
	slices.SortFunc(c.leaves[:n], compareReadings)
	for _, l := range c.leaves[:n] {
		if len(c.runs) == 0 || compareReadings(l, c.runs[len(c.runs)-1].last) < 0 {
			c.runs = append(c.runs, packedReadings{})
		}
		c.runs[len(c.runs)-1].add(l)
	}
	c.leaves = slices.Delete(c.leaves, 0, n)
}

// mergedLeaves yields the leaves of some processes, in the order of their shared clock.
func mergedLeaves(all []*process, by path) iter.Seq[*readingCursor] {
	return func(yield func(*readingCursor) bool) {
		var cursors readingCursors
		for _, p := range all {
			for _, run := range p.crossings[by].runs {
				if c := (&readingCursor{unread: run.encoded, from: &p.node}); c.next() {
					heap.Push(&cursors, c)
				}
			}
		}
		for len(cursors) > 0 && yield(cursors[0]) {
			if cursors[0].next() {
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
	}
}

// readingCursors is a heap, by the reading that each is at.
type readingCursors []*readingCursor

func (h readingCursors) Len() int           { return len(h) }
func (h readingCursors) Less(i, j int) bool { return compareReadings(h[i].reading, h[j].reading) < 0 }
func (h readingCursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *readingCursors) Push(c any)        { *h = append(*h, c.(*readingCursor)) }

func (h *readingCursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
