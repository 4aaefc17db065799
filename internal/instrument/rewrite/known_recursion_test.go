//go:build knownissues

package rewrite

import "testing"

// O46-recursion-through-the-library: a service's Read and Write may each call this once, and so have no tick either.
func TestKnownIssueARecursionThatBranchesInALibraryMethodHasNoTick(t *testing.T) {
	src := "package io\nfunc (t *teeReader) Read(p []byte) { t.r.Read(p); t.w.Write(p) }"
	if changed, _ := Ticks(Package{"io", true, map[string][]byte{"io.go": []byte(src)}}); len(changed) == 0 {
		t.Error("a method that calls back into a service twice has no preemption check")
	}
}
