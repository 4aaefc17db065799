//go:build knownissues

package baseline

import "testing"

// O24-rerun-with-offload-is-slower: of two equal stretches, one waited for a core, though not for long enough to be called a stall.
func TestKnownIssueAStretchThatWaitedForACoreSlowsTheOthers(t *testing.T) {
	o := Offloading{stretches: []Stretch{{Limit: 1000, From: 0, To: 1000}, {Limit: 1000, From: 1000, To: 20_000}}}
	if time, checks := o.Rate(0); time > 2*checks {
		t.Errorf("the first took 1 ms live, and takes %d µs in a rerun", 1000*time/checks)
	}
}
