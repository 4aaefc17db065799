package inspect_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A skewed fleet has processes whose stamps are off by a known amount, and whose sockets have no tags.
type skewed struct {
	*windowtest.Builder
	t   *testing.T
	now int64 // the true time

	from   int64 // these are for the Span
	holds  func(format.ProcessID, uint64) bool
	absent []string

	measured   bool  // the summaries have exchanges, and each kernel's monotonic clock has an origin of its own
	clockError int64 // what they say otherwise
}

func newSkewed(t *testing.T) *skewed {
	b := windowtest.New(t)
	return &skewed{Builder: b, t: t, now: b.Now + 1000, from: b.Now}
}

func newMeasured(t *testing.T) *skewed {
	f := newSkewed(t)
	f.measured = true
	return f
}

type member struct {
	*windowtest.Process
	fleet *skewed
	ahead int64
	fds   int32
}

const second = 1_000_000

// start adds a process whose stamps are some µs ahead. Its log begins with that checkpoint, if one is given.
func (f *skewed) start(name string, ahead int64, checkpoint ...abi.Record) *member {
	f.Now = f.now
	m := &member{Process: f.Born(name), fleet: f, ahead: ahead, fds: 100}
	m.Host, f.now = name, f.Now
	r := append(checkpoint, abi.Record{})[0]
	f.now += 100
	if f.measured {
		m.Uptime = -int64(r.Stream) * 1000 * second
	}
	r.Time, r.Mono = f.now+ahead, f.now+m.Uptime
	m.CheckpointWith(1, r)
	return m
}

// An occurrence is an event, as it was recorded.
type occurrence struct {
	*member
	abi.Record
}

func (m *member) do(r abi.Record) occurrence {
	m.fleet.now += 100
	r.Time, r.Mono = m.fleet.now+m.ahead, m.fleet.now+m.Uptime
	return occurrence{m, m.Add(r)}
}

func (m *member) print() occurrence {
	return m.do(abi.Record{Kind: abi.Output, Op: 1, FD: 1, Result: 1})
}

type socket struct {
	*member
	fd   int32
	conn uint64
}

func pieces(all ...[]byte) (data []byte) {
	for _, piece := range all {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(piece))), piece...)
	}
	return data
}

func sockaddr(address string) []byte {
	a := netip.MustParseAddrPort(address)
	return slices.Concat(binary.BigEndian.AppendUint16([]byte{syscall.AF_INET, 0}, a.Port()), a.Addr().AsSlice(), make([]byte, 8))
}

func (m *member) socket() socket {
	m.fds++
	return socket{m, m.fds, uint64(m.ID) + uint64(m.fds)}
}

func (s socket) learn(op abi.Op, address string) socket {
	s.do(abi.Record{Kind: abi.Syscall, Op: op, FD: s.fd, Data: pieces(sockaddr(address))})
	return s
}

func (m *member) dial(local, remote string) socket {
	s := m.socket()
	m.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CONNECT, FD: s.fd, Conn: s.conn})
	return s.learn(syscall.SYS_GETPEERNAME, remote).learn(syscall.SYS_GETSOCKNAME, local)
}

func (m *member) accept(local, remote string) socket {
	s := m.socket()
	m.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_ACCEPT4, FD: 3, Result: int64(s.fd), Conn: s.conn, Data: pieces(sockaddr(remote))})
	return s.learn(syscall.SYS_GETSOCKNAME, local)
}

func (m *member) bind(local string) socket {
	s := m.socket()
	s.conn = 0
	return s.learn(syscall.SYS_GETSOCKNAME, local)
}

func (s socket) write(text string) occurrence {
	return s.do(abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, FD: s.fd, Conn: s.conn, Result: int64(len(text)), Digest: abi.Checksum([]byte(text))})
}

func (s socket) read(text string, source ...[]byte) occurrence {
	data := pieces(append([][]byte{[]byte(text)}, source...)...)
	return s.do(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: s.fd, Conn: s.conn, Result: int64(len(text)), Data: data})
}

// A stored window has been checked.
type stored struct {
	*inspect.Inspector
	t *testing.T
}

// through writes the window that ends at a time.
func (f *skewed) through(to int64) stored {
	f.t.Helper()
	f.Now = max(f.Now, to)
	summaries := f.Summaries()
	summaries[len(summaries)-1].ClockError = f.clockError
	if f.measured {
		summaries = append(summaries, f.Measurements(max(f.now, to)+3*second)...)
	}
	w := f.Finish(window.Plan(summaries, window.Span{From: f.from, To: to, Holds: f.holds, Absent: f.absent}))
	if _, err := check.Window(f.t.Context(), w, nil); err != nil {
		f.t.Fatal(err)
	}
	return stored{inspect.New(w), f.t}
}

func (f *skewed) whole() stored { return f.through(f.now + 10*second) }

func (w stored) event(o occurrence) inspect.Event {
	e := must.Get(w.Event(o.Event(o.Seq)))
	must.Do(w.t, w.MarkOrder(&e))
	return e
}

func (w stored) wantOrder(all ...occurrence) {
	w.t.Helper()
	for i := 1; i < len(all); i++ {
		if cause, effect := w.event(all[i-1]), w.event(all[i]); causal.Compare(cause.Stamp(), effect.Stamp()) > 0 {
			w.t.Errorf("%v is stored before its cause, %v", effect.ID, cause.ID)
		}
	}
}

func (w stored) wantLink(write, read occurrence) {
	w.t.Helper()
	w.wantOrder(write, read)
	sent, got := w.event(write), w.event(read)
	if x := must.Get(w.Why(sent, got)); x.Relation != causal.Before {
		w.t.Errorf("why says %s of %v and its read", x.Relation, sent.ID)
	}
	if l := must.Get(w.Link([]inspect.Event{got}))[0]; got.Peer != write.Name || l.SentAt == nil || *l.SentAt != sent.ID {
		w.t.Errorf("%v is from %s, at %v; want %v", got.ID, got.Peer, l.SentAt, sent.ID)
	}
}

func (w stored) wantNoLink(read occurrence) {
	w.t.Helper()
	if l := must.Get(w.Link([]inspect.Event{w.event(read)}))[0]; l.SentAt != nil {
		w.t.Errorf("%v is linked to %v", read.Event(read.Seq), l.SentAt)
	}
}

const (
	clientAddress, serverAddress = "10.0.0.1:40000", "10.0.0.2:80"
	longText                     = "a request that is long enough to be told by its contents"
)

func TestUntaggedReadsFollowTheirWrites(t *testing.T) {
	for name, test := range map[string]struct{ dialled, seen, text string }{
		"plain":                        {serverAddress, clientAddress, "ping"},
		"the server's address changes": {"10.96.0.1:8080", clientAddress, "ping"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			client, server, third := f.start("client", second), f.start("server", 0), f.start("third", 0)
			before := client.print()
			c, s := client.dial(clientAddress, test.dialled), server.accept(serverAddress, test.seen)
			accepted := server.print()
			first, firstRead := c.write(test.text), s.read(test.text)
			f.Flush()
			again := c.write(test.text)
			head, tail := s.read(test.text[:1]), s.read(test.text[1:])
			c.write("one")
			last, joined := c.write("two"), s.read("onetwo")
			onward := server.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: 9, Peer: uint64(third.ID), Result: 1})
			heard := third.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged, FD: 9, Conn: 9, Peer: uint64(server.ID), Sent: onward.Seq, Result: 1})
			reply, replied := s.write("pong"), c.read("pong")

			w := f.whole()
			w.wantLink(first, firstRead)
			w.wantLink(again, head)
			w.wantLink(again, tail)
			w.wantLink(last, joined)
			w.wantLink(reply, replied)
			w.wantOrder(before, accepted, joined, onward, heard)
		})
	}
}

// A write that rises must take its tagged reads along, even one by its own process, or before the reader's log begins.
func TestRaisedWritesStayBeforeTheirTaggedReads(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	client.dial(clientAddress, serverAddress).write("ping")
	server.accept(serverAddress, clientAddress).read("ping")
	write := func(conn uint64) occurrence {
		return server.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: conn, Peer: uint64(server.ID), Result: 1})
	}
	server.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged, FD: 10, Conn: 9, Peer: uint64(server.ID), Sent: write(9).Seq, Result: 1})
	sent := server.do(abi.Record{Kind: abi.Send, Op: abi.OpSend, FD: 11, Conn: 11})
	written := write(12)

	data := make([]byte, abi.MaxDescriptor)
	data = data[:abi.PutDescriptor(data, &abi.Descriptor{FD: 5, Type: abi.Stream, Conn: 12, Peer: uint64(server.ID), Heard: written.Seq}, nil, nil)]
	open, closed := f.start("open", 0), f.start("closed", 0)
	resumed := map[*member]abi.Record{open: {Data: data}, closed: {}}
	for m, checkpoint := range resumed {
		f.now += 100
		checkpoint.Time, checkpoint.Mono = f.now, f.now
		m.Add(abi.Record{Kind: abi.Clock, Time: f.now})
		m.CheckpointWith(1, checkpoint)
	}
	printed := open.print()
	delivered := closed.do(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: -1, Conn: 11, Peer: uint64(server.ID)})

	f.from, f.holds = f.now+1, func(id format.ProcessID, checkpoint uint64) bool { return id <= server.ID || checkpoint > 1 }
	w := f.whole()
	w.wantOrder(written, printed)
	w.wantOrder(sent, delivered)
}

func TestAPeekDoesNotShiftTheLinks(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	write := c.write("ping")
	peek := server.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Peeked, FD: s.fd, Conn: s.conn, Result: 4, Data: pieces([]byte("ping"))})
	read := s.read("ping")
	c.write("ping")
	w := f.whole()
	w.wantLink(write, peek)
	w.wantLink(write, read)
}

func TestUntaggedCallsAreLinked(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	sent := client.do(abi.Record{Kind: abi.Send, Op: abi.OpSend, FD: c.fd, Conn: c.conn, Stream: 1 << 32, Data: []byte("GET /")})
	c.write("GET /")
	s.read("GET /")
	delivered := server.do(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: s.fd, Conn: s.conn, Stream: 1 << 32, Data: []byte("GET /")})
	f.whole().wantLink(sent, delivered)
}

// The server took the client's number for the connection from the first tag, and the next was lost.
func TestReadsWhoseTagsWereLostAreLinked(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", second)
	c, s := client.dial(clientAddress, "10.96.0.1:8080"), server.accept(serverAddress, "10.9.9.9:1234")
	s.conn = c.conn
	tagged := abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: c.fd, Conn: c.conn, Peer: uint64(server.ID), Result: 4, Digest: abi.Checksum([]byte("ping"))}
	server.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged, FD: s.fd, Conn: s.conn, Peer: uint64(client.ID), Sent: client.do(tagged).Seq, Result: 4})
	client.ahead += second
	write := client.do(tagged)
	read := server.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Unlinked, FD: s.fd, Conn: s.conn, Peer: uint64(client.ID), Result: 4, Data: pieces([]byte("ping"))})
	f.whole().wantLink(write, read)
}

// The window has neither the connect nor the accept, and every message is the same.
func TestAnOldConnectionIsPairedByItsCounts(t *testing.T) {
	open := func(d abi.Descriptor, local, remote string) abi.Record {
		d.FD, d.Type, d.Traits = 5, abi.Stream, d.Traits|abi.IsCounted
		data := make([]byte, abi.MaxDescriptor)
		return abi.Record{Data: data[:abi.PutDescriptor(data, &d, sockaddr(local), sockaddr(remote))]}
	}
	f := newSkewed(t)
	c := socket{f.start("client", second, open(abi.Descriptor{Conn: 1, Traits: abi.IsDialled, Sent: 400}, clientAddress, serverAddress)), 5, 1}
	s := socket{f.start("server", 0, open(abi.Descriptor{Conn: 2, Received: 396}, serverAddress, clientAddress)), 5, 2}
	write, earlier, read := c.write("ping"), s.read("ping"), s.read("ping")
	w := f.whole()
	w.wantNoLink(earlier)
	w.wantLink(write, read)
}

func TestDoubtfulEndsAreNotPaired(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	var reads []occurrence
	// Two connections have equal bytes, and their addresses are hidden.
	for _, port := range []string{"1", "2"} {
		client.dial("10.0.0.1:5000"+port, "10.96.0.1:80").write(longText)
		reads = append(reads, server.accept(serverAddress, "10.9.9.9:6000"+port).read(longText))
	}
	// The addresses agree, and the bytes do not.
	client.dial(clientAddress, serverAddress).write("ping")
	reads = append(reads, server.accept(serverAddress, clientAddress).read("pong"))
	// Each machine has its own loopback addresses.
	client.dial("127.0.0.1:40000", "127.0.0.1:80").write("ping")
	reads = append(reads, server.accept("127.0.0.1:80", "127.0.0.1:40000").read("ping"))
	// Each end read the bytes before it wrote those that the other read.
	c, s := client.dial("10.0.0.1:40001", serverAddress), server.accept(serverAddress, "10.0.0.1:40001")
	reads = append(reads, c.read("pong"), s.read("ping"))
	c.write("ping")
	s.write("pong")

	w := f.whole()
	for i, read := range reads {
		want := "unknown"
		if i == 2 { // no recorded client sent those bytes
			want = inspect.Outside
		}
		if w.wantNoLink(read); w.event(read).Peer != want {
			t.Errorf("event %d is said to be from %s", read.Seq, w.event(read).Peer)
		}
	}
}

func TestAnUntaggedDatagramFollowsItsWrite(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", second).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	write, read := c.write("once"), s.read("once", sockaddr(clientAddress))
	c.write("twice")
	c.write("twice")
	either := s.read("twice", sockaddr(clientAddress))
	w := f.whole()
	w.wantLink(write, read)
	w.wantNoLink(either)
}

func TestEqualDatagramsWhoseTagsWereLostAreOrderedOnOneMachine(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second, abi.Record{Stream: 7}), f.start("server", 0, abi.Record{Stream: 7})
	c, s := client.bind(clientAddress), server.bind(serverAddress)
	tagged := abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: c.fd, Peer: uint64(server.ID), Result: 4, Digest: abi.Checksum([]byte("ping"))}
	client.do(tagged)
	s.read("ping", sockaddr(clientAddress))
	write, read := client.do(tagged), s.read("ping", sockaddr(clientAddress))
	f.whole().wantOrder(write, read)
}

func TestAHangUpIsStoredBeforeTheEndOfItsStream(t *testing.T) {
	for name, hangUp := range map[string]abi.Record{
		"killed": {Kind: abi.Exit, Result: -9},
		"closed": {Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: 101},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			client, server := f.start("client", second), f.start("server", 0)
			client.dial(clientAddress, serverAddress)
			s := server.accept(serverAddress, clientAddress)
			last, gone, found := client.print(), client.do(hangUp), server.do(abi.Record{Kind: abi.Syscall, FD: s.fd})
			f.whole().wantOrder(last, gone, found)
		})
	}
}

// The read is stamped before the cut, and its write after.
func TestTheCutIsClosedOverAnUntaggedWrite(t *testing.T) {
	for name, laterChunk := range map[string]bool{"the write is in a chunk that was fetched": false, "it is in a later one": true} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			client, server := f.start("client", second), f.start("server", 0)
			c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
			write, read := c.write("ping"), s.read("ping")
			if laterChunk {
				f.Flush()
			}
			f.now += second
			cut := f.now + second/2
			c.write("ping")
			early := s.read("ping")
			w := f.through(cut)
			if w.wantLink(write, read); w.Process(server.ID).Segment(early.Seq) != nil {
				t.Error("the window has a read, and not its write")
			}
		})
	}
}

func TestTheCutIsClosedOverAConnectionThatIsDialledAfterIt(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 10_000), f.start("server", 0)
	f.Flush()
	f.now += second
	cut := f.now + 5000
	client.dial(clientAddress, serverAddress).write("ping")
	early := server.accept(serverAddress, clientAddress).read("ping")
	if f.through(cut).Process(server.ID).Segment(early.Seq) != nil {
		t.Error("the window has a read, and not its write")
	}
}

// askInTurn has an outside client ask two processes by turns. It returns what they printed.
func askInTurn(f *skewed, clocks [2]uint64) (steps []occurrence) {
	a, b := f.start("a", 3000, abi.Record{Stream: clocks[0]}), f.start("b", 0, abi.Record{Stream: clocks[1]})
	ends := []socket{a.accept(serverAddress, "10.7.7.7:1"), b.accept("10.0.0.3:80", "10.7.7.7:2")}
	for step := range 6 {
		s := ends[step%2]
		s.do(abi.Record{Kind: abi.Poll})
		s.read("step")
		steps = append(steps, s.print())
		s.write("done")
	}
	return steps
}

func TestProcessesThatShareAClockAreOrderedThroughTheOutside(t *testing.T) {
	for _, bystanders := range []int{0, 70} {
		f := newMeasured(t)
		for i := range bystanders {
			f.start(fmt.Sprint("bystander-", i), 0, abi.Record{Stream: 7})
		}
		steps := askInTurn(f, [2]uint64{7, 7})
		w := f.whole()
		w.wantOrder(steps...)
		for _, step := range steps {
			if e := w.event(step); e.OrderUncertain {
				t.Errorf("with %d other processes, %v is marked as uncertain", bystanders, e.ID)
			}
		}
	}

	f := newMeasured(t)
	steps := askInTurn(f, [2]uint64{7, 8})
	if e := f.whole().event(steps[1]); !e.OrderUncertain {
		t.Errorf("%v is not marked, though its cause is on another machine", e.ID)
	}
}
