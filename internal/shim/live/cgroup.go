package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// The host folder is memory, and each page is charged to the cgroup of the process that allocates it.
// Going over a cgroup's limit gets the service killed, and its present usage says nothing of its peak.
// So a process allocates only a small share of its limit itself, and asks the agent for the rest: see abi.Allocation.

const (
	// ownShare is the part of its limit that a process may allocate for each of its ring, its images and its binary.
	ownShare = 40
	// ringLead is how far ahead of the head the agent is asked to allocate a ring.
	ringLead = 16 * abi.RingBlock
	// minSpare is what a copier needs for its stack, its page tables and the smallest net.
	minSpare = 1 << 20

	agentTimeout = 5000 // ms that a writer or a copier waits for an Allocation
)

// A budget says who allocates the pages of the next image, and how it may be taken.
type budget struct {
	mayAsk bool // no seccomp filter forbids an Allocation

	own       int64 // the most bytes that the process may allocate for one purpose
	delegated bool  // the agent allocates the image
	watched   bool  // the process allocates it, and could grow enough meanwhile for that to matter
	mayFork   bool  // there is room for every page to be copied on write
	largest   int64 // if not 0, the size at which a fork and the process together would come near the limit
}

// openBudget is called well before the first event, so that a burst of input at start-up finds room in the ring.
func (d *logLayer) openBudget() {
	d.budget.mayAsk = kernel.Survives(kernel.SysSocket, kernel.SysConnect, kernel.SysSendmsg)
	if d.log.setAllowance(kernel.MemoryBudget(0)); d.log.limited() {
		d.allocateRing()
	}
}

// planImage sets the budget for an image of a size, and reports whether one can be taken now.
func (d *logLayer) planImage(size int64) bool {
	const ample = 16 // with so many times its size to spare, a process is nowhere near its limit
	b, k := &d.budget, &d.checkpoints
	memory := kernel.MemoryBudget(ample * size * backlog)
	d.log.setAllowance(memory)
	b.own = min(memory.Limit/ownShare, memory.Spare/2)
	if !k.taken {
		b.delegated = size > b.own
		return true
	}
	b.delegated = size*allowedBacklog(size) > b.own
	b.watched = !b.delegated && ample*size > b.own
	// Go's heap doubles between collections, and the process may again be as large as it has ever been.
	b.mayFork = memory.Spare >= ample*size || memory.Spare >= max(2*size, kernel.LargestResident())
	if b.largest = 0; !b.delegated {
		return true
	}
	b.largest = size + (memory.Spare-size)/2
	return memory.Spare > minSpare && (k.tracked || b.mayFork) && d.agentListens()
}

func (d *logLayer) agentListens() bool {
	fd := d.dialAgent()
	kernel.Close(fd)
	return fd >= 0
}

// dialAgent never waits. It fails if there is no agent, or if that one has fallen far behind.
func (d *logLayer) dialAgent() int64 {
	const local, seqPacket = kernel.FamilyUnix, kernel.SockPackets
	if !d.budget.mayAsk {
		return -kernel.EPERM
	}
	var path kernel.Text
	path.Add("/proc/thread-self/fd/") // the folder's own path may be too long for an address
	path.AddDecimal(uint64(d.folder))
	path.Add("/" + abi.AllocatorFile)
	address := [110]byte{0: local}
	copy(address[2:], path.Bytes())
	fd := kernel.Call3(kernel.SysSocket, local, seqPacket|kernel.OCloexec|kernel.ONonblock, 0)
	if fd < 0 {
		return fd
	}
	if result := kernel.Call3(kernel.SysConnect, uintptr(fd), kernel.Addr(&address), uintptr(len(address))); result < 0 {
		kernel.Close(fd)
		return result
	}
	return fd
}

// askAgent sends an Allocation for a file, and reports whether it was granted within a timeout in ms.
// It stops waiting once abandoned is not 0.
func (d *logLayer) askAgent(file int64, a *abi.Allocation, timeout int64, abandoned *uint64) bool {
	const rights, controlLength = 1, 20
	fd := d.dialAgent()
	if fd < 0 {
		return false
	}
	control := [6]int32{controlLength, 0, kernel.SolSocket, rights, int32(file)}
	body := kernel.BytesOf(a)
	// The kernel is given addresses on this stack, which never moves.
	vector := kernel.Iovec{Base: kernel.Base(body), Len: uintptr(len(body))}
	message := kernel.Msghdr{Iov: kernel.Addr(&vector), IovLen: 1, Control: kernel.Addr(&control), ControlLen: uintptr(len(kernel.BytesOf(&control)))}
	sent := kernel.Call3(kernel.SysSendmsg, uintptr(fd), kernel.Addr(&message), kernel.MsgNoSignal) > 0
	const step = 10 // ms
	answered := false
	for ; sent && !answered && timeout > 0 && kernel.Load(abandoned) == 0; timeout -= step {
		answered = kernel.Poll(fd, kernel.PollIn, step) != 0
	}
	var reply [1]byte
	granted := answered && kernel.Read(fd, reply[:]) == 1
	kernel.Close(fd)
	return granted
}

// allocateStart has the agent allocate the first bytes of a file.
func (d *logLayer) allocateStart(file, size int64) bool {
	var a abi.Allocation
	a.Add(0, uint64(size))
	return d.askAgent(file, &a, agentTimeout, new(uint64))
}

// allocateRing asks for the blocks that come next, as far as the agent has released them. It does not wait for the answer.
func (d *logLayer) allocateRing() {
	l := &d.log
	from := max(l.allocated, kernel.Load(&ring().Allocated))
	a := abi.Allocation{Ring: min(l.allocated+ringLead, l.head+l.free())}
	for at := from; at < a.Ring; at += abi.RingBlock {
		a.Add(abi.RingHeader+at%l.size, abi.RingBlock)
	}
	if a.Count > 0 {
		d.askAgent(l.fd, &a, 0, new(uint64))
	}
}

func (l *log) setAllowance(memory kernel.Budget) {
	l.allowance = uint64(max(memory.Limit/ownShare, 2*abi.RingBlock))
}

func (l *log) limited() bool { return l.allowance < l.usual() }

// mayTakeBlock reports whether the next block of the ring can be used, and counts it if it will be
// charged to the process. It asks the agent for more in good time, and does not wait for the answer.
func (l *log) mayTakeBlock(d *driver) bool {
	allocated := kernel.Load(&ring().Allocated)
	if l.limited() && allocated < l.allocated+ringLead*3/4 {
		d.allocateRing()
	}
	if l.allocated < allocated {
		return true
	}
	released := kernel.Load(&ring().Tail) &^ (abi.RingBlock - 1)
	l.own = min(l.own, l.ownEnd-min(l.ownEnd, released))
	if l.own+abi.RingBlock > l.allowance {
		return false
	}
	l.own, l.ownEnd = l.own+abi.RingBlock, l.allocated+abi.RingBlock
	return true
}

// allocate sees to the pages of the mirror that some runs will be written to. A few are not worth the
// wait, since the last rounds must be short, and most of their pages are in the mirror already.
func (c *copier) allocate(d *driver, extent int, runs []kernel.Found) bool {
	const few = 64 * abi.PageSize
	if !d.budget.delegated {
		return true
	}
	var a abi.Allocation
	var size int64
	for _, run := range runs {
		a.Add(uint64(c.extents.Mirrored(extent, run.Start)), run.End-run.Start)
		size += int64(run.End - run.Start)
	}
	if size <= few && c.own+size <= d.budget.own/4 {
		c.own += size
		return true
	}
	return d.askAgent(c.mirror, &a, agentTimeout, &c.abandoned)
}

// watchGrowth gives up a copy that is charged to the process, if that has grown far beyond its budget.
func (d *logLayer) watchGrowth() {
	const every = 2000 // µs
	k, b := &d.checkpoints, &d.budget
	if !b.watched || d.clock.mono-k.sizedAt < every {
		return
	}
	if k.sizedAt = d.clock.mono; d.resident() > 2*b.own {
		d.abandonCopier()
	}
}

// watchWriter kills a fork's child if the process has grown so far that the child's pages could take it over its limit.
func (d *logLayer) watchWriter() {
	if k := &d.checkpoints; k.writer != 0 && d.budget.largest != 0 && d.resident() > d.budget.largest {
		kernel.Call3(kernel.SysKill, uintptr(k.writer), kernel.SigKill, 0)
	}
}
