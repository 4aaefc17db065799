package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// lendMemory makes the staged clone as stock Go does, with a child that runs in the process's own memory
// until it execs. A replay has no child, so whatever the child may write is saved first, and put back.
//
// It reports false, and does nothing, where a copy of the memory is quick or the only safe way. With a copy
// the process need not wait for the exec.
func (d *driver) lendMemory(x *exchange) bool {
	const shares, driverStack = kernel.CloneVM | kernel.CloneVfork, 64 << 10
	spans := *kernel.At[port.ChildWrites](d.setup.ChildWrites)
	size := uint64(driverStack)
	for _, s := range spans {
		size += s.End - s.Start
	}
	a := &d.stage.Args
	if a[0]&shares != shares || size == driverStack || size > uint64(len(d.saved)) || d.outgrown || d.forkable(d.resident()) {
		return false
	}
	saved := d.saved[driverStack:]
	for _, s := range spans {
		saved = saved[copy(saved, bytesIn(s)):]
	}
	control := *port.TheControl()

	result := kernel.Vfork(a[0], a[2], kernel.Addr(&d.saved), port.StackTop)
	if result == 0 {
		port.TheControl().Lent = 1
	} else {
		*port.TheControl(), d.forked = control, false
		saved = d.saved[driverStack:]
		for _, s := range spans {
			saved = saved[copy(bytesIn(s), saved):]
		}
	}
	d.took(x, &d.stage, result)
	return true
}

func bytesIn(s abi.Span) []byte { return kernel.Bytes(uintptr(s.Start), uintptr(s.End-s.Start)) }
