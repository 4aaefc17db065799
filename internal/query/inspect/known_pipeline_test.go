//go:build knownissues

package inspect

import (
	"fmt"
	"strings"
	"testing"
)

// N-redis-commands-in-flight-at-a-checkpoint in journal/bugs.
func TestKnownIssueARedisPipelineThatNeverDrainsIsMispaired(t *testing.T) {
	s := newStoreScript(t)
	ask := func(n int) { s.write(fmt.Sprintf("*2\r\n$4\r\n%s\r\n$1\r\na\r\n", []string{"DUMP", "ECHO"}[n%2])) }
	ask(0)
	s.checkpoint()
	for n := 1; n <= 40; n++ {
		ask(n)
		s.read("+" + strings.Repeat("x", 30_000) + "\r\n")
	}
	ask(41)
	last := s.read("+seat\r\n")
	w := s.b.Window()
	if found, _ := s.find(t, w, w.Processes[0].Segments, "seat"); found[last] != "DUMP" {
		t.Errorf("the answer to a DUMP is given to %s", found[last])
	}
}
