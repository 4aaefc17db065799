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
	messages []byte
	digest   uint32
}

// maxDescription bounds what is kept of a server's answer.
const maxDescription = 64 << 10

// statements has those of one connection. A driver may read the answers in another goroutine than it writes in.
type statements struct {
	mu       sync.Mutex
	byName   map[string]*statement
	awaited  []*statement // those that the latest write asked to have described
	awaiting atomic.Bool
	answer   []byte // the start of a message
}

func (s *statements) see(fd int, m []byte) {
	kind, body := m[0], m[5:]
	if kind != 'P' && kind != 'B' && kind != 'D' && kind != 'C' || len(body) < 2 {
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
		s.byName[string(nameOf(m))] = &statement{append([]byte(nil), m...), abi.Checksum(m)}
	case known == nil:
	case kind == 'B' && body[0] == 0:
		known.show(fd)
	case kind == 'D' && body[0] == 'S':
		s.awaited = append(s.awaited, known)
		s.awaiting.Store(true)
	case kind == 'C' && body[0] == 'S':
		delete(s.byName, string(name))
	}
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
		described := s.awaited[0]
		switch m[0] {
		case 't':
			parse := 1 + length(described.messages[1:])
			described.messages = append(described.messages[:parse:parse], m...)
		case 'T', 'n':
			described.messages = append(described.messages, m...)
			s.awaited = s.awaited[1:]
		case 'E':
			failed = true
		}
	}
	if failed || len(s.awaited) == 0 {
		s.awaited, s.answer = nil, nil
		s.awaiting.Store(false)
	}
}

// Show is the runtime's function that shows a part. Package net sets it.
var Show = func(port.Message, string, []byte) {}

func (s *statement) show(fd int) {
	q := port.Message{Call: port.Call{Op: abi.OpBody}, Seq: abi.StatementOf}
	q.Args[0], q.Args[1] = uintptr(fd), uintptr(s.digest)
	Show(q, "", s.messages)
}
