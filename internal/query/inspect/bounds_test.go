package inspect_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A recording gives windows of any span, as recorders do.
type recording struct {
	t         *testing.T
	summaries []*format.Summary
	all       *window.Window
}

func (f *skewed) recording() recording {
	f.Now = f.now + 10*second
	summaries := f.Summaries()
	return recording{f.t, summaries, f.Finish(window.Plan(summaries, window.Span{From: f.from, To: f.Now}))}
}

func (r recording) pull(m *window.Manifest, part window.Share) *window.Window {
	r.t.Helper()
	dir := filepath.Join(r.t.TempDir(), "w")
	m.Held = part
	_, err := window.Write(r.t.Context(), dir, m, windowtest.Source(r.all.Chunk))
	must.Do(r.t, err)
	w := must.Get(window.OpenShare(dir, part))
	_, err = check.Window(r.t.Context(), w, nil)
	must.Do(r.t, err)
	return w
}

// lists reports whether a window has an event, and not in its run-up.
func lists(w *window.Window, o occurrence) bool {
	p := w.Process(o.ID)
	if p == nil || p.Segment(o.Seq) == nil {
		return false
	}
	c := w.RecordsFrom(p.Segment(o.Seq), o.Seq)
	return c.Next() && !w.IsRunUp(p, o.Seq, c.Record.Time)
}

// The server reads and prints before the cut, by its clock, what the client writes after it. Its segment then ends.
func TestAnEventThatRisesPastACutIsInTheNextWindow(t *testing.T) {
	for name, last := range map[string]func(*member){
		"a checkpoint": func(m *member) { m.CheckpointWith(2, abi.Record{Time: m.fleet.now + 1, Mono: m.fleet.now + 1}) },
		"an exit":      func(m *member) { m.do(abi.Record{Kind: abi.Exit}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			client, server := f.start("client", 10_000), f.start("server", 0)
			c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
			f.now += second
			cut := f.now + 5000
			c.write("ping")
			s.read("ping")
			printed := server.print()
			last(server)
			r := f.recording()

			first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
			span := window.Span{From: cut + 1, To: cut + second}
			earlier := window.Plan(r.summaries, span)
			span.Holds = func(id format.ProcessID, checkpoint uint64) bool { return id == client.ID || checkpoint > printed.Seq }
			next := window.Plan(r.summaries, span)
			next.LookBack(earlier, 0)
			if a, b := lists(first, printed), lists(r.pull(next, window.Share{}), printed); a == b {
				t.Errorf("the first window lists it: %v, and the next: %v", a, b)
			}
		})
	}
}

// Something between the two ends resets the stream, and the client never notices.
func TestAResetJustBeforeTheCutIsInTheWindow(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	client.dial(clientAddress, serverAddress)
	s := server.accept(serverAddress, clientAddress)
	reset := server.do(abi.Record{Kind: abi.Syscall, FD: s.fd, Result: -int64(syscall.ECONNRESET)})
	if !lists(f.through(f.now+100_000).Window, reset) {
		t.Error("the window lacks an event of 100 ms before its end")
	}
}

func TestAPartHasTheEventsOfTheWholeWindow(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 10_000), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	exchange := func() (boundary int64, printed occurrence) {
		f.now += second
		boundary = f.now + 5000
		c.write("ping")
		s.read("ping")
		return boundary, server.print()
	}
	from, entering := exchange()
	to, leaving := exchange()
	r := f.recording()
	span := window.Span{From: from, To: to}
	whole, part := r.pull(window.Plan(r.summaries, span), window.Share{}), r.pull(window.Plan(r.summaries, span), window.Share{Index: 1, Of: 2})
	for _, w := range []*window.Window{whole, part} {
		if !lists(w, entering) || lists(w, leaving) || w.Outline() != whole.Outline() {
			t.Errorf("part %q lists the first line: %v, and the last: %v", w.Held, lists(w, entering), lists(w, leaving))
		}
	}
}

func TestAStampMayRisePastAHoleInTheRunUp(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	client.ahead = second
	c.write("ping")
	read := s.read("ping")
	server.Add(abi.Record{Kind: abi.Hole, Sent: read.Seq + 1, Seq: read.Seq + 5, Time: f.now + 2, Result: f.now + 1, Data: []byte("its ring filled")})
	server.CheckpointWith(2, abi.Record{Time: f.now + 3})
	f.from = f.now + 1000
	f.whole()
}

func (w stored) wantStrangers(write, read occurrence, peer string) {
	w.t.Helper()
	w.wantNoLink(read)
	got := w.event(read)
	if x := must.Get(w.Why(w.event(write), got)); x.Relation != causal.Unknown || got.Peer != peer {
		w.t.Errorf("why says %s, and %v is said to be from %s", x.Relation, got.ID, got.Peer)
	}
}

// The logs are the same whether both addresses were translated, or the client called an outside server while an
// outside client sent the server the same bytes. The order must suit the first, and the answers the second.
func TestEqualContentsGiveOrderAndNoLink(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	before := client.print()
	c, s := client.dial(clientAddress, "10.96.0.1:8080"), server.accept(serverAddress, "10.9.9.9:1234")
	accepted := server.print()
	first, firstRead := c.write(longText), s.read(longText)
	again, head, tail := c.write(longText), s.read(longText[:1]), s.read(longText[1:])
	reply, replied := s.write("pong"), c.read("pong")
	datagram, received := client.bind("10.0.0.1:7946").write(longText), server.bind("10.0.0.2:7946").read(longText, sockaddr("10.9.9.9:7946"))

	w := f.whole()
	w.wantOrder(before, accepted)
	w.wantOrder(again, head, tail)
	for _, ends := range [][2]occurrence{{first, firstRead}, {reply, replied}, {datagram, received}} {
		w.wantOrder(ends[0], ends[1])
		w.wantNoLink(ends[1])
	}
	w.wantStrangers(first, firstRead, "unknown")
	w.wantStrangers(datagram, received, "unknown")
}

// An outside client goes on where a recorded one, which called an outside server, fell silent.
func TestAStrangersBytesAreNotPutAfterTheCut(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	client.dial(clientAddress, "10.96.0.1:8080").write(longText)
	s := server.accept(serverAddress, "10.9.9.9:1234")
	s.read(longText)
	more := s.read("more")
	if !lists(f.through(f.now+4*second).Window, more) {
		t.Error("the window lacks an event of 4 s before its end")
	}
}

func TestADatagramFromEveryAddressIsLinkedByItsHosts(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	client.dial(clientAddress, "10.7.7.7:80")
	c, s := client.bind("0.0.0.0:7946"), server.bind(serverAddress)
	write, read := c.write(longText), s.read(longText, sockaddr("10.0.0.1:7946"))
	other, strangers := c.write(longText+"!"), s.read(longText+"!", sockaddr("10.9.9.9:7946"))
	w := f.whole()
	w.wantLink(write, read)
	w.wantStrangers(other, strangers, "unknown")
}

// The reader rises past the cut, before the bystander takes the checkpoint at which its log in the next window begins.
// Only that window cannot tell that the two are unrelated.
func TestAnEventDoesNotRiseIntoAWindowForWantOfEarlierLogs(t *testing.T) {
	f := newSkewed(t)
	writer, reader, bystander := f.start("writer", 10_000), f.start("reader", 0), f.start("bystander", 0)
	c, s := writer.dial(clientAddress, serverAddress), reader.accept(serverAddress, clientAddress)
	f.now += second
	cut := f.now + 5000
	c.write("ping")
	s.read("ping")
	earlierEvent := bystander.print()
	bystander.CheckpointWith(2, abi.Record{Time: f.now + 1, Mono: f.now + 1})
	printed := bystander.print()
	r := f.recording()

	first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
	span := window.Span{From: cut + 1, To: cut + second}
	earlier := window.Plan(r.summaries, span)
	span.Holds = func(id format.ProcessID, checkpoint uint64) bool {
		return id != bystander.ID || checkpoint > earlierEvent.Seq
	}
	next := window.Plan(r.summaries, span)
	next.LookBack(earlier, 0)
	if a, b := lists(first, printed), lists(r.pull(next, window.Share{}), printed); a == b {
		t.Errorf("the first window lists it: %v, and the next: %v", a, b)
	}
}

// A window that has the relay sees that its message owed nothing to the leading host, and leaves the line before the cut.
func TestAnAbsentProcessTakesNoEventPastTheCut(t *testing.T) {
	f := newSkewed(t)
	cause, effect := passThroughAnAbsentHost(f, [2]uint64{7, 7})
	if !lists(f.through(cause.Time-1).Window, effect) {
		t.Error("the window leaves a line to the next one, which may take it for run-up")
	}
}

func TestAWindowOfOneProcessListsWhatAnotherMayHaveRaisedIntoIt(t *testing.T) {
	f := newMeasured(t)
	client, server := f.start("client", 10_000, abi.Record{Stream: 7}), f.start("server", 0, abi.Record{Stream: 8})
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	f.now += 3 * second
	earlier := server.print()
	f.now += 20_000
	cut := f.now + 5000
	c.write("ping")
	s.read("ping")
	printed := server.print()
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

	first := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: cut}), window.Share{})
	next := r.pull(window.Plan(r.summaries, window.Span{
		From: cut + 1, To: cut + second, Only: []string{"server"}, Chosen: func(name string) bool { return name == "server" },
		Holds: func(id format.ProcessID, _ uint64) bool { return id == server.ID },
	}), window.Share{})
	for _, line := range []occurrence{earlier, printed} {
		if a, b := lists(first, line), lists(next, line); a == b {
			t.Errorf("the first window lists event %d: %v, and the next: %v", line.Seq, a, b)
		}
	}
}
