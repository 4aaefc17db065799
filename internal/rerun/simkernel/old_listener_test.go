package simkernel

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestADialOfIPv4ReachesAnOldListenerOfIPv6OnlyIfThatHasBothFamilies(t *testing.T) {
	for traits, want := range map[abi.DescriptorTraits]int{0: 1, abi.IsIPv6Only: 0} {
		b := windowtest.New(t)
		log := b.Start("a", 1)
		b.Now += 1e6
		entry, every := make([]byte, abi.MaxDescriptor), baseline.Sockaddr(unix.AF_INET6, netip.MustParseAddrPort("[::]:80"))
		n := abi.PutDescriptor(entry, &abi.Descriptor{FD: 4, Type: abi.Listening, Traits: traits, Family: unix.AF_INET6}, every, nil)
		log.CheckpointWith(2, abi.Record{Data: entry[:n]})
		_, ps := studied(t, b, log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}))
		p := ps[0]
		client := p.newSocket(b.Now, unix.AF_INET, unix.SOCK_STREAM)
		p.model(b.Now, question(unix.SYS_CONNECT, client, string(address("127.0.0.1:80"))))
		if got := len(p.descriptors[4].(*socket).backlog); got != want {
			t.Errorf("with traits %d, %d dials reached the listener", traits, got)
		}
	}
}

// A supervisor has passed the listener as descriptor 3, and the process accepts on a copy. No log has its bind or its listen.
func TestAListenerThatASupervisorPassedOnTakesDials(t *testing.T) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	at := address("127.0.0.1:80")
	dup := log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_DUP, FD: 3, Result: 6})
	log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 6, Data: pieces(at, int32Bytes(len(at)))})
	log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 6, Result: failure(unix.EAGAIN)})
	w, ps := studied(t, b, log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}))
	p := ps[0]
	p.apply(&dup, question(unix.SYS_DUP, 3, ""))
	listener, ok := p.descriptors[6].(*socket)
	if !ok {
		t.Fatal("the copy is no socket")
	}
	dial := func() {
		p.model(b.Now, question(unix.SYS_CONNECT, p.newSocket(b.Now, unix.AF_INET, unix.SOCK_STREAM), string(at)))
	}
	if dial(); len(listener.backlog) != 1 {
		t.Errorf("%d dials reached the listener", len(listener.backlog))
	}
	p.close(6)
	if dial(); !w.assumes("would have queued it") {
		t.Error("a refusal between two lives is no guess")
	}
}
