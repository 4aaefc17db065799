package simkernel

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAStallSlowsOnlyWhatIsSentDuringIt(t *testing.T) {
	const ms = 1000
	on := func(host string) *baseline.Life {
		l := &baseline.Life{Process: &window.Process{}, Segments: []*window.Segment{{}}, Writes: map[uint64]*baseline.Write{}}
		l.Process.Host = host
		return l
	}
	client, server, far := on("a"), on("b"), on("c")
	connect := func(reader *baseline.Life, trips ...baseline.Trip) *baseline.Opening {
		from, to := &baseline.Opening{Life: client}, &baseline.Opening{Life: reader, Trips: trips}
		from.Type, to.Type, from.Peer, to.Peer = abi.Stream, abi.Stream, to, from
		client.Openings, reader.Openings = append(client.Openings, from), append(reader.Openings, to)
		for _, trip := range trips {
			client.Writes[uint64(len(client.Writes))] = &baseline.Write{Time: trip.Sent, From: from, To: to, ReadAt: trip.Sent + trip.Latency}
		}
		return from
	}
	quiet := connect(server, baseline.Trip{Sent: 1000 * ms, Latency: 800 * ms})
	connect(server, baseline.Trip{Sent: 100 * ms, Latency: 2 * ms}, baseline.Trip{Sent: 1500 * ms, Latency: 3 * ms}, baseline.Trip{Sent: 5000 * ms, Latency: 1 * ms})
	calm := connect(server, baseline.Trip{Sent: 9000 * ms, Latency: 4 * ms})
	distant := connect(far, baseline.Trip{Sent: 1000 * ms, Latency: 90 * ms})
	w := New([]*baseline.Life{client, server, far}, make([]Actor, 3), nil)

	for _, c := range []struct {
		name       string
		from       *baseline.Opening
		sent, want int64
	}{
		{"before the stall", quiet, 200, 2},
		{"as it begins", quiet, 990, 800},
		{"during it", quiet, 1500, 800},
		{"after it", quiet, 4000, 1},
		{"beside another's", calm, 1000, 4},
		{"on a long link", distant, 5000, 90},
	} {
		s := w.network.sockets[c.from]
		s.owner.leftLog, s.owner.doubts, s.owner.doubted = true, nil, map[doubtKey]*Doubt{}
		if got := s.latencyTo(s.peer, c.sent*ms); got != c.want*ms {
			t.Errorf("%s: it takes %d µs, want %d ms", c.name, got, c.want)
		}
		if told := len(s.owner.doubts) > 0; told != (c.want == 800) {
			t.Errorf("%s: told of a stall: %v", c.name, told)
		}
	}
}

// Bytes take 20 ms from one cluster to the other. In the stand-in a handshake takes no such time, and on a real network it does.
func TestAHandshakeAcrossClustersTakesAsLongAsItDidLive(t *testing.T) {
	for _, c := range []struct {
		name, at       string
		recorded, want int64
	}{
		{"the stand-in", "127.0.0.1:80", 500, 500},
		{"the stand-in, with no recorded dial", "127.0.0.1:80", 0, 2 * nearby},
		{"the stand-in on several machines", "10.0.0.1:80", 800, 800},
		{"a real network", "10.0.0.1:80", 41 * ms, 40 * ms},
		{"a real network, with no recorded dial", "10.0.0.1:80", 0, 40 * ms},
	} {
		from, to := opening(4, abi.Stream), opening(4, abi.Stream)
		if from.Peer, to.Peer = to, from; c.recorded != 0 {
			from.Opened, from.OpenedAt, from.Connected = 5, ms, ms+c.recorded
		}
		client, server := lifeOf("client", "a", from), lifeOf("server", "b", listening(c.at), to)
		client.Process.Cluster, server.Process.Cluster = "us", "eu"
		client.Writes = map[uint64]*baseline.Write{9: {Time: 50 * ms, From: from, To: to, ReadAt: 70 * ms}}
		_, ps := changed(client, server)
		s := ps[0].dialled(100*ms, c.at)
		if got := s.connectAt - 100*ms; got != c.want {
			t.Errorf("%s: the handshake takes %d µs, want %d", c.name, got, c.want)
		}
		if got := s.latencyTo(s.peer, s.connectAt); got != 20*ms {
			t.Errorf("%s: its bytes take %d µs", c.name, got)
		}
	}
}

// The stand-in's links do not delay a close either, so a server there learns at once that its client has given up.
func TestACloseAcrossClustersTakesAsLongAsItDidLive(t *testing.T) {
	for _, c := range []struct {
		name, at        string
		handshake, want int64
	}{
		{"the stand-in", "127.0.0.1:80", 500, 250},
		{"the stand-in, with no recorded dial", "127.0.0.1:80", 0, nearby},
		{"a real network", "10.0.0.1:80", 41 * ms, 20 * ms},
		{"a real network, with no recorded dial", "10.0.0.1:80", 0, 20 * ms},
	} {
		for _, closer := range []string{"client", "server"} {
			from, to := opening(4, abi.Stream), opening(4, abi.Stream)
			if from.Peer, to.Peer = to, from; c.handshake != 0 {
				from.Opened, from.OpenedAt, from.Connected = 5, ms, ms+c.handshake
			}
			client, server := lifeOf("client", "a", from), lifeOf("server", "b", listening(c.at), to)
			client.Process.Cluster, server.Process.Cluster = "us", "eu"
			client.Writes = map[uint64]*baseline.Write{9: {Time: 50 * ms, From: from, To: to, ReadAt: 70 * ms}}
			_, ps := changed(client, server)
			s := ps[0].dialled(100*ms, c.at)
			if closer == "server" {
				s = s.peer
			}
			s.owner.last.Time = 200 * ms
			s.close()
			if got := s.owner.posted[0].frame.at - 200*ms; got != c.want {
				t.Errorf("%s: the %s's close takes %d µs, want %d", c.name, closer, got, c.want)
			}
			if s.peer.receive(s.owner.posted[0].frame); s.peer.isReset(300 * ms) {
				t.Errorf("%s: the first write after the %s's close fails", c.name, closer)
			}
			if s.peer.noteWriteToClosedPeer(300 * ms); s.peer.resetAt-300*ms != 2*c.want {
				t.Errorf("%s: the %s's reset takes %d µs, want %d", c.name, closer, s.peer.resetAt-300*ms, 2*c.want)
			}
		}
	}
}

func TestALatencyThatTheRecordingDoesNotShowIsAGuess(t *testing.T) {
	trip := func(sent, latency int64) baseline.Trip { return baseline.Trip{Sent: sent * ms, Latency: latency * ms} }
	const unread, ends = 0, 6000
	cut := baseline.Trips{trip(500, 40), trip(1000, 1500), trip(3000, 40)}
	for name, c := range map[string]struct {
		own, others baseline.Trips
		sent        int64
		guess       string
		deaf        bool // the others' reader never reads
	}{
		"beside one who does not read": {own: baseline.Trips{trip(100, 40)}, others: baseline.Trips{trip(1000, unread)}, deaf: true, sent: 1500},
		"on a quiet link":              {own: baseline.Trips{trip(100, 40)}, sent: 5000},
		"to an unheard cluster":        {sent: 5000, guess: "distance"},
		"before a cut":                 {own: baseline.Trips{trip(100, 40)}, others: cut, sent: 400},
		"into it":                      {own: baseline.Trips{trip(100, 40)}, others: cut, sent: 1500, guess: "down"},
		"after it":                     {own: baseline.Trips{trip(100, 40)}, others: cut, sent: 2600},
		"beside one slow reader":       {own: baseline.Trips{trip(100, 40)}, others: append(baseline.Trips{trip(1200, 40)}, cut...), sent: 1500},
		"into one that never ends":     {own: baseline.Trips{trip(100, 40)}, others: baseline.Trips{trip(1000, unread)}, sent: 1500, guess: "down"},
		"beside unread bytes":          {own: baseline.Trips{trip(100, 40)}, others: baseline.Trips{trip(1000, unread), trip(3000, 40)}, sent: 1500},
		"before the last write":        {own: baseline.Trips{trip(100, 40)}, others: baseline.Trips{trip(5900, unread)}, sent: 1500},
		"held as it was":               {own: cut, sent: 1000},
		"after the only one, held":     {own: cut[1:2], sent: 4000, guess: "held up at another time"},
	} {
		client, server := lifeOf("client", "a"), lifeOf("server", "b")
		client.Process.Cluster, server.Process.Cluster, client.Writes = "us", "eu", map[uint64]*baseline.Write{}
		for i, trips := range []baseline.Trips{c.own, c.others} {
			from, to := opening(int32(4+i), abi.Stream), opening(int32(4+i), abi.Stream)
			from.Life, to.Life, from.Peer, to.Peer, to.Trips = client, server, to, from, trips
			to.HasRead, to.Traits = !c.deaf, to.Traits|abi.IsDialled
			client.Openings, server.Openings = append(client.Openings, from), append(server.Openings, to)
			for _, trip := range trips {
				write := &baseline.Write{Time: trip.Sent, From: from}
				if trip.Latency != unread {
					write.To, write.ReadAt = to, trip.Sent+trip.Latency
				}
				client.Writes[uint64(len(client.Writes))] = write
			}
		}
		server.LastAt = ends * ms
		w, ps := changed(client, server)
		s := w.network.sockets[client.Openings[0]]
		ps[0].leftLog = true
		s.arrivalOf(s.peer, &abi.Record{Time: c.sent * ms}, nil)
		if got := guessOf(ps[0]); !strings.Contains(got, c.guess) || (got == "") != (c.guess == "") {
			t.Errorf("%s, the guess is %q", name, got)
		}
	}
}

func guessOf(p *process) (why string) {
	for _, d := range p.doubts {
		if d.Decisive {
			why += d.Why
		}
	}
	return why
}

func TestAScriptKnowsHowFarApartItsClustersAre(t *testing.T) {
	near, far := lifeOf("near", "a"), lifeOf("far", "b")
	near.Process.Cluster, far.Process.Cluster = "us", "ap"
	w, _ := changed(near, far)
	w.script = &Script{Trips: []Trip{{FromCluster: "us", To: "near", Latency: 200}, {FromCluster: "us", To: "far", Latency: 90 * ms}}}
	if there, back, unknown := w.quickestBetween("us", "ap"), w.quickestBetween("ap", "us"), w.quickestBetween("us", "eu"); there != 90*ms || back != there || unknown != 0 {
		t.Errorf("the latencies are %d, %d and %d µs", there, back, unknown)
	}
}

func TestUnderAScriptNewPlainBytesTakeTheirClustersDistance(t *testing.T) {
	for name, c := range map[string]struct {
		to, bytes string
		flags     abi.Flags
		takes     int64
		isGuess   bool
	}{
		"to where a call went":      {to: "ap", bytes: "line", takes: 90 * ms},
		"to where other bytes went": {to: "eu", bytes: "line", takes: 40 * ms},
		"to an unheard cluster":     {to: "af", bytes: "line", takes: nearby, isGuess: true},
		"within a cluster":          {to: "us", bytes: "line", takes: nearby},
		"of an RPC":                 {to: "ap", bytes: "GET /", flags: abi.Carrier, takes: nearby},
		"of a handshake":            {to: "ap", bytes: "\x16\x03\x01", takes: nearby},
		"of TLS":                    {to: "ap", bytes: "\x17\x03\x03", takes: 90 * ms},
	} {
		lives := []*baseline.Life{lifeOf("client", "a"), lifeOf("server", "b"), lifeOf("far", "c"), lifeOf("raw", "d")}
		for i, cluster := range []string{"us", c.to, "ap", "eu"} {
			lives[i].Process.Cluster = cluster
		}
		w, ps := changed(lives...)
		w.script = &Script{Trips: []Trip{{FromCluster: "us", To: "far", Latency: 90 * ms}}, Routes: []Route{{Host: "a", Process: "raw", Latency: 40 * ms}}}
		s := &socket{owner: ps[0]}
		takes := s.arrivalOf(&socket{owner: ps[1]}, &abi.Record{Flags: c.flags}, []byte(c.bytes))
		if takes != c.takes || guessOf(ps[0]) != "" != c.isGuess {
			t.Errorf("bytes %s take %d µs, with the guess %q", name, takes, guessOf(ps[0]))
		}
	}
}
