package port

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Stretch is one run of an offloaded goroutine: live on a compute thread, and on a tape inside OpJoin.
// It lies outside Go's memory, and is shared with the runtime's assembly.
type Stretch struct {
	Checks, Limit uint64  // it stops at the preemption check that reaches Limit
	Stopped       bool    // it did so, and did not come to a gate
	SP, BP, G     uintptr // of the driver that runs it
	Goroutine     uintptr
	enter         uintptr  // the runtime's function that switches to the goroutine
	_             [64]byte // keeps each on cache lines of its own
}

const stretchesAt = SignalStack + SignalStackSize

// TheStretch is the Stretch of a slot.
func TheStretch(slot int) *Stretch {
	return kernel.At[Stretch](stretchesAt + uintptr(slot)%abi.MaxStretches*unsafe.Sizeof(Stretch{}))
}

// Load prepares s from the arguments of OpLaunch or OpJoin.
func (s *Stretch) Load(c *Call) {
	*s = Stretch{Goroutine: c.Args[1], enter: c.Args[2], Limit: uint64(c.Args[3])}
}

// Run returns when the stretch has ended.
func (s *Stretch) Run() {
	closure := kernel.Addr(&s.enter)
	(*kernel.At[func(uintptr)](kernel.Addr(&closure)))(kernel.Addr(s))
}
