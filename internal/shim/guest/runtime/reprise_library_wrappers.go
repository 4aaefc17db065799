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
	thread  uint64 // the one that the filter is for, or 0 for all; it is cleared unless the filter is ignored
	program uint64 // the address of a struct sock_fprog, or one of those below
	file    int64

	unseen uint64 // the abi.Unseen that C code has opened
}

const repriseFilterAsked, repriseFilterHeeded = 2, 3

const (
	repriseUnknownProgram   = iota
	repriseProgramInLibrary // the asker needs a file to write it to, and will ask again
	repriseProgramInFile
)

// repriseHeedFilter is called by the relay. If recording must stop, the asker goes on once the relay has ended.
func repriseHeedFilter() {
	f := &repriseFromC
	if atomic.Load64(&f.state) != repriseFilterAsked {
		return
	}
	if f.thread == 0 || repriseRunsGo(f.thread) { // the driver runs on no other
		f.thread = 0
		repriseShowFilter()
	}
	if repriseIsIntact() {
		atomic.Store64(&f.state, repriseFilterHeeded)
	}
}

func repriseShowFilter() {
	f := &repriseFromC
	c := port.Call{Op: port.OpIntact, Args: [6]uintptr{port.Foreseen, uintptr(f.program)}}
	switch {
	case GOARCH != "amd64" || f.program == repriseUnknownProgram:
		c.Args[0] = port.Unjudged
	case f.program == repriseProgramInLibrary:
		c.Args[0], c.Args[1] = port.WantsFile, uintptr(unsafe.Pointer(&f.file))
	case f.program == repriseProgramInFile:
		c.Args[0], c.Args[1] = port.ForeseenInFile, uintptr(f.file)
	}
	systemstack(func() { live.Exclude() })
	if repriseAsk(&c) == 0 {
		repriseOn = false
	}
	live.Readmit()
}

func repriseRunsGo(thread uint64) bool {
	for mp := (*m)(atomic.Loadp(unsafe.Pointer(&allm))); mp != nil; mp = mp.alllink {
		if mp.procid == thread {
			return true
		}
	}
	return false
}
