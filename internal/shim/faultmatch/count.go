package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// Counts say how far the rules that pick an nth match have come. They pass from each life of a
// process to the next, or such a fault would fire again after every restart.
type Counts [maxTrials]struct{ Rule, Matches uint64 }

// outlives reports whether a rule's count is among the Counts. A step of the clock waits for
// nothing, and applies to every life.
func outlives(r *abi.Rule) bool { return r.Nth != 0 && r.Kind != abi.Step }

// Counts returns them as they stand.
func (j *Judge) Counts() (c Counts) {
	for i := range j.count {
		if t := &j.cases[i]; outlives(&t.Rule) && !t.unbound {
			c[i].Rule, c[i].Matches = t.ID, t.matches
		}
	}
	return c
}

// Resume has the rules that are loaded count on from where an earlier life left them.
// Doing so again changes nothing.
func (j *Judge) Resume(earlier *Counts) {
	for i := range j.count {
		for _, c := range earlier {
			if t := &j.cases[i]; c.Rule == t.ID {
				t.matches = max(t.matches, c.Matches)
			}
		}
	}
}

// Bind is Resume for a live process, whose earlier life may have been on another host or before a reboot. A rule with an
// nth binds only a process that was running when it began, and the later lives that have that one's Counts. It spares any
// other, and fails at the first match there.
func (j *Judge) Bind(earlier *Counts) {
	j.Resume(earlier)
	for i := range j.count {
		t := &j.cases[i]
		if !outlives(&t.Rule) || t.bound {
			continue
		}
		for _, c := range earlier {
			t.bound = t.bound || c.Rule == t.ID
		}
		if !t.bound && j.Born <= t.Start {
			t.bound, j.Counted = true, true // for the next life, even if this one has no match
		}
		t.unbound = !t.bound
	}
}
