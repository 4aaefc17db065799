package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// C code makes its own system calls. So the driver goes round the process's descriptors, a few at a poll, and looks
// for files and sockets that Go code has never used. One that it finds in two rounds is taken to be C's. Briefer ones
// are reported by the wrappers that the service is linked with.
type descriptorScan struct {
	next     int32
	lookedAt int64 // by the monotonic clock
	// suspects has the inodes of the last round and of this one.
	suspects [2][32]uint64
	count    int
}

const (
	scanStep   = 32     // descriptors that are examined at a poll
	scanPeriod = 15_000 // µs from one step to the next, at least
)

// beginDescriptorScan excuses the descriptors that the process has inherited, and those of the runtime.
func (d *fileLayer) beginDescriptorScan() {
	const getDescriptorFlags = 1
	for fd := range int64(2 * scanStep) {
		if kernel.Call3(kernel.SysFcntl, uintptr(fd), getDescriptorFlags, 0) >= 0 {
			d.opened(fd)
		}
	}
}

func (d *fileLayer) continueDescriptorScan() {
	c := &d.descriptorScan
	if !d.setup.HasC || !d.begun || ring().InC == abi.UnseenFiles|abi.UnseenSockets || d.clock.mono-c.lookedAt < scanPeriod {
		return
	}
	c.lookedAt = d.clock.mono
	// Linux gives out the lowest number that is free, so some of C's are no further than this.
	end := min(d.highest+scanStep, maxFiles)
	for examined := 0; examined < scanStep && c.next < end; c.next++ {
		if f := &d.files[c.next]; !f.open && !f.own {
			examined++
			d.examine(c.next)
		}
	}
	if c.next >= end {
		*c = descriptorScan{lookedAt: c.lookedAt, suspects: [2][32]uint64{c.suspects[1]}}
	}
}

func (d *fileLayer) examine(fd int32) {
	c := &d.descriptorScan
	kind, inode := unseenKind(fd)
	if kind&^ring().InC == 0 {
		return
	}
	if c.count < len(c.suspects[1]) {
		c.suspects[1][c.count] = inode
		c.count++
	}
	for _, earlier := range &c.suspects[0] {
		if earlier == inode {
			d.noteUnseen(kind)
		}
	}
}

func (d *fileLayer) noteUnseen(kinds abi.Unseen) {
	news := kinds &^ ring().InC
	if news != 0 {
		ring().InC |= news
	}
	if news&abi.UnseenSockets != 0 {
		d.fallback.cause.Add("; that code has network connections")
		d.checkpoints.due = 0 // so the next question begins a segment with this cause
	}
}

// unseenKind says whether a descriptor is of a regular file or of an internet socket. One that asks a name server is neither.
func unseenKind(fd int32) (kind abi.Unseen, inode uint64) {
	const dns = 53
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) != 0 {
		return 0, 0
	}
	if stat.Mode&kernel.ModeFormat == kernel.ModeRegular {
		return abi.UnseenFiles, stat.Inode
	}
	if own, peer := localAddress(fd), peerAddress(fd); own.internet() && peer.port() != dns {
		return abi.UnseenSockets, stat.Inode
	}
	return 0, 0
}
