package simkernel

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// dueFor is when a process that has left its log gets the answer to q, or meets a fate.
func (p *process) dueFor(q *Question) int64 {
	soonest := p.last.Time + p.pace
	slice, inAssembly := p.slowSlice(q)
	// An outside client's next turn must not come before the goroutine that answers its last one has run.
	if q.Op == abi.OpWait || q.Op == abi.OpPreempt && q.Checks >= baseline.SliceChecks || inAssembly {
		for _, s := range p.sockets {
			s.paused = false
		}
	}
	switch q.Op {
	case abi.OpPreempt: // the pace of the other events includes the poll's own time
		return p.last.Time + max(1, baseline.Computing(q.Checks), slice)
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
	if len(p.fates) > 0 {
		due = min(due, p.fates[0].Time)
	}
	return max(due, soonest)
}

// noteMissedStall lists a burst that is over while the recorded one was still held up.
func (p *process) noteMissedStall() {
	if until := p.Tempo.LastHitch(p.burst); until-p.last.Time > lead && until != p.missedStall {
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
	if len(p.fates) > 0 {
		limit = min(limit, p.fates[0].Time)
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
	n, err := p.actor.Offer(clocks, baseline.SliceChecks)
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

// invent makes the next event of a process that has left its log.
func (p *process) invent(now int64) error {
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
	if p.endsRun(q, now) {
		return nil
	}
	p.last.Time = now
	r := p.blank(now)

	if len(p.fates) > 0 && p.fates[0].Time <= now && (p.fates[0].Kind != abi.Signal || waits(q)) {
		fate := p.fates[0]
		p.fates = p.fates[1:]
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
		}
		return p.happen(&r, nil, baseline.SliceChecks)
	}

	r.Kind, r.Op, r.FD, r.Stream, r.Offset, r.Digest = abi.Syscall, q.Op, q.FD, q.Stream, q.Offset, q.Digest
	r.Flags = q.Flags & (abi.Collect | abi.Carrier | abi.Reply | abi.Once | abi.Opening)
	if q.Op == abi.OpSend {
		r.Offset = 0 // the question's is its requester
	}
	var payload []byte
	if !p.delayAgain(q, &r) && !p.fault(q, &r) {
		payload = p.answer(q, &r)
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

// checksAfter is how many preemption checks the process may make after an event. Each question starts
// that count again, so a goroutine that asks often would otherwise keep the thread until it blocked.
func (p *process) checksAfter(r *abi.Record) uint64 {
	if !polls(r.Op) && r.Time >= p.sliceBegan+baseline.SliceTime {
		return 1
	}
	return baseline.SliceChecks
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
	case abi.OpUnwatch, unix.SYS_MADVISE:
	case abi.OpInstruction:
		p.instruct(q, r)
	case abi.OpCleared:
		r.Result = p.cleared(r.Time)
	case abi.OpGuess:
		p.approximate("the change", guesses[abi.Guess(q.Args[0])])
	case abi.OpPings:
		if s, ok := d.(*socket); ok && s.talk != nil && s.talk.excusePings() {
			r.Result = 1
		}
	case unix.SYS_GETRANDOM:
		r.Result, r.Data = q.Result, pieces(p.random(q))
	case unix.SYS_SOCKET:
		if family := q.Args[0]; family != unix.AF_INET && family != unix.AF_INET6 && family != unix.AF_UNIX {
			p.cannotAnswer("the kernel", "it refused a socket that is neither of the internet nor of Unix")
			r.Result = failure(unix.EAFNOSUPPORT)
			break
		}
		r.Result = p.add((&socket{owner: p}).create(q))
	case unix.SYS_CLOSE:
		if q.Flags&abi.Collect == 0 {
			p.close(q.FD)
		}
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		p.cannotAnswer("the kernel", callName(q.Op)+" failed, since the bytes that it moves are not in the recording")
		r.Result = failure(unix.EINVAL)
	case unix.SYS_GETTIMEOFDAY:
		wall := r.Mono + r.Wall
		r.Data = pieces(words(wall/1e6, wall%1e6))
	case unix.SYS_CLOCK_GETTIME:
		p.readKernelClock(q, r)
	case unix.SYS_NANOSLEEP:
		if t := q.Input(0); len(t) == 16 {
			p.block(q, r, int64(binary.LittleEndian.Uint64(t))*1e6+int64(binary.LittleEndian.Uint64(t[8:]))/1000)
		}
	default:
		return p.syscall(q, r, d)
	}
	return nil
}

// readKernelClock answers clock_gettime, which code that bypasses package time asks. A clock that runs
// goes on from its last recorded reading before the process left its log, or back from its first.
func (p *process) readKernelClock(q *Question, r *abi.Record) {
	clock := int32(q.Args[0])
	runs := []int32{
		unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_REALTIME_COARSE, unix.CLOCK_MONOTONIC_COARSE, unix.CLOCK_BOOTTIME, unix.CLOCK_TAI,
	}
	recorded, ok := p.Answer(q.Op, q.Digest, 0)
	if earlier := p.AnswersUpTo(q.Op, q.Digest, p.leftAt); len(earlier) > 0 {
		recorded = earlier[len(earlier)-1]
	}
	var ns int64
	switch reading, _, _ := abi.NextPiece(recorded.Data); {
	case ok && len(reading) == 16 && slices.Contains(runs, clock):
		ns = int64(binary.LittleEndian.Uint64(reading))*1e9 + int64(binary.LittleEndian.Uint64(reading[8:])) + (r.Mono-recorded.Mono)*1000
	case clock == unix.CLOCK_REALTIME:
		ns = (r.Mono + r.Wall) * 1000
	case clock == unix.CLOCK_MONOTONIC:
		ns = r.Mono * 1000
	default:
		p.recall(q, r)
		return
	}
	r.Data = pieces(words(ns/1e9, ns%1e9))
}

// standardFile returns 1 or 2 if d is another descriptor for stdout or stderr, and otherwise 0.
func standardFile(d descriptor) uint64 {
	var recorded *baseline.Opening
	switch d := d.(type) {
	case *socket:
		recorded = d.recorded
	case *handle:
		if n := slices.Index([]string{"/dev/stdout", "/dev/stderr"}, d.name); n >= 0 {
			return uint64(n + 1)
		}
		recorded = d.recorded
	}
	if recorded == nil {
		return 0
	}
	return recorded.Output
}

func (p *process) syscall(q *Question, r *abi.Record, d descriptor) []byte {
	switch {
	case (q.Op == unix.SYS_WRITE || q.Op == unix.SYS_WRITEV) && (q.FD == 1 || q.FD == 2 || standardFile(d) != 0):
		if r.Result = q.Result; r.Result > 0 {
			r.Kind, r.Offset = abi.Output, standardFile(d)
		}
		return nil
	case makesPair(q):
		p.makePair(q, r)
		return nil
	case duplicates(q) && d != nil && q.Op != unix.SYS_DUP2 && q.Op != unix.SYS_DUP3:
		r.Result = p.add(d)
		return nil
	case !baseline.IsRead(q.Op) && !baseline.IsWrite(q.Op) && p.block(q, r, p.duration(q)), p.pathCall(q, r):
		return nil
	}
	switch d := d.(type) {
	case *socket:
		if payload, ok := d.answer(q, r); ok {
			return payload
		}
	case *handle:
		if d.answer(q, r) {
			return nil
		}
	}
	p.recall(q, r)
	return nil
}

// recall answers as the kernel answered the same question in the recording. That serves for
// questions about the machine, and not for calls that make or change something.
func (p *process) recall(q *Question, r *abi.Record) {
	if p.Replaces != nil && p.answerAfresh(q, r) {
		p.source = fromRerun
		return
	}
	recorded, ok := cmp.Or(p.Replaces, p.Life).Answer(q.Op, q.Digest, r.Time)
	switch q.Op {
	case unix.SYS_CLONE, unix.SYS_PIPE2, unix.SYS_SOCKETPAIR, unix.SYS_EVENTFD2, unix.SYS_EPOLL_CREATE1, unix.SYS_INOTIFY_INIT1,
		unix.SYS_TIMERFD_CREATE, unix.SYS_MEMFD_CREATE, unix.SYS_PIDFD_OPEN, unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3, unix.SYS_OPENAT2:
		ok = false
	case unix.SYS_GETPID, unix.SYS_GETPPID, unix.SYS_GETTID, unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID, unix.SYS_GETGROUPS,
		unix.SYS_UNAME, unix.SYS_GETCWD, unix.SYS_GETRLIMIT, unix.SYS_PRLIMIT64, unix.SYS_SCHED_GETAFFINITY, unix.SYS_SCHED_YIELD,
		unix.SYS_FCNTL, unix.SYS_GETSOCKOPT, unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_MADVISE:
		p.source = fromRecording
		if !ok && q.Op == unix.SYS_GETPID && p.Process.Pid != 0 {
			recorded.Result, ok = int64(p.Process.Pid), true
		}
	default:
		if ok {
			p.assume("the kernel", callName(q.Op)+" was answered as in the recording")
		}
	}
	if !ok {
		p.cannotAnswer("the kernel", callName(q.Op)+" failed, since the recording has no answer to it")
		r.Result = failure(unix.ENOSYS)
		return
	}
	r.Result, r.Data = recorded.Result, recorded.Data
}

// block makes the first asking of a slow call Pending, and reports whether it did.
func (p *process) block(q *Question, r *abi.Record, lasts int64) bool {
	if lasts <= 0 || q.Flags&abi.Collect != 0 || q.Flags&abi.MayPark == 0 {
		return false
	}
	// Live jobs take the lowest numbers, and some may have been running since before the window.
	for n := int64(abi.MaxJobs - 1); n >= abi.MaxJobs/2; n-- {
		if !slices.ContainsFunc(p.jobs, func(j job) bool { return j.number == n }) && !slices.Contains(p.collecting, n) {
			p.jobs = append(p.jobs, job{n, r.Time + min(lasts, never-r.Time)})
			r.Kind, r.Result = abi.Pending, n
			return true
		}
	}
	return false
}

// wakeups is the Data of a Poll: all that has become possible by now.
func (p *process) wakeups(now int64) (data []byte) {
	wake := func(n int64, bits abi.Wakeup) {
		data = binary.LittleEndian.AppendUint32(data, uint32(abi.Wakeup(n)<<abi.WakeupShift|bits))
	}
	full := func() bool { return len(data) == 4*abi.MaxWakeups }

	// In the order of arrival, as epoll has them.
	var ready []*socket
	for _, s := range p.sockets {
		if s.nextWakeup() <= now {
			ready = append(ready, s)
		}
	}
	slices.SortStableFunc(ready, func(a, b *socket) int { return cmp.Compare(a.nextWakeup(), b.nextWakeup()) })
	for _, s := range ready {
		if len(data)+4*s.descriptors > 4*abi.MaxWakeups {
			continue
		}
		bits := s.wake(now)
		for _, fd := range p.descriptorsOf(s) {
			wake(int64(fd), bits)
		}
	}
	p.jobs = slices.DeleteFunc(p.jobs, func(j job) bool {
		done := j.done <= now && !full()
		if done {
			wake(j.number, abi.JobDone)
			p.collecting = append(p.collecting, j.number)
		}
		return done
	})
	return data
}

// random gives a connection with the outside the bytes that it had in the recording, so that a TLS handshake ends in
// the same keys. So it does a goroutine, which a question's digest names. Everything else gets a fixed stream.
func (p *process) random(q *Question) []byte {
	if s, ok := p.descriptors[q.FD].(*socket); ok && s.talk != nil {
		i := slices.IndexFunc(s.talk.randoms, func(in baseline.Input) bool { return in.Result == q.Result && in.Digest == q.Digest })
		if i < 0 {
			i = slices.IndexFunc(s.talk.randoms, func(in baseline.Input) bool { return in.Result == q.Result })
		}
		if i >= 0 {
			recorded := s.talk.randoms[i]
			s.talk.randoms = slices.Delete(s.talk.randoms, i, i+1)
			delete(p.Randoms, recorded.Digest)
			return recorded.Payload
		}
	}
	if recorded := p.Randoms[q.Digest]; int64(len(recorded)) == q.Result {
		delete(p.Randoms, q.Digest)
		return recorded
	}
	b := make([]byte, q.Result)
	_, _ = rand.NewChaCha8([32]byte(words(int64(p.Process.ID), int64(p.seq), p.Salt, 0))).Read(b) // it never fails
	return b
}

// digestOn is the digest that a question would have on another descriptor; see port.Call.Digest. The
// question's one input, if it has any, is its argument number buffer.
func digestOn(fd int32, q *Question, buffer int) uint32 {
	args := q.Args
	if args[0] = uint64(fd); len(q.Input(0)) > 0 {
		args[buffer] = 0
	}
	b := slices.Clone(q.Input(0))
	for _, arg := range args {
		b = binary.LittleEndian.AppendUint64(b, arg)
	}
	return abi.Checksum(b)
}

func pieces(each ...[]byte) (data []byte) {
	for _, piece := range each {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(piece))), piece...)
	}
	return data
}

func words(each ...int64) (b []byte) {
	for _, w := range each {
		b = binary.LittleEndian.AppendUint64(b, uint64(w))
	}
	return b
}

func int32Bytes(n int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(n)) }
