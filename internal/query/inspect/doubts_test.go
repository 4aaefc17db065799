package inspect_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func (w stored) wantPeers(want string, all ...occurrence) {
	w.t.Helper()
	for _, o := range all {
		if e := w.event(o); e.Peer != want {
			w.t.Errorf("the peer of %v is %q, and not %q", e.ID, e.Peer, want)
		}
	}
}

const relayAddress = "10.0.0.9:80"

func TestARecordedPeerBehindARelayIsNotOutside(t *testing.T) {
	for name, c := range map[string]struct{ written, read []string }{
		"short":    {[]string{"hi"}, []string{"hi"}},
		"joined":   {[]string{"hi", "there"}, []string{"hithere"}},
		"divided":  {[]string{longText}, []string{longText[:3], longText[3:]}},
		"preamble": {[]string{"hi"}, []string{"PROXY TCP4 10.0.0.1 10.0.0.9 1 80\r\nhi"}},
		"silent":   {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			client, server := f.start("client", 0), f.start("server", 0)
			var relayed []occurrence
			for i := range 2 { // so that neither connection is the only one with its bytes
				c1, c2 := client.dial(fmt.Sprint("10.0.0.1:4000", i), relayAddress), server.accept(serverAddress, fmt.Sprint("10.0.0.9:5000", i))
				for _, text := range c.written {
					relayed = append(relayed, c1.write(text))
				}
				for _, text := range c.read {
					relayed = append(relayed, c2.read(text))
				}
				relayed = append(relayed, c2.write("ok"), c1.read("ok"))
			}
			database, stranger := client.dial("10.0.0.1:41000", "10.0.0.8:5432"), server.accept(serverAddress, "10.0.0.9:51000")
			others := []occurrence{database.write("query"), stranger.read("probe"), stranger.write("fine"), database.read("fine")}
			w := f.whole()
			w.wantPeers("unknown", relayed...)
			w.wantPeers(inspect.Outside, others...)
		})
	}
}

func TestARecordedPeersUntaggedDatagramsAreNotOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	relayed := []occurrence{client.write("ping"), client.write("ping"), server.read("ping", sockaddr(relayAddress))}
	sent, read := client.write(longText), server.read(longText, sockaddr(clientAddress))
	others := []occurrence{client.write("metric"), server.read("probe", sockaddr(relayAddress))}
	w := f.whole()
	w.wantPeers("unknown", relayed...)
	w.wantPeers("server", sent)
	w.wantPeers("client", read)
	w.wantPeers(inspect.Outside, others...)
}

// A call with no header may be from a host that is absent. One from a process that was left out would be in the summaries.
func TestAPartialWindowNamesItsPeersByTheFleetsSummaries(t *testing.T) {
	testPeersOfAPartialWindow(t, nil, inspect.Outside)
	testPeersOfAPartialWindow(t, []string{"elsewhere"}, "unknown")
}

func testPeersOfAPartialWindow(t *testing.T, absent []string, wantOfStranger string) {
	f := newSkewed(t)
	p := f.start("client", 0)
	query, lacking := p.dial("10.0.0.1:41000", "10.0.0.8:5432").write("query"), p.dial("10.0.0.1:41001", "10.0.0.2:80").write("hi")
	silent, stranger := p.accept(clientAddress, "10.0.0.3:50000").read("hi"), p.accept(clientAddress, "10.0.0.2:50000").readCall()

	at := func(address string) format.Endpoint { return must.Get(format.ParseEndpoint(address)) }
	peers := format.NewPeerTable(format.PeerNames{{Name: "db", Address: at("10.0.0.8")}})
	peers.AddRecorded("client", at("10.0.0.2:80"), 41001)
	peers.Unknown[at("10.0.0.3")], peers.Outside[at("10.0.0.8:5432")], peers.Outside[at("10.0.0.2")] = true, true, true
	f.Now = f.now + 10*second
	m := window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Absent: absent, Peers: peers})
	m.Missing = []window.Gap{window.NewGap(format.Process{Host: "quiet", Name: "p", ID: 99}, f.from, f.Now, format.LevelMissing, window.NotChosen)}
	m.Outside = []string{"10.0.0.2", "10.0.0.2:80", "10.0.0.3", "10.0.0.8:5432"} // as the summaries of untagged traffic have it
	w := stored{inspect.New(f.Finish(m)), t}

	w.wantPeers("db", query)
	w.wantPeers("unknown", lacking, silent)
	w.wantPeers(wantOfStranger, stranger)
	if e := w.event(query); !e.Outside || e.PeerAddress != "10.0.0.8:5432" {
		t.Errorf("the query is %+v", e)
	}
	if got := w.NamedOutside(); !slices.Equal(got, []string{"10.0.0.2", "db (10.0.0.8:5432)"}) {
		t.Errorf("the outside peers are %q", got)
	}
}

func TestADatagramIsLinkedAtTheStartOfItsWritersLogIfClocksShowItsOrder(t *testing.T) {
	data := make([]byte, abi.MaxDescriptor)
	data = data[:abi.PutDescriptor(data, &abi.Descriptor{FD: 5, Type: abi.Datagrams}, sockaddr(clientAddress), nil)]
	f := newMeasured(t)
	c := socket{f.start("client", 0, abi.Record{Stream: 1, Data: data}), 5, 0}
	s := f.start("server", 0, abi.Record{Stream: 2}).bind(serverAddress)
	early := s.read("beat", sockaddr(clientAddress))
	f.now += second / 10
	c.write("beat")
	write := c.write("once")
	f.now += second / 10
	read := s.read("once", sockaddr(clientAddress))
	w := f.whole()
	w.wantNoLink(early)
	w.wantLink(write, read)
}

func TestAShortDatagramIsNotLinkedToOneThatWentToAnotherPort(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	client.bind(clientAddress).learn(syscall.SYS_GETPEERNAME, "10.0.0.9:9999").write("ping")
	read := server.bind(serverAddress).read("ping", sockaddr(clientAddress))
	f.whole().wantNoLink(read)
}

func TestARelayThatTakesAClientsPortIsNotThatClient(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0, abi.Record{Stream: 7}), f.start("server", 0, abi.Record{Stream: 7})
	client.dial("127.0.0.1:40000", "127.0.0.1:8000").write("ping")
	read := server.accept("127.0.0.1:7000", "127.0.0.1:40000").read("ping")
	w := f.whole()
	w.wantNoLink(read)
	w.wantPeers("unknown", read)
}

// The server takes its client's number for the connection with the first tag. Then a tag is lost.
func TestADeliveryWhoseTagWasLostNamesItsSender(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	method := []byte("GET /")
	deliver := func(s socket, conn, peer uint64) occurrence {
		server.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Unlinked | abi.Carrier, FD: s.fd, Conn: conn, Peer: peer, Result: 1, Data: pieces([]byte("x"))})
		return server.do(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: s.fd, Conn: conn, Stream: 1 << 32, Data: method})
	}
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	sent := client.do(abi.Record{Kind: abi.Send, Op: abi.OpSend, Flags: abi.Tagged, FD: c.fd, Conn: c.conn, Peer: uint64(server.ID), Stream: 1 << 32, Data: method})
	client.do(abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, Flags: abi.Tagged | abi.Carrier, FD: c.fd, Conn: c.conn, Peer: uint64(server.ID), Result: 1, Digest: abi.Checksum([]byte("x"))})
	delivered := deliver(s, c.conn, uint64(client.ID))
	const lacking = 99 << 40 // a client whose log the window does not have
	unpaired := deliver(server.accept(serverAddress, "10.0.0.3:40000"), lacking+1, lacking)
	w := f.whole()
	w.wantLink(sent, delivered)
	if e := w.event(unpaired); e.Outside {
		t.Errorf("%v is from %s, though its read names a recorded process", e.ID, e.Peer)
	}
}

// The client's log begins after a connection that the server's has.
func TestARunUpNamesItsPeersByTheFleetsSummaries(t *testing.T) {
	f := newSkewed(t)
	server := f.start("server", 0)
	early, stranger := server.accept(serverAddress, clientAddress).read("hi"), server.accept(serverAddress, "10.0.0.1:50000").read("probe")
	datagrams := server.bind(serverAddress)
	datagram := datagrams.read("hi", sockaddr(clientAddress))
	f.start("client", 0)
	f.from = f.now
	late := []occurrence{server.accept(serverAddress, "10.0.0.1:50001").read("probe"), datagrams.read("probe", sockaddr("10.0.0.1:50001"))}
	queued := server.accept(serverAddress, clientAddress).read("hi") // it too may have been written before the client's log begins

	peers := format.NewPeerTable(nil)
	peers.AddRecorded("server", must.Get(format.ParseEndpoint("10.0.0.1")), 40000)
	f.Now = f.now + 10*second
	w := stored{inspect.New(f.Finish(window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Peers: peers}))), t}
	w.wantPeers("unknown", early, datagram, queued)
	w.wantPeers(inspect.Outside, append(late, stranger)...)
}

func TestAMessageWithNoTagBehindAProxyIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	c, s := client.dial(clientAddress, relayAddress), server.accept(serverAddress, "10.0.0.9:50000")
	var stream uint64
	message := func(at socket, kind abi.Kind, flags abi.Flags, method string) occurrence {
		r := abi.Record{Kind: kind, Flags: flags, FD: at.fd, Conn: at.conn, Stream: stream << 32, Data: []byte(method)}
		if flags&abi.Headed != 0 && kind == abi.Deliver {
			r.Peer = uint64(client.ID)
		}
		return at.do(r)
	}
	call := func(flags abi.Flags, sent, taken string) []occurrence {
		stream++
		return []occurrence{message(c, abi.Send, flags, sent), message(s, abi.Deliver, flags, taken), message(s, abi.Send, abi.Reply, taken), message(c, abi.Deliver, abi.Reply, sent)}
	}
	largeRequest, largeReply, unrelated := call(0, "GET /a", "GET /a"), call(abi.Headed, "GET /b", "GET /b"), call(0, "GET /c", "GET /health")
	w := f.whole()
	w.wantPeers("unknown", append(largeRequest, largeReply[2:]...)...)
	w.wantPeers(inspect.Outside, unrelated...)
}

func TestARerunsWindowDoesNotCallAPairedPeerOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	write, read := client.dial(clientAddress, serverAddress).write("ping"), server.accept(serverAddress, clientAddress).read("ping")
	f.whole().asRerun().wantPeers("unknown", write, read)
}

func (w stored) asRerun() stored {
	derived := windowtest.Rewrite(w.t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) { m.Derived = "nothing changed" }})
	return stored{inspect.New(windowtest.Open(w.t, derived)), w.t}
}

func TestARerunsWindowDoesNotCallAnUntaggedDatagramsPeerOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	sent, read := client.write(longText), server.read(longText, sockaddr(clientAddress))
	f.whole().asRerun().wantPeers("unknown", sent, read)
}

func TestARerunsWindowDoesNotCallAnUnheadedRequestsPeerOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).dial(clientAddress, relayAddress), f.start("server", 0).accept(serverAddress, "10.0.0.9:50000")
	sent := c.do(abi.Record{Kind: abi.Send, FD: c.fd, Conn: c.conn, Data: []byte("GET /page")})
	taken := s.do(abi.Record{Kind: abi.Deliver, FD: s.fd, Conn: s.conn, Data: []byte("GET /page")})
	f.whole().asRerun().wantPeers("unknown", sent, taken)
}

// The relay passes on the first connection from the port of the second.
func TestARelayAtItsClientsAddressIsNotTakenForDNAT(t *testing.T) {
	for _, dialled := range []string{"10.0.0.1:8000", "10.96.0.1:80"} {
		f := newSkewed(t)
		client, server := f.start("client", 0), f.start("server", 0)
		client.dial("10.0.0.1:40000", dialled).write("ping")
		client.dial("10.0.0.1:40001", dialled).write("ping")
		read := server.accept(serverAddress, "10.0.0.1:40001").read("ping")
		server.accept(serverAddress, "10.0.0.1:40002").read("ping")
		w := f.whole()
		w.wantNoLink(read)
		w.wantPeers("unknown", read)
	}
}

func TestConnectionsThatBeginAlikeAreLinkedThroughDNAT(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	// These two went to a server that the window lacks.
	idle, busy := client.dial("10.0.0.1:50000", "10.96.0.1:80"), client.dial("10.0.0.1:50001", "10.96.0.1:80")
	idle.write("hello")
	busy.write("hello")
	busy.write("other")
	var writes, reads []occurrence
	for _, address := range []string{"10.0.0.1:40000", "10.0.0.1:40001"} {
		c, s := client.dial(address, "10.96.0.1:80"), server.accept(serverAddress, address)
		writes, reads = append(writes, c.write("hello"), c.write("ping")), append(reads, s.read("hello"), s.read("ping"))
	}
	w := f.whole()
	for i := range writes {
		w.wantLink(writes[i], reads[i])
	}
}

// readCall reads an HTTP request that has no tag.
func (s socket) readCall() occurrence {
	return s.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: s.fd, Conn: s.conn, Result: 3, Data: pieces([]byte("GET"))})
}

func TestAClientBehindARelayIsUnknownIfTheWindowLacksOneThatCouldBeIt(t *testing.T) {
	for name, c := range map[string]struct {
		lacking                 format.Process
		cause, want, wantOfCall string
		beginsSeconds           int64
	}{
		"its host is silent":                {format.Process{Host: "silent"}, "no summary", "unknown", "unknown", 0},
		"its host fell silent much later":   {format.Process{Host: "silent"}, "no summary", "balancer", "balancer", 30},
		"it dialled an unknown server":      {format.Process{Host: "dials", Name: "p", ID: 99}, window.NotChosen, "unknown", "balancer", 0},
		"each server that it used is known": {format.Process{Host: "quiet", Name: "p", ID: 99}, window.NotChosen, "balancer", "balancer", 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSkewed(t)
			p := f.start("server", 0)
			relayed, call := p.accept(serverAddress, "10.0.0.9:500").read("hi"), p.accept(serverAddress, "10.0.0.9:501").readCall()
			public, query := p.accept(serverAddress, "203.0.113.1:500").read("hi"), p.dial("10.0.0.2:41000", "10.0.0.8:5432").write("query")

			peers := format.NewPeerTable(format.PeerNames{{Name: "balancer", Address: must.Get(format.ParseEndpoint("10.0.0.9"))}})
			peers.Untraced["dials"] = true
			f.Now = f.now + 60*second
			m := window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Peers: peers})
			m.Missing = []window.Gap{window.NewGap(c.lacking, f.from+c.beginsSeconds*second, f.Now, format.LevelMissing, c.cause)}
			w := stored{inspect.New(f.Finish(m)), t}
			w.wantPeers(c.want, relayed)
			w.wantPeers(c.wantOfCall, call)
			w.wantPeers(inspect.Outside, public, query)
		})
	}
}

// The second connection went to a server that was stopping, which never accepted it.
func TestAnUnansweredCallToARecordedServicesAddressIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	client.dial(clientAddress, "10.96.0.1:80").write("first")
	server.accept(serverAddress, clientAddress).read("first")
	unanswered, elsewhere := client.dial("10.0.0.1:40001", "10.96.0.1:80").write("second"), client.dial("10.0.0.1:40002", "10.96.0.2:80").write("metric")
	answered := client.dial("10.0.0.1:40003", "10.96.0.1:80").read("from an unrecorded replica")
	w := f.whole()
	w.wantPeers("unknown", unanswered)
	w.wantPeers(inspect.Outside, elsewhere, answered)
}

func TestALargeHeadWhosePathAProxyRewritesIsNotOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).dial(clientAddress, relayAddress), f.start("server", 0).accept(serverAddress, "10.0.0.9:50000")
	sent := c.do(abi.Record{Kind: abi.Send, Flags: abi.Withheld, FD: c.fd, Conn: c.conn, Data: []byte("GET /api/page")})
	taken := s.do(abi.Record{Kind: abi.Deliver, FD: s.fd, Conn: s.conn, Data: []byte("GET /page")})
	answered := c.do(abi.Record{Kind: abi.Deliver, Flags: abi.Reply, FD: c.fd, Conn: c.conn, Data: []byte("GET /api/page")})
	f.whole().wantPeers("unknown", sent, taken, answered)
}

// A process that put off its checkpoints has a run-up that begins before the summaries which the pull read.
func TestARunUpThatNoSummaryDescribesCallsOnlyNamedAndLocalPeersOutside(t *testing.T) {
	f := newSkewed(t)
	server := f.start("server", 0)
	early, local := server.accept(serverAddress, clientAddress).read("hi"), server.accept("127.0.0.1:80", "127.0.0.1:50000").read("probe")
	named := server.dial("10.0.0.2:41000", "10.0.0.8:5432").read("rows")
	peers := format.NewPeerTable(format.PeerNames{{Name: "database", Address: must.Get(format.ParseEndpoint("10.0.0.8:5432"))}})
	peers.Since = f.now + 1
	described := server.accept(serverAddress, "10.0.0.1:50000").read("probe")
	f.start("client", 0)
	f.from, f.Now = f.now, f.now+10*second
	w := stored{inspect.New(f.Finish(window.Plan(f.Summaries(), window.Span{From: f.from, To: f.Now, Peers: peers}))), t}
	w.wantPeers("unknown", early)
	w.wantPeers("database", named)
	w.wantPeers(inspect.Outside, local, described)
}
