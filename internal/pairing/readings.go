package pairing

import (
	"cmp"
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
	unread   []byte
	from     *node
	followed int // of a cursor of returns: how many of its sharedClock's events it has an edge from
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
					cursors.push(c)
				}
			}
		}
		for len(cursors) > 0 && yield(cursors[0]) {
			cursors.advance()
		}
	}
}

// readingCursors is a heap, by the reading that each is at. Through container/heap, it took a fifth of a large slice's serial time.
type readingCursors []*readingCursor

func (c *readingCursor) precedes(d *readingCursor) bool {
	return uint64(c.mono) < uint64(d.mono) || c.mono == d.mono && c.time < d.time
}

func (h *readingCursors) push(c *readingCursor) {
	*h = append(*h, c)
	for all, i := *h, len(*h)-1; i > 0 && all[i].precedes(all[(i-1)/2]); i = (i - 1) / 2 {
		all[i], all[(i-1)/2] = all[(i-1)/2], all[i]
	}
}

// advance moves the first cursor to its next reading, or drops it.
func (h *readingCursors) advance() {
	all, moved := *h, (*h)[0]
	if !moved.next() {
		moved, all = all[len(all)-1], all[:len(all)-1]
		if *h = all; len(all) == 0 {
			return
		}
	}
	i := 0
	for child := 1; child < len(all); child = 2*i + 1 {
		if child+1 < len(all) && all[child+1].precedes(all[child]) {
			child++
		}
		if !all[child].precedes(moved) {
			break
		}
		all[i], i = all[child], child
	}
	all[i] = moved
}
