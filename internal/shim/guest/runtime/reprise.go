//go:build reprise

// This file and its neighbours join package runtime in a service that `reprise build` builds.
// They are the asking side of the port. All that they keep is in Go's memory, and all that they
// do follows from that memory and the port's answers; so they behave alike under every driver.

package runtime

import (
	"internal/abi"
	"internal/stringslite"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/port"
)

// repriseOn is set before the runtime starts, and never changes. Every edit hangs on it, so
// that without it the binary is stock Go.
//
//go:linkname repriseOn
var repriseOn bool

// repriseStray is Setup.Stray, for package net.
//
//go:linkname repriseStray
var repriseStray uint64

// repriseStrayFile is as in Setup.StrayFile.
//
//go:linkname repriseStrayFile
var repriseStrayFile int64

// repriseAlone says that the process keeps to one thread, as it must to be recorded. It
// changes only while the world is stopped; see reprise_outgrow.go.
var repriseAlone bool

var (
	repriseNow  int64 // nanotime
	repriseWall int64 // the wall clock, less nanotime
)

// repriseOpen chooses the driver. Nothing of the runtime is ready yet, not even its heap.
func repriseOpen() {
	// Whoever starts a setuid binary chooses its environment. A tape would let them run any code
	// with its privileges, and a host folder would let them read its memory.
	if secureMode {
		if host := repriseEnv(shim.EnvHost); host != 0 {
			print("reprise: not recording a setuid or setcap binary; have its supervisor grant the privileges instead\n")
			repriseStray = gate.Refuse(host)
		} else {
			gate.Succeed(0)
		}
		return
	}
	taped := repriseEnv(shim.EnvTape) != 0
	if taped && repriseEnv(shim.EnvBoot) == 0 {
		gate.Follow(repriseRestoreMappings)
	}
	setup := port.Setup{
		Host: repriseEnv(shim.EnvHost), Name: repriseEnv(shim.EnvProcess), Service: repriseEnv(shim.EnvService),
		Pause:        repriseEnv(shim.EnvPause),
		Fork:         repriseEnv(shim.EnvFork),
		Remaps:       uintptr(unsafe.Pointer(&repriseRemaps)),
		Inexact:      uintptr(unsafe.Pointer(&repriseInexact)),
		ChildWrites:  uintptr(unsafe.Pointer(&repriseChildWrites)),
		StrayWord:    uintptr(unsafe.Pointer(&repriseStray)),
		StrayFile:    uintptr(unsafe.Pointer(&repriseStrayFile)),
		Memory:       uintptr(unsafe.Pointer(&repriseMemory)),
		Clock:        vdsoClockgettimeSym,
		TLS:          uintptr(unsafe.Pointer(&m0.tls)) + 8,
		FaultHandler: abi.FuncPCABI0(sigtramp),
	}
	if taped {
		copy(startupRand, gostringnocopy((*byte)(unsafe.Pointer(repriseEnv(shim.EnvBoot)))))
		gate.Boot(&setup)
		repriseTurnOn()
		return
	}
	if setup.Host == 0 {
		gate.Succeed(repriseEnv(shim.EnvParent))
		return
	}
	program := gostringnocopy(argv_index(argv, 0))
	for i := stringslite.IndexByte(program, '/'); i >= 0; i = stringslite.IndexByte(program, '/') {
		program = program[i+1:]
	}
	setup.Program = uintptr(unsafe.Pointer(unsafe.StringData(program)))
	if setup.Name == 0 {
		setup.Name = setup.Program
	}
	if setup.Service == 0 {
		setup.Service = setup.Program
	}
	if gate.Record(&setup) {
		repriseTurnOn()
	}
	repriseStray = setup.Stray
}

func repriseTurnOn() {
	repriseOn = true
	repriseAlone, repriseSmallOblets = true, true
	repriseMapMemory()
	repriseReadClock()
}

// repriseEnv is the address of a variable's value, or 0 if it is missing or empty.
func repriseEnv(name string) uintptr {
	for i := argc + 1; argv_index(argv, i) != nil; i++ {
		rest, ok := stringslite.CutPrefix(gostringnocopy(argv_index(argv, i)), name)
		if ok && len(rest) > 1 && rest[0] == '=' {
			return uintptr(unsafe.Pointer(unsafe.StringData(rest))) + 1
		}
	}
	return 0
}

// repriseBegin starts the recording, in place of sysmon's thread and before any package's init.
func repriseBegin() {
	kept := envs[:0]
	for _, e := range envs {
		if name, _, _ := stringslite.Cut(e, "="); name != shim.EnvHost && name != shim.EnvProcess && name != shim.EnvService &&
			name != shim.EnvTape && name != shim.EnvBoot && name != shim.EnvParent {
			kept = append(kept, e)
		}
	}
	envs = kept

	// MADV_FREE would leave it to the kernel when a freed page turns to zeros.
	debug.madvdontneed, debug.harddecommit = 1, 0
	debug.asyncpreemptoff, debug.updatemaxprocs = 1, 0
	prSetVMAUnsupported.Store(true)

	handler := m0.gsignal
	handler.stack = stack{port.SignalStack, port.SignalStack + port.SignalStackSize}
	handler.stackguard0, handler.stackguard1 = port.SignalStack+stackGuard, port.SignalStack+stackGuard
	signalstack(&handler.stack)

	repriseFiles = (*[repriseMaxFiles]repriseFile)(sysAlloc(unsafe.Sizeof(*repriseFiles), &memstats.other_sys, "descriptors"))
	getg().repriseFuel = repriseTank
	repriseReadActions()
	repriseBeginStreams()
	gate.Ask(&port.Call{Op: port.OpBegin})
	repriseReadClock()
}

// repriseAsk puts a question to the port. Every answer also tells the time.
//
//go:nosplit
func repriseAsk(c *port.Call) int64 {
	c.Goroutine = repriseAsker()
	if !repriseAlone {
		repriseAskInTurn(c)
		repriseHeedProvisional(c)
		return c.Result
	}
	gate.Ask(c)
	if port.TheControl().Child != 0 {
		return c.Result // this is the child, which must not write its parent's clocks
	}
	repriseNow, repriseWall = max(repriseNow, c.Mono*1000), c.Wall*1000
	repriseHeedProvisional(c)
	return c.Result
}

// repriseHeedProvisional takes that flag from an answer, so that it is in no later question.
//
//go:nosplit
func repriseHeedProvisional(c *port.Call) {
	if c.Flags&shim.Provisional != 0 {
		c.Flags &^= shim.Provisional
		repriseOffload.keepsParts = true
	}
}

//go:nosplit
func repriseNote(op shim.Op, arg uintptr) int64 {
	c := port.Call{Op: op}
	c.Args[0] = arg
	return repriseAsk(&c)
}

// repriseReadClock is for the service's own looks at the clock. The runtime's many looks get
// the last answer's time, which is never more than a slice old, and cost no event.
//
//go:nosplit
func repriseReadClock() {
	if repriseAlone {
		repriseNote(shim.OpClock, 0)
	}
}

// repriseNanotime creeps on between answers, since Go's clock never gives one time twice in a loop.
//
//go:nosplit
func repriseNanotime() int64 {
	if !repriseAlone {
		return repriseStockNanotime()
	}
	repriseNow++
	return repriseNow
}

// repriseStockNanotime is the runtime's own nanotime1, under another name.
func repriseStockNanotime() int64

// Other packages' assembly may jump to nanotime1.
//
//go:linkname nanotime1

func repriseTimeNow() (sec int64, nsec int32, mono int64) {
	repriseReadClock()
	mono = repriseNanotime()
	wall := mono + repriseWall
	return wall / 1e9, int32(wall % 1e9), mono
}

// repriseStockTimeNow is the runtime's own time.now, under another name.
func repriseStockTimeNow() (sec int64, nsec int32, mono int64)

// repriseTimerFires reports whether a timer that is due may fire. A rerun may put it off instead, and it is then unlocked.
func repriseTimerFires(t *timer, now int64) bool {
	if !repriseAlone {
		return true
	}
	c := port.Call{Op: shim.OpTimer, Args: [6]uintptr{shim.MovableTimer}}
	late := repriseAsk(&c)
	if c.Kind != shim.Fault {
		return true
	}
	t.when = now + late
	if t.state&timerHeaped != 0 {
		t.state |= timerModified
		t.updateHeap()
	}
	t.unlock()
	return false
}

// repriseExit stands in for exit.
//
//go:nosplit
func repriseExit(code int32) {
	repriseCollectPrints()
	repriseNote(shim.OpExit, uintptr(uint8(code)))
}

//go:nosplit
func repriseDie(signal uint32) { repriseNote(shim.OpExit, -uintptr(signal)) }
