package collect_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestStatusLeavesOutARecordedPeerWithNoTags(t *testing.T) {
	h := newHost(t)
	client, server := h.start("client"), h.start("server")
	accept := func(fd int32, from string) {
		server.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: int64(fd), Data: pieces(from)})
		server.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: fd, Data: pieces("10.0.0.2:80")})
		server.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: fd, Result: 1})
	}
	var summaries []*format.Summary
	want := func(want ...string) {
		t.Helper()
		s := h.flush()
		summaries = append(summaries, s)
		if got := format.UnpairedPeers(summaries, 0, s.Time+hour); !slices.Equal(got, want) {
			t.Errorf("the outside peers are %q, want %q", got, want)
		}
	}
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5, Result: -int64(unix.EINPROGRESS)})
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 5, Data: pieces("10.0.0.2:80")})
	client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 5, Data: pieces("10.0.0.1:40000")})
	client.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 5, Result: 1})
	accept(4, "10.0.0.1:40000")
	want()

	accept(5, "10.0.0.1:40001") // an unrecorded process on the client's machine
	want("10.0.0.1")
}
