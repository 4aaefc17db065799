package simkernel

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file gives the answer to each kind of question, once a process has left its log.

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
	case (q.Op == kernel.SysWrite || q.Op == kernel.SysWritev) && (q.FD == 1 || q.FD == 2 || standardFile(d) != 0):
		if r.Result = q.Result; r.Result > 0 {
			r.Kind, r.Offset = abi.Output, standardFile(d)
		}
		return nil
	case makesPair(q):
		p.makePair(q, r)
		return nil
	case duplicates(q) && d != nil && q.Op != kernel.SysDup2 && q.Op != kernel.SysDup3:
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
	case *routeSocket:
		if d.answer(p, q, r) {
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
	case kernel.SysClone, kernel.SysPipe2, kernel.SysSocketpair, kernel.SysEventfd, kernel.SysEpollCreate1, kernel.SysInotifyInit1,
		kernel.SysTimerfdCreate, kernel.SysMemfdCreate, kernel.SysPidfdOpen, kernel.SysDup, kernel.SysDup2, kernel.SysDup3, kernel.SysOpenat2:
		ok = false
	case kernel.SysGetpid, kernel.SysGetppid, kernel.SysGettid, kernel.SysGetuid, kernel.SysGeteuid, kernel.SysGetgid, kernel.SysGetegid, kernel.SysGetgroups,
		kernel.SysUname, kernel.SysGetcwd, kernel.SysGetrlimit, kernel.SysPrlimit64, kernel.SysSchedGetaffinity, kernel.SysSchedYield,
		kernel.SysFcntl, kernel.SysGetsockopt, kernel.SysSigaction, kernel.SysSigprocmask, kernel.SysMadvise:
		p.source = fromRecording
		if !ok && q.Op == kernel.SysGetpid && p.Process.Pid != 0 {
			recorded.Result, ok = int64(p.Process.Pid), true
		}
		if name := p.workingFolder + "\x00"; !ok && q.Op == kernel.SysGetcwd && p.workingFolder != "" && len(name) <= int(q.Args[1]) {
			recorded.Result, recorded.Data, ok = int64(len(name)), pieces([]byte(name)), true
		}
	default:
		if q.Op == kernel.SysReadlinkat && joinPath("", q.Input(0)) == "/proc/self/exe" {
			p.source = fromRecording
		} else if ok {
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
