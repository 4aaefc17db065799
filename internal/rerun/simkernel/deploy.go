package simkernel

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/window"
)

// A deploy kills a life, and starts another on a new build. That has no log, so the model answers it from its first step.
// It takes over the outside clients of the old life, and has the files of this machine.

type deploy struct {
	replacement   *process // of the old life
	workingFolder string   // of the old life, once that has looked at it; see describeWorkingFolder
	listensAt     int64    // when it last opened a listener, or 0
	localFiles
}

// deploys reports whether the change restarts any process on a build. The new processes come last.
func (w *World) deploys() bool { return w.processes[len(w.processes)-1].Replaces != nil }

// isDeploying reports whether a deploy has yet to start a server at a time, or has only just done so.
// The calls that it loses only stage the experiment, and its control loses them too.
func (w *World) isDeploying(now int64) bool {
	const underWay = 2_000_000 // µs
	return slices.ContainsFunc(w.processes, func(p *process) bool { return p.Replaces != nil && (p.listensAt == 0 || now < p.listensAt+underWay) })
}

const lostInDeploy = "it was taken to lose the calls that were under way at the restart"

// doubtFailedCall notes what a proxy does about a server that is gone.
func (p *process) doubtFailedCall(seq uint64, proxy, why string, now int64) {
	if p.world.isDeploying(now) {
		p.list(seq, proxy, lostInDeploy)
		return
	}
	d := p.doubt(seq, proxy, why)
	d.Time, d.Remedy = cmp.Or(d.Time, window.Time(now)), proxyRemedy
}

// killFor has p killed as its replacement starts. The signals and the kill that p was yet to get are that one's.
func (p *process) killFor(next *process) {
	at := next.Segments[0].From
	late := func(r abi.Record) bool { return r.Time >= at }
	for _, r := range p.Fates {
		if late(r) && r.Kind != abi.Checkpoint {
			r.Seq = math.MaxUint64
			next.Fates = append(next.Fates, r)
		}
	}
	p.Fates = append(slices.DeleteFunc(p.Fates, late), abi.Record{Kind: abi.Exit, Seq: math.MaxUint64, Time: at, Result: -int64(unix.SIGKILL)})
	p.replacement, p.crashed, next.Ends = next, true, p.Ends
}

// noteRestart notes that s found nobody at an address, if a life that has been replaced had that.
func (s *socket) noteRestart(address []byte, kind abi.DescriptorType, now int64) {
	p := s.owner
	if slices.ContainsFunc(s.candidates(address, kind), func(c *socket) bool { return c.owner.replacement != nil }) {
		p.deferredOp(now, func() { p.world.outcome.Refusals = append(p.world.outcome.Refusals, now) })
	}
}

// takeOverClients gives a new build's listener what outside clients were yet to ask of the old one.
func (s *socket) takeOverClients() {
	p, old := s.owner, s.owner.before
	w := p.world
	if p.listensAt = p.last.Time; old == nil {
		return
	}
	for _, o := range old.Openings {
		c := w.network.sockets[o]
		if c == nil || c.owner != old || c.talk == nil || o.Dialled() || c.talk.upstream || c.withdrawn || !s.wouldAccept(cmp.Or(listenerOf(o), o).Local) {
			continue
		}
		if o.Opened != 0 && !old.followed(o.Opened) && !c.closed && !o.IsDecrypted() {
			c.owner = p
			s.addToBacklog(call{max(o.OpenedAt, p.last.Time), c}, false)
			continue
		}
		for _, x := range o.Exchanges {
			switch {
			case !bringsRequest(x) || x.Answers[0].Time <= old.last.Time || x.Answers[0].Time > w.until:
			case o.FreeFrom != 0 && requestIn(x) == nil: // pings, or the end of a call that the restart has cut short
			case c.talk.canRedial():
				w.redial(x, p.last.Time)
			default:
				d := p.doubt(p.seq, "clients of "+baseline.Address(s.local), "a connection that is not HTTP/1 was closed by the restart, and its later requests were not made")
				d.unanswered, d.Time, d.Remedy = true, window.Time(p.last.Time), "record that client too"
			}
		}
	}
}

// wouldAccept reports whether a listener has the port or the path of an address.
func (s *socket) wouldAccept(address []byte) bool {
	theirs, internet := baseline.AddrPort(address)
	own, _ := baseline.AddrPort(s.local)
	return baseline.Address(address) == baseline.Address(s.local) || internet && own.Addr().IsUnspecified() && own.Port() == theirs.Port()
}

// instructAfresh answers for this machine's processor, on which the process was booted.
func (p *process) instructAfresh(q *Question, r *abi.Record) {
	ns := uint64(r.Mono * 1000)
	registers := [4]uint32{uint32(ns), 0, 0, uint32(ns >> 32)}
	if q.Args[0] != port.RDTSC {
		registers = port.InstructionOnAnyCore(uintptr(q.Args[0]), uint32(q.Args[1]), uint32(q.Args[2]))
	}
	b, _ := binary.Append(nil, binary.LittleEndian, registers) // an array has a fixed size
	r.Data = pieces(b)
}

// answerAfresh answers what programs ask as they start, and reports whether q is such a question.
func (p *process) answerAfresh(q *Question, r *abi.Record) bool {
	const user, nameSize = 1000, 65
	switch q.Op {
	case kernel.SysGetpid, kernel.SysGettid:
		r.Result = int64(p.Process.Pid)
	case kernel.SysGetppid:
		r.Result = 1
	case kernel.SysGetuid, kernel.SysGeteuid, kernel.SysGetgid, kernel.SysGetegid:
		r.Result = user
	case kernel.SysGetrlimit, kernel.SysSetrlimit, kernel.SysPrlimit64:
		r.Result = failure(unix.EPERM) // the model has no limits, and package syscall then leaves them alone
	case kernel.SysFcntl:
		return q.FD <= 2 && (q.Args[1] == unix.F_GETFL || q.Args[1] == unix.F_GETFD)
	case kernel.SysFstat, kernel.SysFsync, kernel.SysFdatasync:
		return p.answerAboutStandardFile(q, r)
	case unix.SYS_UMASK:
		r.Result = 0o022
	case kernel.SysIoctl:
		return p.answerAboutTerminal(q, r)
	case kernel.SysGetcwd:
		name := []byte(p.localFolder() + "\x00")
		r.Result, r.Data = int64(len(name)), pieces(name)
		return len(name) <= int(q.Args[1])
	case kernel.SysReadlinkat:
		if joinPath("", q.Input(0)) != "/proc/self/exe" {
			return false
		}
		name := []byte("/" + p.Process.Service)
		name = name[:min(int64(len(name)), int64(q.Args[3]))]
		r.Result, r.Data = int64(len(name)), pieces(name)
	case kernel.SysUname:
		names := make([]byte, 6*nameSize)
		for i, name := range []string{"Linux", p.hostname(), "6.1.0", "", "x86_64"} {
			copy(names[i*nameSize:][:nameSize-1], name)
		}
		r.Data = pieces(names)
	default:
		return false
	}
	return true
}
