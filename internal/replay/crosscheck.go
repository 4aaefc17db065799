package replay

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A segment that runs alone takes its reads from its host's cache, so it is exact even if a tag names the wrong write. So each outcome
// lists the tagged writes that its segment made, and those that it took, each with a hash of its bytes. Whoever deals compares the two.
//
// Invariant: in an exact dealt replay, each cached read was part of a whole write with the same hash, or its sender has run beside it
// and checked its bytes. A difference in the lists is never the verdict, since a write may have been read only in part.
//
// A list has, for each write in order, its number less that of the one before, and three bytes of hash. See journal/dealt-replay.md.

const writeHashSize = 3

// exchanges are one segment's lists.
type exchanges struct {
	Made  []byte
	Taken map[format.ProcessID][]byte // by sender
}

// A writeList is being written or read.
type writeList struct {
	b    []byte
	last uint64
}

// put adds a write. One whose start was not read has the size 0, which no write that was read has.
func (l *writeList) put(seq, size uint64, sum uint32) {
	const odd = 0x9e3779b97f4a7c15
	hash := binary.BigEndian.AppendUint64(make([]byte, 0, 8), (size<<32^uint64(sum))*odd)
	l.b, l.last = append(binary.AppendUvarint(l.b, seq-l.last), hash[:writeHashSize]...), seq
}

func (l *writeList) next() (seq uint64, hash [writeHashSize]byte, ok bool) {
	step, n := binary.Uvarint(l.b)
	if n <= 0 || len(l.b) < n+writeHashSize {
		return 0, hash, false
	}
	l.last, hash, l.b = l.last+step, [writeHashSize]byte(l.b[n:]), l.b[n+writeHashSize:]
	return l.last, hash, true
}

// An exchanger makes the lists of a segment as it is replayed.
type exchanger struct {
	made  writeList
	taken map[takenID]*taking
}

type takenID struct {
	sender format.ProcessID
	write  uint64
}

// A taking is what has been read of one write.
type taking struct {
	digest            abi.Digest
	size              uint64
	isCached, hasGaps bool
}

// note is given each event, and a read's payload if its log lacks that. IsCached says that it came from no replay in the same task.
func (x *exchanger) note(r *abi.Record, payload []byte, isCached bool) {
	if r.Flags&abi.Tagged == 0 || r.Result <= 0 {
		return
	}
	switch r.Kind {
	case abi.Write:
		x.made.put(r.Seq, uint64(r.Result), r.Digest)
	case abi.Read:
		id := takenID{format.ProcessID(r.Peer), r.Sent}
		t := x.taken[id]
		if t == nil {
			t = new(taking)
			x.taken[id] = t
		}
		t.digest.Add(payload)
		t.hasGaps, t.isCached, t.size = t.hasGaps || r.Offset != t.size, t.isCached || isCached, t.size+uint64(len(payload))
	}
}

func (x *exchanger) lists() (e exchanges) {
	if x == nil {
		return e
	}
	bySender := map[format.ProcessID]*writeList{}
	for _, id := range slices.SortedFunc(maps.Keys(x.taken), func(a, b takenID) int { return cmp.Compare(a.write, b.write) }) {
		t := x.taken[id]
		if !t.isCached {
			continue
		}
		if t.hasGaps {
			t.size = 0
		}
		bySender[id.sender] = cmp.Or(bySender[id.sender], new(writeList))
		bySender[id.sender].put(id.write, t.size, t.digest.Sum())
	}
	e = exchanges{Made: x.made.b, Taken: map[format.ProcessID][]byte{}}
	for sender, l := range bySender {
		e.Taken[sender] = l.b
	}
	return e
}

// A doubt is a reader whose list has a write that its sender's lacks.
type doubt struct{ reader, sender *window.Segment }

// doubts compares the lists of all the outcomes. It returns the earliest first.
func (d *dealing) doubts() []doubt {
	readers := map[format.ProcessID][]*window.Segment{}
	for s, e := range d.exchanges {
		for sender := range e.Taken {
			readers[sender] = append(readers[sender], s)
		}
	}
	found := make([][]doubt, len(d.plan.Processes))
	parallel.For(len(found), func(i int) {
		p := d.plan.Processes[i]
		made := map[uint64][writeHashSize]byte{}
		for _, s := range p.Segments {
			l := writeList{b: d.exchanges[s].Made}
			for seq, hash, ok := l.next(); ok && len(readers[p.ID]) > 0; seq, hash, ok = l.next() {
				made[seq] = hash
			}
		}
		for _, reader := range readers[p.ID] {
			l := writeList{b: d.exchanges[reader].Taken[p.ID]}
			for seq, hash, ok := l.next(); ok; seq, hash, ok = l.next() {
				if known, is := made[seq]; is && known == hash {
					continue
				}
				if x := (doubt{reader, p.Segment(seq)}); d.outcomes[x.sender] != nil && x.sender.IsExact() && !slices.Contains(found[i], x) {
					found[i] = append(found[i], x)
				}
			}
		}
	})
	return slices.SortedFunc(slices.Values(slices.Concat(found...)), func(a, b doubt) int {
		return cmp.Or(byEpochAndHost(a.sender, b.sender), byEpochAndHost(a.reader, b.reader))
	})
}

// crossCheck has each sender that is in doubt replayed beside its reader's log and frames, as a pulled window with frames would be.
func (d *dealing) crossCheck(ctx context.Context) error {
	for doubts := d.doubts(); len(doubts) > 0 && d.diverged == nil; {
		some := doubts[:min(len(doubts), 2*d.dealer.Cores())] // a fleet whose tags are all wrong is not replayed again for each pair
		doubts = doubts[len(some):]
		units := make([][]*window.Segment, len(some))
		for i, x := range some {
			units[i] = slices.Compact([]*window.Segment{x.sender, x.reader})
		}
		groups, err := d.rebuilder.Groups(ctx, units, nil)
		if err != nil {
			return err
		}
		round := make([]tasks.Task[batchArgs], len(groups))
		for i, g := range groups {
			b := bundle{Group: *g}
			for _, unit := range g.Units {
				b.goals = append(b.goals, units[unit]...)
			}
			slices.SortFunc(b.goals, byEpochAndHost)
			b.goals = slices.Compact(b.goals)
			if round[i], err = d.taskOf(b, mostBatch); err != nil {
				return err
			}
			round[i].Args.Together, round[i].Args.Logs = true, false
		}
		err = replayBatch.Run(ctx, d.dealer, round, tasks.Hooks[batchResult]{Done: func(i int, r batchResult, worker string) error {
			if len(r.Uncached) > 0 { // its frames have gone since, so it is asked again
				d.rebuilder.Fail(r.Uncached...)
				for _, unit := range groups[i].Units {
					doubts = append(doubts, some[unit])
				}
			} else if r.Diverged != nil && !d.suspect(round[i], r, worker) {
				d.noteDivergence(r, worker)
			}
			return nil
		}})
		if err == nil {
			err = d.settle(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
