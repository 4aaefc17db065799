package simkernel

import (
	"cmp"

	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file makes the events of a process that has left its log. It decides when each question is answered, and answers.go
// with what.
//
// Simulated time does not depend on this machine: a process goes at the pace, and has the stalls, that its recording shows for
// that time. Where that may not be true of the rerun, it is listed as an approximation.

// dueFor is when a process that has left its log gets the answer to q, or meets a fate.
func (p *process) dueFor(q *Question) int64 {
	soonest := p.last.Time + p.pace
	slice, inAssembly := p.slowSlice(q)
	// An outside client's next turn must not come before the goroutine that answers its last one has run.
	if q.Op == abi.OpWait || q.Op == abi.OpPreempt && q.Checks >= p.Tempo.SliceChecks() || inAssembly || p.assemblyTime(q) > 0 {
		for _, s := range p.sockets {
			s.paused = false
		}
	}
	switch q.Op {
	case abi.OpPreempt: // the pace of the other events includes the poll's own time
		return p.last.Time + max(1, p.Tempo.Computing(q.Checks), cmp.Or(slice, p.assemblyTime(q)))
	case abi.OpWait:
	default:
		return soonest
	}
	p.noteMissedStall()
	due := p.deadline(q)
	if due > soonest {
		due = p.Tempo.Timeout(due)
	}
	due = min(due, p.nextNotice(), p.nextStretchDue(q))
	for _, j := range p.jobs {
		due = min(due, j.done)
	}
	for _, s := range p.sockets {
		due = min(due, s.nextWakeup())
	}
	if len(p.pendingFaults) > 0 {
		due = min(due, p.pendingFaults[0].Time)
	}
	return max(due, soonest)
}

// noteMissedStall lists a burst that is over while the recorded one was still held up.
func (p *process) noteMissedStall() {
	if until := p.Tempo.LastLongStep(p.burst); until-p.last.Time > lead && until != p.missedStall {
		p.missedStall = until
		p.approximateStall(until, "it missed a stall that it had in the recording, so a close race may go the other way whatever the change")
	}
}

// slowSlice is how long the slice lasts that q ends, if it is that of a goroutine in assembly. Otherwise it reports false.
func (p *process) slowSlice(q *Question) (int64, bool) {
	if q.Op == abi.OpPreempt && q.Sent != 0 {
		if lasts, ok := p.Tempo.SlowSlice(p.last.Time); ok {
			return lasts, true
		}
	}
	return 0, false
}

// deadline is when the wait that q asks for times out. It counts from the last time that the
// process was told.
func (p *process) deadline(q *Question) int64 {
	if timeout := int64(q.Args[0]); timeout >= 0 {
		return p.toldAt - p.offset + (timeout+999)/1000
	}
	return never
}

// readClocks answers the readings of the clock that the process is about to make. They are half of
// all events, and depend on nothing, so a few are sent unasked behind every answer.
func (p *process) readClocks() error {
	if !p.running || p.judge != nil {
		return nil
	}
	p.running = false
	limit := min(p.world.until+1, p.sliceBegan+baseline.SliceTime)
	if len(p.pendingFaults) > 0 {
		limit = min(limit, p.pendingFaults[0].Time)
	}
	if stall, ok := p.Tempo.NextStall(p.last.Time); ok {
		limit = min(limit, stall.From)
	}
	clocks := p.clocks[:0]
	for now := p.last.Time + p.pace; now < limit && len(clocks) < cap(clocks); now += p.pace {
		r := p.blank(now)
		r.Kind, r.Op, r.Seq = abi.Clock, abi.OpClock, p.seq+uint64(len(clocks))
		if p.Tempo.HeldUntil(p.burst, r.Seq) > now {
			break
		}
		clocks = append(clocks, r)
	}
	n, err := p.actor.Offer(clocks, p.Tempo.SliceChecks())
	if n > 0 {
		p.pass(&clocks[n-1])
		p.running = false
	}
	return err
}

// blank is the next event of a process that has left its log, with nothing but its place and times.
func (p *process) blank(now int64) abi.Record {
	return abi.Record{Seq: p.seq, Time: now, Mono: max(now+p.offset, p.last.Mono), Wall: p.last.Wall}
}

// simulateNext makes the next event of a process that has left its log.
func (p *process) simulateNext(now int64) error {
	q, err := p.actor.Question()
	if err != nil {
		return err
	}
	stall, ok := p.Tempo.NextStall(now - 1)
	if ok && stall.To == now && now-max(stall.From, p.last.Time) >= longWait || !waits(q) && p.Tempo.Stalled(p.last.Time, now) >= longWait {
		p.approximate("its host", "it stood still for 0.1 s or more just when it had in the recording, whatever the cause was")
	}
	if p.SilentFrom != 0 && p.SilentToTheEnd() && now > p.SilentFrom+longWait {
		p.approximate("its host", "it was taken to be idle after its last recorded event, though it may have been paused")
	}
	if waits(q) && q.Args[abi.SharedDraw] != 0 {
		p.approximate("random numbers", "goroutines that share a rand.Rand drew from it in the rerun's order, so one that the change did not touch may have got other numbers")
	}
	if _, inAssembly := p.slowSlice(q); inAssembly {
		p.approximate("its speed", "a goroutine that had been in assembly was taken to stay there, at the recorded pace, for as long as it did not block")
	}
	if err := p.takeStores(q); err != nil {
		return err
	}
	if p.endsRun(q, now) || p.endsAtMapping(q, now) {
		return nil
	}
	p.last.Time = now
	r := p.blank(now)

	if len(p.pendingFaults) > 0 && p.pendingFaults[0].Time <= now && faultMayFireAt(&p.pendingFaults[0], q) {
		fate := p.pendingFaults[0]
		p.pendingFaults = p.pendingFaults[1:]
		switch r.Kind, r.Result = fate.Kind, fate.Result; fate.Kind {
		case abi.Checkpoint:
			r.Data, r.Checks = p.table(), preemptedAfter(q)
			p.seq, p.last = r.Seq+1, r
			return p.actor.Checkpoint(&r)
		case abi.Exit:
			if p.QuietEnd && !p.crashed {
				p.approximate("its host", "it was killed at the last time at which it is known to have been alive; the kill may have come up to a second later")
			}
		case abi.Signal:
			r.Op, r.Checks = q.Op, preemptedAfter(q)
		case abi.Fault: // so that a rerun of this rerun knows what stood
			r.Op, r.Checks, r.Flags, r.Data = q.Op, preemptedAfter(q), abi.Standing, fate.Data
		}
		return p.happen(&r, nil, p.Tempo.SliceChecks())
	}

	r.Kind, r.Op, r.FD, r.Stream, r.Offset, r.Digest = abi.Syscall, q.Op, q.FD, q.Stream, q.Offset, q.Digest
	r.Flags = q.Flags & (abi.Collect | abi.Carrier | abi.Reply | abi.Once | abi.Opening | abi.AfterHead)
	if q.Op == abi.OpSend {
		r.Offset = 0 // the question's is its requester
	}
	var payload []byte
	next := p.nextFrame(q.FD)
	if !p.holdBack(q, &r) && !p.delayAgain(q, &r) && !p.holdForTrip(q, &r) && !p.fault(q, &r) {
		payload = p.answer(q, &r)
	}
	p.noteAdvanced(&r, next)
	p.noteContent(q, &r, payload)
	p.noteComputing(q, &r)
	p.doubtStandingFaults(&r)
	if p.world.Scope != nil {
		p.noteScoped(q, &r)
	}
	if r.Kind == abi.Deliver {
		delete(p.origins, p.placeOf(&r))
	}
	if baseline.IsWrite(r.Op) {
		r.Digest = 0
		if r.Kind != abi.Pending && r.Result > 0 {
			r.Digest = abi.Checksum(q.Input(0)[:r.Result])
		}
	}
	return p.happen(&r, payload, p.checksAfter(&r))
}

// faultMayFireAt reports whether a fate can come at a question.
func faultMayFireAt(fate *abi.Record, q *Question) bool {
	return (fate.Kind != abi.Signal && fate.Kind != abi.Fault || waits(q)) && (fate.Kind != abi.Checkpoint || q.Op != abi.OpPages)
}

// checksAfter is how many preemption checks the process may make after an event. Each question starts
// that count again, so a goroutine that asks often would otherwise keep the thread until it blocked.
func (p *process) checksAfter(r *abi.Record) uint64 {
	if !polls(r.Op) && r.Time >= p.sliceBegan+baseline.SliceTime {
		return 1
	}
	return p.Tempo.SliceChecks()
}

func waits(q *Question) bool { return polls(q.Op) }

func polls(op abi.Op) bool { return op == abi.OpWait || op == abi.OpPreempt }

func preemptedAfter(q *Question) uint64 {
	if q.Op == abi.OpPreempt {
		return q.Checks
	}
	return 0
}

// compose works out an answer; see answer.
func (p *process) compose(q *Question, r *abi.Record) []byte {
	d := p.descriptors[q.FD]
	if q.Op == abi.OpWait {
		p.collecting = nil // it waits only when no goroutine can run
	}
	switch q.Op {
	case abi.OpClock:
		r.Kind = abi.Clock
	case abi.OpTimer:
		r.Kind = abi.Timer
	case abi.OpWait, abi.OpPreempt:
		p.lookedAt = r.Time
		r.Kind, r.Data, r.Checks = abi.Poll, p.addStretches(p.wakeups(r.Time), q, r.Time), preemptedAfter(q)
		if q.Op == abi.OpWait {
			r.Offset = abi.Lateness(p.deadline(q), r.Time)
		}
	case abi.OpExit:
		r.Kind, r.Result = abi.Exit, int64(q.Args[0])
	case abi.OpSend, abi.OpDeliver:
		r.Kind, r.Data, r.Peer, r.Conn = abi.Send, q.Input(0), q.Peer, q.Conn
		if q.OnlyAsks() {
			r.Kind = abi.Syscall
		} else if q.Op == abi.OpDeliver {
			r.Kind = abi.Deliver
		}
		if s, ok := d.(*socket); ok {
			s.name(r)
		}
		p.describeHeader(q, r)
		if r.Kind == abi.Deliver && r.Flags&abi.Reply == 0 {
			r.Result = p.origin(r)
		}
	case abi.OpBody:
		keepPart(q, r)
	case abi.OpTag:
		p.makeTag(q, r)
	case abi.OpWatch:
		if _, ok := d.(*handle); ok {
			r.Result = failure(unix.EPERM)
		}
	case abi.OpMapFile, abi.OpPages, abi.OpBeginChange, abi.OpEndChange, abi.OpChangeView, abi.OpReadable:
		p.answerMapping(q, r)
	case kernel.SysMincore: // every page is cached
		r.Data = pieces(slices.Repeat([]byte{1}, int(min(q.Args[1], 1<<30)+abi.PageSize-1)/abi.PageSize))
	case kernel.SysMsync:
		p.block(q, r, p.duration(q))
	case abi.OpUnwatch, kernel.SysMadvise:
	case abi.OpInstruction:
		p.instruct(q, r)
	case abi.OpCleared:
		r.Result = p.cleared(r.Time)
	case abi.OpGuess:
		p.noteHookGuess(abi.Guess(q.Args[0]))
	case abi.OpPings:
		if s, ok := d.(*socket); ok && s.talk != nil && s.talk.excusePings() {
			r.Result = 1
		}
	case kernel.SysGetrandom:
		r.Result, r.Data = q.Result, pieces(p.random(q))
	case kernel.SysSocket:
		if q.Args[0] == unix.AF_NETLINK && q.Args[2] == unix.NETLINK_ROUTE && p.Replaces != nil {
			r.Result = p.add(new(routeSocket))
			break
		}
		if family := q.Args[0]; family != unix.AF_INET && family != unix.AF_INET6 && family != unix.AF_UNIX {
			p.cannotAnswer("the kernel", "it refused a socket that is neither of the internet nor of Unix")
			r.Result = failure(unix.EAFNOSUPPORT)
			break
		}
		r.Result = p.add((&socket{owner: p}).create(q))
	case kernel.SysClose:
		if q.Flags&abi.Collect == 0 {
			p.close(q.FD)
		}
	case kernel.SysSendfile, kernel.SysSplice, kernel.SysCopyFileRange:
		p.cannotAnswer("the kernel", callName(q.Op)+" failed, since the bytes that it moves are not in the recording")
		r.Result = failure(unix.EINVAL)
	case kernel.SysGettimeofday:
		wall := r.Mono + r.Wall
		r.Data = pieces(words(wall/1e6, wall%1e6))
	case kernel.SysClockGettime:
		p.readKernelClock(q, r)
	case kernel.SysNanosleep:
		if t := q.Input(0); len(t) == 16 {
			p.block(q, r, int64(binary.LittleEndian.Uint64(t))*1e6+int64(binary.LittleEndian.Uint64(t[8:]))/1000)
		}
	default:
		return p.syscall(q, r, d)
	}
	return nil
}
