package pairing

import (
	"container/heap"
	"maps"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A cause that passes through the outside takes time. So if two processes share a timeline, it is
// enough to order each return from the outside after every way out that the timeline puts earlier.

// crossings are the events of one process by which causes may leave the record or return to it.
type crossings struct {
	timeline timeline
	// pausesGain says that the shim is from before 0.4, so a pause can make a stamp gain on its reading.
	pausesGain bool
	// leaves has the event before each way out too, because a way out may read the clock only after its call.
	// All but the latest are in runs, unless a pause may yet change them.
	leaves   []reading
	runs     []packedReadings
	returns  packedReadings
	last     reading
	lastMono int64 // before any allowance for a pause
}

// A reading is an event and its monotonic time.
type reading struct {
	stamp
	mono int64
}

// leavesBatch is how many leaves are packed at a time.
const leavesBatch = 256

// leastPause is the shortest pause that read looks for, in µs. Agents correct their clocks by less.
const leastPause = 10_000

// read returns the monotonic time at which an event was stamped. Before 0.4, a process that is paused after it has read the
// clock stamps its event later, after all that its agent has promised meanwhile. A step of the host's clock, or a
// peer's tag, looks the same, until the next reading shows that there was no pause.
func (c *crossings) read(r *abi.Record, mono int64) reading {
	if !c.pausesGain {
		return reading{stampOf(r), mono}
	}
	if mono > c.lastMono {
		latest := mono
		if gained := c.last.mono - c.lastMono; gained > 2*(mono-c.lastMono) {
			latest = c.lastMono // too little time has passed for a pause to explain the gain
		}
		for i := len(c.leaves) - 1; i >= 0 && c.leaves[i].mono > latest; i-- {
			c.leaves[i].mono = latest
		}
		c.last.mono = min(c.last.mono, latest)
	}
	now := reading{stampOf(r), max(mono, c.last.mono)}
	if lifted := r.Time - c.last.time - (mono - c.lastMono); c.last.seq+1 == r.Seq && c.last.time != 0 && lifted > leastPause {
		now.mono += lifted
	}
	c.lastMono = mono
	return now
}

// beginnings says where the logs begin. What a process did before then is as unknown as the outside.
type beginnings struct {
	first map[uint64]stamp // by process
	start int64            // the window's
}

// cross reports whether a cause may leave the logs, or return to them, by an event of a process's run-up.
func (b *beginnings) cross(process uint64, r *abi.Record) (leaves, returns bool) {
	switch {
	case r.Time >= b.start:
	case r.BeginsSegment():
		returns = r.Seq > 1 && r.Seq == b.first[process].seq // one at 1 follows only the start
	case r.Flags&abi.Tagged != 0:
		peer, logged := b.first[r.Peer]
		leaves = r.Kind == abi.Write && (!logged || r.Time < peer.time)
		returns = r.Kind == abi.Read && (!logged || r.Sent < peer.seq)
	}
	return leaves, returns
}

func (c *crossings) take(r *abi.Record, log *Log, begun *beginnings) {
	if c.timeline.number() == 0 || r.Kind == abi.Start {
		return
	}
	mono := c.timeline.place(r)
	now := c.read(r, mono)
	leaves, returns := format.Outside(r)
	leaves = leaves || r.Kind == abi.Write && r.Conn == 0 // a datagram whose tag is lost may never be linked
	if r.Flags&abi.Tagged != 0 && log.Absent != nil && log.Absent(r.Peer) {
		leaves, returns = leaves || r.Kind == abi.Write, returns || r.Kind == abi.Read
	}
	toUnlogged, fromUnlogged := begun.cross(log.Process, r)
	leaves, returns = leaves || toUnlogged, returns || fromUnlogged
	if leaves || r.Kind == abi.Exit {
		readsClock := format.IsAnswer(r) || r.Flags&abi.AtMessages != 0 // the exit of a killed process does not
		if n := len(c.leaves); c.last.mono < now.mono && (n == 0 || c.leaves[n-1] != c.last) || !readsClock {
			c.leaves = append(c.leaves, c.last)
		}
		if readsClock {
			c.leaves = append(c.leaves, now)
		}
	}
	if returns {
		c.returns.add(reading{now.stamp, mono})
	}
	if len(c.leaves) > leavesBatch && !c.pausesGain {
		c.packLeaves(leavesBatch)
	}
	c.last = now
}

// clockNodes returns a sharedClock for each timeline that several processes share: a node whose events are copies
// of their ways out, in that clock's order. It gives each of their returns an edge from there.
func clockNodes(all []*process) []*node {
	byClock := map[uint64][]*process{}
	for _, p := range all {
		byClock[p.clock] = append(byClock[p.clock], p)
	}
	var nodes []*node
	for _, clock := range slices.Sorted(maps.Keys(byClock)) {
		if clock != 0 && len(byClock[clock]) > 1 {
			nodes = append(nodes, sharedClock(byClock[clock]))
		}
	}
	return nodes
}

func sharedClock(readers []*process) *node {
	n := new(node)
	n.reads.kind = gathered
	for l := range mergedLeaves(readers) {
		// A copy's number is its monotonic time.
		n.reads.add(edge{stamp: stamp{uint64(l.mono), l.time}, from: l.from, sent: l.seq})
	}
	for _, p := range readers {
		n.readers, p.returns.kind = append(n.readers, &p.node), clocked
	}
	// Each return follows the last copy before it, unless an earlier return does.
	var returns readingCursors
	for _, p := range readers {
		if c := (&readingCursor{unread: p.crossings.returns.encoded, from: &p.node}); c.next() {
			heap.Push(&returns, c)
		}
		p.crossings = crossings{}
	}
	n.rewind()
	count, latest, followed := 0, uint64(0), map[*node]int{}
	for len(returns) > 0 {
		r := returns[0]
		for ; n.next() != nil && n.next().seq < uint64(r.mono); n.pop() {
			count, latest = count+1, n.next().seq
		}
		if count > followed[r.from] {
			r.from.returns.add(edge{stamp: r.stamp, from: n, sent: latest})
			followed[r.from] = count
		}
		if r.next() {
			heap.Fix(&returns, 0)
		} else {
			heap.Pop(&returns)
		}
	}
	return n
}

// forgetRaises drops those raises of a sharedClock that every reader has passed.
func (n *node) forgetRaises() {
	needed := uint64(math.MaxUint64)
	for _, reader := range n.readers {
		if e := reader.returns.next(); e != nil {
			needed = min(needed, e.sent)
		}
	}
	passed := sort.Search(len(n.raises), func(i int) bool { return n.raises[i].Seq > needed })
	if passed > len(n.raises)/2 { // or else moving the rest would take too long
		n.raises = slices.Delete(n.raises, 0, passed-1)
	}
}
