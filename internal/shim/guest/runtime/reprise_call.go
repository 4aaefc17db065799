//go:build reprise || repriselibrary

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// This file makes one of the service's system calls, which may take several questions: a long one is answered in parts, and
// recvmmsg and sendmmsg one datagram at a time. The goroutine's stack can move between any two, so the arguments follow it
// before each.

// A repriseRequest is a system call that may outlive a move of its goroutine's stack.
type repriseRequest struct {
	port.Call
	stack stack  // as it was when the arguments were made
	turn  uint64 // among the slow prints
}

// follow moves the arguments that point into the stack to where the stack is now.
//
//go:nosplit
func (r *repriseRequest) follow() {
	if !r.MayPark {
		return
	}
	now := getg().stack
	for i, a := range r.Args {
		if r.stack.lo <= a && a < r.stack.hi {
			r.Args[i] += now.hi - r.stack.hi
		}
	}
	r.stack = now
}

//go:nosplit
func (r *repriseRequest) ask() int64 {
	r.follow()
	return repriseAsk(&r.Call)
}

// runDirectly makes the call as stock Go does, on this thread and outside the port. Nothing can preempt it before the call.
//
//go:nosplit
func (r *repriseRequest) runDirectly() {
	r.follow()
	a := &r.Args
	if r.MayPark {
		entersyscall()
	}
	r.Result = kernel.Pass(uintptr(r.Op), a[0], a[1], a[2], a[3], a[4], a[5])
	live.Returned(r.Asker, r.Result)
	if r.MayPark {
		exitsyscall()
	}
}

// repriseAwaitTurn waits a little for another thread's write of output, which usually takes microseconds.
func repriseAwaitTurn(tries int) {
	if tries < 100 {
		Gosched()
	} else {
		timeSleep(1e6)
	}
}

// awaitWhole is await for a call that may be answered in parts.
func (r *repriseRequest) awaitWhole() int64 {
	flags, offset := r.Flags, r.Args[3]
	result := r.await()
	for r.More {
		r.Done, r.Flags = r.Done+uintptr(r.Result), flags
		ofFile := r.Kind != shim.Write // no other goroutine's bytes may come between the parts of a write to a stream
		if ofFile && int64(offset) >= 0 && r.Op != kernel.SysRead && r.Op != kernel.SysWrite && r.Op != kernel.SysReadv && r.Op != kernel.SysWritev {
			r.Args[3] += port.MaxPayload
		}
		if ofFile && r.MayPark {
			Gosched()
		}
		result = int64(r.Done) + max(r.await(), 0)
	}
	if r.Done > 0 {
		r.Result, r.Args[3], r.Done = result, offset, 0
	}
	return result
}

// eachMessage answers recvmmsg or sendmmsg with one call for each datagram, and ends where the kernel would.
func (r *repriseRequest) eachMessage(f *repriseFile) int64 {
	const waitForOne, most, perTurn = 0x10000, 1024, 32
	type message struct {
		kernel.Msghdr
		size uint32
	}
	receives, count, flags := r.Op == kernel.SysRecvmmsg, int64(uint32(r.Args[2])), r.Args[3]
	if r.Op = kernel.SysRecvmsg; !receives {
		r.Op, r.Args[4], count = kernel.SysSendmsg, 0, min(count, most)
	} else if failure := f.failure; failure != 0 {
		f.failure = 0
		return -int64(failure)
	}
	r.Args[2] = flags &^ waitForOne
	for done, began := int64(0), nanotime(); done < count; done++ {
		r.Flags = 0
		if result := r.awaitWhole(); result < 0 && done == 0 {
			return result
		} else if result < 0 {
			if receives && result != -kernel.EAGAIN {
				f.failure = uint8(-result)
			}
			return done
		}
		r.follow()
		m := (*message)(unsafe.Pointer(r.Args[1]))
		m.size = uint32(r.Result)
		if !receives && !repriseSentWhole(&m.Msghdr, r.Result) {
			return done + 1
		}
		if left := (*timespec)(unsafe.Pointer(r.Args[4])); left != nil {
			now := nanotime()
			left.setNsec(max(0, left.tv_sec*1e9+left.tv_nsec-(now-began)))
			if began = now; *left == (timespec{}) {
				return done + 1
			}
		}
		if r.Args[1] += unsafe.Sizeof(message{}); receives && flags&waitForOne != 0 {
			r.Args[2] |= kernel.MsgDontWait
		}
		if r.MayPark && done%perTurn == perTurn-1 {
			Gosched()
		}
	}
	return count
}

// repriseSentWhole reports whether a send took all of a message. On a stream it may not have.
func repriseSentWhole(m *kernel.Msghdr, sent int64) bool {
	for _, part := range unsafe.Slice((*[2]int64)(unsafe.Pointer(m.Iov)), m.IovLen) {
		sent -= part[1]
	}
	return sent == 0
}

//go:nosplit
func repriseWrite(fd uintptr, p unsafe.Pointer, n int32) int32 {
	if fd == 1 || fd == 2 {
		repriseCollectPrints()
	}
	c := port.Call{Op: kernel.SysWrite, Direct: !repriseAlone, Asker: uintptr(unsafe.Pointer(getg()))}
	c.Args[0], c.Args[1], c.Args[2] = fd, uintptr(p), uintptr(min(n, port.MaxPayload))
	// As in stock Go, a slow file then holds up only this thread. It cannot end meanwhile, so the process stays spread.
	if repriseAsk(&c) == port.OwnThread && c.Kind == shim.Pending {
		c.Result, c.Flags = int64(write1(fd, p, int32(c.Args[2]))), shim.Collect
		live.Returned(c.Asker, c.Result)
		repriseAsk(&c)
	}
	return int32(c.Result)
}

//go:nosplit
func repriseNote(op shim.Op, arg uintptr) int64 {
	c := port.Call{Op: op}
	c.Args[0] = arg
	return repriseAsk(&c)
}

// repriseAsker is the id of the goroutine that a question is asked for, even on the system stack, or 0.
//
//go:nosplit
func repriseAsker() uint64 {
	if mp := getg().m; mp != nil && mp.curg != nil {
		return mp.curg.goid
	}
	return 0
}
