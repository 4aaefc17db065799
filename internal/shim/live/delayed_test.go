package live

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

var readRoom [100]byte

// read returns what a read takes under the plan, or "".
func (f faulted) read() string {
	x := describe(&port.Call{Op: kernel.SysRead, Args: [6]uintptr{uintptr(f.socket.fd), kernel.Addr(&readRoom), uintptr(len(readRoom))}})
	f.syscall(x)
	return string(x.payload.bytes())
}

func TestADelayedDatagramLetsThoseBehindItPass(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 3600e6, Nth: 1})
	f.send("delayed")
	f.send("spared")
	if fault, second, third := f.read(), f.read(), f.read(); fault != "" || second != "spared" || third != "" {
		t.Fatalf("the reads took %q, %q and %q", fault, second, third)
	}
	f.send("later")
	host().ClockOffset += 3700e6
	if first, second := f.read(), f.read(); first != "delayed" || second != "later" || theFlows().delayed.mapped != 0 {
		t.Errorf("once it was due, the reads took %q and %q, and %d bytes are held", first, second, theFlows().delayed.mapped)
	}
}

func TestManySmallDatagramsCanBeDelayed(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 3600e6})
	const count = 20_000
	for i := range count {
		f.send(fmt.Sprintf("%047d", i))
		if f.read(); f.socket.judged != 0 {
			t.Fatalf("datagram %d holds up those behind it", i)
		}
	}
	host().ClockOffset += 3700e6
	for i := range count {
		if got := f.read(); got != fmt.Sprintf("%047d", i) {
			t.Fatalf("read %d took %q", i, got)
		}
	}
	if mapped := theFlows().delayed.mapped; mapped != 0 {
		t.Errorf("%d bytes are still held", mapped)
	}
}

func TestDelayedDatagramsAreBoundedAndEndWithTheirFaultOrSocket(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 3600e6})
	for i := 0; f.socket.judged == 0; i++ {
		f.send(fmt.Sprint(i))
		if got := f.read(); got != "" || theFlows().delayed.mapped > mostDelayed {
			t.Fatalf("a read took %q, and %d bytes are held", got, theFlows().delayed.mapped)
		}
	}
	f.log.seq++
	f.releaseHolds()
	if first, second := f.read(), f.read(); first != "0" || second != "1" {
		t.Errorf("once the fault was cleared, the reads took %q and %q", first, second)
	}
	if f.closeSocket(f.socket, f.socket.fd); theFlows().delayed.mapped != 0 {
		t.Errorf("%d bytes are held for a closed socket", theFlows().delayed.mapped)
	}
}

// Each datagram is sent twice. The kernel answers for one, and the driver for the other.
func TestADelayedDatagramIsReadAsTheKernelWouldGiveIt(t *testing.T) {
	b := newBench(t)
	fd := must.Get(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0))
	defer syscall.Close(fd)
	must.Do(t, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	for _, option := range []int{syscall.IP_PKTINFO, syscall.IP_RECVTTL} {
		must.Do(t, syscall.SetsockoptInt(fd, syscall.IPPROTO_IP, option, 1))
	}
	s := b.adopt(int32(fd))
	s.watchers = 1
	room := make([]byte, port.MaxPayload) // too large for a stack, which may move
	receive := func(delayed bool, payload, name, control, flags uintptr) []byte {
		must.Do(t, syscall.Sendto(fd, []byte("a datagram"), 0, must.Get(syscall.Getsockname(fd))))
		for kernel.Poll(int64(fd), kernel.PollIn, 100) == 0 {
			continue
		}
		if delayed && !b.setAside(s, 0) {
			t.Fatal("it was not set aside")
		}
		clear(room)
		at := kernel.Base(room)
		*kernel.At[kernel.Iovec](at + 64) = kernel.Iovec{Base: at + 128, Len: payload}
		*kernel.At[kernel.Msghdr](at) = kernel.Msghdr{Name: at + 256, NameLen: uint32(name), Iov: at + 64, IovLen: 1, Control: at + 512, ControlLen: control}
		x := describe(&port.Call{Op: kernel.SysRecvmsg, Args: [6]uintptr{uintptr(fd), at, flags}})
		x.record.Kind = abi.Syscall
		b.syscall(x)
		return fmt.Appendf(nil, "%d %v %q %x", x.record.Result, x.record.Kind, x.payload.bytes(), x.pieces.bytes())
	}
	for _, payload := range []uintptr{0, 3, 100} {
		for _, name := range []uintptr{0, 6, 100} {
			for _, control := range []uintptr{0, 8, 20, 32, 40, 50, 56, 200} {
				for _, flags := range []uintptr{0, kernel.MsgTruncated} {
					want, got := receive(false, payload, name, control, flags), receive(true, payload, name, control, flags)
					if !bytes.Equal(got, want) {
						t.Errorf("with room for %d, %d and %d, and flags %#x:\ngot  %s\nwant %s", payload, name, control, flags, got, want)
					}
				}
			}
		}
	}
}

func TestADelayOnABusyOutsideStreamCountsFromEachArrival(t *testing.T) {
	const apart, writes = 100, 100_000 // µs
	newBench(t)
	s := new(socket)
	for i := range int64(writes) {
		s.batch.add(1, i*apart)
	}
	if used := theFlows().bursts.count; used > 2500 {
		t.Errorf("one stream took %d bursts", used)
	}
	for i := int64(0); i < writes; i += int64(s.batch.left) {
		if late := s.beginBatch(writes*apart) - i*apart; late < 0 || late > writes*apart/200 {
			t.Fatalf("the delay of write %d counts from %d µs after it came", i, late)
		}
	}
}

func TestADelayOnASparseOutsideStreamCountsFromTheVeryArrival(t *testing.T) {
	const apart, writes = 50_000, 20 // µs
	newBench(t)
	s := new(socket)
	for i := range int64(writes) {
		s.batch.add(1, i*apart)
	}
	if arrived := s.beginBatch(writes * apart); arrived != 0 {
		t.Errorf("the first write's delay counts from %d µs after it came", arrived)
	}
}
