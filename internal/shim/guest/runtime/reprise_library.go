//go:build repriselibrary

// In a library-only build no line of the runtime is changed. These files join it only to reach the system stack and the
// poller's descriptors. The standard library calls them, and the runtime's own hooks for its writes and its exit do.

package runtime

import (
	"internal/cpu"
	"internal/runtime/exithook"
	"internal/stringslite"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// repriseAlone is never so: Go's own scheduler has all cores.
const repriseAlone = false

// repriseWallStep is what time.Now adds to the wall clock, in ns.
//
//go:linkname repriseWallStep
var repriseWallStep int64

// The driver is shown no memory, and a reason never to take a checkpoint.
var (
	repriseMemory  shim.Memory
	repriseInexact uint64 = 1
)

// This runs before the init of any other package.
func init() {
	systemstack(repriseOpen)
	if !repriseOn {
		return
	}
	repriseHideVariables()
	overrideWrite = reprisePrint
	exithook.Add(exithook.Hook{F: func() { repriseExit(0) }}) // the first to be added runs last
	repriseFromC.process = uint64(getpid())
	go repriseRelay()
}

func repriseOpen() {
	if secureMode {
		repriseRefuse()
		return
	}
	setup := port.Setup{Memory: uintptr(unsafe.Pointer(&repriseMemory)), Inexact: uintptr(unsafe.Pointer(&repriseInexact)), HasC: iscgo}
	if !repriseIdentify(&setup) {
		return
	}
	port.InGoMemory = repriseInGoMemory
	repriseFitProcessor(&setup)
	why := ""
	switch {
	case physPageSize != shim.PageSize:
		why = "the kernel's pages are not of 4 KiB"
	case GOARCH == "arm64" && !cpu.ARM64.HasCRC32:
		why = "the processor lacks CRC32"
	}
	own := repriseWidenStack()
	on := gate.Record(&setup, why)
	own.restore()
	if on {
		repriseFiles = (*[repriseMaxFiles]repriseFile)(persistentalloc(unsafe.Sizeof(*repriseFiles), 0, &memstats.other_sys))
		repriseNote(port.OpBegin, 0)
		repriseOn = true
	}
}

// repriseBounds are the bounds of a thread's own stack.
type repriseBounds struct {
	stack stack
	guard uintptr
}

// repriseWidenStack lets a thread's own goroutine pass its stack checks on the driver's stack too.
//
//go:nosplit
func repriseWidenStack() repriseBounds {
	gp := getg()
	own := repriseBounds{gp.stack, gp.stackguard0}
	gp.stack = stack{min(own.stack.lo, shim.DriverBase), max(own.stack.hi, port.StackTop)}
	gp.stackguard0 = gp.stack.lo
	return own
}

//go:nosplit
func (b repriseBounds) restore() {
	gp := getg()
	gp.stack, gp.stackguard0 = b.stack, b.guard
}

// repriseIsAsking returns a word that is not 0 while this thread has the port or waits for it. The runtime uses
// that field only for goroutines that can panic.
//
//go:nosplit
func repriseIsAsking() *uint32 { return &getg().m.g0.sig }

// repriseAsk puts a question to the port.
//
//go:nosplit
func repriseAsk(c *port.Call) int64 {
	c.Goroutine = repriseAsker()
	systemstack(func() {
		c.Inherited = repriseInherited()
		*repriseIsAsking() = 1
		for repriseTakeTurn(c); !c.MayPark && c.Kind == shim.Pending && c.Result == port.AskAgain; repriseTakeTurn(c) {
			usleep(20)
		}
		*repriseIsAsking() = 0
	})
	return c.Result
}

func repriseTakeTurn(c *port.Call) {
	outcome := live.QuickMessage(c)
	if outcome == live.Declined && c.MayPark && c.Flags&shim.Collect == 0 {
		outcome = live.QuickCall(c)
	}
	switch outcome {
	case live.Answered:
		return
	case live.Made:
		c.Flags |= shim.Collect
	}
	installs := c.InstallsFilter()
	if installs {
		live.Exclude()
	}
	live.Lock()
	own := repriseWidenStack()
	gate.Ask(c)
	own.restore()
	if installs {
		live.Readmit()
	}
	if step := 1000 * port.TheControl().WallStep; step != repriseWallStep {
		repriseWallStep = step
	}
	live.Unlock()
}

// repriseInGoMemory is port.InGoMemory.
func repriseInGoMemory(addr, size uintptr, write bool) bool {
	within := func(start, end uintptr) bool { return start <= addr && addr < end && size <= end-addr }
	if s := spanOf(addr); s != nil && s.state.get() != mSpanDead {
		return within(s.base(), s.base()+s.npages*pageSize)
	}
	m := &firstmoduledata
	return within(m.noptrdata, m.enoptrdata) || within(m.noptrbss, m.enoptrbss) || !write && within(m.rodata, m.gcdata)
}

// reprisePrint stands in for the runtime's write, by which print and a panic make their output.
//
//go:nosplit
func reprisePrint(fd uintptr, p unsafe.Pointer, n int32) (written int32) {
	gp := getg()
	if !repriseOn || gp == nil || gp.m == nil || *repriseIsAsking() != 0 || fd != 1 && fd != 2 {
		return write1(fd, p, n)
	}
	if gp == gp.m.gsignal && gp.m.curg != nil { // a fatal signal may have interrupted this thread's own write
		live.EndPrinting(uintptr(unsafe.Pointer(gp.m.curg)))
	}
	systemstack(func() { written = repriseWrite(fd, p, n) })
	return written
}

// repriseCollectPrints has nothing to do, since output is never left to a worker.
//
//go:nosplit
func repriseCollectPrints() {}

// repriseExit ends a process that is being recorded, with its last event.
//
//go:linkname repriseExit
func repriseExit(code int32) {
	if repriseOn {
		repriseNote(shim.OpExit, uintptr(uint8(code)))
	}
}

// repriseChildEnvironment tells the driver of a child that is about to start, and returns its environment. A nil ends that.
//
//go:linkname repriseChildEnvironment
func repriseChildEnvironment(program *byte, argv, envv []*byte) []*byte {
	var parent kernel.Text
	systemstack(func() {
		repriseAsk(&port.Call{Op: port.OpParent, Args: [6]uintptr{uintptr(unsafe.Pointer(program)), kernel.Addr(&parent), uintptr(unsafe.Pointer(unsafe.SliceData(argv)))}})
	})
	const prefix = shim.EnvParent + "="
	for _, e := range envv {
		if stringslite.HasPrefix(gostringnocopy(e), prefix) {
			return envv
		}
	}
	if len(parent.Bytes()) == 0 {
		return envv
	}
	variable := []byte(prefix + string(parent.Bytes()) + "\x00")
	return append([]*byte{&variable[0]}, envv...)
}
