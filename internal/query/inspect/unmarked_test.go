package inspect_test

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// wantDoubt wants no claim that an effect is before its cause, or concurrent with it.
func (w stored) wantDoubt(cause, effect occurrence) {
	w.t.Helper()
	if !w.event(effect).OrderUncertain {
		w.wantOrder(cause, effect)
	}
	if x := must.Get(w.Why(w.event(cause), w.event(effect))); x.Relation != causal.Unknown {
		w.t.Errorf("why says %s of a cause and its effect", x.Relation)
	}
}

// passThroughAnAbsentHost has a write to a process whose clock is too far behind to follow it. That writes to b.
func passThroughAnAbsentHost(f *skewed, clocks [2]uint64) (cause, effect occurrence) {
	const relay = 0x7777
	a, b := f.start("a", second, abi.Record{Stream: clocks[0]}), f.start("b", 0, abi.Record{Stream: clocks[1]})
	f.absent, cause = []string{"relay"}, a.print()
	a.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: 8, Peer: relay, Result: 1})
	b.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: 9, Conn: 9, Peer: relay, Sent: 40, Result: 1, Data: pieces([]byte("x"))})
	f.now += second / 2
	return cause, b.print()
}

func TestACauseThroughAnAbsentHostIsOrderedOrMarked(t *testing.T) {
	f := newSkewed(t)
	cause, effect := passThroughAnAbsentHost(f, [2]uint64{7, 7})
	f.whole().wantOrder(cause, effect)

	f = newSkewed(t)
	cause, effect = passThroughAnAbsentHost(f, [2]uint64{7, 8})
	f.whole().wantDoubt(cause, effect)
}

// A process is stopped as it releases a lock, and that call is recorded only when it continues.
func TestAnEffectOfACallThatWasStoppedIsMarked(t *testing.T) {
	f := newMeasured(t)
	a, b := f.start("a", 0, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: 7})
	flock := abi.Record{Kind: abi.Syscall, Op: syscall.SYS_FLOCK, FD: 5}
	before := a.do(abi.Record{Kind: abi.Clock})
	b.do(flock)
	atOnce := b.print()
	f.now += 9 * second
	later := b.print()
	f.now += second
	released := a.do(flock)
	f.now += second
	after := b.print()

	w := f.whole()
	w.wantDoubt(before, atOnce)
	w.wantDoubt(released, atOnce)
	w.wantDoubt(released, later)
	if w.event(after).OrderUncertain {
		t.Error("an event after the call is marked")
	}
}

// misname has the kernel take only the start of "hello", and the reader miss the correction. It returns the write of the rest.
func misname(f *skewed, taken string, kept abi.Flags) (write, read occurrence) {
	client, server := f.start("client", second), f.start("server", second)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	tagged := func(text string) occurrence {
		return c.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: c.fd, Conn: c.conn, Peer: uint64(server.ID), Result: int64(len(text)), Digest: abi.Checksum([]byte(text))})
	}
	var named occurrence
	if taken != "" {
		named = tagged(taken)
	}
	if refused := c.do(abi.Record{Kind: abi.Syscall, Op: 1, FD: c.fd, Result: -int64(syscall.EAGAIN)}); taken == "" {
		named = refused
	}
	client.ahead += second
	write = tagged("hello"[len(taken):])
	r := abi.Record{Kind: abi.Read, Flags: abi.Tagged | kept, FD: s.fd, Conn: c.conn, Peer: uint64(client.ID), Sent: named.Seq, Result: 5}
	if kept != 0 {
		r.Data = pieces([]byte("hello"))
	}
	return write, server.do(r)
}

func TestAReadThatNamesARefusedWriteIsLinkedToTheTrueOne(t *testing.T) {
	for _, taken := range []string{"", "he"} {
		f := newSkewed(t)
		write, read := misname(f, taken, abi.Kept)
		f.whole().wantLink(write, read)
	}
}

// A rerun reads the records, and shares their chunks with the window that it derives.
func TestAMisnamedReadIsUnlinkedForAllWhoReadIt(t *testing.T) {
	f := newSkewed(t)
	_, read := misname(f, "", abi.Kept)
	w := f.whole()
	derived := windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) { m.Derived = "nothing changed" }}))
	for _, w := range []*window.Window{w.Window, derived} {
		if _, err := check.Window(t.Context(), w, nil); err != nil {
			t.Error(err)
		}
		if r := must.Get(inspect.New(w).Event(read.Event(read.Seq))).Record; r.Flags != abi.Kept|abi.Unlinked || r.Sent != 0 {
			t.Errorf("the read is %+v", r)
		}
	}
}

// One host's reading of the fleet's time is a second ahead, and no tag passes between the two.
func TestAFaultyClockWidensTheDoubt(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", second).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	c.write("ping")
	write, _ := c.write("ping"), s.read("ping", sockaddr(clientAddress))
	f.now += second / 2
	effect := s.print()
	f.whole().wantDoubt(write, effect)
}

// A heartbeat was written just before its writer's log begins, and the next was lost.
func TestADatagramIsNotLinkedToALaterEqualOne(t *testing.T) {
	data := make([]byte, abi.MaxDescriptor)
	data = data[:abi.PutDescriptor(data, &abi.Descriptor{FD: 5, Type: abi.Datagrams}, sockaddr(clientAddress), nil)]
	f := newSkewed(t)
	c, s := socket{f.start("client", 0, abi.Record{Data: data}), 5, 0}, f.start("server", 0).bind(serverAddress)
	read := s.read("beat", sockaddr(clientAddress))
	f.now += second
	c.write("beat")
	f.whole().wantNoLink(read)
}

func TestAReadOfPartOfTheOnlyWriteFollowsIt(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	f.now += second / 2
	write, read := c.write(longText), s.read(longText[:5])
	f.whole().wantOrder(write, read)
}

// The client calls an outside server, 4 s after an outside client called the server.
func TestAStrangersEqualBytesMoveNoStamps(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	read := server.accept(serverAddress, "10.9.9.9:1234").read(longText)
	f.now += 4 * second
	client.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_SOCKET})
	client.dial(clientAddress, "10.96.0.1:80").write(longText)
	if late := f.whole().event(read).Record.Time - read.Time; late != 0 {
		t.Errorf("the read is stamped %d µs late", late)
	}
}

// The server's end of an earlier connection from the same port is open where its log begins, and the client's is not.
func TestAPortThatIsUsedAgainIsNotPairedWithItsOldPeer(t *testing.T) {
	data := make([]byte, abi.MaxDescriptor)
	data = data[:abi.PutDescriptor(data, &abi.Descriptor{FD: 5, Type: abi.Stream, Traits: abi.IsCounted, Conn: 2}, sockaddr(serverAddress), sockaddr(clientAddress))]
	f := newSkewed(t)
	client, old := f.start("client", 0), socket{f.start("server", 0, abi.Record{Data: data}), 5, 2}
	old.write("ready")
	f.now += 3 * second
	client.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_SOCKET})
	read := client.dial(clientAddress, "10.96.0.1:80").read("ready")
	f.whole().wantNoLink(read)
}

// The client's stamps are so far ahead that its dial is not read with the window.
func TestAReadWhoseDialIsFarAfterTheCutIsMarked(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	client.print()
	f.Flush()
	f.now += 2 * second
	cut := f.now + second/2
	client.dial(clientAddress, serverAddress).write("ping")
	early := server.accept(serverAddress, clientAddress).read("ping")
	if w := f.through(cut); lists(w.Window, early) && !w.event(early).OrderUncertain {
		t.Error("the window has a read and not its write, and does not mark it")
	}
}

// A process is stopped as it releases a lock. It is killed, or the window ends, before that call is recorded.
func TestACallThatWasNeverRecordedMayBeACause(t *testing.T) {
	for _, killed := range []bool{false, true} {
		f := newSkewed(t)
		a, b := f.start("a", 100_000, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: 8})
		f.now += second
		before := a.do(abi.Record{Kind: abi.Clock})
		b.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_FLOCK, FD: 5})
		effect := b.print()
		f.Flush()
		if f.now += 5 * second; killed {
			a.Add(abi.Record{Kind: abi.Exit, Time: f.now, Mono: before.Mono, Result: -int64(syscall.SIGKILL)})
		}
		f.whole().wantDoubt(before, effect)
	}
}

func TestEventsThatAreAddedToAHistoryAreMarked(t *testing.T) {
	f := newSkewed(t)
	a, b := f.start("a", 0, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: 8})
	first := b.print()
	b.do(abi.Record{Kind: abi.Signal, Result: int64(syscall.SIGHUP)})
	last := b.print()
	a.print()
	w := f.whole()
	got := must.Get(w.WithMarks([]inspect.Message{{Event: w.event(first)}, {Event: w.event(last)}}))
	if len(got) != 3 || !got[1].OrderUncertain {
		t.Errorf("got %+v", got)
	}
}

func TestAReadThatPassesAShortWriteIsLinkedThoughNoneWasRefused(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", second)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	write := abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: c.fd, Conn: c.conn, Peer: uint64(server.ID)}
	write.Result, write.Offset, write.Digest = 2, 5, abi.Checksum([]byte("he"))
	short := c.do(write)
	write.Result, write.Offset, write.Digest = 3, 0, abi.Checksum([]byte("llo"))
	rest := c.do(write)
	read := server.do(abi.Record{
		Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: s.fd, Conn: c.conn, Peer: uint64(client.ID), Sent: short.Seq, Result: 5, Data: pieces([]byte("hello")),
	})
	f.whole().wantLink(rest, read)
}
