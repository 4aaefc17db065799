//go:build knownissues

package rewrite

import "testing"

// N-approximate-instructions-diverge in journal/bugs.
func TestKnownIssueApproximateInstructionsAreLeftToTheProcessor(t *testing.T) {
	for _, name := range []string{"RCPSS", "RCPPS", "RSQRTSS", "RSQRTPS"} {
		if _, changed := Assembly("example.com/vector", []byte("TEXT ·f(SB),4,$0\n\t"+name+" X0, X0\n\tRET\n")); !changed {
			t.Errorf("%s is built as it is, and nothing notes that its result depends on the processor", name)
		}
	}
}
