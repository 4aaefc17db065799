package seal

import (
	"cmp"
	"slices"
)

// A Block is some time that is not sealed as a whole. A list of them says whether any part of the judged
// time may be pulled, and without whom, so it can stand in for a verdict whose evidence is not at hand.
type Block struct {
	Stretch
	// Absent is as in a Span. If it is empty, events are lost or awaited, and only a partial window can be had.
	Absent string
	// Fenced says that Absent is a cluster. Lacks names it, and it needs no consent.
	Fenced bool
}

// Blocks returns those from one time through another.
func (v *Verdict) Blocks(from, to int64) []Block {
	var blocks []Block
	for _, o := range v.obstacles {
		if o.from > to || o.to < from {
			continue
		}
		b := Block{Stretch: Stretch{max(from, o.from), min(to, o.to)}}
		if o.state == Partial && !o.hole.Messages {
			b.Absent = o.wait.Host
		}
		blocks = append(blocks, b)
	}
	for _, c := range v.fencedClusters {
		if c.after < to {
			blocks = append(blocks, Block{Stretch{max(from, c.after+1), to}, c.name, true})
		}
	}
	slices.SortFunc(blocks, func(a, b Block) int { return cmp.Or(cmp.Compare(a.Absent, b.Absent), cmp.Compare(a.From, b.From)) })
	var joined []Block
	for _, b := range blocks {
		if n := len(joined) - 1; n >= 0 && joined[n].Absent == b.Absent && joined[n].Fenced == b.Fenced && b.From <= joined[n].To+1 {
			joined[n].To = max(joined[n].To, b.To)
		} else {
			joined = append(joined, b)
		}
	}
	return joined
}
