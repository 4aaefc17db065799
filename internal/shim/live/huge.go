package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// This is the other way to checkpoint a large heap: a thread gathers its pages into huge ones, and
// a fork then has one entry to copy for each 2 MB. Writes split them again while the child lives.
// Setting abi.EnvPause to "huge" chooses it, and "fork" chooses a plain fork whatever it costs.

// gather is the whole life of that thread.
func gather() {
	const huge, collapse = 2 << 20, 25
	d := kernel.At[driver](port.State)
	kernel.SetSignalMask(^uint64(0))
	closeAllBut(d.poller.bell)
	standBack()
	memory := *kernel.At[abi.Memory](d.setup.Memory)
	for _, e := range memory[abi.Heap : abi.OffHeap+1] {
		for at := e.Start; at+huge <= e.End; at += huge {
			kernel.Call3(kernel.SysMadvise, uintptr(at), huge, collapse)
		}
	}
	theCopier().tell(d, done)
}

// keepByForking reports whether one of those two ways is in use.
func (d *driver) keepByForking(call *port.Call, size int64) bool {
	k, c := &d.checkpoints, theCopier()
	switch {
	case k.way == 0:
		return false
	case k.way == 'f', k.gathering && kernel.Load(&c.state) == done:
		k.gathering = false
		d.forkCheckpoint(call, size)
	case !c.thread.Running():
		c.state, k.retry = copying, 0
		k.gathering = c.thread.Start(gather)
	}
	return true
}
