package collect_test

import (
	"fmt"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/host/nat"
	"reprise.dev/reprise/internal/shim/abi"
)

// A tracker is a machine's translator, whose entries a test makes.
type tracker struct {
	nat.Table
	host *host
	ids  uint32
}

func (*tracker) Poll() error  { return nil }
func (*tracker) Forget(int64) {}

func newTracker(t *testing.T) *tracker {
	h := newHost(t)
	tr := &tracker{host: h}
	tr.Reset(h.instant())
	last := h.flush()
	h.translator = tr
	h.restart(last)
	return tr
}

func (tr *tracker) translate(udp bool, from, backend string) {
	tr.ids++
	flow := nat.Flow{UDP: udp, From: netip.MustParseAddrPort(from), To: netip.MustParseAddrPort(service)}
	tr.Add(tr.ids, flow, netip.MustParseAddrPort(backend), tr.host.instant())
}

func (tr *tracker) wantBackends(t *testing.T, want string) {
	t.Helper()
	got := ""
	for _, p := range tr.host.flush().Peers {
		got += p.Endpoint().String() + ">"
		for _, b := range p.Backends {
			got += fmt.Sprint(b.Address, " ")
		}
	}
	if got != want {
		t.Errorf("the backends are %q, want %q", got, want)
	}
}

const service = "10.96.0.5:53"

func callService(p *hostdirtest.Process, fd int32, from string) {
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: fd, Result: -int64(unix.EINPROGRESS)})
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: fd, Data: pieces(service)})
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: fd, Data: pieces(from)})
	p.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: fd, Result: 1})
}

func TestBackendsAreListedOnlyIfEveryConnectionIsAccountedFor(t *testing.T) {
	tr := newTracker(t)
	p := tr.host.start("client")
	tr.translate(false, "10.244.0.5:40000", "10.0.0.2:53")
	callService(p, 5, "10.244.0.5:40000")
	tr.translate(false, "10.244.0.6:40000", "10.0.0.9:53") // another pod's
	tr.wantBackends(t, service+">10.0.0.2:53 ")

	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOSE, FD: 5})
	for _, backend := range []string{"10.0.0.3:53", "10.0.0.2:53"} { // the kernel's table now shows only the second
		tr.translate(false, "10.244.0.5:40001", backend)
		callService(p, 5, "10.244.0.5:40001")
		p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOSE, FD: 5})
	}
	tr.wantBackends(t, service+">10.0.0.2:53 10.0.0.3:53 ")

	tr.translate(false, "10.244.0.5:40002", "10.0.0.2:53")
	callService(p, 5, "10.244.0.5:40002")
	callService(p, 6, "10.244.0.5:40003") // it is not tracked
	tr.wantBackends(t, service+">")
}

func TestTrafficFromBeforeTheWatchIsProvedOnlyOnAConnectionThatIsStillOpen(t *testing.T) {
	for closed, want := range map[bool]string{false: service + ">10.0.0.2:53 ", true: service + ">"} {
		tr := newTracker(t)
		p := tr.host.start("client")
		callService(p, 5, "10.244.0.5:40000")
		if closed {
			p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOSE, FD: 5})
		}
		tr.Reset(tr.host.instant() + 1)
		tr.translate(false, "10.244.0.5:40000", "10.0.0.2:53")
		tr.wantBackends(t, want)
	}
}

func TestAnUnconnectedSocketsRequestAndReplyHaveTheirBackend(t *testing.T) {
	tr := newTracker(t)
	p := tr.host.start("client")
	tr.translate(true, "10.244.0.5:7946", "10.0.0.2:5353")
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 3, Data: pieces("0.0.0.0:7946")})
	write := abi.Record{Kind: abi.Write, Op: unix.SYS_SENDTO, FD: 3, Result: 1}
	format.SetDestination(&write, netip.MustParseAddrPort(service))
	p.Add(write)
	p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, FD: 3, Result: 1, Data: pieces("", service)})
	tr.wantBackends(t, "10.96.0.5>10.0.0.2:5353 "+service+">10.0.0.2:5353 ")
}
