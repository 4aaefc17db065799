package simkernel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/window"
)

// faults is a process's part in a plan. Its judge is asked what the live driver would ask, at the
// same questions. A process that is in step leaves its log at the first that a fault answers.
type faults struct {
	judge    *faultmatch.Judge
	earlier  *faultmatch.Judge     // that of the life before, if the window has one
	sentence *abi.Rule             // what it left its log for, until that has fired
	closed   map[uint64]uint64     // the peers of connections that it has closed
	slowed   map[int32][]*abi.Rule // for each descriptor, the syncs under way that are slow
	crashed  bool
	blind    blindSpots
}

// PartyOf is a process as faults are aimed at it.
func PartyOf(p *window.Process) *faultmatch.Party {
	return &faultmatch.Party{Name: abi.NameOf(p.Name), Service: abi.NameOf(p.Service), Cluster: abi.NameOf(p.Cluster)}
}

// Inject puts faults in force. They may name any of the window's processes as a sender.
// On the unnamed sockets, a sender may be recorded though no record says so.
func (w *World) Inject(rules []abi.Rule, processes []*window.Process, unnamed map[links.Socket]bool) {
	w.parties = map[uint64]*faultmatch.Party{0: {Name: abi.NameOf(faultmatch.Outside)}}
	for _, p := range processes {
		w.parties[uint64(p.ID)] = PartyOf(p)
	}
	w.doubtSpared(rules, processes)
	latest := map[string]*faultmatch.Judge{}
	for _, p := range w.processes {
		w.parties[uint64(p.Process.ID)] = PartyOf(p.Process)
		j := &faultmatch.Judge{Self: *PartyOf(p.Process)}
		if first := p.Process.Segments[0]; first.First == 0 {
			j.Born = first.From
		}
		if j.Load(rules); !j.Idle() {
			p.faults = faults{judge: j, earlier: latest[p.Process.Name], closed: map[uint64]uint64{}, slowed: map[int32][]*abi.Rule{}}
			p.blind = blindSpots{rules: rules, sockets: unnamed}
			latest[p.Process.Name] = j
		}
	}
}

// doubtSpared lists the faults that are aimed at a process which is not rerun, and so cannot fire there, or at traffic with no tags.
func (w *World) doubtSpared(rules []abi.Rule, processes []*window.Process) {
	for _, p := range w.processes {
		if s := p.Spared; s != nil {
			d := p.doubt(s.Seq, "the change", fmt.Sprintf("fault %d spared an input that may have come from a process which it names, since no tag says who sent that", s.Fault))
			d.Time, d.Remedy = window.Time(s.Time), "add "+faultmatch.Outside+" to the fault's senders"
		}
	}
	for _, spared := range processes {
		for _, rule := range rules {
			if !slices.Contains(w.Absent, spared.ID) || !faultmatch.Concerns(&rule, PartyOf(spared)) {
				continue
			}
			for _, p := range w.processes {
				d := p.doubt(p.Resumes, spared.Name, fmt.Sprintf("fault %d could not fire in it, since it is not recorded exactly", rule.ID))
				d.Time, d.Remedy = window.Time(rule.Start), "aim the fault only at exact processes, or "+exactTime
			}
		}
	}
}

// resumeCounts has faults with an nth count on from the life before.
func (p *process) resumeCounts() {
	if p.earlier != nil {
		counts := p.earlier.Counts()
		p.judge.Resume(&counts)
		p.earlier = nil
	}
}

// cleared answers OpCleared. What a live fault began before the process left its log ends when it did live.
func (p *process) cleared(now int64) (seq int64) {
	for _, r := range p.Clears {
		if r.Time <= now {
			seq = min(r.Result, int64(p.leftAt))
		}
	}
	return seq
}

// nextNotice is when a fault next acts on the process itself.
func (p *process) nextNotice() int64 {
	switch {
	case p.judge == nil:
		return never
	case p.sentence != nil:
		return 0
	}
	return p.judge.NextNotice()
}

// pausedUntil is the time before which the process gets no answer.
func (p *process) pausedUntil() int64 {
	if p.judge == nil || p.sentence != nil {
		return 0
	}
	return p.judge.PausedUntil()
}

// divergeIfFaultFired makes a process that is in step leave its log if a fault has fired, and reports
// whether one has. The fault is then the answer to the question that the process is asking.
func (p *process) divergeIfFaultFired(now int64, rule *abi.Rule) bool {
	if p.sentence = rule; rule != nil {
		p.leave(now, "a fault fired: "+string(rule.Text.Text()))
	}
	return rule != nil
}

// noticed is sentenced for a process that is looking for input.
func (p *process) noticed(now int64) bool {
	if p.nextNotice() > now {
		return false
	}
	rule, _ := p.judge.Notice(now)
	return p.divergeIfFaultFired(now, rule)
}

// try returns the fault that fires on an event, recorded or about to be, or nil.
func (p *process) try(r *abi.Record) *abi.Rule {
	if p.judge == nil {
		return nil
	}
	switch e, ok := p.exposureOf(r); {
	case !ok:
		return nil
	case e.from == nil:
		return p.judge.Disk(r.Time, r.Op)
	default:
		return p.arrival(e.socket, r.Time, e.form, e.from, e.method)
	}
}

// An exposure is what a judge is told of an event. It is empty for a call on a file.
type exposure struct {
	socket *socket // nil if it has closed
	form   faultmatch.Form
	from   *faultmatch.Party
	method []byte
}

// exposureOf reports false of an event on which no fault fires.
func (p *process) exposureOf(r *abi.Record) (exposure, bool) {
	d := p.descriptors[r.FD]
	s, _ := d.(*socket)
	from := cmp.Or(p.world.parties[cmp.Or(r.Peer, p.closed[r.Conn])], &faultmatch.Party{})
	switch {
	case r.Flags&abi.Collect != 0:
	case r.Kind == abi.Deliver, r.Kind == abi.Syscall && r.OnlyAsks():
		if r.Flags&abi.Headed != 0 {
			sender := *from
			sender.ByHeader, from = true, &sender
		} else if s != nil && s.peer != nil {
			from = p.world.parties[uint64(s.peer.owner.Process.ID)]
		}
		return exposure{s, faultmatch.FormOf(r, false), from, r.Data}, true
	case r.Kind == abi.Read && s != nil && (r.Offset == 0 || s.kind == abi.Datagrams):
		return exposure{s, faultmatch.FormOf(r, s.kind == abi.Datagrams), from, nil}, true
	case r.Kind == abi.Syscall || r.Kind == abi.Pending:
		return exposure{}, r.FD != 1 && r.FD != 2 && isOnDisk(d, r.Op)
	}
	return exposure{}, false
}

// isOnDisk reports whether a disk fault applies to a call on a descriptor. As it does live, it spares output, and devices but for a sync.
func isOnDisk(d descriptor, op abi.Op) bool {
	h, isFile := d.(*handle)
	return isFile && standardFile(d) == 0 && (!h.isDevice() || faultmatch.DiskCall(op) == "sync")
}

func (f *file) isDevice() bool { return ofTheKernel(f.name) && strings.HasPrefix(f.name, "/dev/") }

// fault makes r the answer that a fault gives to q, and reports whether one fires.
func (p *process) fault(q *Question, r *abi.Record) bool {
	if p.judge == nil {
		return false
	}
	rule := p.sentence
	p.sentence = nil
	s, _ := p.descriptors[q.FD].(*socket)
	switch {
	case waits(q):
		return p.faultWait(q, r, rule)
	case q.Op == abi.OpDeliver:
		delivery := *r
		p.answer(q, &delivery) // which changes nothing
		if rule = p.orTry(rule, &delivery); rule == nil {
			return false
		}
		*r = delivery
		r.Offset = faultmatch.Left(rule, r.Time)
		if p.fire(r, rule, faultmatch.Verdict(rule, r.Time), false, delivery.Data); rule.Kind == abi.Reset && s != nil {
			s.reset(r.Time)
		}
		return true
	case s != nil:
		return baseline.IsRead(q.Op) && s.faultRead(q, r, rule)
	}
	return p.faultDisk(q, r, rule)
}

// orTry is try, unless the judge has spoken already: it must count each event once.
func (p *process) orTry(sentence *abi.Rule, r *abi.Record) *abi.Rule {
	if sentence != nil {
		return sentence
	}
	return p.try(r)
}

func (p *process) fire(r *abi.Record, rule *abi.Rule, result int64, ends bool, method []byte) {
	r.Kind, r.Result, r.Data = abi.Fault, result, slices.Clone(faultmatch.Note(make([]byte, faultmatch.MaxNote), rule, ends, method))
	if rule.Kind == abi.Crash {
		p.crashed = true
		p.pendingFaults = []abi.Record{{Kind: abi.Exit, Time: r.Time, Result: -int64(unix.SIGKILL)}}
	}
}

func (p *process) faultWait(q *Question, r *abi.Record, rule *abi.Rule) bool {
	ends := false
	if rule == nil {
		if rule, ends = p.judge.Notice(r.Time); rule == nil {
			return false
		}
	}
	p.fire(r, rule, 0, ends, nil)
	r.Checks = preemptedAfter(q)
	if rule.Kind == abi.Step && ends {
		r.Wall -= rule.By
	} else if rule.Kind == abi.Step {
		r.Wall += rule.By
	}
	return true
}

func (s *socket) faultRead(q *Question, r *abi.Record, rule *abi.Rule) bool {
	if s.kind == abi.Device || len(s.inbox) == 0 || s.firstInput() > r.Time || peeks(q) {
		return false
	}
	p, f := s.owner, s.inbox[0]
	if f.end || f.judged || f.doubt != "" {
		return false
	}
	read := *r
	read.Kind, read.Peer, read.Offset = abi.Read, f.process, uint64(f.offset+f.read)
	if rule = p.orTry(rule, &read); rule == nil {
		return false
	}
	s.name(r)
	p.fire(r, rule, failure(unix.EAGAIN), false, nil)
	r.Peer, s.told, f.judged = f.process, false, true

	switch {
	case rule.Kind == abi.Delay && s.kind == abi.Datagrams:
		s.hold(f, f.at+faultmatch.Hold(rule, f.at))
	case rule.Kind == abi.Delay:
		f.held = f.at + faultmatch.Hold(rule, f.at)
	case rule.Kind == abi.Duplicate:
		s.inbox = slices.Insert(s.inbox, 1, &frame{at: f.at, bytes: f.bytes[f.read:], segment: f.segment, sender: f.sender, copyOf: f.process, epoch: -1, judged: true})
	case rule.Kind == abi.Crash || rule.Kind == abi.Pause:
	case s.kind == abi.Datagrams:
		if f.read, f.judged = f.read+1, false; !f.skipToSegment() {
			s.inbox = s.inbox[1:]
		}
	case rule.Kind == abi.Partition:
		f.held, f.judged = rule.Until, false
	default:
		s.reset(r.Time)
		r.Result = failure(unix.ECONNRESET)
	}
	return true
}

// reset ends a stream at both ends, and loses what it had yet to read.
func (s *socket) reset(now int64) {
	s.abrupt = true
	s.shutdown(true)
	s.inbox = []*frame{{at: now, end: true, reset: true, result: failure(unix.ECONNRESET)}}
	s.told, s.paused = false, false
}

func (p *process) faultDisk(q *Question, r *abi.Record, rule *abi.Rule) bool {
	call := []byte(faultmatch.DiskCall(q.Op))
	// A slow sync is a job like any other. The fault is the answer that ends it.
	if slowed := p.slowed[q.FD]; len(slowed) > 0 && q.Flags&abi.Collect != 0 && string(call) == "sync" {
		p.slowed[q.FD] = slowed[1:]
		p.fire(r, slowed[0], 0, false, call)
		return true
	}
	switch rule = p.orTry(rule, r); {
	case rule == nil:
	case rule.By == 0:
		p.fire(r, rule, -rule.Errno, false, call)
	case p.block(q, r, max(faultmatch.Hold(rule, r.Time), p.Duration(q.Op))):
		p.slowed[q.FD] = append(p.slowed[q.FD], rule)
	default:
		hold := faultmatch.Hold(rule, r.Time)
		r.Time, r.Mono = r.Time+hold, r.Mono+hold
		p.fire(r, rule, 0, false, call)
	}
	return rule != nil
}
