package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A process that finds no page in its host folder begins in a hole, with a private page and a private
// ring header in place of the real ones, and with the claim of an unrecorded process. Once an agent has seen that
// claim, the process makes its ring, whose first record is the Hole that a checkpoint ends.
type early struct {
	began   bool // the process began in this way
	waiting bool // and has no ring yet
	failed  bool // and never will

	keys   [2]abi.ClaimKey
	checks int64 // the last answer of claim.checks
	seen   int   // how often that has changed
}

// awaitHost is openPage, but waits a little if an agent is likely to be on its way. A host that is new, or
// that left the roster as it shut down, is not awaited by any seal until its agent has joined; so windows
// would be sealed without a service that ran sooner.
func (d *driver) awaitHost() (page int64) {
	const patience, poll = 10_000_000, 20_000 // in µs
	page = d.openPage()
	if page != -kernel.ENOENT || !d.expectsAgent() {
		return page
	}
	for waited := 0; page == -kernel.ENOENT && waited < patience; waited += poll {
		kernel.Sleep(poll)
		page = d.openPage()
	}
	return page
}

// expectsAgent reports whether the machine has just started, or an agent has begun on the folder.
func (d *driver) expectsAgent() bool {
	const clockBoot, booting = 7, 300e9 // ns
	var started, listeners kernel.Text
	started.Add(abi.IncarnationFile)
	listeners.Add("listeners") // a stand-in makes this before it starts the agent
	if kernel.Now(0, clockBoot) < booting || started.Exists(d.folder) || listeners.Exists(d.folder) {
		return true
	}
	var c claim
	c.open()
	running := c.checks(d.path.keys(d.folder)) != 0 // its folder has been deleted
	kernel.Close(c.fd)
	return running
}

// mapStandIns maps the private page and ring header. With no ports, the process sends no tags.
func (d *driver) mapStandIns() bool {
	if !d.log.chooseID() || !kernel.MapZeros(hostAt, abi.HostSize) || !kernel.MapZeros(ringAt, abi.RingHeader) {
		return false
	}
	h := host()
	h.Epoch, h.OutgrowAfter, h.Successors = 60_000_000, 3_000_000, d.path.keys(-1)[1] // the first two as by default
	d.log.size = 0
	d.log.label(ring(), &d.setup)
	copy(ring().Binary[:], d.binary.Bytes())
	return true
}

// beginEarly is begin for a process with no ring.
func (d *driver) beginEarly() {
	complain("not yet recording to ", &d.setup, "no agent has run there; recording begins when one does")
	e := &d.early
	e.began, e.keys = true, d.path.keys(d.folder)
	d.alive.takeUnrecorded(e.keys, d.log.process)
	noteElsewhere(e.keys[1])
	d.storeAncestry(d.log.process + 1) // no ring will have that tag, so each such descendant is a hole
	d.clock.read()
	d.begun, d.born, d.checkpoints.taken = true, d.clock.mono, true
	d.loseFromStart()
	d.log.seq = 1 // the Start is lost too
	d.clock.startSlice()
}

// loseFromStart notes in the ring's header that every event so far is lost.
func (d *driver) loseFromStart() {
	var cause kernel.Text
	cause.Add("it began before its host's agent")
	next := d.log.seq
	d.log.lost, d.log.seq = false, 0
	d.lose(&cause)
	d.log.seq = next
}

// findAgent looks for an agent now and then, and reports whether the process has a ring at last.
func (d *driver) findAgent() bool {
	const every, never = 100_000, 3600_000_000 // µs
	e, k := &d.early, &d.checkpoints
	if d.clock.fleet() < k.retry {
		return false
	}
	if k.retry = d.clock.fleet() + every; e.failed {
		k.retry += never
		return false
	}
	page := d.openPage()
	if keys := d.path.keys(d.folder); keys != e.keys { // the agent may know the folder by another path
		d.alive.take(keys, d.log.process)
		if old := e.keys[0]; old != keys[1] {
			d.alive.unlock(old.Start()+abi.ClaimTag(d.log.process), 1)
		}
		e.keys, e.checks, e.seen = keys, 0, 0
	}
	// An agent locks as it opens the folder, and the check that it ends next may have begun before the claim.
	if checks := d.alive.checks(e.keys); checks != e.checks && checks != 0 {
		e.checks, e.seen = checks, e.seen+1
	}
	if page < 0 || e.seen < 3 {
		kernel.Close(page)
		return false
	}
	if why := d.attach(page); why != "" {
		complain("not recording to ", &d.setup, why)
		e.failed = true
		d.mapStandIns()
		d.loseFromStart()
		return false
	}
	return true
}

// attach begins the ring, and returns why it could not, or "".
func (d *driver) attach(page int64) (why string) {
	if why := d.mapHost(page); why != "" {
		return why
	}
	if !d.createRing() {
		return "no ring can be made there"
	}
	copy(ring().Binary[:], d.binary.Bytes())
	if !d.log.publish(d.folder) {
		return "its ring could not be given its name"
	}
	d.clock.read()
	d.loseFromStart()
	d.alive.take(host().Claims, d.log.process)
	d.alive.releaseUnrecorded(d.early.keys, d.log.process)
	note := noteName(d.early.keys[1])
	note.Remove(0)
	d.storeAncestry(d.log.process)
	d.early.waiting, d.checkpoints.retry = false, 0
	d.awaitPlans()
	d.listOpenSockets()
	return ""
}

// releaseUnrecorded undoes takeUnrecorded.
func (c *claim) releaseUnrecorded(keys [2]abi.ClaimKey, process uint64) {
	tag := abi.ClaimTag(process)
	for _, key := range keys {
		c.unlock(key.Start()+tag, 1)
	}
	c.unlock(abi.StartLock(tag), 1<<31)
}

func (c *claim) unlock(start, length int64) {
	const unlocked = 2
	lock := kernel.ReadLock{Type: unlocked, Start: start, Length: length}
	kernel.Call3(kernel.SysFcntl, uintptr(c.fd), kernel.FOpenSetLock, kernel.Addr(&lock))
}

// listOpenSockets invites tags to the addresses at which the process already receives.
func (d *driver) listOpenSockets() {
	for i := range int32(d.sockets.count) {
		switch s := socketAt(i + 1); {
		case s.copied: // another process may use it
		case s.kind == listener:
			d.list(s, true)
		case s.kind == datagram && s.target.size == 0:
			d.list(s, true)
			d.expectTags(s)
		}
	}
}
