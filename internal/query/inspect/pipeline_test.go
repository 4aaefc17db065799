package inspect

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
)

// neverDrained has a command to Redis in flight at every instant, across two checkpoints. It returns the reads of two DUMPs' answers.
func neverDrained(s *storeScript) (reads []uint64) {
	n := 0
	ask := func() {
		if n > 0 {
			s.overlaps()
		}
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

// overlaps marks the next write as the shim does.
func (s *storeScript) overlaps() {
	s.add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}, "")
	s.part(abi.StatementOf, 0, abi.Overlaps)
}

func TestARedisCommandFromBeforeTheWindowDoesNotShiftItsPipeline(t *testing.T) {
	s := newStoreScript(t)
	reads := neverDrained(s)
	w := s.b.Window()
	found, _ := s.find(t, w, w.Processes[0].Segments[2:], "seat") // after the first command
	for _, read := range reads {
		if found[read] != protocols.UnknownVerb {
			t.Errorf("the answer to a DUMP at %d is given to %s", read, found[read])
		}
	}
}

// A window may begin at any checkpoint. Each answer has its own command's name, unless the connection has never since been idle at a write.
func TestEachRedisAnswerIsNamedTrulyOrNotAtAll(t *testing.T) {
	verbs := []string{"GET", "LLEN", "TTL", "TYPE", "DUMP"}
	for seed := range uint64(200) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), newStoreScript(t)
		var inFlight []string
		var idleWrites []uint64
		truth, least := map[uint64]string{}, dice.IntN(3)
		for range 120 {
			switch n := dice.IntN(20); {
			case n == 0:
				s.checkpoint()
			case n < 9 || len(inFlight) <= least:
				if len(inFlight) > 0 {
					s.overlaps()
				}
				verb := verbs[dice.IntN(len(verbs))]
				if write := s.write(fmt.Sprintf("*2\r\n$%d\r\n%s\r\n$1\r\na\r\n", len(verb), verb)); len(inFlight) == 0 {
					idleWrites = append(idleWrites, write)
				}
				inFlight = append(inFlight, verb)
			default:
				truth[s.read("+seat\r\n")], inFlight = inFlight[0], inFlight[1:]
			}
		}
		w := s.b.Window()
		for first, segments := range w.Processes[0].Segments {
			found, _ := s.find(t, w, w.Processes[0].Segments[first:], "seat")
			for read, method := range found {
				isProved := len(idleWrites) > 0 && idleWrites[len(idleWrites)-1] > segments.First && read > idleWrites[len(idleWrites)-1]
				if method != truth[read] && (isProved || method != "" && method != protocols.UnknownVerb) {
					t.Fatalf("seed %d, from event %d: the answer to a %s at %d is given to %q", seed, segments.First, truth[read], read, method)
				}
			}
		}
	}
}
