package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// lendMemory makes a clone or a clone3 as stock Go does, with a child that runs in the process's own memory
// until it execs. A replay has no child, so whatever the child may write is saved first, and put back.
//
// It reports false, and does nothing, where a copy of the memory is quick or the only safe way. With a copy
// the process need not wait for the exec. If pidfd is not 0, the kernel writes a descriptor there, which is kept.
func (d *fileLayer) lendMemory(op abi.Op, flags uintptr, args *[6]uintptr, pidfd uintptr) (result int64, ok bool) {
	const shares, driverStack = kernel.CloneVM | kernel.CloneVfork, 64 << 10
	spans := *kernel.At[port.ChildWrites](d.setup.ChildWrites)
	size := uint64(driverStack)
	for _, s := range spans {
		size += s.End - s.Start
	}
	if flags&shares != shares || size == driverStack || size > uint64(len(d.saved)) || d.forkable(d.resident()) {
		return 0, false
	}
	saved := d.saved[driverStack:]
	for _, s := range spans {
		saved = saved[copy(saved, bytesIn(s)):]
	}
	control := port.TheControl()
	sp, bp, g, call := control.SP, control.BP, control.G, control.Call

	if result = kernel.Vfork(uintptr(op), args[0], args[1], args[2], kernel.Addr(&d.saved), port.StackTop); result == 0 {
		return 0, true
	}
	control.SP, control.BP, control.G, control.Call, control.Child, d.forked = sp, bp, g, call, 0, false
	var descriptor int32
	if pidfd != 0 {
		descriptor = *kernel.At[int32](pidfd)
	}
	saved = d.saved[driverStack:]
	for _, s := range spans {
		saved = saved[copy(bytesIn(s), saved):]
	}
	if pidfd != 0 {
		*kernel.At[int32](pidfd) = descriptor
	}
	return result, true
}

// becomeChild runs in a new child. That has no other thread to release a lock, and a fork lacks the ring and
// the driver's tables. So from here on, both the runtime and the driver only pass its calls on.
func (d *logLayer) becomeChild() { d.forked, port.TheControl().Child = true, 1 }

// clone3 starts a child for a call that is not modelled, so its arguments are in Go's memory.
func (d *fileLayer) clone3(c *port.Call) int64 {
	args := kernel.At[struct{ flags, pidfd, _, _, _, stack uintptr }](c.Args[0])
	pidfd := args.pidfd
	if args.flags&kernel.ClonePidfd == 0 {
		pidfd = 0
	}
	if args.stack == 0 {
		if result, ok := d.lendMemory(c.Op, args.flags, &c.Args, pidfd); ok {
			return result
		}
	}
	args.flags &^= kernel.CloneVM | kernel.CloneVfork
	return passOn(c)
}

func bytesIn(s abi.Span) []byte { return kernel.Bytes(uintptr(s.Start), uintptr(s.End-s.Start)) }
