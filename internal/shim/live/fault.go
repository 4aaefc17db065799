package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// faults is what the process knows of its host's plan. A fault that fires answers the question
// in hand, so its whole effect on the process is in the log, and a replay needs no plan.
type faults struct {
	faultmatch.Judge
	version uint64
	plan    abi.Plan
	earlier faultmatch.Counts // as the last process of this name left them
	cleared uint64            // the first event after the latest clearing of a fault that had matched something
	crash   bool              // once the answer in hand is recorded
	note    [faultmatch.MaxNote]byte

	listed      uint64 // the digest of the rules that the log last gave as standing
	listedAfter int64  // how many checkpoints there had been then
	list        [faultmatch.MaxList]byte
}

// awaitPlans introduces the process to its judge. The bell wakes it if a plan comes as it sleeps.
func (d *netLayer) awaitPlans() {
	f := &d.faults
	ring().Headers = 1
	f.Born = d.clock.fleet()
	f.Self.Name, f.Self.Service = abi.NameOf(kernel.CString(d.setup.Name)), abi.NameOf(kernel.CString(d.setup.Service))
	f.Self.Cluster = host().Clusters[host().Cluster%abi.MaxClusters]
	if bell := d.keep(kernel.Open(d.folder, "bell", kernel.ONonblock)); bell >= 0 {
		d.poller.add(bell, kernel.EpollEvent{Events: kernel.PollIn | kernel.EpollEdge, Source: fromAgent})
	}
	d.loadCounts()
}

func (d *netLayer) loadCounts() {
	if fd := d.openCounts(0); fd >= 0 {
		if kernel.Own(fd) {
			kernel.Read(fd, kernel.BytesOf(&d.faults.earlier))
		}
		kernel.Close(fd)
	}
}

func (d *netLayer) openCounts(flags uintptr) int64 {
	var name kernel.Text
	name.Add("counts/")
	name.AddHex(uint64(kernel.CRC(0, d.faults.Self.Name.Text())), 8)
	return name.Open(d.folder, flags)
}

// saveCounts is called before the process has the answer that was counted, so that a fault which it has
// felt cannot fire in its next life. Once the nth match is past, there is nothing more to save.
func (d *netLayer) saveCounts() {
	counts := d.faults.Counts()
	d.faults.Counted = false
	if fd := d.openCounts(kernel.OWriteOnly | kernel.OCreate); fd >= 0 {
		kernel.WriteAll(fd, kernel.BytesOf(&counts))
		kernel.Close(fd)
	}
}

// applyPlan takes up a new plan, and serves a pause.
func (d *netLayer) applyPlan() {
	const recheck = 20_000 // µs between looks at whether a pause has been cleared
	for f := &d.faults; ; d.clock.read() {
		if host().Plan.Version != f.version {
			d.loadPlan()
		}
		if f.Idle() || f.PausedUntil() <= d.clock.fleet() {
			return
		}
		kernel.Sleep(min(recheck, f.PausedUntil()-d.clock.fleet()))
	}
}

func (d *netLayer) loadPlan() {
	f, page := &d.faults, &host().Plan
	version := kernel.Load(&page.Version)
	if version%2 != 0 || !d.begun {
		return
	}
	f.plan.Count = uint64(copy(f.plan.Rules[:], page.Rules[:min(page.Count, abi.MaxRules)]))
	if kernel.Load(&page.Version) != version {
		return
	}
	f.version = version
	if f.Clears(f.plan.Rules[:f.plan.Count], d.clock.fleet()) {
		d.releaseHolds()
	}
	f.Load(f.plan.Rules[:f.plan.Count])
	f.Bind(&f.earlier)
	// A partition may have been cleared.
	for _, number := range d.sockets.held[:d.sockets.heldSize] {
		socketAt(number).heldTil = 0
	}
}

// releaseHolds ends the delays and slow syncs that are under way. Package rpc holds messages itself, and learns of this by OpCleared.
func (d *netLayer) releaseHolds() {
	d.faults.cleared = d.log.seq
	for _, number := range d.sockets.held[:d.sockets.heldSize] {
		s := socketAt(number)
		s.judged = min(s.judged, 1)
	}
	for n := range d.workers.count {
		if state := &d.workers.state[n]; state.notBefore != 0 {
			state.notBefore, d.workers.rung = 1, true
		}
	}
}

// fire makes a fault the answer.
func (d *netLayer) fire(x *exchange, rule *abi.Rule, result int64, ends bool, method []byte) {
	x.record.Kind, x.record.Result = abi.Fault, result
	x.note = spanOf(faultmatch.Note(d.faults.note[:], rule, ends, method))
	d.faults.crash = rule.Kind == abi.Crash
}

// faultWait answers a look for input with a crash, a pause, a step of the clock, the failure of a fault or the list of those that stand, if one is due.
func (d *netLayer) faultWait(x *exchange) bool {
	if d.faults.Idle() && d.faults.listed == 0 || d.poller.count > 0 {
		return false
	}
	if note := d.faults.Failure(d.faults.note[:]); note != nil {
		x.record.Kind, x.note = abi.Fault, spanOf(note)
		return true
	}
	rule, ends := d.faults.Notice(d.clock.fleet())
	if rule != nil {
		d.fire(x, rule, 0, ends, nil)
		d.clock.step = d.faults.Step()
		return true
	}
	if !d.owesList() {
		return false
	}
	f, now := &d.faults, d.clock.fleet()
	f.listed, f.listedAfter = f.Standing(now), ring().Checkpoints
	x.record.Kind, x.note = abi.Fault, spanOf(f.List(f.list[:], now))
	x.record.Flags |= abi.Standing
	return true
}

// owesList reports whether the latest segment lacks the list of the faults that now stand. Only one that can be rerun needs it.
func (d *netLayer) owesList() bool {
	f := &d.faults
	standing := f.Standing(d.clock.fleet())
	isOwed := standing != f.listed || standing != 0 && f.listedAfter != ring().Checkpoints
	return isOwed && !d.log.messages && !d.log.lost
}

// partyOf names the sender of a hello. With no hello, it is outside.
func partyOf(h *tag.Hello) faultmatch.Party {
	if h.Process == 0 {
		return faultmatch.Party{Name: abi.NameOf(faultmatch.Outside)}
	}
	return faultmatch.Party{Name: h.Name, Service: h.Service, Cluster: host().Clusters[h.Cluster%abi.MaxClusters]}
}

// peerOf names the other end of a connection, whose socket s may have closed.
func (d *netLayer) peerOf(conn uint64, s *socket) faultmatch.Party {
	if s != nil {
		sender := s.sender()
		return partyOf(&sender)
	}
	// What a closed socket knew lasts until its place is taken.
	var peer faultmatch.Party
	for i := 1; i <= d.sockets.count; i++ {
		if closed := socketAt(int32(i)); closed.conn == conn {
			peer = partyOf(&closed.peer)
		}
	}
	return peer
}

// faultDelivery applies the plan to an RPC message, whose socket s may have closed.
func (d *netLayer) faultDelivery(x *exchange, s *socket, from *faultmatch.Party) {
	r, now := &x.record, d.clock.fleet()
	if rule := d.faults.Arrival(now, faultmatch.FormOf(r, false), from, x.call.Method()); rule != nil {
		d.fire(x, rule, faultmatch.Verdict(rule, now), false, x.call.Method())
		r.Offset = faultmatch.Left(rule, now)
		if rule.Kind == abi.Reset && s != nil {
			d.reset(s)
		}
	}
}

// faultRead applies the plan to what a read would take, and reports whether it has answered.
func (d *netLayer) faultRead(x *exchange, s *socket) bool {
	r, now := &x.record, d.clock.fleet()
	if d.readDelayed(x, s) {
		return true
	}
	if s.judged != 0 {
		if now >= s.judged || s.polled && !s.watched() && !s.loop.mayMute() {
			s.judged = 0
			return false
		}
		r.Result = -kernel.EAGAIN
		d.holdUntil(s, s.judged)
		return true
	}
	if d.faults.Idle() || s.copies > 0 || s.batch.left > 0 || flagsOf(x)&kernel.MsgPeek != 0 {
		return false
	}
	hello, arrived, next := d.nextArrival(s)
	if next == nothingYet && s.readable() { // an end, an error, or bytes that have only just come
		if hello, arrived, next = d.nextArrival(s); next == nothingYet {
			return false
		}
	}
	if next != newWrite {
		s.batch.dropBursts()
		return next != restOfWrite && d.answerEmpty(x, s, next)
	}
	from, form := partyOf(&hello), faultmatch.FormOf(r, s.kind == datagram)
	if s.kind == stream && hello.Process == 0 {
		if d.holdsForHello(x, s, form) {
			return true
		}
		arrived = s.beginBatch(arrived)
	}
	if hello.Process != 0 && hello.Name.Size == 0 {
		sender := d.nameSender(hello.Process, form, nil)
		from.Name, from.Service = sender.Name, sender.Service
	}
	rule := d.faults.Arrival(now, form, &from, nil)
	if rule == nil {
		return false
	}
	if !s.watched() && !s.loop.mayMute() && rule.Kind != abi.Crash {
		d.faults.Fail(rule.ID)
		ring().Spared = rule.ID
		return false
	}
	d.fire(x, rule, -kernel.EAGAIN, false, nil)
	s.describe(r)
	r.Peer = hello.Process

	wake := now
	switch {
	case rule.Kind == abi.Delay:
		// The fleet's time may gain a thousandth, in steps of up to 110 µs, and a delay may not fall short.
		hold := faultmatch.Hold(rule, arrived)
		if due := arrived + hold + hold/900 + 120; !d.setAside(s, due) {
			s.judged, wake = due, due
		}
	case rule.Kind == abi.Duplicate:
		s.copies, s.copiesFrom = 2, hello.Process
	case rule.Kind == abi.Pause:
		s.judged = now
	case rule.Kind == abi.Crash:
	case s.kind == datagram:
		s.discard(d.peekDatagram(s).tag)
	case rule.Kind == abi.Partition:
		wake = rule.Until
		s.batch.clear() // each read is judged again
	default:
		d.reset(s)
		r.Result = -kernel.ECONNRESET
	}
	d.holdUntil(s, wake)
	return true
}

// answerEmpty fails a read that had nothing to take when it was judged, since it would take what has come
// meanwhile. That has a Wakeup of its own. It reports false of a call that does not wait for the poller.
func (d *netLayer) answerEmpty(x *exchange, s *socket, next upcoming) bool {
	if s.kind != stream && s.kind != datagram || s.wasReset || x.shape.Room == 0 ||
		flagsOf(x)&(kernel.MsgErrorQueue|kernel.MsgOutOfBand) != 0 || d.mayWait(x) {
		return false
	}
	if s.kind == datagram && s.flow != 0 && next == nothingYet {
		d.noteDrained(s)
	}
	x.record.Result = -kernel.EAGAIN
	return true
}

// An upcoming is what a read would begin with.
type upcoming uint8

const (
	nothingYet upcoming = iota
	onItsWay            // over one of the stand-in's links
	restOfWrite
	newWrite
)

// nextArrival describes the write that a read would begin to take, if there is one. A delay counts
// from when it came, so that those behind a delayed write are as late as it, and no later.
func (d *netLayer) nextArrival(s *socket) (from tag.Hello, at int64, next upcoming) {
	var a *arrival
	switch {
	case s.kind == datagram:
		p, held := d.heldDatagram(s)
		switch {
		case !p.present:
			return from, 0, nothingYet
		case held:
			return from, 0, onItsWay
		case p.tag != 0:
			a = &theFlows().arrivals[p.tag]
			from = theFlows().helloOf(&a.from)
		}
	case s.kind != stream || s.queued() == 0:
		return from, 0, nothingYet
	case d.heldStream(s):
		return from, 0, onItsWay
	default:
		if s.flow != 0 {
			a, _ = d.findWrite(s)
		}
		if a != nil && a.Offset != s.received {
			return from, 0, restOfWrite
		}
		if s.tagged || a != nil || s.unproven() {
			from = s.sender()
		}
	}
	if at = d.clock.fleet(); a != nil {
		sent := a.Time + host().Links[from.Cluster%abi.MaxClusters].Delay
		if from.Host != host().ID { // its tag has crossed the same link
			sent = max(sent, a.came)
		}
		at = min(at, sent)
	}
	return from, at, newWrite
}

// reset ends a stream at both ends, and loses whatever was on its way.
func (d *netLayer) reset(s *socket) {
	const both = 2
	d.announceEnd(s)
	if s.family == kernel.FamilyUnix {
		kernel.Call3(kernel.SysShutdown, uintptr(s.fd), both, 0)
	} else {
		s.disconnect()
	}
	s.wasReset, s.hungUp, s.readErr, s.writeErr = true, true, -kernel.ECONNRESET, -kernel.ECONNRESET
	d.holdUntil(s, d.clock.fleet())
}

// keepCopy makes the staged read leave a duplicated datagram in the kernel, to be read again.
func (d *netLayer) keepCopy(x *exchange, s *socket) {
	if s.copies == 0 {
		return
	}
	st := &d.stage
	switch s.copies--; {
	case s.copies == 0:
	case x.call.Op == kernel.SysRecvmsg:
		st.Args[2] |= kernel.MsgPeek
	case x.call.Op == kernel.SysRecvfrom:
		st.Args[3] |= kernel.MsgPeek
	case x.call.Op == kernel.SysRead:
		st.Nr, st.Args[3], st.Args[4], st.Args[5] = kernel.SysRecvfrom, kernel.MsgPeek, 0, 0
	}
}

// faultDisk applies the plan to a call about a file, and reports whether it has answered.
func (d *netLayer) faultDisk(x *exchange) bool {
	call := abi.NameOf(faultmatch.DiskCall(x.call.Op))
	if call.Size == 0 || d.isOutput(x) || string(call.Text()) != "sync" && d.mannerOf(x.record.FD) > synchronous {
		return false
	}
	rule := d.faults.Disk(d.clock.fleet(), x.call.Op)
	switch {
	case rule == nil:
	case rule.By == 0:
		d.fire(x, rule, -rule.Errno, false, call.Text())
	case d.offload(x):
		// A slow sync is a job like any other. The fault is the answer that ends it.
		d.workers.state[x.record.Result].notBefore = d.clock.mono + faultmatch.Hold(rule, d.clock.fleet())
		workerAt(x.record.Result).slowed = *rule
	default:
		slowed := *rule // a new plan may move it
		d.sleepUnlessCleared(faultmatch.Hold(rule, d.clock.fleet()))
		d.run(x)
		d.fire(x, &slowed, x.record.Result, false, call.Text())
	}
	return rule != nil
}

func (d *netLayer) sleepUnlessCleared(micros int64) {
	const recheck = 20_000 // µs
	for end, cleared := d.clock.mono+micros, d.faults.cleared; d.clock.mono < end && d.faults.cleared == cleared; d.applyPlan() {
		kernel.Sleep(min(recheck, end-d.clock.mono))
		d.clock.read()
	}
}

// faultCollect answers the second asking of job n with the fault that slowed it, if one did.
func (d *netLayer) faultCollect(x *exchange, n int64) {
	if state := &d.workers.state[n]; state.notBefore != 0 {
		call := abi.NameOf(faultmatch.DiskCall(x.call.Op))
		d.fire(x, &workerAt(n).slowed, x.record.Result, false, call.Text())
		state.notBefore = 0
	}
}
