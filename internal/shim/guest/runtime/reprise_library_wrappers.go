//go:build repriselibrary

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"

	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// C code that is about to install a seccomp filter leaves it here, and waits until the driver knows of it. It does not call
// Go, since a thread that has done so makes calls as it ends, which its filter may forbid. See wrappers.c.txt in package instrument.
//
//go:linkname repriseFromC _reprise_from_c
//go:cgo_export_static _reprise_from_c
var repriseFromC struct {
	process uint64 // the id of this one, for as long as the relay runs
	state   uint64
	thread  uint64 // the one that the filter is for, or 0 for all
	program uint64 // the address of a struct sock_fprog, or 0 if it is not known

	unseen uint64 // the abi.Unseen that C code has opened
}

const repriseFilterAsked, repriseFilterHeeded = 2, 3

// repriseHeedFilter is called by the relay. If recording must stop, the asker goes on once the relay has ended.
func repriseHeedFilter() {
	f := &repriseFromC
	if atomic.Load64(&f.state) != repriseFilterAsked {
		return
	}
	switch {
	case f.thread != 0 && !repriseRunsGo(f.thread): // the driver never runs there
	case GOARCH != "amd64" || f.program == 0:
		repriseNote(port.OpIntact, port.Unjudged)
		repriseOn = false
	default:
		systemstack(func() { live.Exclude() })
		repriseAsk(&port.Call{Op: port.OpIntact, Args: [6]uintptr{port.Foreseen, uintptr(f.program)}})
		live.Readmit()
	}
	if repriseIsIntact() {
		atomic.Store64(&f.state, repriseFilterHeeded)
	}
}

func repriseRunsGo(thread uint64) bool {
	for mp := (*m)(atomic.Loadp(unsafe.Pointer(&allm))); mp != nil; mp = mp.alllink {
		if mp.procid == thread {
			return true
		}
	}
	return false
}
