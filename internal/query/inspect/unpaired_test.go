package inspect_test

import (
	"encoding/binary"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const serviceAddress = "10.96.0.5:80"

// abandon writes, and closes the socket with no reply.
func (s socket) abandon(text string) occurrence {
	defer s.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: s.fd})
	return s.write(text)
}

func TestAConnectionThatWaitedInTheBacklogIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	direct := client.dial(clientAddress, serviceAddress).abandon("one")
	masked := client.dial("10.0.0.1:40001", serviceAddress).abandon("two")
	elsewhere := client.dial("10.0.0.1:40002", "10.0.0.8:80").abandon("three")
	f.now += 12 * second
	directRead, maskedRead := server.accept(serverAddress, clientAddress).read("one"), server.accept(serverAddress, "10.9.9.9:1").read("two")
	server.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_ACCEPT4, FD: 3, Result: -int64(syscall.EAGAIN)})
	stranger := server.accept(serverAddress, "10.0.0.1:40002").read("three")
	w := f.whole()
	w.wantLink(direct, directRead)
	w.wantPeers("unknown", masked, maskedRead)
	w.wantPeers(inspect.Outside, elsewhere, stranger)
}

func TestARequestThatARecordedServerNeverReadIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	client := f.start("client", 0)
	unread, query := client.dial(clientAddress, serviceAddress).abandon("hi"), client.dial("10.0.0.1:41000", "10.0.0.8:5432").abandon("query")
	datagram := client.bind(clientAddress).learn(syscall.SYS_GETPEERNAME, serviceAddress).write("hi")
	peers := format.NewPeerTable(nil)
	peers.AddRecorded("client", must.Get(format.ParseEndpoint(serviceAddress)), 40000)
	f.Now = f.now + 10*second
	m := window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Peers: peers})
	m.Outside = []string{"10.0.0.8:5432", serviceAddress}
	for _, address := range m.Outside {
		peers.Outside[must.Get(format.ParseEndpoint(address))] = true
	}
	w := stored{inspect.New(f.Finish(m)), t}
	w.wantPeers("unknown", unread, datagram)
	w.wantPeers(inspect.Outside, query)
	if got := w.NamedOutside(); len(got) != 1 || got[0] == serviceAddress {
		t.Errorf("the outside peers are %q", got)
	}
}

func TestALostDatagramOfASocketThatReachesARecordedServerIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).bind(clientAddress).learn(syscall.SYS_GETPEERNAME, serviceAddress), f.start("server", 0).bind(serverAddress)
	lost := c.write("first")
	c.write("second")
	s.read("second", sockaddr(clientAddress))
	f.whole().wantPeers("unknown", lost)
}

func TestAProcessThatCallsItselfIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	p := f.start("replica", 0)
	c, s := p.dial("10.0.0.2:40000", serviceAddress), p.accept(serverAddress, "10.0.0.2:40000")
	from, to := p.bind("10.0.0.2:40000"), p.bind(serverAddress)
	own := []occurrence{
		c.write("ping"), s.read("ping"), s.write("pong"), c.read("pong"),
		from.write("ping"), to.read("ping", sockaddr("10.0.0.2:40000")), to.write("pong"), from.read("pong", sockaddr(serviceAddress)),
	}
	// It also relays between two outside programs, and calls one that echoes.
	upstream, downstream := p.dial("10.0.0.2:41000", "10.0.0.8:5432"), p.accept(serverAddress, "10.0.0.7:50000")
	others := []occurrence{
		downstream.read("query"), upstream.write("query"), upstream.read("rows"), downstream.write("rows"),
		to.read("metric", sockaddr("10.0.0.7:50000")), from.write("metric"),
		from.write("echo"), from.read("echo", sockaddr("10.0.0.8:7")),
	}
	w := f.whole()
	w.wantPeers("unknown", own...)
	w.wantPeers(inspect.Outside, others...)
}

func TestAWriteThatIsReadInPartsIsOrderedBehindNAT(t *testing.T) {
	for _, fromClient := range []bool{true, false} {
		f := newSkewed(t)
		ahead, behind := f.start("ahead", second), f.start("behind", 0)
		var writer, reader socket
		if fromClient {
			writer, reader = ahead.dial(clientAddress, serviceAddress), behind.accept(serverAddress, "10.9.9.9:1234")
		} else {
			reader, writer = behind.dial(clientAddress, serviceAddress), ahead.accept(serverAddress, "10.9.9.9:1234")
			reader.write("get")
			writer.read("get")
		}
		sent, head, tail := writer.write(longText), reader.read(longText[:20]), reader.read(longText[20:])
		w := f.whole()
		w.wantOrder(sent, head, tail)
		w.wantNoLink(tail)
		w.wantPeers("unknown", sent, head, tail)
	}
}

// The spooler passes a line on 15 s after it took it. Only a server that did not poll meanwhile may have left the client in its backlog.
func TestASpoolerIsOutsideIfTheListenerWasPolledMeanwhile(t *testing.T) {
	for polled, want := range map[bool]string{true: inspect.Outside, false: "unknown"} {
		f := newSkewed(t)
		client, server := f.start("client", 0), f.start("server", 0)
		server.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_ACCEPT4, FD: 3, Result: -int64(syscall.EAGAIN)})
		write := client.dial(clientAddress, relayAddress).abandon("a line")
		f.now += 14 * second
		server.do(abi.Record{Kind: abi.Timer, Op: abi.OpTimer})
		if polled {
			server.do(abi.Record{Kind: abi.Poll, Op: abi.OpWait})
		}
		f.now += second
		server.do(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Data: binary.LittleEndian.AppendUint32(nil, uint32(3<<abi.WakeupShift|abi.Readable))})
		read := server.accept(serverAddress, "10.0.0.9:50000").read("a line")
		f.whole().wantPeers(want, write, read)
	}
}

// No log has the other end of these connections, though the window is whole.
func TestARouteAndAClientThatMayBeRecordedAreNeverOutside(t *testing.T) {
	f := newSkewed(t)
	p := f.start("server", 0)
	reply, rows := p.dial(clientAddress, serviceAddress).read("reply"), p.dial("10.0.0.1:41000", "10.0.0.8:5432").read("rows")
	late, probe := p.accept(serverAddress, "10.0.0.3:40000").read("request"), p.accept(serverAddress, "10.0.0.4:40000").read("probe")
	peers := format.NewPeerTable(nil)
	peers.Routes[must.Get(format.ParseEndpoint(serviceAddress))] = true
	peers.AddRecorded("server", must.Get(format.ParseEndpoint("10.0.0.3")), 40000)
	f.Now = f.now + 10*second
	w := stored{inspect.New(f.Finish(window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Peers: peers}))), t}
	w.wantPeers("unknown", reply, late)
	w.wantPeers(inspect.Outside, rows, probe)
}
