package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAWriteThatCannotBeReplayedRaisesALineIntoAPartialWindow(t *testing.T) {
	f := newMeasured(t)
	client, server := f.start("client", 10_000, abi.Record{Stream: 7}), f.start("server", 0, abi.Record{Stream: 8})
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	f.now += 3 * second
	cut := f.now + 5000
	c.write("ping")
	s.read("ping")
	printed := server.print()
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

	first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
	next := window.Plan(r.summaries, window.Span{
		From: cut + 1, To: cut + second, Holds: func(id format.ProcessID, _ uint64) bool { return id == server.ID },
		Missing: []window.Gap{window.NewGap(client.Process.Process, cut+1, cut+second, format.LevelMissing, "it needs a lost write")},
	})
	next.Follow(window.Plan(r.summaries, window.Span{From: cut - second, To: cut}))
	if a, b := lists(first, printed), lists(r.pull(next, window.Share{}), printed); a == b {
		t.Errorf("the first window lists it: %v, and the next: %v", a, b)
	}
}
