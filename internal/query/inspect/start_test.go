package inspect_test

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// The server reads, closes and takes a checkpoint before the window, and the client's write is stamped within it.
func TestASendThatWasDeliveredBeforeTheStartIsJoinedByItsReadOrNamed(t *testing.T) {
	for _, readerIsLost := range []bool{false, true} {
		f := newMeasured(t)
		client, server := f.startOn("client", second, 7), f.startOn("server", 0, 8)
		sent, s := client.dial(clientAddress, serviceAddress).write("ping"), server.accept(serverAddress, clientAddress)
		read := s.read("ping")
		closed := s.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: s.fd})
		server.CheckpointWith(2, abi.Record{Time: f.now + 1, Mono: f.now + 1 + server.Uptime, Stream: 8, Offset: abi.StampsFollowReadings})
		from := f.now + second/2
		f.now += 2 * second
		server.print()
		r := f.recording()
		r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

		span := window.Span{From: from, To: f.now + second, Peers: format.NewPeerTable(nil)}
		span.Peers.AddRecorded("client", must.Get(format.ParseEndpoint(serviceAddress)), 40000)
		earlier := window.Plan(r.summaries, span)
		if readerIsLost {
			earlier, span.Preceding = nil, []window.Gap{window.NewGap(server.Process.Process, read.Time, closed.Time, format.LevelMissing, "its ring filled")}
		}
		span.Holds = func(id format.ProcessID, segment uint64) bool { return id != server.ID || segment > closed.Seq }
		m := window.Plan(r.summaries, span)
		m.LookBack(earlier, closed.Time)
		w := r.pull(m, window.Share{})
		report := must.Get(check.Window(t.Context(), w, nil))
		named := report.OpenStart != nil && slices.Contains(report.OpenStart.Writes, sent.Event(sent.Seq)) && slices.Contains(report.OpenStart.Readers, "server")
		if !lists(w, sent) || lists(w, read) == readerIsLost || named != readerIsLost || report.Closed == readerIsLost {
			t.Errorf("the reader's log is lost: %v; the window lists the read: %v, and check says %+v", readerIsLost, lists(w, read), report.Order)
		}
	}
}

// A relay passes on a message just before a cut, and has a gap only later. Nothing can have passed through that gap by then.
func TestAGapBringsNoEventIntoAWindow(t *testing.T) {
	f := newMeasured(t)
	leader, relay, reader := f.startOn("leader", second, 7), f.startOn("relay", 0, 8), f.startOn("reader", 0, 9)
	f.now += 3 * second
	cut := f.now + second/2
	leader.socket().write("to a database")
	f.now += 10_000
	written := relay.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: syscall.SYS_WRITE, FD: 5, Conn: 5, Peer: uint64(reader.ID), Result: 2, Digest: abi.Checksum([]byte("hi"))})
	reader.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: 5, Conn: 5, Peer: uint64(relay.ID), Sent: written.Seq, Result: 2, Data: pieces([]byte("hi"))})
	printed := reader.print()
	f.now = cut + 1000
	later := reader.print()
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

	first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
	for _, begins := range []int64{cut + 1, cut + 4*second} {
		gap := window.NewGap(relay.Process.Process, begins, begins+second, format.LevelMissing, "its ring filled")
		next := r.pull(window.Plan(r.summaries, window.Span{From: cut + 1, To: cut + 5*second, Missing: []window.Gap{gap}}), window.Share{})
		if a, b := lists(first, printed), lists(next, printed); a == b || !lists(next, later) {
			t.Errorf("with a gap %d µs after the cut, the first window lists it: %v, and the next: %v", begins-cut, a, b)
		}
	}
}

func TestCheckStatesNoBoundForAHostThatWasCutOff(t *testing.T) {
	f := newMeasured(t)
	a, b := f.startOn("a", 0, 7), f.startOn("b", 0, 8)
	b.CutOff = [2]int64{f.now + 5*second, f.now + 15*second}
	for range 20 {
		f.now += second
		a.print()
		b.print()
	}
	r := must.Get(check.Window(t.Context(), f.whole().Window, nil))
	if r.Basis != check.Unknown || r.Resolution != 0 || !slices.Equal(r.Unmeasured, []string{"b"}) || len(r.Blind) != 1 || !r.Closed {
		t.Errorf("check says %+v", r.Order)
	}
}

// The client's stamps are a second ahead, so by them it starts after the cut. The server reads its write before the cut.
func TestAProcessThatStartsAfterTheCutRaisesAReadPastIt(t *testing.T) {
	f := newMeasured(t)
	neighbour, server := f.startOn("neighbour", second, 7), f.startOn("server", 0, 8)
	neighbour.print()
	f.now += 3 * second
	cut := f.now + second/2
	client := f.startOn("client", second, 7)
	client.Host = neighbour.Host
	client.dial(clientAddress, serverAddress).write("ping")
	read := server.accept(serverAddress, clientAddress).read("ping")
	if lists(f.through(cut).Window, read) {
		t.Error("the window has a read, and not its write")
	}
}
