//go:build knownissues

package simkernel

import "testing"

// O25-rerun-has-no-back-pressure
func TestKnownIssueAMegabyteThatNobodyReadsIsAGuess(t *testing.T) {
	if !overfilled(t, 0, 32) {
		t.Error("a new connection between two hosts takes a megabyte that nobody reads, and nothing is listed")
	}
}
