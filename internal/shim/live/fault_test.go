package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A faulted socket is one whose outside peer a fault names.
type faulted struct {
	bench
	socket *socket
	peer   int
}

func newFaulted(t *testing.T, socketType int, rule abi.Rule) faulted {
	b := newBench(t)
	ends, err := syscall.Socketpair(syscall.AF_UNIX, socketType|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = syscall.Close(ends[0]), syscall.Close(ends[1]) })
	s := b.adopt(int32(ends[0]))
	b.setWatched(s, s.fd, true)
	rule.From, rule.Odds, rule.Until = abi.NameOf(faultmatch.Outside), abi.Certain, 1<<62
	b.faults.Self.Name = abi.NameOf("ledger")
	b.faults.Load([]abi.Rule{rule})
	return faulted{b, s, ends[1]}
}

func (f faulted) send(text string) {
	if _, err := syscall.Write(f.peer, []byte(text)); err != nil {
		f.t.Fatal(err)
	}
}

// judge applies the plan to a read, and reports whether that would go on to the kernel.
func (f faulted) judge() (x *exchange, passes bool) {
	x = &exchange{call: &port.Call{Op: kernel.SysRead}, record: abi.Record{Op: kernel.SysRead, FD: f.socket.fd}}
	x.shape.Traits, x.shape.Room = port.OnFD|port.Takes|port.WaitsOnFD, 100
	return x, !f.faultRead(x, f.socket)
}

func TestAPartitionHoldsAnUntaggedStreamAtEveryRead(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_STREAM, abi.Rule{Kind: abi.Partition})
	for i := range 3 {
		f.send("line")
		if _, passes := f.judge(); passes {
			t.Errorf("read %d passed the partition", i)
		}
	}
}

// What came after the judging would be read with no fault.
func TestAReadOfASocketThatWasJudgedEmptyIsNotMade(t *testing.T) {
	for name, socketType := range map[string]int{"stream": syscall.SOCK_STREAM, "datagrams": syscall.SOCK_DGRAM} {
		t.Run(name, func(t *testing.T) {
			f := newFaulted(t, socketType, abi.Rule{Kind: abi.Partition})
			if x, passes := f.judge(); passes || x.record.Result != -kernel.EAGAIN || x.record.Kind == abi.Fault {
				t.Errorf("it is made: %v; its answer is %+v", passes, x.record)
			}
		})
	}
}

func TestTheEndOfAStreamIsReadUnderAFault(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_STREAM, abi.Rule{Kind: abi.Reset})
	if err := syscall.Shutdown(f.peer, syscall.SHUT_WR); err != nil {
		t.Fatal(err)
	}
	if _, passes := f.judge(); !passes {
		t.Error("the read is not made")
	}
}

func TestAReadTakesOnlyTheBytesThatWereJudged(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_STREAM, abi.Rule{Kind: abi.Reset, Nth: 2})
	f.send("first")
	if x, passes := f.judge(); !passes || !f.cutsRead(x, f.socket) {
		t.Errorf("the read passes: %v; and is not cut, so it could take the second message", passes)
	}
}

func TestACutLinkLosesTheDatagramsOfASocketOutsideGosPoller(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
	f.queueTagged()
	f.setWatched(f.socket, f.socket.fd, false)
	host().Links[0].Cut = 1
	if p, _ := f.heldDatagram(f.socket); p.present {
		t.Error("a datagram has crossed a link that is cut")
	}
}
