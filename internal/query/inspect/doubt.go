package inspect

import (
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// maxTraced is the most processes for which latestCauses is used, since its work for each event grows
// with their number. In a larger window, some process nearly always has output within the uncertainty.
const maxTraced = 64

// maxOnOneClock is that limit if all the processes read one clock, which makes it needless to trace what follows on a return.
const maxOnOneClock = 512

// An orderStep is an event that hears another, or may pass a cause to or from the outside.
type orderStep struct {
	causal.Stamp
	from                   causal.ID
	mono                   int64
	hears, leaves, returns bool
}

// orderStepOf is given the latest stamp of a write that each process may have read in a hole of the run-up.
func (in *Inspector) orderStepOf(s *window.Segment, r *abi.Record, unseen map[uint64]int64) orderStep {
	step := orderStep{Stamp: stamp(s, r), mono: r.Mono}
	step.from, step.hears = in.writeOf(s, r)
	step.leaves, step.returns = format.Outside(r)
	step.leaves, step.returns = step.leaves || r.Kind == abi.Exit || in.mayPrecedeUnrecordedCall(s, r), step.returns && !step.hears
	step.leaves = step.leaves || r.Kind == abi.Write && r.Time <= unseen[r.Peer]
	return step
}

// latestCauses maps each return that is stamped from one time through another to the time of the latest way
// out that may have caused it, or to 0. That is in another process, is stamped within the uncertainty,
// does not itself follow on the return, and did not begin after it by a clock that both processes read.
// A return is left out if the window may lack such a way out.
func (in *Inspector) latestCauses(from, through, uncertainty int64) (map[causal.ID]int64, error) {
	clocks, traced := in.clocks(), len(in.Processes) <= maxTraced
	timed := len(clocks) <= maxOnOneClock && !slices.ContainsFunc(clocks, func(c uint64) bool { return c == 0 || c != clocks[0] })
	if !traced && !timed || in.Partial() || in.Whole() != nil {
		return nil, nil //nolint:nilerr // a share of a window is no failure
	}
	index := map[uint64]int{}
	for i, p := range in.Processes {
		index[uint64(p.ID)] = i
	}
	unseen := map[uint64]int64{}
	for _, h := range in.Holes {
		unseen[uint64(h.ID)] = max(unseen[uint64(h.ID)], h.To.UnixMicro()+uncertainty)
	}
	// A way out may read the clock only after its call, so it is taken to begin at the event before it.
	lastMono, began := make([]int64, len(index)), make([][]int64, len(index))
	scan := Scan{Window: in.Window, Processes: in.Processes, Keep: func(s *window.Segment, r *abi.Record) bool {
		step, i := in.orderStepOf(s, r, unseen), index[uint64(s.Process.ID)]
		if step.leaves {
			began[i] = append(began[i], lastMono[i])
		}
		lastMono[i] = r.Mono
		return step.hears || step.leaves || step.returns
	}}
	var steps []orderStep
	leaves := make([][]causal.Stamp, len(index))
	for s, r := range scan.Records(from, through+uncertainty) {
		step := in.orderStepOf(s, r, unseen)
		if step.leaves {
			leaves[index[step.Process]] = append(leaves[index[step.Process]], step.Stamp)
		}
		// The write that an unlinked read came from is not counted as a way out.
		step.returns = step.returns && !unlinked(r) && r.Time >= in.From && r.Time <= min(through, in.To-uncertainty)
		if step.hears && traced || step.returns {
			steps = append(steps, step)
		}
	}

	causes := map[causal.ID]int64{}
	futures := make([]future, len(index))
	for i := range futures {
		futures[i].first = slices.Repeat([]uint64{math.MaxUint64}, len(index))
	}
	for _, step := range slices.Backward(steps) {
		own := index[step.Process]
		first := futures[own].rewind(step.Seq)
		first[own] = step.Seq
		if sender, ok := index[step.from.Process]; ok && step.hears {
			futures[sender].writes = append(futures[sender].writes, writeFuture{step.from.Seq, slices.Clone(first)})
		}
		if !step.returns {
			continue
		}
		var latest int64
		for i, l := range leaves {
			oneClock := clocks[i] != 0 && clocks[i] == clocks[own]
			n := sort.Search(len(l), func(n int) bool {
				return l[n].Seq >= first[i] || l[n].Time > step.Time+uncertainty || oneClock && began[i][n] > step.mono
			})
			if n > 0 && i != own {
				latest = max(latest, l[n-1].Time)
			}
		}
		causes[step.ID] = latest
	}
	return causes, scan.Err
}

// A future is what follows on a place in one process's log. The place moves backwards.
type future struct {
	first  []uint64      // for each process, the number of its first event that follows
	writes []writeFuture // those that are before the place
}

type writeFuture struct {
	seq   uint64
	first []uint64
}

// rewind moves the place back to an event, and returns first.
func (f *future) rewind(seq uint64) []uint64 {
	f.writes = slices.DeleteFunc(f.writes, func(w writeFuture) bool {
		if w.seq < seq {
			return false
		}
		for i, n := range w.first {
			f.first[i] = min(f.first[i], n)
		}
		return true
	})
	return f.first
}
