// Package causaltest is the slow, obvious twin of package causal: a full vector clock.
package causaltest

import (
	"maps"

	"reprise.dev/reprise/internal/causal"
)

// Vectors holds a vector clock for every event: how many events of each process it knows of.
// It never looks at a time.
type Vectors struct {
	clocks map[causal.ID]map[uint64]uint64
	latest map[uint64]causal.ID
}

// NewVectors returns the clocks of a run in which nothing has happened.
func NewVectors() *Vectors {
	return &Vectors{clocks: map[causal.ID]map[uint64]uint64{}, latest: map[uint64]causal.ID{}}
}

// Add notes the next event of a process, and the sends that it receives, which were added earlier.
func (v *Vectors) Add(e causal.ID, hears ...causal.ID) {
	clock := map[uint64]uint64{}
	if previous, ok := v.latest[e.Process]; ok {
		maps.Copy(clock, v.clocks[previous])
	}
	for _, from := range hears {
		for process, n := range v.clocks[from] {
			clock[process] = max(clock[process], n)
		}
	}
	clock[e.Process] = e.Seq + 1
	v.clocks[e], v.latest[e.Process] = clock, e
}

// Relate says how a stands to b.
func (v *Vectors) Relate(a, b causal.ID) causal.Relation {
	switch {
	case a == b:
		return causal.Same
	case v.clocks[b][a.Process] > a.Seq:
		return causal.Before
	case v.clocks[a][b.Process] > b.Seq:
		return causal.After
	}
	return causal.Concurrent
}
