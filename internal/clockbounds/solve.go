package clockbounds

import "slices"

// A solution is what to add to one clock for the shared time, at one instant.
type solution struct {
	solved bool
	offset int64
	root   int   // the vertex that was solved first, of those that the bounds join to this one
	width  int64 // the round trip to the root
}

// solve chooses offsets that satisfy all bounds. Each set of clocks that the bounds join is solved by itself.
func solve(bounds []bound, vertices int) []solution {
	solutions, degree := make([]solution, vertices), make([]int, vertices)
	for _, b := range bounds {
		degree[b.asker]++
		degree[b.peer]++
	}
	for len(bounds) > 0 {
		root := bounds[0].peer
		for _, b := range bounds {
			if degree[b.peer] > degree[root] {
				root = b.peer
			}
		}
		solveFrom(root, bounds, solutions)
		bounds = slices.DeleteFunc(bounds, func(b bound) bool { return solutions[b.asker].solved })
	}
	return solutions
}

// solveFrom solves the clocks that are joined to a root. A bound says that low ≤ offset[asker] - offset[peer] ≤ high.
// Shortest paths from the root give the greatest offsets that satisfy them all, and those to the root give the
// least. Their means satisfy them too.
func solveFrom(root int, bounds []bound, solutions []solution) {
	var greatest, least []int64
	// Bounds contradict each other only if a clock changed its rate. All are then loosened until they agree.
	for slack, ok := int64(0), false; !ok; slack = 4*slack + 16 {
		greatest, least, ok = extremes(root, bounds, len(solutions), slack)
	}
	offsets := make([]int64, len(solutions))
	for v := range offsets {
		offsets[v] = least[v] + (greatest[v]-least[v])/2
	}
	joined := slices.DeleteFunc(slices.Clone(bounds), func(b bound) bool { return greatest[b.asker] == unbounded })
	centre(offsets, joined)

	// Only the differences matter. The median clock is put at the fleet's time.
	shifts := make([]int64, len(joined))
	for i, b := range joined {
		shifts[i] = b.fleet - offsets[b.asker]
	}
	slices.Sort(shifts)
	for v := range solutions {
		if greatest[v] != unbounded {
			solutions[v] = solution{solved: true, root: root, offset: offsets[v] + shifts[len(shifts)/2], width: greatest[v] - least[v]}
		}
	}
}

// extremes runs Bellman-Ford in both directions. It fails if the bounds, each loosened by slack, have no solution.
func extremes(root int, bounds []bound, vertices int, slack int64) (greatest, least []int64, ok bool) {
	greatest, least = slices.Repeat([]int64{unbounded}, vertices), slices.Repeat([]int64{-unbounded}, vertices)
	greatest[root], least[root] = 0, 0
	changed := true
	limit := func(v, by int, low, high int64) {
		if greatest[by] == unbounded {
			return
		}
		if g, l := greatest[by]+high+slack, least[by]+low-slack; g < greatest[v] || l > least[v] {
			greatest[v], least[v], changed = min(greatest[v], g), max(least[v], l), true
		}
	}
	for range vertices + 1 {
		changed = false
		for _, b := range bounds {
			limit(b.asker, b.peer, b.low, b.high)
			limit(b.peer, b.asker, -b.high, -b.low)
		}
		if !changed || greatest[root] < 0 {
			break
		}
	}
	return greatest, least, !changed
}

// centre moves each offset in turn to the middle of what its neighbours allow, which keeps every bound satisfied.
// Without it, two hosts of a cluster that is far from the root could sit at opposite ends of their own narrow bounds.
func centre(offsets []int64, bounds []bound) {
	const sweeps = 8
	at := make([][]bound, len(offsets)) // with each vertex as the asker
	for _, b := range bounds {
		at[b.asker] = append(at[b.asker], b)
		at[b.peer] = append(at[b.peer], bound{peer: b.asker, low: -b.high, high: -b.low})
	}
	for range sweeps {
		for v, own := range at {
			low, high := int64(-unbounded), int64(unbounded)
			for _, b := range own {
				low, high = max(low, offsets[b.peer]+b.low), min(high, offsets[b.peer]+b.high)
			}
			offsets[v] = low + (high-low)/2
		}
	}
}
