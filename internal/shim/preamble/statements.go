package preamble

import (
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

// A statement is a Parse of PostgreSQL's, followed by the messages in which the server described it.
// It is shown whenever it is executed, so that a log with no checkpoint can be decoded; see abi.StatementOf.
type statement struct {
	messages  []byte
	digest    uint32
	forgotten bool // it was closed while its description was awaited
}

// maxDescription bounds what is kept of a server's answer.
const maxDescription = 64 << 10

// A connection keeps at most mostDescribed bytes of descriptions, and awaits at most mostAwaited. A statement beyond those has none.
const mostDescribed, mostAwaited = 4 * Most, 4096

// statements has those of one connection. A driver may read the answers in another goroutine than it writes in.
// Each has its Parse in the Note's kept too, so Most bounds their number.
type statements struct {
	mu        sync.Mutex
	byName    map[string]*statement
	described int          // bytes of their descriptions
	awaited   []*statement // those that the latest write asked to have described
	awaiting  atomic.Bool
	answer    []byte // the start of a message
}

func (s *statements) see(fd int, m []byte) {
	kind, body := m[0], m[5:]
	if kind != 'P' && kind != 'B' && kind != 'D' || len(body) < 2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	name := upTo(body[1:], "\x00") // that is so in a Bind to the unnamed portal, too
	switch known := s.byName[string(name)]; {
	case kind == 'P' && body[0] != 0:
		if s.byName == nil {
			s.byName = map[string]*statement{}
		}
		s.byName[string(nameOf(m))] = &statement{messages: append([]byte(nil), m...), digest: abi.Checksum(m)}
	case known == nil:
	case kind == 'B' && body[0] == 0:
		known.show(fd)
	case kind == 'D' && body[0] == 'S':
		if len(s.awaited) == mostAwaited { // the answers are not being heard, as when a proxy copies them
			s.stopAwaiting()
			return
		}
		s.awaited = append(s.awaited, known)
		s.awaiting.Store(true)
	}
}

func (s *statements) forget(name []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.byName[string(name)]; known != nil {
		s.undescribe(known)
		known.forgotten = true
		delete(s.byName, string(name))
	}
}

func (s *statements) forgetAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, awaited := range s.awaited {
		awaited.forgotten = true
	}
	s.byName, s.described = nil, 0
}

func (s *statements) undescribe(known *statement) {
	parse := 1 + length(known.messages[1:])
	s.described -= len(known.messages) - parse
	known.messages = known.messages[:parse:parse]
}

// describe adds one message of a server's answer, which begins with the types of the parameters.
func (s *statements) describe(known *statement, m []byte) {
	if known.forgotten {
		return
	}
	if m[0] == 't' {
		s.undescribe(known)
	}
	if s.described+len(m) <= mostDescribed {
		s.described += len(m)
		known.messages = append(known.messages, m...)
	}
}

func (s *statements) stopAwaiting() {
	s.awaited, s.answer = nil, nil
	s.awaiting.Store(false)
}

func (s *statements) hear(b []byte) {
	if !s.awaiting.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answer = append(s.answer, b[:min(len(b), maxDescription)]...)
	failed := len(s.answer) >= maxDescription
	for !failed && len(s.awaited) > 0 && len(s.answer) >= 5 && len(s.answer) > length(s.answer[1:]) {
		m := s.answer[:1+length(s.answer[1:])]
		s.answer = s.answer[len(m):]
		switch m[0] {
		case 't':
			s.describe(s.awaited[0], m)
		case 'T', 'n':
			s.describe(s.awaited[0], m)
			s.awaited = s.awaited[1:]
		case 'E':
			failed = true
		}
	}
	if failed || len(s.awaited) == 0 {
		s.stopAwaiting()
	}
}

// Show is the runtime's function that shows a part. Package net sets it.
var Show = func(port.Message, string, []byte) {}

func (s *statement) show(fd int) {
	q := port.Message{Call: port.Call{Op: abi.OpBody}, Seq: abi.StatementOf}
	q.Args[0], q.Args[1] = uintptr(fd), uintptr(s.digest)
	Show(q, "", s.messages)
}
