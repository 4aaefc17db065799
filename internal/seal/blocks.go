package seal

import (
	"cmp"
	"slices"
)

// Blocks are all that stands in the way of some judged time. They give the states and reasons of any part of it by the
// verdict's own code, so they can stand in for a verdict whose evidence is not at hand. Those of neighbouring times can be concatenated.
type Blocks []Block

// A Block is one obstacle, within the judged time.
type Block struct {
	Stretch
	State State
	Hole  Hole `json:",omitzero"`
	Wait  Wait `json:",omitzero"`
	// CostsAll says that it stands in the way of any selection.
	CostsAll bool `json:",omitempty"`
	// Fenced says that it is no obstacle: the Wait's cluster is fenced, and Lacks names it.
	Fenced bool `json:",omitempty"`
}

// Blocks returns those from one time through another.
func (v *Verdict) Blocks(from, to int64) (blocks Blocks) {
	seen := map[Block]bool{}
	for _, o := range v.obstacles {
		b := Block{Stretch: Stretch{max(from, o.from), min(to, o.to)}, State: o.state, Hole: o.hole, Wait: o.wait, CostsAll: o.costsAll()}
		if b.From <= b.To && !seen[b] {
			blocks, seen[b] = append(blocks, b), true
		}
	}
	for _, c := range v.fencedClusters {
		if c.after < to {
			blocks = append(blocks, Block{Stretch: Stretch{max(from, c.after+1), to}, Wait: Wait{Cluster: c.name}, Fenced: true})
		}
	}
	slices.SortStableFunc(blocks, func(a, b Block) int { return cmp.Compare(a.From, b.From) })
	return blocks
}

func (blocks Blocks) verdict() *Verdict {
	v := new(Verdict)
	for _, b := range blocks {
		if b.Fenced {
			v.fencedClusters = append(v.fencedClusters, fencedCluster{b.Wait.Cluster, b.From - 1})
		} else {
			v.block(b.From, b.To, obstacle{state: b.State, hole: b.Hole, wait: b.Wait})
		}
	}
	return v
}

// Span is Verdict.Span.
func (blocks Blocks) Span(from, to int64) Span { return blocks.verdict().Span(from, to) }

// Spans is Verdict.Spans.
func (blocks Blocks) Spans(from, to int64) []Span { return blocks.verdict().Spans(from, to) }

// Lacks is Verdict.Lacks.
func (blocks Blocks) Lacks(s Span) []string { return blocks.verdict().Lacks(s) }

// Sealed returns the time from one instant through another that nothing blocks.
func (blocks Blocks) Sealed(from, to int64) Stretches {
	var blocked []Stretch
	for _, b := range blocks {
		if !b.Fenced {
			blocked = append(blocked, b.Stretch)
		}
	}
	return Stretches{}.With(blocked...).Around(from, to)
}
