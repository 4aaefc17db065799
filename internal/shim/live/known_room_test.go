//go:build knownissues

package live

import "testing"

func TestKnownIssueAPauseInATCPWriteThatCannotBeCutMakesAHole(t *testing.T) {
	newRecordingBench(t).fillASmallWindow(func(s *socket) { s.polled = true })
}
