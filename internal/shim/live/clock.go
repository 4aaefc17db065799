package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// A clock holds the last reading of the host's clocks, in µs.
type clock struct {
	vdso uintptr
	told int64 // mono, in the last answer
	wall int64 // less mono
	step int64 // what faults add to wall

	sliceBegan     int64 // but for the stalls since then that have been counted
	cpu, cpuReadAt int64 // the thread's CPU time, at most a millisecond before the slice began
	wallReadAt     int64
	firstMono      int64 // these two give the time-stamp counter's rate
	firstTicks     uint64

	mono int64 // it is last, to be beside the lock
}

// nanos is the monotonic clock, in ns.
func (c *clock) nanos() int64 { return kernel.Now(c.vdso, kernel.ClockMonotonic) }

// micros is the monotonic clock as a process is told it.
func (c *clock) micros() int64 { return c.nanos() / 1000 &^ (abi.ClockGrain - 1) }

func (c *clock) read() {
	c.mono = c.micros()
	if c.wall == 0 || c.mono-c.wallReadAt >= 1000 {
		c.readWall()
	}
}

// readWall notices when the wall clock is stepped. Between steps the two clocks keep pace, so
// the log holds their difference, and jitter in measuring it is not let through.
func (c *clock) readWall() {
	const precise, step = 50, 500
	wall := kernel.Now(c.vdso, kernel.ClockRealtime) / 1000
	after := kernel.Now(c.vdso, kernel.ClockMonotonic) / 1000
	if after-c.mono > precise && c.wall != 0 {
		return
	}
	c.wallReadAt = after
	if offset := wall - after + host().WallSkew; offset > c.wall+step || offset < c.wall-step {
		c.wall = offset
	}
}

// fleet is the fleet's time.
func (c *clock) fleet() int64 { return c.mono + host().ClockOffset }

// identifyClock names the monotonic clock by the kernel's boot id and the offsets of the process's time
// namespace. It returns 0 if either is unknown.
func identifyClock(boot []byte) uint64 {
	var offsets tag.TimeOffsets
	switch fd := kernel.Open(0, "/proc/self/timens_offsets", 0); {
	case fd >= 0:
		n := kernel.Read(fd, offsets[:])
		if kernel.Close(fd); n <= 0 {
			return 0
		}
	case fd != -kernel.ENOENT: // a kernel without time namespaces has no such file
		return 0
	}
	if boot[0] == 0 {
		return 0
	}
	return tag.Clock(host().Secret, &offsets, boot)
}

// setting is how the wall clock is set: its exact difference from the monotonic clock, in ns, or 0 if unknown.
// That is the same for all of a kernel's processes until the clock is stepped. Coarse readings give it
// exactly, since both are of one tick.
func (c *clock) setting() uint64 {
	for range 3 {
		mono := kernel.Now(c.vdso, kernel.ClockMonotonicCoarse)
		wall := kernel.Now(c.vdso, kernel.ClockRealtimeCoarse)
		if kernel.Now(c.vdso, kernel.ClockMonotonicCoarse) == mono {
			return uint64(wall - mono)
		}
	}
	return 0
}

func cpuTime(of uintptr) int64 { return kernel.Now(0, of) / 1000 }

// ran is how long the slice has lasted. A long one is held to the CPU time that it can have used,
// since a process that was paused, or waited for a core, would have stalled without the shim too.
func (c *clock) ran() int64 {
	lasted := c.mono - c.sliceBegan
	if lasted <= 2*port.Slice {
		return lasted
	}
	return min(lasted, max(cpuTime(kernel.ClockThread)-c.cpu, 0))
}

// startSlice lets the process run for one slice before Due preempts it.
func (c *clock) startSlice() {
	if port.LibraryOnly {
		c.sliceBegan = c.mono
		return
	}
	if c.sliceBegan = c.mono; c.mono-c.cpuReadAt >= 1000 {
		c.cpu, c.cpuReadAt = cpuTime(kernel.ClockThread), c.mono
	}
	now := kernel.Ticks()
	if c.firstTicks == 0 || now < c.firstTicks {
		c.firstMono, c.firstTicks = c.mono, now
	}
	perMicro := uint64(2500)
	if elapsed := c.mono - c.firstMono; elapsed > 10_000 {
		perMicro = (now - c.firstTicks) / uint64(elapsed)
	}
	control := port.TheControl()
	control.Deadline, control.Limit = now+port.Slice*perMicro, abi.Runaway/2
}
