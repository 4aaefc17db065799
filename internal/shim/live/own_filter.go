package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A service may install a seccomp filter while it is recorded. The runtime depends on the port by then, so the process cannot
// go on as stock Go. Instead kernel.Call makes none of the driver's own calls that the filter would kill for. A driver
// that lacks a call can no longer vouch for its log, and so becomes passive: the rest of the process's life is a hole, on all cores,
// and its reads and writes go to the kernel as they stand.

const _ = port.State - port.Filters - unsafe.Sizeof(kernel.Filters{})

func ownFilters() *kernel.Filters { return kernel.At[kernel.Filters](port.Filters) }

// syscall answers a system call on the thread that the driver is on.
func (d *driver) syscall(x *exchange) {
	const everyThread = 1 // SECCOMP_FILTER_FLAG_TSYNC
	c := x.call
	if !c.InstallsFilter() {
		d.dispatch(x)
		return
	}
	f, seat := filterAt(c.Args[2]), x.seat
	if c.Op == kernel.SysSeccomp && c.Args[1]&everyThread != 0 {
		seat = 0
	}
	if len(f) == 0 { // the kernel will refuse it, which is how libraries test for support
		d.dispatch(x)
		return
	}
	if seat == 0 && f.Worst(sysTimerCreate, sysTimerSettime, sysTimerDelete, sysGettid) != kernel.Allowed {
		d.watchdog.end()
	}
	if seat == 0 {
		d.endCopier()
	}
	if f.Worst(kernel.SysPoll) == kernel.Fatal {
		d.awaitPipePolls()
	}
	noted := ownFilters().Add(f, seat)
	d.dispatch(x) // the call is made in this turn; see asides
	if x.record.Result >= 0 {
		d.adaptTo(f, noted)
	} else if noted {
		ownFilters().RemoveLast()
	}
}

// hearOfFilter acts on port.Foreseen and its kin. It returns port.Unjudged if it cannot, and otherwise 0.
func (d *driver) hearOfFilter(what, argument uintptr) uintptr {
	switch what {
	case port.Foreseen:
		d.foreseeFilter(filterAt(argument))
	case port.WantsFile: // by calls that recording makes anyway, unlike memfd_create
		name := d.log.path(".filter-")
		fd := name.Open(d.folder, kernel.OReadWrite|kernel.OCreate|kernel.OTruncate)
		if name.Remove(d.folder); fd < 0 {
			return port.Unjudged
		}
		*kernel.At[int64](argument) = fd
	case port.ForeseenInFile:
		size := kernel.ReadAt(int64(argument), d.stage.Payload[:], 0)
		if kernel.Close(int64(argument)); size <= 0 {
			return port.Unjudged
		}
		d.foreseeFilter(unsafe.Slice(kernel.At[kernel.Instruction](kernel.Addr(&d.stage.Payload)), uintptr(size)/unsafe.Sizeof(kernel.Instruction{})))
	}
	return 0
}

// foreseeFilter is for one that C code is about to install. The driver goes by it from now on, even if the kernel refuses it.
func (d *driver) foreseeFilter(f kernel.Filter) {
	if len(f) == 0 {
		return
	}
	if f.Worst(kernel.SysPoll) == kernel.Fatal {
		d.awaitPipePolls()
	}
	kernel.OwnFilters = port.Filters
	d.adaptTo(f, ownFilters().Add(f, 0))
}

// adaptTo is told of a filter that is in force, and whether ownFilters had room for it.
func (d *driver) adaptTo(f kernel.Filter, noted bool) {
	if !noted || max(f.Worst(neededCalls[:]...), f.Worst(neededSocketCalls[:]...)) == kernel.Fatal || !kernel.CanPoll() {
		ownFilters().Refused = 1
		return
	}
	// These calls have their substitutes.
	d.prints.mayTry = d.prints.mayTry && f.Worst(sysPwritev2) != kernel.Fatal
	d.poller.coarse = d.poller.coarse || f.Worst(kernel.SysEpollPwait2) == kernel.Fatal
}

// filterAt reads a struct sock_fprog. A bad pointer gives an empty filter.
func filterAt(addr uintptr) kernel.Filter {
	type program struct {
		length uint16
		first  uintptr
	}
	if !port.Readable(addr, unsafe.Sizeof(program{})) {
		return nil
	}
	p := kernel.At[program](addr)
	if p.length == 0 || !port.Readable(p.first, uintptr(p.length)*unsafe.Sizeof(kernel.Instruction{})) {
		return nil
	}
	return kernel.At[[1 << 16]kernel.Instruction](p.first)[:p.length]
}

// heedFilters makes the driver passive if it has been refused a call.
func (d *driver) heedFilters() {
	if d.passive || kernel.OwnFilters == 0 || ownFilters().Refused == 0 {
		return
	}
	var cause kernel.Text
	cause.Add("the process installed a seccomp filter that forbids calls which recording needs")
	d.passive = true
	d.loseForGood(&cause)
	d.log.blame(cause.Bytes()) // the refusal may have begun a hole already
	d.watchdog.end()
	if d.channel.fd > 0 {
		d.poller.remove(d.channel.fd) // it would stay readable
	}
}

// passes reports whether a passive driver has x made as it stands, like a call that is not modelled. Those are the calls
// for which it would otherwise substitute others. One that began earlier ends as it began.
func (d *driver) passes(x *exchange) bool {
	c := x.call
	switch {
	case !d.passive || x.shape.Traits&port.WaitsOnFD == 0 || c.Done > 0:
		return false
	case c.Flags&abi.Collect == 0:
		return true
	case c.Direct:
		return c.Op != kernel.SysRead && x.shape.Traits&port.Gives == 0
	}
	return d.workers.state[c.Result].unmodelled
}
