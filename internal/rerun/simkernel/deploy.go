package simkernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/window"
)

// A deploy kills a life, and starts another on a new build. That has no log, so the model answers it from its first step.
// It takes over the outside clients of the old life, and has the files of this machine.

type deploy struct {
	replacement *process // of the old life
	localFiles  []string // those that the new one has read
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
		p.errand(now, func() { p.world.outcome.Refusals = append(p.world.outcome.Refusals, now) })
	}
}

// takeOverClients gives a new build's listener what outside clients were yet to ask of the old one.
func (s *socket) takeOverClients() {
	p, old := s.owner, s.owner.before
	w := p.world
	for _, o := range old.Openings {
		c := w.network.sockets[o]
		if c == nil || c.owner != old || c.talk == nil || o.Dialled() || c.talk.upstream || c.withdrawn || !s.wouldAccept(o) {
			continue
		}
		if o.Opened != 0 && !old.followed(o.Opened) && !c.closed {
			c.owner = p
			s.ring(call{max(o.OpenedAt, p.last.Time), c}, false)
			continue
		}
		for _, x := range o.Exchanges {
			switch {
			case !asks(x) || x.Answers[0].Time <= old.last.Time || x.Answers[0].Time > w.until:
			case c.talk.canRedial():
				w.redial(x, p.last.Time)
			default:
				d := p.doubt(p.seq, "clients of "+baseline.Address(s.local), "a connection that is not plain HTTP/1 was closed by the restart, and its later requests were not made")
				d.unanswered, d.Time, d.Remedy = true, window.Time(p.last.Time), "record that client too"
			}
		}
	}
}

// wouldAccept reports whether a listener has the port or the path of a recorded connection's listener.
func (s *socket) wouldAccept(o *baseline.Opening) bool {
	address := cmp.Or(listenerOf(o), o).Local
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
	case unix.SYS_GETPID, unix.SYS_GETTID:
		r.Result = int64(p.Process.Pid)
	case unix.SYS_GETPPID:
		r.Result = 1
	case unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID:
		r.Result = user
	case unix.SYS_GETRLIMIT, unix.SYS_SETRLIMIT, unix.SYS_PRLIMIT64:
		r.Result = failure(unix.EPERM) // the model has no limits, and package syscall then leaves them alone
	case unix.SYS_FCNTL:
		return q.FD <= 2 && (q.Args[1] == unix.F_GETFL || q.Args[1] == unix.F_GETFD)
	case unix.SYS_READLINKAT:
		if joinPath("", q.Input(0)) != "/proc/self/exe" {
			return false
		}
		name := []byte("/" + p.Process.Service)
		name = name[:min(int64(len(name)), int64(q.Args[3]))]
		r.Result, r.Data = int64(len(name)), pieces(name)
	case unix.SYS_UNAME:
		names := make([]byte, 6*nameSize)
		for i, name := range []string{"Linux", p.Process.Host, "6.1.0", "", "x86_64"} {
			copy(names[i*nameSize:][:nameSize-1], name)
		}
		r.Data = pieces(names)
	default:
		return false
	}
	return true
}

// loadLocalFile puts in the scratch layer what this machine has under a name that a new build uses.
func (p *process) loadLocalFile(q *Question, name string) {
	if p.Replaces == nil || p.disk.files[name] != nil || p.disk.files[path.Dir(name)].known() {
		return
	}
	f := p.fileAt(name)
	if ofTheKernel(name) {
		if f.gone = true; strings.HasPrefix(name, "/dev/") {
			p.cannotAnswer(name, "a new build has no devices")
		}
		return
	}
	info, held, err := p.world.LocalFile(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.gone = true
		p.loadLocalFile(q, path.Dir(name))
	case err != nil:
		f.gone = true
		p.cannotAnswer(name, fmt.Sprint("it could not be read on this machine: ", err))
	case info.IsDir():
		f.folder, f.size = true, 0
	default:
		f.learn(held)
		f.touched = false
		if q.Op == unix.SYS_OPENAT && (q.Args[2]&unix.O_ACCMODE == unix.O_WRONLY || q.Args[2]&unix.O_TRUNC != 0) {
			return
		}
		p.localFiles = append(p.localFiles, name)
		if info.ModTime().After(window.Time(p.Segments[0].From)) && !strings.HasPrefix(name, "/etc/") {
			p.doubt(p.seq, name, "it was read from this machine, where it is newer than the window").Remedy = "put back the file of that time, with its date"
		}
	}
}

func (p *process) listLocalFiles() {
	if len(p.localFiles) > 0 {
		p.world.presume(fmt.Sprintf("%s had the same %s as this machine", p.Process.Service, strings.Join(p.localFiles, ", ")))
	}
}
