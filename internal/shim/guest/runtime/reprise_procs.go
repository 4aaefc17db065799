//go:build reprise

package runtime

// A recorded process has one P until it spreads, and then as many as its GOMAXPROCS. It is always told that setting,
// as in stock Go: services size their pools of workers by it, and workers that wait need no core.

var repriseDefaultProcs int32 // what SetDefaultGOMAXPROCS chooses; it is not computed again, since a replay could not do that

// repriseMaxProcs stands in for GOMAXPROCS.
func repriseMaxProcs(n int) int {
	if n > 0 {
		return int(repriseSetProcs(int32(n)))
	}
	return int(repriseGrowth.procs)
}

// RepriseProcs is how many Ps there are now. It keeps a sync.Pool on one thread from searching slots that no P uses.
func RepriseProcs() int { return int(gomaxprocs) + reprisePins.id }

func repriseSetProcs(n int32) (was int32) {
	defer repriseReleaseThreads(repriseHoldThreads())
	w := &repriseGrowth
	if n == w.procs {
		return n
	}
	if repriseAlone {
		for reprisePins.parked != 0 { // stock Go stops the world, which waits for them too
			timeSleep(1e5)
		}
		was, w.procs, reprisePins.id = w.procs, n, 0
		return was
	}
	defer startTheWorldGC(stopTheWorldGC(stwGOMAXPROCS))
	was, w.procs, newprocs = w.procs, n, n
	return was
}
