package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A host folder has no page until its host has enrolled. A process that finds none does not wait. It begins in a hole,
// with a private page and ring header, and with the claims of an unrecorded process. Once an agent has seen those,
// the process makes its ring, whose first record is the Hole that a checkpoint ends.
type early struct {
	waiting bool // the process began in this way, and has no ring yet
	failed  bool // and never will

	keys   [2]abi.ClaimKey
	checks int64 // the last answer of claim.checks
	seen   int   // how often that has changed
}

// seenAfter is how many values of claim.checks show that an agent has seen a claim. It locks as it opens the folder,
// and the check that it ends next may have begun before the claim was taken.
const seenAfter = 3

// mapPrivatePages maps the private page and ring header. With no ports, the process sends no tags.
func (d *logLayer) mapPrivatePages() bool {
	if !d.log.chooseID() || !kernel.MapZeros(hostAt, abi.HostSize) || !kernel.MapZeros(ringAt, abi.RingHeader) {
		return false
	}
	host().Epoch, host().OutgrowAfter = 60_000_000, 3_000_000 // the defaults
	d.log.size, d.log.burst = 0, 0
	d.log.label(ring(), &d.setup)
	return true
}

// claimEarly takes the claims of an unrecorded process.
func (d *logLayer) claimEarly() {
	warn("not recording to ", &d.setup, "its host has not enrolled; recording begins when its agent is ready")
	e := &d.early
	e.keys = d.path.keys(d.folder)
	d.alive.take(e.keys, d.log.process)
	storeInLimit(kernel.LimitLocks, abi.Ancestry(e.keys[0], d.log.process+1))
}

// beginEarly is begin for a process with no ring.
func (d *logLayer) beginEarly() {
	d.clock.read()
	d.begun, d.born, d.checkpoints.taken = true, d.clock.mono, true
	d.log.seq = 1 // the Start is lost too
	d.loseFromStart()
}

// loseFromStart notes in the ring's header that every event so far is lost.
func (d *logLayer) loseFromStart() {
	var cause kernel.Text
	cause.Add("it began before its host had enrolled")
	next := d.log.seq
	d.log.lost, d.log.seq = false, 0
	d.lose(&cause)
	d.log.seq = next
}

// findAgent looks for an agent now and then, and reports whether the process has a ring at last.
func (d *netLayer) findAgent() bool {
	const every, never = 100_000, 3600_000_000 // µs
	e, k := &d.early, &d.checkpoints
	if d.clock.fleet() < k.retry {
		return false
	}
	k.retry = d.clock.fleet() + every
	if e.failed {
		k.retry += never
		return false
	}
	page := d.openPage()
	if keys := d.path.keys(d.folder); keys != e.keys { // the agent may know the folder by another path
		d.alive.take(keys, d.log.process)
		e.keys, e.checks, e.seen = keys, 0, 0
	}
	if checks := d.alive.checks(e.keys); checks != e.checks && checks != 0 {
		e.checks = checks
		e.seen++
	}
	if page < 0 || e.seen < seenAfter {
		kernel.Close(page)
		return false
	}
	if why := d.attach(page); why != "" {
		warn("not recording to ", &d.setup, why)
		e.failed = true
		d.mapPrivatePages()
		d.loseFromStart()
	}
	return !e.failed
}

// attach begins the ring, and returns why it could not, or "".
func (d *netLayer) attach(page int64) (why string) {
	if why := d.mapHost(page); why != "" {
		return why
	}
	if !d.createRing() {
		return "no ring can be made there"
	}
	copy(ring().Binary[:], d.binary.Bytes())
	d.takeStandingMode()
	d.openBudget()
	if !d.log.publish(d.folder) {
		return "its ring could not be given its name"
	}
	d.clock.read()
	d.loseFromStart()
	d.releaseClaims(d.alive.fd)
	d.claimRecorded()
	d.early.waiting, d.checkpoints.retry = false, 0
	d.listOpenSockets()
	return ""
}

// releaseClaims drops every lock of a descriptor, if that is still an eventfd.
func (d *logLayer) releaseClaims(fd int64) {
	const unlocked = 2
	var own, other kernel.Stat
	kernel.Call3(kernel.SysFstat, uintptr(d.alive.fd), kernel.Addr(&own), 0)
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&other), 0) == 0 && own.Dev == other.Dev && own.Inode == other.Inode {
		all := kernel.ReadLock{Type: unlocked}
		kernel.Call3(kernel.SysFcntl, uintptr(fd), kernel.FOpenSetLock, kernel.Addr(&all))
	}
}

// listOpenSockets invites tags to the addresses at which the process already receives, and to the connections that it has accepted.
// Their clients keep looking for an entry.
func (d *netLayer) listOpenSockets() {
	for i := range int32(d.sockets.count) {
		switch s := socketAt(i + 1); {
		case s.copied: // another process may use it
		case s.kind == listener:
			d.list(s, false)
		case s.kind == datagram && s.target.size == 0:
			d.list(s, false)
			d.expectTags(s)
		}
	}
	for i := range int32(d.sockets.count) { // the channel is open by now
		if s := socketAt(i + 1); s.kind == stream && s.connected && !s.dialled && !s.miscounted && s.flow == 0 && s.target.internet() {
			d.meet(s)
		}
	}
}

// awaitSighting is called before the exit of a process with no ring, which a running agent may not have seen yet.
func (d *logLayer) awaitSighting() {
	if e := &d.early; e.waiting && e.seen < seenAfter {
		awaitCheck(e.keys, abi.CheckTimeout)
	}
}
