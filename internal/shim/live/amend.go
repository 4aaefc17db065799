package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// settle gives the process the real result of the staged call, which recordFirst has recorded. If the record says otherwise
// it is amended. If the agent has taken it already, as it does during a pause, the rest of a short write is made.
func (d *fileLayer) settle(x *exchange, result int64) {
	if r := &x.record; r.Result != result && d.isTaken(x) {
		result = d.finishWrite(x, uintptr(r.Result), result)
	}
	d.amendResult(x, result)
}

// isTaken reports whether the agent has taken the record of x, which can then not be amended.
func (d *logLayer) isTaken(x *exchange) bool {
	return d.begun && kernel.Load(&ring().Taken) == x.record.Seq
}

// amendResult makes the record of x agree with a result. If the agent has taken that record, the call is recorded again.
func (d *fileLayer) amendResult(x *exchange, result int64) {
	r := &x.record
	if r.Result != result {
		s := d.socketOf(r.FD)
		toStream := r.Kind == abi.Write && s != nil && s.kind == stream
		if r.Result = result; result < 0 {
			r.DropEnvelope()
			r.Kind, r.Flags, r.Peer = abi.Syscall, r.Flags&^abi.Tagged, 0
			if r.Op != kernel.SysConnect {
				r.Conn = 0
			}
		}
		r.Digest = x.call.Digest(&x.shape, r)
		if d.begun && !d.log.amend(r) {
			if toStream { // whoever decodes or pairs the stream would count the bytes that never left
				d.loseStoppedWrite()
			} else {
				d.withdrawRecord(x)
			}
			d.record(x)
		}
	}
	made()
}

// withdrawRecord says that the record of x is wrong, though it cannot be amended. The caller records x again.
// A replay would go on from the wrong answer, so the process is at the messages level until its next checkpoint.
func (d *fileLayer) withdrawRecord(x *exchange) {
	var cause kernel.Text
	cause.Add("the process was stopped during a call, which the kernel then refused or cut short")
	ring().Withdrawn = x.record.Seq
	d.clock.read()
	d.fallBack(&cause)
	d.commit(&abi.Record{Kind: abi.Syscall, Op: abi.OpWithdrawn, Sent: x.record.Seq}, nil)
	x.recorded = false
	x.record.Flags &^= abi.Kept | abi.Offloaded | abi.Provisional
	made()
}

// amendToJob makes job n of a call that is recorded as done. It reports false if the agent has taken that record.
func (d *fileLayer) amendToJob(x *exchange, n int64, flags abi.Flags) bool {
	x.record.DropEnvelope()
	pending := x.record
	pending.Kind, pending.Result, pending.Flags, pending.Offset = abi.Pending, n, pending.Flags|flags, 0
	pending.Digest = x.call.Digest(&x.shape, &pending)
	if d.begun && !d.log.amend(&pending) {
		return false
	}
	r := &x.record // not assigned whole, which would call the runtime's write barrier
	r.Flags, r.Offset, r.Digest = pending.Flags, pending.Offset, pending.Digest
	d.workers.pend(x, n)
	made()
	return true
}

// recordAsJob answers that x is running as job n, whether or not it has been recorded as done.
func (d *fileLayer) recordAsJob(x *exchange, n int64, flags abi.Flags) {
	if x.recorded {
		if d.amendToJob(x, n, flags) {
			return
		}
		d.withdrawRecord(x)
	}
	d.workers.pend(x, n)
	x.record.Flags, x.record.Offset = x.record.Flags|flags, 0
	d.record(x)
}

// finishWrite goes on with a staged write of size bytes whose record can no longer be amended, and returns its
// new result. The reader has had the whole pause to make room, so it gives up as soon as there is none.
func (d *fileLayer) finishWrite(x *exchange, size uintptr, result int64) int64 {
	const patience = 1 // ms
	st, op := &d.stage, x.call.Op
	if op != kernel.SysWrite && op != kernel.SysWritev && op != kernel.SysSendto && op != kernel.SysSendmsg {
		return result
	}
	b, done := x.shape.Gather(st.Payload[:size]), max(result, 0)
	lowWater := liftLowWater(x.record.FD)
	for goOn := result > 0 || result == -kernel.EAGAIN; goOn && done < int64(size); goOn = result > 0 {
		kernel.Poll(int64(x.record.FD), kernel.PollOut, patience)
		if done > 0 {
			st.Msg.ControlLen = 0 // any descriptors went with the first byte
		}
		st.SetPayload(&x.shape, b[done:])
		result = st.Run()
		done += max(result, 0)
	}
	restoreLowWater(x.record.FD, lowWater)
	switch {
	case readerIsGone(result):
		return int64(size)
	case done > 0:
		return done
	}
	return result
}

// liftLowWater lets a TCP socket fill its buffer, whatever limit it or the host has on unsent bytes.
// It returns the socket's own setting, or a negative number if there is nothing to restore.
func liftLowWater(fd int32) int64 {
	const unlimited = -1
	setting := kernel.Option(int64(fd), kernel.SolTCP, kernel.TCPNotSentLowWater)
	if setting >= 0 {
		kernel.SetOption(int64(fd), kernel.SolTCP, kernel.TCPNotSentLowWater, unlimited)
	}
	return setting
}

func restoreLowWater(fd int32, setting int64) {
	if setting >= 0 {
		kernel.SetOption(int64(fd), kernel.SolTCP, kernel.TCPNotSentLowWater, int32(setting))
	}
}

// readerIsGone reports whether a write has failed for that. If its record stands, the write counts as made just before
// the reader went, which would have discarded the bytes too. The next write gets an error.
func readerIsGone(result int64) bool {
	const refused = 111 // ECONNREFUSED
	return result == -kernel.EPIPE || result == -kernel.ECONNRESET || result == -refused
}

func (d *fileLayer) loseStoppedWrite() {
	var cause kernel.Text
	cause.Add("the process was stopped during a write, which the kernel then refused or cut short")
	d.lose(&cause)
	d.abandonCopier()
}

// amend appends a record that replaces the last one, and reports whether it could. See abi.Ring.Taken.
func (l *log) amend(r *abi.Record) bool {
	if l.lost {
		return true
	}
	if !l.room(abi.MaxOverhead) {
		return false
	}
	if r.Kind != abi.Write && r.Kind != abi.Output {
		r.Flags &^= abi.Kept | abi.Offloaded
	}
	head := l.head + uint64(r.Put(kernel.Bytes(uintptr(ringBytes+l.head%l.size), abi.MaxOverhead)))
	for {
		before := kernel.Load(&ring().Commit)
		if kernel.Load(&ring().Taken) == r.Seq {
			return false
		}
		if kernel.Swap(&ring().Commit, before, head<<abi.TurnBits|before&turnMask) {
			l.head = head
			return true
		}
	}
}
