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
		if t := &j.cases[i]; outlives(&t.Rule) {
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
