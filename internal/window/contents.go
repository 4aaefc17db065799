package window

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Contents are the chunks that a segment is made of.
type Contents struct {
	Image []format.Hash
	Logs  []Part // in order
	Pairs []Pair
}

// A Part is the log chunk that holds a segment's events from the end of the last part through
// Last. The rest tells of those events, so that most questions need not decode them.
type Part struct {
	Chunk format.Hash
	Last  uint64
	To    int64 // the time of Last
	From  int64 // that of its first event; only in a plan
	format.Tally
	Heard []Heard // in order of sender

	// Frame, if not zero, is the chunk that has the payloads of the unkept reads.
	Frame  format.Hash
	inputs inputs // only in a plan

	raises, links []byte // see order.go

	rough bool // the rest tells of more events than these, until Writer has read them
}

// Heard is the latest write of one sender that a part read.
type Heard struct {
	Sender  format.ProcessID
	Highest uint64
}

// Add extends p by its next record.
func (p *Part) Add(r *abi.Record) {
	p.Last, p.To = r.Seq, r.Time
	p.Tally.Add(r)
	if r.Kind == abi.Read && r.Flags&abi.Tagged != 0 {
		p.hear(format.ProcessID(r.Peer), r.Sent)
	} else if r.Flags&abi.Spliced != 0 {
		splice, _ := format.SpliceOf(r)
		for _, in := range splice.Inserts {
			p.hear(in.Sender, 0)
		}
	}
}

func (p *Part) hear(sender format.ProcessID, write uint64) {
	i, found := slices.BinarySearchFunc(p.Heard, sender, func(h Heard, id format.ProcessID) int { return cmp.Compare(h.Sender, id) })
	if !found {
		p.Heard = slices.Insert(p.Heard, i, Heard{Sender: sender})
	}
	p.Heard[i].Highest = max(p.Heard[i].Highest, write)
}

// Begins returns the number of the first event in part i of a segment's Logs.
func (c Contents) Begins(s *Segment, i int) uint64 {
	if i == 0 {
		return s.First
	}
	return c.Logs[i-1].Last + 1
}

// Holding returns the place in Logs of the part that holds an event, or len(Logs).
func (c Contents) Holding(seq uint64) int {
	i, _ := slices.BinarySearchFunc(c.Logs, seq, func(p Part, seq uint64) int { return cmp.Compare(p.Last, seq) })
	return i
}

// Reaching returns the place in Logs of the first part with an event at or after a time, or len(Logs).
func (c Contents) Reaching(t int64) int {
	i, _ := slices.BinarySearchFunc(c.Logs, t, func(p Part, t int64) int { return cmp.Compare(p.To, t) })
	return i
}

// eachName calls f for every place where c names a chunk.
func (c Contents) eachName(f func(*format.Hash, use)) {
	for i := range c.Image {
		f(&c.Image[i], forImage)
	}
	for i := range c.Logs {
		f(&c.Logs[i].Chunk, forLog)
		if !c.Logs[i].Frame.IsZero() {
			f(&c.Logs[i].Frame, forFrame)
		}
	}
}

func (c Contents) hasFrames() bool {
	return slices.ContainsFunc(c.Logs, func(p Part) bool { return !p.Frame.IsZero() })
}
