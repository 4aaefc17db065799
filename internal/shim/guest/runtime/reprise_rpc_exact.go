//go:build reprise

package runtime

import (
	_ "unsafe" // for linkname

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/port"
)

// These are the parts of reprise_rpc.go that a library-only build does otherwise.

// repriseDelivered is called for a request that the running goroutine is about to handle.
func repriseDelivered(m *port.Message) {
	repriseHandle(m.Seq, m.Result)
	getg().repriseGauge.handling = true
}

// repriseTagHint returns the hint for the running goroutine's next OpTag.
func repriseTagHint() uintptr {
	s := &getg().repriseStream
	s.tags++
	return uintptr(repriseMix(s.id, 1<<62|s.tags) >> 32)
}

// repriseAskPart asks OpBody. Its arguments may be addresses on the stack, which must not move.
//
//go:nosplit
func repriseAskPart(m *port.Message) {
	switch {
	case !repriseAlone:
		repriseAskInTurn(&m.Call)
	case repriseOffload.keepsParts && m.Seq != shim.KeysOf && m.Seq != shim.StatementOf:
		m.Flags |= shim.Kept
		repriseAsk(&m.Call)
		repriseOffload.keepsParts = m.Flags&shim.Dry == 0
	default:
		gate.Ask(&m.Call) // there is no answer, and so no time in it
	}
}

// repriseGoAside starts a goroutine, and leaves the caller's random numbers, and those of its other children, as they would be without it.
//
//go:linkname repriseGoAside
func repriseGoAside(f func()) {
	s := &getg().repriseStream
	own := *s
	s.id = ^s.id
	go f()
	*s = own
}
