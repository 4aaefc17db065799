package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A copier is a thread that mirrors Go's memory in a file while the process runs on, so that a
// checkpoint has only the last few pages to catch. It marks a page clean BEFORE it copies it; so
// whenever it is parked, every clean page is in the mirror as it is in memory.
//
// That leaves pages which have ceased to exist. The runtime counts the calls that can do that, and
// a survey, which empties their places in the mirror, holds only as long as the count stands.
type copier struct {
	state     uint64
	abandoned uint64 // not 0 once the copier should give up
	remaps    uint64 // the runtime's count, as of the last question; none of those calls is under way

	// The rest belongs to whichever side the state says.
	mirror    int64
	size      int64 // the memory that the mirror takes
	own       int64 // at most so much of that is charged to the process, if the agent allocates the rest
	surveyed  uint64
	extents   abi.Memory
	stretches [2048]stretch // they tile the extents
	count     int
	lately    uint64     // how many pages the last round copied
	cause     abi.PutOff // why it has failed, if it has

	image  abi.Image
	net    int // how many dirty pages the copy buffer can take
	caught int
	places [catchPages]int64 // in the mirror, of each page caught

	thread kernel.Thread
	scan   kernel.Scan
}

// The states of a copier.
const (
	copying = iota
	parked  // pre-copy has converged; the main thread must now pause and copy the remaining dirty pages
	caught  // the checkpoint is taken, and the copier is finishing its image
	done
	failed
	unable // the kernel would not scan
)

// A stretch is part of an extent, with the quickest way to find what has been written there.
type stretch struct {
	abi.Span
	extent int
	sought kernel.Sought
}

// catchPages is the most that a checkpoint will copy while the process stands still.
const catchPages = 1024

const (
	netAt      = copierAt + 1<<20 // the buffer that receives those pages
	copierSize = 1<<20 + catchPages*abi.PageSize
)

func theCopier() *copier { return kernel.At[copier](copierAt) }

// copyAhead is the whole life of a copier's thread.
func copyAhead() {
	d, c := kernel.At[driver](port.State), theCopier()
	kernel.SetSignalMask(^uint64(0))
	faults, pagemap := d.checkpoints.tracker.Descriptors()
	beginCopyingFiles()
	if d.checkpoints.unshares && !unshareBelow(max(d.folder, d.poller.bell, faults, pagemap)+1) {
		*heldByHelper() = 0
		c.setState(d, failed)
		return
	}
	closeAllBut(d.folder, d.poller.bell, faults, pagemap)

	name := d.imageName(abi.Draft, ".part")
	c.mirror = name.Open(d.folder, kernel.OWriteOnly|kernel.OCreate|kernel.OTruncate)
	kernel.Call3(kernel.SysFlock, uintptr(c.mirror), kernel.LockExclusive, 0)
	end := uint64(failed)
	if c.mirror >= 0 && d.copyBinary() && c.follow(d) {
		whole, part := d.imageName(c.image.Seq, ".image"), d.imageName(c.image.Seq, ".part")
		if !c.finish() {
			giveUpImage(c.mirror, abi.Unwritten)
			name.Rename(d.folder, &part)
		} else if name.Rename(d.folder, &whole) {
			end = done
		}
	} else if c.scan.Failed {
		end, c.cause = unable, abi.Untracked
	}
	name.Remove(d.folder)
	kernel.Call3(kernel.SysMadvise, netAt, catchPages*abi.PageSize, kernel.MadvDontNeed)
	c.setState(d, end)
}

// unshareBelow gives this thread a table of its own, with the descriptors below one, and reports whether it could.
// The kernel copies only those, where a clone would copy all while the process stood still.
func unshareBelow(fd int64) bool {
	const unshare = 2
	return kernel.Call3(kernel.SysCloseRange, uintptr(fd), 1<<32-1, unshare) == 0
}

// setState publishes the copier's state, and wakes the main thread if it is idle.
func (c *copier) setState(d *driver, state uint64) {
	for !kernel.Swap(&c.state, kernel.Load(&c.state), state) { // an order may cross a copier that is giving up
	}
	one := uint64(1)
	kernel.WriteAll(d.poller.bell, kernel.BytesOf(&one))
}

// follow keeps the mirror close to memory, and reports whether the checkpoint was taken in the end.
func (c *copier) follow(d *driver) bool {
	const fewEnough = 32
	if !c.copyAll(d) {
		return false
	}
	for {
		// Each round is shorter than the last, and so leaves less for the next, up to a point.
		for before := ^uint64(0); ; before = c.lately {
			if !c.survey(d) || !c.copyWritten(d) {
				return false
			}
			if c.lately <= fewEnough || c.lately > before-before/8 {
				break
			}
		}
		c.prefaultCopyBuffer(d)
		c.setState(d, parked)
		for kernel.Load(&c.state) == parked {
			if kernel.Load(&c.abandoned) != 0 {
				return false
			}
			kernel.Await(&c.state, parked)
		}
		if c.state == caught {
			return true
		}
	}
}

// prefaultCopyBuffer touches as much of the net as the catch is likely to need, so that it does not have to
// wait for the kernel to find it memory. Each miss doubles that.
func (c *copier) prefaultCopyBuffer(d *driver) {
	const least = 128
	want := int(min(max(least, 2*c.lately, 2*uint64(c.net)), catchPages, max(least, uint64(d.budget.own)/abi.PageSize)))
	for ; c.net < want; c.net++ {
		*kernel.At[byte](netAt + uintptr(c.net)*abi.PageSize) = 1
	}
}

// track reads the extents as they now are, and has their writes tracked.
func (c *copier) track(d *driver) bool {
	c.extents = *kernel.At[abi.Memory](d.setup.Memory)
	for _, e := range c.extents {
		if e.End-e.Start > abi.MirrorStride {
			return false
		}
		d.checkpoints.tracker.Track(e.Start, e.End)
	}
	return true
}

// copyAll is the first round, for which the marks left by earlier copiers mean nothing.
func (c *copier) copyAll(d *driver) bool {
	ok := c.track(d)
	for i, e := range c.extents {
		ok = ok && c.copy(d, stretch{Span: e, extent: i})
	}
	// A page that the binary fills is not zeros for having never been touched.
	data := c.extents[abi.Data]
	filled := [1]kernel.Found{{Start: data.Start, End: filledFromFile()}}
	return ok && c.allocate(d, abi.Data, filled[:]) && c.put(abi.Data, data.Start, filledFromFile())
}

func filledFromFile() uint64 {
	_, end := port.DataSegment()
	return (end + abi.PageSize - 1) &^ (abi.PageSize - 1)
}

func (c *copier) copyWritten(d *driver) bool {
	c.lately = 0
	for _, s := range c.stretches[:c.count] {
		if !c.copy(d, s) {
			return false
		}
	}
	return true
}

func (c *copier) copy(d *driver, s stretch) bool {
	for c.scan.Begin(&d.checkpoints.tracker, s.Start, s.End, s.sought|kernel.Clean); c.scan.More(); {
		runs := c.scan.Step()
		if !c.allocate(d, s.extent, runs) {
			return false
		}
		for _, run := range runs {
			if c.lately += (run.End - run.Start) / abi.PageSize; !c.put(s.extent, run.Start, run.End) {
				return false
			}
		}
		if kernel.Load(&c.abandoned) != 0 {
			return false
		}
	}
	return !c.scan.Failed
}

// put has the kernel read the pages, so that one which has just been unmapped is only an error.
func (c *copier) put(extent int, start, end uint64) bool {
	result := kernel.WriteAllAt(c.mirror, kernel.Bytes(uintptr(start), uintptr(end-start)), c.extents.Mirrored(extent, start))
	if result == -kernel.EFAULT {
		c.cause = abi.Unmapped
	}
	return result == 0
}

// survey empties the mirror wherever memory has no page, and divides the extents into stretches.
func (c *copier) survey(d *driver) bool {
	remaps := kernel.Load(&c.remaps)
	if c.count > 0 && remaps == c.surveyed {
		return true
	}
	c.surveyed, c.count = remaps, 0
	ok := c.track(d)
	for i, e := range c.extents {
		c.add(i, e)
		run := abi.Span{Start: e.Start, End: e.Start}
		if i == abi.Data {
			run.Start, run.End = filledFromFile(), filledFromFile()
		}
		for c.scan.Begin(&d.checkpoints.tracker, run.End, e.End, 0); ok && c.scan.More(); {
			for _, next := range c.scan.Step() {
				if next.Start != run.End {
					c.markDense(run)
					ok = ok && c.empty(i, run.End, next.Start)
					run.Start = next.Start
				}
				run.End = next.End
			}
		}
		c.markDense(run)
		if !ok || c.scan.Failed || !c.empty(i, run.End, e.End) {
			return false
		}
	}
	return true
}

func (c *copier) add(extent int, span abi.Span) {
	c.stretches[c.count] = stretch{Span: span, extent: extent, sought: kernel.Written}
	c.count++
}

// markDense cuts a run of pages that all exist out of the last stretch, if it repays two more calls.
func (c *copier) markDense(run abi.Span) {
	const worthwhile = 2 << 20
	if run.End-run.Start < worthwhile || c.count+2+len(c.extents) > len(c.stretches) {
		return
	}
	last := &c.stretches[c.count-1]
	c.add(last.extent, run)
	c.stretches[c.count-1].sought |= kernel.Dense
	c.add(last.extent, abi.Span{Start: run.End, End: last.End})
	last.End = run.Start
}

func (c *copier) empty(extent int, start, end uint64) bool {
	const punchHole = 3
	at := uintptr(c.extents.Mirrored(extent, start))
	return start == end || kernel.Call(kernel.SysFallocate, uintptr(c.mirror), punchHole, at, uintptr(end-start), 0, 0) == 0
}

// finish puts the pages that were caught in their places, and heads the mirror.
func (c *copier) finish() bool {
	ok := true
	for i, place := range c.places[:c.caught] {
		ok = ok && kernel.WriteAllAt(c.mirror, kernel.Bytes(netAt+uintptr(i)*abi.PageSize, abi.PageSize), place) == 0
	}
	var stat kernel.Stat
	kernel.Call3(kernel.SysFstat, uintptr(c.mirror), kernel.Addr(&stat), 0)
	c.size = 512*stat.Blocks + int64(c.net)*abi.PageSize
	return ok && kernel.WriteAllAt(c.mirror, kernel.BytesOf(&c.image), 0) == 0
}
