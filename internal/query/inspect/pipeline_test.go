package inspect

import (
	"fmt"
	"strings"
	"testing"
)

// neverDrained has a command to Redis in flight at every instant, across two checkpoints. It returns the reads of two DUMPs' answers.
func neverDrained(s *storeScript) (reads []uint64) {
	n := 0
	ask := func() {
		s.write(fmt.Sprintf("*2\r\n$4\r\n%s\r\n$1\r\na\r\n", []string{"DUMP", "ECHO"}[n%2]))
		n++
	}
	ask()
	for range 2 {
		s.checkpoint()
		for range 40 {
			ask()
			s.read("+" + strings.Repeat("x", 30_000) + "\r\n")
		}
		ask()
		reads = append(reads, s.read("+seat\r\n"))
		ask()
		s.read("+OK\r\n")
	}
	return reads
}

func TestARedisPipelineThatNeverDrainsKeepsItsNames(t *testing.T) {
	s := newStoreScript(t)
	reads := neverDrained(s)
	w := s.b.Window()
	found, _ := s.find(t, w, w.Processes[0].Segments, "seat")
	for _, read := range reads {
		if found[read] != "DUMP" {
			t.Errorf("the answer to a DUMP at %d is given to %s", read, found[read])
		}
	}
}
