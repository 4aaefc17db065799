package inspect

import (
	"errors"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/window"
)

// uncertaintyIn returns how much later than its effect a cause may be stamped between two times, in µs, if it
// passes outside the record.
//
// Time is sealed even if a faulty clock puts two hosts' stamps pairing.MaxSkew apart. That shows in stamps that
// stand differently to the wall clocks. So does a wrong wall clock, which is harmless, but the logs do not
// say which of the two is wrong. If both are wrong alike, only the host's agent can tell. Processes that all read one clock are ordered by it.
func (in *Inspector) uncertaintyIn(from, through int64) (int64, error) {
	usual, clocks := DefaultUncertainty.Microseconds(), in.clocks()
	oneClock := !slices.ContainsFunc(clocks, func(c uint64) bool { return c == 0 || c != clocks[0] })
	if oneClock || in.Derived != "" || in.InPart() {
		return usual, nil
	}
	leads, errs := make([][]int64, len(clocks)), make([]error, len(clocks))
	parallel.For(len(clocks), func(i int) { leads[i], errs[i] = in.leadsIn(in.Processes[i], from, through) })
	skew := min(max(in.Skew, 0), pairing.MaxSkew)
	if all := slices.Concat(leads...); len(all) > 0 && slices.Max(all)-slices.Min(all) > usual {
		skew = max(skew, slices.Max(all)-slices.Min(all))
	}
	return min(skew+usual, pairing.MaxSkew), errors.Join(errs...)
}

// leadsIn returns the least and the most that a process's stamps were ahead of its wall clock, in each segment,
// from one time through another. It reads whole parts, and includes the next part, or the last, if that is near.
func (in *Inspector) leadsIn(p *window.Process, from, through int64) (leads []int64, err error) {
	for _, s := range p.Segments[sort.Search(len(p.Segments)-1, func(i int) bool { return p.Segments[i].To >= from }):] {
		if s.From > through+pairing.MaxSkew || s.To < from-pairing.MaxSkew {
			break
		}
		contents, err := in.Contents(s)
		if err != nil {
			return nil, err
		}
		first, last := min(contents.Reaching(from), len(contents.Logs)-1), min(contents.Reaching(through), len(contents.Logs)-1)
		c := in.Read(s, contents.Logs[first:last+1], contents.Begins(s, first))
		least, most := int64(math.MaxInt64), int64(math.MinInt64)
		for r := &c.Record; c.Next(); {
			if format.IsAnswer(r) { // an agent's record reads no clock
				least, most = min(least, r.Time-r.Mono-r.Wall), max(most, r.Time-r.Mono-r.Wall)
			}
		}
		if least <= most {
			leads = append(leads, least, most)
		}
		if c.Err() != nil || s.To >= through {
			return leads, c.Err()
		}
	}
	return leads, nil
}
