package collect_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// pieces returns a record's Data. A nil piece is empty, and any other is an IPv4 address and a port.
func pieces(addresses ...string) (data []byte) {
	for _, text := range addresses {
		var piece []byte
		if a, err := netip.ParseAddrPort(text); err == nil {
			piece = append(binary.BigEndian.AppendUint16([]byte{unix.AF_INET, 0}, a.Port()), a.Addr().AsSlice()...)
		}
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(piece))), piece...)
	}
	return data
}

func wantPeers(t *testing.T, s *format.Summary, want ...string) {
	t.Helper()
	var got []string
	for _, p := range s.Peers {
		got = append(got, fmt.Sprintf("%s:%d answered=%v outside=%v", p.Address, p.Port, p.Answered, p.Outside))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestASummaryListsThePeersOfItsProcesses(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	for _, r := range []abi.Record{
		{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: 4, Data: pieces("10.0.0.1:40000")},
		{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5, Result: -int64(unix.EINPROGRESS)},
		{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 5, Data: pieces("10.0.0.2:5432")},
		{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 6}, // of UDP, which succeeds with nobody there
		{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 6, Data: pieces("10.0.0.3:8125")},
		{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 6, Result: 1},
		{Kind: abi.Read, Op: unix.SYS_RECVFROM, FD: 7, Result: 1, Data: pieces("", "10.0.0.4:53")},
	} {
		p.Add(r)
	}
	wantPeers(t, h.flush(), "10.0.0.1:0 answered=true outside=false", "10.0.0.2:5432 answered=true outside=false",
		"10.0.0.3:8125 answered=false outside=true", "10.0.0.4:0 answered=true outside=true")

	read := abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 5, Result: 1}
	p.Add(read)
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOSE, FD: 4})
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOSE, FD: 6})
	wantPeers(t, h.flush(), "10.0.0.2:5432 answered=true outside=true")

	h.restart(h.last())
	p.Add(read)
	wantPeers(t, h.flush(), "10.0.0.2:5432 answered=true outside=true")
}

func TestASummaryListsTheAddressesAndClientPortsOfItsProcesses(t *testing.T) {
	h := newHost(t)
	client, server := h.start("client"), h.start("server")
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5, Result: -int64(unix.EINPROGRESS)})
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 5, Data: pieces("10.96.0.1:80")})
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 5, Data: pieces("10.0.0.1:40000")})
	server.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: 4, Data: pieces("10.0.0.1:40000")})
	server.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 4, Data: pieces("10.0.0.2:8080")})
	for range 2 { // a new collector knows as much
		client.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 5, Result: 1})
		server.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 4, Result: 1})
		s := h.flush()
		got := fmt.Sprint(s.ListsAddresses, s.Addresses)
		for _, p := range s.Peers {
			for _, c := range p.Connections {
				got += fmt.Sprint(" ", p.Endpoint(), " [{", c.ClientPort, c.Read, c.Opening, "}]")
			}
		}
		if want := "true [10.0.0.1 10.0.0.2] 10.0.0.1 [{40000 true 0}] 10.96.0.1:80 [{40000 false 0}]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		h.restart(h.last())
	}
}

func TestAConnectionIsHeadedUnlessARequestHadNoTag(t *testing.T) {
	for want, requests := range map[string][]abi.Flags{"[true]": {abi.Headed}, "[false]": {0, abi.Headed}, "[false true]": {abi.Headed, 0}} {
		h := newHost(t)
		p, write := h.start("client"), abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 5, Result: 1, Flags: abi.Carrier}
		p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5, Result: -int64(unix.EINPROGRESS)})
		p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 5, Data: pieces("10.96.0.1:80")})
		p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 5, Data: pieces("10.0.0.1:40000")})
		p.Add(write) // the preface of HTTP/2
		for _, flags := range requests {
			p.Add(abi.Record{Kind: abi.Send, Op: abi.OpSend, FD: 5, Flags: flags})
			p.Add(write)
		}
		var headed []string
		for _, c := range h.flush().Peers[0].Connections {
			headed = append(headed, fmt.Sprint(c.Headed))
		}
		if slices.Sort(headed); fmt.Sprint(headed) != want {
			t.Errorf("after requests with the flags %v, its entries are headed: %v", requests, headed)
		}
	}
}

func TestTooManyPeersAreMergedAndNoneIsDropped(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	for i := range 1100 {
		p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, Result: 1, Data: pieces("", fmt.Sprintf("8.0.%d.%d:1", i/600, i%200))})
		p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, Result: 1, Data: pieces("", fmt.Sprintf("9.0.%d.%d:1", i/200, i%200))})
	}
	p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, Result: 1, Data: pieces("", "10.0.0.1:1")})
	got := format.OutsidePeers([]*format.Summary{h.flush()}, 0, p.Now()+hour)
	if len(got) != 9 || got[0] != "10.0.0.1" || got[1] != "8.0.0.0/24" {
		t.Errorf("got %q", got)
	}
}

func TestAWriteOverTenMinutesAheadIsReported(t *testing.T) {
	h, _ := newFleetHost(t)
	p := h.start("a")
	h.drain()
	hear := func(sender uint64, lead int64) []format.Unfollowed {
		p.Header.Far = abi.FarWrite{Process: sender, Seq: 5, Time: p.Now() + lead}
		p.HearFar(p.Now() + 30e6)
		return h.flush().Unfollowed
	}
	for forged := range uint64(40) {
		hear(100+forged, 10_000*hour)
	}
	if !slices.ContainsFunc(hear(8, hour), func(u format.Unfollowed) bool { return u.Sender == 8 }) {
		t.Error("nothing keeps the write's causes out of a window, if its host ships them")
	}
}

// listing returns the event that begins a segment, for a process with one connection that it had dialled.
func listing(fd int32, local, remote string) abi.Record {
	data := make([]byte, 512)
	n := abi.PutPiece(data, []byte("it was told to"))
	n += abi.PutDescriptor(data[n:], &abi.Descriptor{FD: fd, Type: abi.Stream, Traits: abi.IsDialled},
		pieces(local)[abi.PieceOverhead:], pieces(remote)[abi.PieceOverhead:])
	return abi.Record{Kind: abi.Fallback, Data: data[:n]}
}

func TestASocketThatWasOpenedOffTheRecordIsKnownFromTheNextSegment(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	for _, remote := range []string{"10.244.1.2:80", "10.0.0.9:5432"} { // the descriptor is used again
		p.Add(listing(5, "10.244.0.5:40000", remote))
		p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 5, Result: 1})
		s := h.flush()
		wantPeers(t, s, remote+" answered=true outside=true")
		if !slices.Equal(s.Addresses, []string{"10.244.0.5"}) {
			t.Errorf("the host's addresses are %q", s.Addresses)
		}
	}
}

// listedPorts counts the connections that some summaries list with their clients' ports.
func listedPorts(summaries ...*format.Summary) (n int) {
	for _, s := range summaries {
		for _, p := range s.Peers {
			for _, c := range p.Connections {
				n += int(min(c.ClientPort, 1))
			}
		}
	}
	return n
}

func TestANewCollectorKnowsEveryConnectionOfABusyServer(t *testing.T) {
	const connections = 5000
	h := newHost(t)
	p := h.start("server")
	each := func(record func(fd int32) abi.Record) {
		for i := range int32(connections) {
			if p.Add(record(4 + i)); (i+1)%1000 == 0 {
				h.flush()
			}
		}
	}
	each(func(fd int32) abi.Record {
		return abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: int64(fd), Data: pieces(fmt.Sprint("10.0.0.1:", fd))}
	})
	h.restart(h.last())
	each(func(fd int32) abi.Record { return abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: fd, Result: 1} })
	if got := listedPorts(h.summaries...); got != connections {
		t.Errorf("%d of %d connections are listed", got, connections)
	}
}

func TestABacklogListsEveryConnection(t *testing.T) {
	const servers, clients = 36, 1000
	h := newHost(t)
	for i := range servers {
		p := h.start(fmt.Sprint("server-", i))
		for port := range clients {
			p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, Result: 1, Data: pieces("", fmt.Sprintf("10.0.0.%d:%d", i+1, port+1))})
		}
	}
	h.flush()
	if got := listedPorts(h.summaries...); got != servers*clients {
		t.Errorf("%d of %d connections are listed", got, servers*clients)
	}
}

func TestARestartedAgentKnowsWhenAConnectionWasOpened(t *testing.T) {
	h := newHost(t)
	p, read := h.start("a"), abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 4, Result: 1}
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: 4, Data: pieces("10.0.0.1:40000")})
	p.Add(read)
	last := h.drain()
	i := slices.IndexFunc(h.summaries, func(s *format.Summary) bool { return len(s.Peers) > 0 })
	before := h.summaries[i].Peers[0]
	h.restart(last)
	p.Add(read)
	if after := h.flush().Peers[0]; before.OpenBy == 0 || after.OpenBy != before.OpenBy {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
}

func TestAPeerThatOnlyReceivesDatagramsIsListed(t *testing.T) {
	h := newHost(t)
	p := h.start("client")
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 3, Data: pieces("0.0.0.0:40000")})
	for _, to := range []string{"10.0.0.3:8125", "[fd00::3]:514", "10.0.0.4:40001", "10.0.0.4:40002", "224.0.0.251:5353"} {
		r := abi.Record{Kind: abi.Write, Op: unix.SYS_SENDTO, FD: 3, Result: 20, Digest: 7}
		format.SetDestination(&r, netip.MustParseAddrPort(to))
		p.Add(r)
	}
	wantPeers(t, h.flush(), "10.0.0.3:8125 answered=false outside=true", "10.0.0.4:0 answered=false outside=true", "fd00::3:514 answered=false outside=true")
}

// The service never asks for an address, so only the envelopes have them.
func TestThePeersOfRawSocketsAreListed(t *testing.T) {
	h := newHost(t)
	p := h.start("client")
	for peer, r := range map[string]abi.Record{
		"10.0.0.1:8125": {Kind: abi.Syscall, Op: unix.SYS_SENDTO, FD: 3, Result: 20, Digest: 7},
		"10.0.0.2:5432": {Kind: abi.Syscall, Op: unix.SYS_READ, FD: 4, Result: 20, Flags: abi.Collect},
		"10.0.0.3:8000": {Kind: abi.Read, Op: unix.SYS_READ, FD: 5, Result: 20, Flags: abi.Kept},
		"10.0.0.4:6379": {Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 6, Result: -int64(unix.EINPROGRESS), Conn: 1},
		"10.0.0.5:6379": {Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 7, Result: -int64(unix.EINPROGRESS), Conn: 2},
	} {
		format.SetDestination(&r, netip.MustParseAddrPort(peer))
		p.Add(r)
	}
	p.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 6, Result: 20, Conn: 1})
	wantPeers(t, h.flush(), "10.0.0.1:8125 answered=false outside=true", "10.0.0.2:5432 answered=true outside=true",
		"10.0.0.3:0 answered=true outside=true", "10.0.0.4:6379 answered=false outside=true")
}
