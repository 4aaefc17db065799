package simkernel

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func (p *process) newSocket(now int64, family int64, socketType uint64) int64 {
	return p.model(now, question(unix.SYS_SOCKET, family, "", socketType)).Result
}

// Process a binds port 80, on which it or its neighbour listens. Port 81 was in use live, by no recorded process.
func TestAnAddressThatIsInUseIsRefusedOrListed(t *testing.T) {
	inUse := failure(unix.EADDRINUSE)
	for _, c := range []struct {
		name, holder, at string
		socketType       uint64
		reuses, assumed  bool
		want             int64
	}{
		{name: "its own", holder: "a", at: "127.0.0.1:80", socketType: unix.SOCK_STREAM, want: inUse},
		{name: "on every address", holder: "a", at: "0.0.0.0:80", socketType: unix.SOCK_STREAM, want: inUse},
		{name: "on another address", holder: "a", at: "127.0.0.2:80", socketType: unix.SOCK_STREAM},
		{name: "for datagrams", holder: "a", at: "127.0.0.1:80", socketType: unix.SOCK_DGRAM},
		{name: "shared", holder: "a", at: "127.0.0.1:80", socketType: unix.SOCK_STREAM, reuses: true},
		{name: "a neighbour's", holder: "b", at: "127.0.0.1:80", socketType: unix.SOCK_STREAM, assumed: true},
		{name: "an outsider's", holder: "b", at: "127.0.0.1:81", socketType: unix.SOCK_STREAM, assumed: true, want: inUse},
	} {
		b, logs := windowtest.New(t), map[string]fileLog{}
		for _, name := range []string{"a", "b"} {
			fds := map[bool][]int32{true: {4}}[name == c.holder]
			logs[name] = holding(b, name, abi.Listening, address("127.0.0.1:80"), nil, fds...)
		}
		change := logs["a"].Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		logs["a"].call(unix.SYS_SOCKET, abi.Record{FD: -1, Result: 5})
		logs["a"].call(unix.SYS_BIND, abi.Record{FD: 5, Result: inUse, Digest: digestOn(5, question(unix.SYS_BIND, 5, string(address("127.0.0.1:81"))), 1)})
		w, ps := studied(t, b, change)
		p := named(ps, "a")
		fd := p.newSocket(b.Now, unix.AF_INET, c.socketType)
		if c.reuses {
			p.model(b.Now, question(unix.SYS_SETSOCKOPT, fd, string(int32Bytes(1)), unix.SOL_SOCKET, unix.SO_REUSEPORT))
		}
		if got := p.model(b.Now, question(unix.SYS_BIND, fd, string(address(c.at)))).Result; got != c.want || w.assumes("") != c.assumed {
			t.Errorf("%s: bind gives %d, and the rerun assumes %v", c.name, got, w.outcome.Assumed)
		}
	}
}

func TestTheNameOfAUnixSocketIsInUseUntilItIsRemoved(t *testing.T) {
	const name = "/run/api"
	_, p, now := afterLiveChanges(t, false, func(fileLog) {})
	call := func(op abi.Op) (fd, result int64) {
		fd = p.newSocket(now, unix.AF_UNIX, unix.SOCK_STREAM)
		return fd, p.model(now, question(op, fd, unixAddress(name))).Result
	}
	check := func(when string, connect, bind unix.Errno) {
		_, connected := call(unix.SYS_CONNECT)
		if _, bound := call(unix.SYS_BIND); connected != failure(connect) || bound != failure(bind) {
			t.Errorf("%s: connect gives %d, and bind %d", when, connected, bound)
		}
	}
	fd, _ := call(unix.SYS_BIND)
	p.model(now, question(unix.SYS_LISTEN, fd, ""))
	p.close(int32(fd))
	check("closed", unix.ECONNREFUSED, unix.EADDRINUSE)
	p.model(now, onPath(unix.SYS_UNLINKAT, toChange, name))
	check("removed", unix.ENOENT, 0)
}

func TestAnAcceptOnASocketThatDoesNotListenFails(t *testing.T) {
	_, p, now := afterLiveChanges(t, false, func(fileLog) {})
	fd := p.newSocket(now, unix.AF_INET, unix.SOCK_STREAM)
	if got := p.model(now, question(unix.SYS_ACCEPT4, fd, "")).Result; got != failure(unix.EINVAL) {
		t.Errorf("it gives %d", got)
	}
}

// Package net makes a socket of IPv6 for ":80", and turns IPV6_V6ONLY off.
func TestASocketOnEveryAddressOfIPv6HasThoseOfIPv4(t *testing.T) {
	every := string(baseline.Sockaddr(unix.AF_INET6, netip.MustParseAddrPort("[::]:80")))
	for only, want := range map[int]int64{0: failure(unix.EADDRINUSE), 1: 0} {
		b := windowtest.New(t)
		log := holding(b, "a", abi.Listening, address("127.0.0.1:80"), nil, 4)
		_, ps := studied(t, b, log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}))
		p := ps[0]
		fd := p.newSocket(b.Now, unix.AF_INET6, unix.SOCK_STREAM)
		p.model(b.Now, question(unix.SYS_SETSOCKOPT, fd, string(int32Bytes(only)), unix.SOL_IPV6, unix.IPV6_V6ONLY))
		if got := p.model(b.Now, question(unix.SYS_BIND, fd, every)).Result; got != want {
			t.Errorf("with IPV6_V6ONLY %d, bind gives %d", only, got)
		}
	}
}

func TestADialReachesOnlyAListenerThatHasItsFamily(t *testing.T) {
	for _, c := range []struct {
		listener, dialled string
		only              int
		reaches           bool
	}{
		{"[::]:80", "127.0.0.1:80", 0, true},
		{"[::]:80", "127.0.0.1:80", 1, false},
		{"[::]:80", "[::1]:80", 1, true},
		{"0.0.0.0:80", "127.0.0.1:80", 0, true},
		{"0.0.0.0:80", "[::1]:80", 0, false},
	} {
		_, p, now := afterLiveChanges(t, false, func(fileLog) {})
		open := func(text string) (fd int64, address string) {
			at, family := netip.MustParseAddrPort(text), uint16(unix.AF_INET6)
			if at.Addr().Is4() {
				family = unix.AF_INET
			}
			return p.newSocket(now, int64(family), unix.SOCK_STREAM), string(baseline.Sockaddr(family, at))
		}
		fd, at := open(c.listener)
		if c.only != 0 {
			p.model(now, question(unix.SYS_SETSOCKOPT, fd, string(int32Bytes(c.only)), unix.SOL_IPV6, unix.IPV6_V6ONLY))
		}
		p.model(now, question(unix.SYS_BIND, fd, at))
		p.model(now, question(unix.SYS_LISTEN, fd, ""))
		client, to := open(c.dialled)
		p.model(now, question(unix.SYS_CONNECT, client, to))
		if got := len(p.descriptors[int32(fd)].(*socket).backlog) > 0; got != c.reaches {
			t.Errorf("%+v: it is reached: %v", c, got)
		}
	}
}
