//go:build knownissues

package simulation

import (
	"strings"
	"testing"
)

// See journal/bugs/N-two-windows-disagree-on-a-cut.md.
func TestKnownIssueTwoWindowsDisagreeOnTheirCut(t *testing.T) {
	runEach(t.Context(), build(t), []int{firstOutside + 50}, func(_ int, story string, _ error) {
		for line := range strings.Lines(story) {
			if strings.Contains(line, onlyInTheRunUp) {
				t.Error(line)
			}
		}
	})
}
