package conformance

import (
	"bufio"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func (d derived) guesses(words string) bool {
	return slices.ContainsFunc(d.Assumed, func(d doubt) bool { return d.Decisive && strings.Contains(d.Why, words) })
}

// recordHasher has one client ask for a digest, and another evict it. The window goes on for some checkpoints, in which the server is idle.
func recordHasher(t *testing.T, rules ...abi.Rule) (w *window.Window, digest, evict abi.Record) {
	path := plain.shimmed.path(t)
	r := record(t, pace{length: time.Hour, epoch: 500 * time.Millisecond})
	r.setPlan(rules...)
	r.serve(path, "hasher").ask("digest")
	c, err := net.Dial("tcp", read(t, r.in("work/address")))
	must(t, err)
	defer c.Close()
	(&lineClient{t, c, bufio.NewReader(c)}).ask("evict")
	taken := func() int64 { return r.ringOf(r.processes["hasher"].Process.Pid).Checkpoints }
	before := taken()
	r.waitUntil("the server has taken its checkpoints", func() bool { return taken() >= before+4 })
	w = r.finish()
	must(t, r.processes["hasher"].Process.Kill())
	requests := deliveries(t, w, "hasher")
	return w, requests[0], requests[1]
}

func TestNewWorkInAssemblyIsAGuess(t *testing.T) {
	t.Parallel()
	w, digest, evict := recordHasher(t)
	late := time.Duration(evict.Time-digest.Time)*time.Microsecond + 100*time.Millisecond
	if d := rerun(t, w, w.Processes[0].Event(digest.Seq), late); !d.guesses("computed for longer") {
		t.Errorf("the rerun assumed %+v", d.Assumed)
	}
	if d := rerun(t, w, w.Processes[0].Event(evict.Seq), time.Millisecond); d.guesses("computed for longer") {
		t.Errorf("with no new work, the rerun assumed %+v", d.Assumed)
	}
}

func TestAFaultThatNeverFiredIsInEachSegmentAndMakesAGuess(t *testing.T) {
	t.Parallel()
	rare := abi.Rule{ID: 1, Kind: abi.Reset, Until: math.MaxInt64, Odds: 1, Text: abi.NameOf("reset a few")}
	unmet := abi.Rule{ID: 2, Kind: abi.Error, Method: abi.NameOf("Commit"), Until: math.MaxInt64, Odds: abi.Certain, Text: abi.NameOf("fail commits")}
	w, digest, _ := recordHasher(t, rare, unmet)
	wantExact(t, w)
	segments := w.Processes[0].Segments
	for _, s := range segments[:len(segments)-1] { // the window may end just after the last checkpoint
		lists := 0
		for c := w.Records(s); c.Next(); {
			if c.Record.ListsFaults() {
				lists++
			}
		}
		if lists != 1 && s.To-s.From > time.Second.Microseconds()/10 {
			t.Errorf("the segment from event %d lists the faults %d times", s.First, lists)
		}
	}
	if said := reprise(t, "events", w.Dir(), "--kind", "fault", "--json").expect(t, 0).stdout; strings.Contains(said, "fault") {
		t.Errorf("a list is shown as a firing: %s", said)
	}
	d := rerun(t, w, w.Processes[0].Event(digest.Seq), time.Millisecond)
	if !d.guesses("reset a few") || d.guesses("fail commits") {
		t.Errorf("the rerun assumed %+v", d.Assumed)
	}
}
