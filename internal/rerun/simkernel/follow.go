package simkernel

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file runs a process that still follows its log. Each recorded event is first held against the simulation: the write
// that a read took must have come, no delay of the change may name it, and no fault may fire on it.
//
// If all is well, the event happens as recorded, and is applied to the model's sockets and files, so that the model can take
// over at any event. Otherwise the process leaves its log there, and invent.go makes its events from then on.

// follow makes a recorded event happen again, if the simulation still agrees with it. If not, the
// process leaves its log there.
func (p *process) follow(recorded *abi.Record) error {
	r := *p.AsLinked(recorded)
	var q *Question
	if NeedsQuestion(&r) {
		var err error
		if q, err = p.actor.Question(); err != nil {
			return err
		}
	}
	if why := p.objection(&r, q); why != "" {
		p.leave(r.Time, why)
		return nil
	}
	if d, ok := p.takeDelay(func(d *Delay) bool { return d.Seq == r.Seq || d.Head == r.Seq && r.IsHead() }); ok {
		return p.delay(&r, d)
	}
	if p.divergeIfFaultFired(r.Time, p.try(&r)) {
		return nil
	}

	p.last.Time = r.Time
	posted := len(p.posted)
	payload := p.apply(&r, q)
	var written *[]byte
	if r.Kind == abi.Write && len(p.posted) > posted && !p.posted[posted].frame.end {
		written = &p.posted[posted].frame.bytes
	}

	next, err := p.nextAnswer(1)
	if err != nil {
		return err
	}
	checks := uint64(0)
	switch {
	case next == nil && p.EndsInAssembly():
		checks = 1
	case next == nil:
		checks = p.Tempo.SliceChecks()
	case next.Op == abi.OpPreempt:
		checks = next.Checks
	}
	p.pass(&r)
	return p.actor.Follow(payload, checks, written)
}

// NeedsQuestion reports whether the model needs more of an event than its record holds.
// Asking makes the process catch up, so the commonest events are spared.
func NeedsQuestion(r *abi.Record) bool {
	return (r.Kind == abi.Read || r.Kind == abi.Syscall) && r.Op != kernel.SysRead && (r.Op < abi.OpClock || r.Op == abi.OpMapFile)
}

// ErrFixedTimers is returned for a delay of a timer in an old binary.
var ErrFixedTimers = errors.New("a release before 0.6 built it, so its timers cannot be delayed")

// replace turns the event that d names into the fault that takes its place.
func (d *Delay) replace(r *abi.Record) {
	method := r.Data
	r.Kind, r.Data, r.Result = abi.Fault, fmt.Append(nil, "delay ", d.By), d.By.Nanoseconds()
	if d.Instead != 0 {
		rule := &abi.Rule{Kind: d.Instead, Until: r.Time + (24 * time.Hour).Microseconds()}
		r.Result, r.Offset = faultmatch.Verdict(rule, r.Time), faultmatch.Left(rule, r.Time)
		r.Data = fmt.Appendf(nil, "%s\n%s", map[abi.FaultKind]string{abi.Drop: "drop", abi.Error: "error"}[d.Instead], method)
	}
}

// delay is the change itself: a fault in place of a delivery.
func (p *process) delay(delivery *abi.Record, d Delay) error {
	why := fmt.Sprint("its message was delayed by ", d.By)
	if d.Instead != 0 {
		why = "its message was lost or failed"
	} else if delivery.Kind == abi.Timer {
		why = fmt.Sprint("its timer was delayed by ", d.By)
		if q, err := p.actor.Question(); err != nil {
			return err
		} else if q.Args[0] != abi.MovableTimer {
			return fmt.Errorf("%s: %w", p.Process.Name, ErrFixedTimers)
		}
	}
	p.leave(delivery.Time, why)
	if delivery.Kind == abi.Write {
		s, ok := p.descriptors[delivery.FD].(*socket)
		if !ok || !s.talk.holdRequest(delivery.Time+d.By.Microseconds()) {
			return fmt.Errorf("%v is not a request to an outside server, and no recorded process took it, so it cannot be delayed", p.Process.Event(d.Seq))
		}
		return nil // the model makes the write
	}
	if delivery.Kind == abi.Deliver && delivery.Flags&abi.Reply == 0 {
		p.claimOwn(delivery)
		p.origin(delivery)
	} else if delivery.IsHead() {
		request := d.Record
		request.Data = delivery.Data
		p.claimOwn(&request)
		p.origin(&request)
	}
	r := *delivery
	d.replace(&r)
	if delivery.Kind == abi.Read {
		// Bytes cannot overtake each other, so all that follows on the connection waits too.
		r.Result, r.Sent, r.Offset = failure(unix.EAGAIN), 0, 0
		r.Flags &= abi.Tagged | abi.Carrier
		if s, ok := p.descriptors[r.FD].(*socket); ok {
			s.postpone(delivery, r.Time+d.By.Microseconds())
		}
	}
	return p.happen(&r, nil, p.Tempo.SliceChecks())
}

// objection says why the simulation contradicts a recorded event, if it does.
func (p *process) objection(r *abi.Record, q *Question) string {
	if r.Kind != abi.Read && r.Kind != abi.Syscall {
		return ""
	}
	s, ok := p.descriptors[r.FD].(*socket)
	switch {
	case p.inheritedFile(q, p.foundBy(q, r)) != nil:
		return "its last life had left a file otherwise"
	case !ok:
	case r.Op == kernel.SysConnect:
		return s.whyDialDiffers(q.Input(0), r)
	case r.Kind == abi.Read:
		if s.lacks(r) {
			return "a message that it had read did not come"
		}
		if r.Flags&(abi.Tagged|abi.Kept) == abi.Tagged && p.world.changed && slices.Contains(p.world.Absent, format.ProcessID(r.Peer)) {
			return "it read from a process that is not rerun"
		}
	case baseline.IsRead(r.Op):
		// The end of a stream has no tag, so it may be stamped before the close that caused it.
		// It is trusted for as long as the peer is in step, or was killed.
		if peer := s.peer; r.Result != failure(unix.EAGAIN) && peer != nil && peer.owner.leftLog && !s.endedAsRecorded() {
			return "a connection that had ended did not"
		}
	case r.Op == kernel.SysAccept4 && r.Result >= 0:
		if accepted := p.socketOpenedBy(r); accepted.withdrawn || accepted.peer != nil && accepted.peer.owner.leftLog && !accepted.dialledAsRecorded {
			return "a connection that it had accepted did not come"
		}
	}
	return ""
}

// foundBy is the regular file that a recorded open or stat found, or 0.
func (p *process) foundBy(q *Question, r *abi.Record) abi.FileID {
	if q != nil && atForm(q).Op == kernel.SysFstatat {
		return recordedFile(r)
	}
	return p.opened[r.Seq].FileID()
}

func (p *process) socketOpenedBy(r *abi.Record) *socket {
	return p.world.network.sockets[p.opened[r.Seq]]
}

// apply does to the model what a recorded event did to the kernel, and returns a Read's payload.
func (p *process) apply(r *abi.Record, q *Question) []byte {
	if r.Op == kernel.SysClose {
		// A close that blocks has freed its descriptor already, and the number may be in use again when it ends.
		if r.Flags&abi.Collect == 0 {
			p.close(r.FD)
		}
		return nil
	}
	p.followMapping(r, q)
	if r.Kind != abi.Read && r.Kind != abi.Write && r.Kind != abi.Syscall || r.Op >= abi.OpClock {
		return nil
	}
	if q != nil && isPathCall(atForm(q)) {
		p.noteLookup(atForm(q), r)
		p.noteAnswer(atForm(q), r)
		p.noteUse(p.pathOf(atForm(q), 0, 0))
	}
	switch ok := r.Result >= 0; {
	case r.Op == kernel.SysSocket && ok:
		s := p.socketOpenedBy(r)
		s.create(q)
		p.bind(int32(r.Result), s)
	case baseline.IsOpen(r.Op) && ok:
		p.bind(int32(r.Result), p.openFile(atForm(q), p.opened[r.Seq]))
	case q != nil && duplicates(q) && p.opened[r.Seq] != nil && p.opened[r.Seq].Inherited:
		p.bind(int32(r.Result), p.socketOpenedBy(r))
	case q != nil && duplicates(q):
		if d := p.descriptors[r.FD]; d != nil && ok && int32(r.Result) != r.FD {
			p.close(int32(r.Result))
			p.bind(int32(r.Result), d)
		}
	case q != nil && p.changePath(atForm(q), ok):
	case q != nil && ok && q.Op == kernel.SysFchmodat:
		p.noteMode(q)
	case q != nil && ok && atForm(q).Op == kernel.SysFstatat:
		stat, _, _ := abi.NextPiece(r.Data)
		f := p.identify(p.pathOf(atForm(q), 0, 0), identity(stat))
		f.observe(stat)
		f.use(p, false)
	default:
		switch d := p.descriptors[r.FD].(type) {
		case *socket:
			return d.follow(r, q)
		case *handle:
			d.follow(r, q)
		}
	}
	payload, _, _ := abi.NextPiece(r.Data)
	return payload
}

func duplicates(q *Question) bool {
	if q.Op == kernel.SysFcntl {
		return q.Args[1] == unix.F_DUPFD || q.Args[1] == unix.F_DUPFD_CLOEXEC
	}
	return q.Op == kernel.SysDup || q.Op == kernel.SysDup2 || q.Op == kernel.SysDup3
}

// follow applies a recorded event on a socket, and returns a Read's payload.
func (s *socket) follow(r *abi.Record, q *Question) []byte {
	p := s.owner
	payload, _, _ := abi.NextPiece(r.Data)
	s.broken = s.broken || r.Result == failure(unix.ECONNRESET) || r.Result == failure(unix.EPIPE)
	if s.peer == nil && s.kind == abi.Stream && s.reportsEnd(r) {
		s.doubtRecordedEnd()
	}
	if r.Kind == abi.Write {
		s.noteWriteToClosedPeer(r.Time)
	}
	switch {
	case r.Kind == abi.Write && (r.Flags&abi.Tagged != 0 || s.recorded.WroteBeforeTags(r.Seq)) && !s.outside():
		if s.sendRecorded(r); s.peer != nil && s.recorded.TagsEndAfter(r.Seq) {
			p.post(s.peer, endOfTags(r.Time))
		}
	case s.talk.hasCopy() && (r.Kind == abi.Write || r.Kind == abi.Read):
		s.talk.followWithCopy(r, q)
	case r.Kind == abi.Write:
		if x := p.Asks[r.Seq]; x != nil && s.talk != nil && s.talk.with != nil {
			server := s.talk.with
			if s.talk.proxied = server.proxy.carries(x); !s.talk.proxied {
				s.talk.noteRecordedRequest(x)
				p.deferredOp(r.Time, func() { server.asked(x) })
			}
		}
	case s.outside() && r.Kind == abi.Read:
		s.talk.heard(r.Time)
	case baseline.IsRead(r.Op) && s.kind == abi.Datagrams && r.Kind != abi.Read:
		s.inbox = slices.DeleteFunc(s.inbox, func(f *frame) bool { return f.event == r.Seq })
	case s.recorded.ReadAfterTags(r):
		s.inbox = append(s.inbox[:0], endOfTags(r.Time))
	case s.unlinked(r):
		if !peeks(q) {
			s.takeUnlinked(r)
		}
	case r.Kind == abi.Read || baseline.IsRead(r.Op) && r.Result > 0:
		if f := s.expected(r); f != nil {
			f.read = int(r.Offset) - f.offset
			payload = s.take(f, int(r.Result), peeks(q))
		}
	case r.Op == kernel.SysConnect:
		s.remote = slices.Clone(q.Input(0))
		s.dialRecorded(r)
	case r.Op == kernel.SysSetsockopt:
		s.setOption(q)
	case r.Op == kernel.SysGetpeername && r.Result == 0:
		s.connectAt = 0
	case r.Op == kernel.SysBind && r.Result == 0:
		if p.noteBind(q.Input(0)); s.local == nil {
			s.local = slices.Clone(q.Input(0))
		}
	case r.Op == kernel.SysListen && r.Result == 0:
		s.kind = abi.Listening
	case r.Op == kernel.SysAccept4 && r.Result >= 0:
		accepted := p.socketOpenedBy(r)
		s.backlog = slices.DeleteFunc(s.backlog, func(c call) bool { return c.socket == accepted })
		accepted.packets = s.packets
		p.bind(int32(r.Result), accepted)
	case r.Op == kernel.SysShutdown && r.Result == 0 && q.Args[1] != unix.SHUT_RD:
		s.shutdown(false)
	}
	return payload
}

// peeks reports whether a read leaves its bytes to be read again.
func peeks(q *Question) bool { return q != nil && readFlags(q)&unix.MSG_PEEK != 0 }

func readFlags(q *Question) uint64 {
	switch q.Op {
	case kernel.SysRecvfrom:
		return q.Args[3]
	case kernel.SysRecvmsg:
		return q.Args[2]
	}
	return 0
}
