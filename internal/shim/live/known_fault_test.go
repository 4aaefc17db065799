//go:build knownissues

package live

import (
	"os"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// See journal/bugs/O39-delay-holds-other-datagrams.md.
func TestKnownIssueADelayedDatagramHoldsThoseBehindIt(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 1e6, Nth: 1})
	f.send("delayed")
	f.judge()
	f.send("spared")
	if _, passes := f.judge(); !passes {
		t.Error("the second datagram cannot be read, though the fault names only the first")
	}
}

// See journal/bugs/O39-delay-runs-over-on-an-outside-stream.md.
func TestKnownIssueADelayRunsOverOnABusyOutsideStream(t *testing.T) {
	const apart = 50_000
	s := new(socket)
	for i := range int64(20) {
		s.batch.add(1, i*apart)
	}
	if arrived := s.beginBatch(20 * apart); arrived != 0 {
		t.Errorf("the first write's delay counts from %d µs after it came", arrived)
	}
}

// See journal/bugs/O39-nth-fires-again-after-a-move.md.
func TestKnownIssueAnNthFaultFiresAgainOnAnotherHost(t *testing.T) {
	fired := 0
	for _, name := range []string{"first host", "second host"} {
		t.Run(name, func(t *testing.T) {
			f, dir := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{ID: 1, Kind: abi.Drop, Nth: 1}), t.TempDir()
			f.must(os.Mkdir(dir+"/counts", 0o700))
			folder, err := os.Open(dir)
			f.must(err)
			defer func() { _ = folder.Close() }()
			f.folder = int64(folder.Fd())
			f.loadCounts()
			f.faults.Resume(&f.faults.earlier)
			f.send("request")
			if _, passes := f.judge(); !passes {
				fired++
			}
			f.saveCounts()
		})
	}
	if fired > 1 {
		t.Errorf("the fault fired %d times", fired)
	}
}

// See journal/bugs/N-early-tag-passes-a-fault.md.
func TestKnownIssueAMessageTaggedBeforeItsSenderHeardPassesAFault(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
	f.faults.Self.Name = abi.NameOf("booking")
	f.queueTagged()
	f.faults.Self.Name = abi.NameOf("ledger")
	f.faults.Load([]abi.Rule{{ID: 1, Kind: abi.Drop, From: abi.NameOf("booking"), Odds: abi.Certain, Until: 1 << 62}})
	if _, passes := f.judge(); passes {
		t.Error("booking's datagram passes a fault that drops them all")
	}
}

// See journal/bugs/O65-links-spare-some-traffic.md.
func TestKnownIssueACutLinkSparesASocketOutsideGosPoller(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
	f.queueTagged()
	f.setWatched(f.socket, f.socket.fd, false)
	host().Links[0].Cut = 1
	if p, held := f.heldDatagram(f.socket); p.tag != 0 && !held {
		t.Error("a datagram has crossed a link that is cut")
	}
}

// queueTagged sends the socket a datagram, with the tag that this process would give it.
func (f faulted) queueTagged() {
	f.openSocket()
	f.socket.attach(f.newFlow(1))
	m := tag.Message{Kind: tag.Datagram, Flow: 1}
	m.Tag = tag.Tag{Size: 4, Seq: 1, Time: f.clock.fleet(), Sum: tag.DatagramSum(host().Secret, 0, []byte("beat"))}
	f.greet(&m)
	f.take(loopbackIP, m)
	f.send("beat")
}
