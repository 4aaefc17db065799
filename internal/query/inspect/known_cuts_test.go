//go:build knownissues

package inspect_test

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// N-partial-window-repeats-an-event in journal/bugs. This is TestALaterGapRaisesNoEventIntoAWindow, with the gap at the cut.
func TestKnownIssueAGapAtAWindowsStartRepeatsAnEvent(t *testing.T) {
	f := newMeasured(t)
	leader, relay, reader := f.startOn("leader", second, 7), f.startOn("relay", 0, 8), f.startOn("reader", 0, 9)
	f.now += 3 * second
	cut := f.now + second/2
	leader.socket().write("to a database")
	f.now += 10_000
	written := relay.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: syscall.SYS_WRITE, FD: 5, Conn: 5, Peer: uint64(reader.ID), Result: 2, Digest: abi.Checksum([]byte("hi"))})
	reader.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: 5, Conn: 5, Peer: uint64(relay.ID), Sent: written.Seq, Result: 2, Data: pieces([]byte("hi"))})
	printed := reader.print()
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

	first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
	gap := window.NewGap(relay.Process.Process, cut+1, cut+second, format.LevelMissing, "its ring filled")
	next := r.pull(window.Plan(r.summaries, window.Span{From: cut + 1, To: cut + 5*second, Missing: []window.Gap{gap}}), window.Share{})
	if a, b := lists(first, printed), lists(next, printed); a == b {
		t.Errorf("the first window lists it: %v, and the next: %v", a, b)
	}
}
