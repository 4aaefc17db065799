package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// An unrecorded process may be unable to leave any note, and may end before the agent is back. If it sends
// to a recorded process, that one leaves the note for it.

// unseen is what a recorded process needs to look for such a peer.
type unseen struct {
	keys      [2]abi.ClaimKey // those that an unrecorded process claims for this host folder
	lookAfter int64           // by the monotonic clock
}

// unseenEvery is the time between looks, in µs. A process takes longer than this from its claim to its first message.
const unseenEvery = 1000

// mustLookForUnseenPeer reports whether a look is due at a monotonic time, and no agent is running. It may be called without the lock.
func (d *logLayer) mustLookForUnseenPeer(now int64) bool {
	u := &d.unseen
	if !d.begun || d.early.waiting || now < u.lookAfter {
		return false
	}
	if d.alive.checks(u.keys) == 0 {
		return true
	}
	u.lookAfter = now + unseenEvery
	return false
}

// noteUnseenPeer is called for each read that has no tag.
func (d *logLayer) noteUnseenPeer() {
	u := &d.unseen
	if !d.mustLookForUnseenPeer(d.clock.mono) {
		return
	}
	u.lookAfter = d.clock.mono + unseenEvery
	tag := int64(-1)
	for _, key := range u.keys {
		tag = max(tag, d.alive.find(key.Unmarked(), 0, abi.ClaimTags))
	}
	if tag < 0 && host().Successors != 0 {
		const depth = 8
		tag = d.findSuccessor(0, abi.ClaimTags, depth)
	}
	if tag >= 0 {
		d.noteOther(tag, d.alive.search(abi.PidLock(tag), 1).Length)
	}
}

// findSuccessor returns the tag, from first up to end, of an ended process whose descendant has a claim, or -1.
func (d *logLayer) findSuccessor(first, end int64, depth int) int64 {
	tag := d.alive.find(host().Successors, first, end)
	switch {
	case tag < 0 || tag != abi.ClaimTag(d.log.process) && d.alive.find(host().Claims[1], tag, tag+1) < 0:
		return tag
	case depth == 0:
		return -1
	}
	return max(d.findSuccessor(first, tag, depth-1), d.findSuccessor(tag+1, end, depth-1))
}

// find returns a tag, from first up to end, that another process has claimed under a key, or -1.
func (c *claim) find(key abi.ClaimKey, first, end int64) int64 {
	if first < end {
		if lock := c.search(key.Start()+first, end-first); lock.Length == 1 {
			return lock.Start - key.Start()
		}
	}
	return -1
}

// search returns one of the locks that others hold on a range, or the zero value.
func (c *claim) search(start, length int64) kernel.ReadLock {
	const getLock, write, unlocked = 36, 1, 2
	lock := kernel.ReadLock{Type: write, Start: start, Length: length}
	if kernel.Call3(kernel.SysFcntl, uintptr(c.fd), getLock, kernel.Addr(&lock)) != 0 || lock.Type == unlocked {
		return kernel.ReadLock{}
	}
	return lock
}

// noteOther is noteUnrecorded for another process.
func (d *logLayer) noteOther(tag, pid int64) {
	fd := kernel.Open(d.folder, abi.UnrecordedFile, kernel.OWriteOnly)
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) == 0 && stat.Links == 1 && stat.Size == 0 &&
		(stat.Mode == kernel.ModeRegular|0o622 || stat.Mode == kernel.ModeRegular|0o1620 && d.isOwnUsersOrphan(tag, pid)) {
		kernel.Call3(kernel.SysFtruncate, uintptr(fd), uintptr(min(uint64(max(pid, 1)), kernel.Limit(kernel.LimitFileSize))), 0)
	}
	kernel.Close(fd)
}

// isOwnUsersOrphan checks a claim where only some users may make a hole, since anyone can take a lock. This
// process knows only that its own user may. Root does not count, since a stranger's setuid program looks like its.
func (d *logLayer) isOwnUsersOrphan(tag, pid int64) bool {
	var path kernel.Text
	var stat kernel.Stat
	path.Add("/proc/")
	path.AddDecimal(uint64(pid))
	if kernel.User() == 0 || kernel.Call3(kernel.SysStat, path.C(), kernel.Addr(&stat), 0) != 0 || stat.User != kernel.User() {
		return false
	}
	label, ok := abi.ParseLabel(kernel.LimitOf(pid, kernel.LimitResident), uint64(pid))
	switch {
	case !ok || label.Tag() != tag:
		return false
	case label.Under(d.unseen.keys[0]) || label.Under(d.unseen.keys[1]):
		return true
	}
	return host().Successors != 0 && label.Under(host().Successors) && d.alive.search(host().Claims[1].Start()+tag, 1) == kernel.ReadLock{}
}
