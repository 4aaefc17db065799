package collect_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

// ownAddress is one that no other test has, since claims are seen by the whole machine.
func ownAddress() netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("10.%d.%d.%d:%d", rand.IntN(256), rand.IntN(256), 1+rand.IntN(254), 20000+rand.IntN(9999)))
}

// strayServes takes the claims of a service with no agent that listens at an address.
func strayServes(t *testing.T, protocol string, at netip.AddrPort) (end func()) {
	var network unix.Stat_t
	ok(t, unix.Stat(abi.NetworkFile, &network))
	name := fmt.Sprintf("%s-%x-%d", protocol, at.Addr().As16(), at.Port())
	return hostdirtest.Claim(t, format.ProcessID(rand.Uint64()), abi.StrayKey(network.Ino), abi.ContactKey(network.Ino, abi.Serves, name))
}

// dial has a process connect its descriptor 5 to an address, and returns the record of a write there.
func dial(p *hostdirtest.Process, protocol string, at netip.AddrPort) abi.Record {
	connect := abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5}
	if protocol == "tcp" {
		connect.Result = -int64(unix.EINPROGRESS)
	}
	p.Add(connect)
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETPEERNAME, FD: 5, Data: pieces(at.String())})
	return abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 5, Result: 1}
}

// restartAgent keeps nothing but the folder.
func (h *host) restartAgent() {
	h.open(h.dir.Path())
	h.restart(h.last())
}

func TestAStrayThatIsOnlyWrittenToIsAHole(t *testing.T) {
	h, at := newHost(t), ownAddress()
	strayServes(t, "tcp", at)
	p := h.start("client")
	write := dial(p, "tcp", at)
	h.flush()
	p.Add(write)
	if s := h.flush(); s.Unrecorded == "" {
		t.Errorf("the host says %+v", s)
	}
}

func TestAnAgentThatRestartsKnowsTheStraysThatItHadMet(t *testing.T) {
	h, at := newHost(t), ownAddress()
	end := strayServes(t, "tcp", at)
	p := h.start("client")
	p.Add(dial(p, "tcp", at))
	h.flush()
	for range 2 {
		h.restartAgent()
		for range 3 {
			if s := h.flush(); s.Unrecorded == "" {
				t.Fatalf("while the stray runs, the host says %+v", s)
			}
		}
	}
	end()
	h.restartAgent()
	h.flush()
	h.flush()
	if s := h.flush(); s.Unrecorded != "" {
		t.Errorf("once the stray has ended, the host says %+v", s)
	}
}

func TestAnAgentThatRestartsNoticesAStraysDatagrams(t *testing.T) {
	h, at, from := newHost(t), ownAddress(), ownAddress()
	p := h.start("server")
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_GETSOCKNAME, FD: 5, Data: pieces(at.String())})
	h.flush()
	h.restartAgent()

	stray := rand.Uint64() // of another network namespace
	hostdirtest.Claim(t, format.ProcessID(stray), abi.ConnectedKey)
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	ok(t, err)
	defer unix.Close(fd)
	claim := abi.DatagramHash(0, abi.End{IP: from.Addr().As16(), Port: from.Port()}, at.Port()).Lock(abi.ClaimTag(stray))
	ok(t, unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: claim, Len: 1}))
	p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, FD: 5, Result: 1, Data: pieces("", from.String())})
	if s := h.flush(); s.Unrecorded == "" {
		t.Errorf("the host says %+v", s)
	}
}

func TestAStrayThatHasNotAnsweredIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		protocol string
		restart  bool
	}{"it only receives datagrams": {"udp", false}, "its first bytes follow a restart of the agent": {"tcp", true}} {
		t.Run(name, func(t *testing.T) {
			h, at := newHost(t), ownAddress()
			strayServes(t, c.protocol, at)
			p := h.start("client")
			write := dial(p, c.protocol, at)
			h.flush()
			if c.restart {
				h.restartAgent()
			}
			p.Add(write)
			if s := h.flush(); s.Unrecorded == "" {
				t.Errorf("the host says %+v", s)
			}
		})
	}
}
