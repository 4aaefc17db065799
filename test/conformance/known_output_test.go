//go:build knownissues && root

package conformance

import (
	"os"
	"testing"
	"time"
)

// N-slow-output-file: println cannot wait for a job.
func TestKnownIssueASlowPrintlnHoldsUpEveryGoroutine(t *testing.T) {
	bothWays(t, "println", 0, func(s *stage) func() {
		return func() {
			s.awaitFile("work/ready")
			defer holdWrites(t, s.in("println.err"))()
			must(t, os.WriteFile(s.in("work/print"), nil, 0o600))
			if !s.anotherGoroutineRuns() {
				t.Error("no other goroutine ran while one was printing")
			}
		}
	}).finish()
}

func (s *stage) anotherGoroutineRuns() bool {
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(s.in("work/ran")); err == nil {
			return true
		}
	}
	return false
}
