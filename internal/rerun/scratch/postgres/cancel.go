package postgres

import (
	"encoding/binary"
	"syscall"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A client cancels a statement on another connection, by the number of its backend.

// backendIn returns the number in a request to cancel, or in the message that gives a client its own.
func backendIn(m message) uint32 {
	if m.Kind == 0 {
		m.Body = m.Body[len(cancelRequest):]
	}
	if len(m.Body) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(m.Body)
}

// liveBackend returns the number of a recorded connection's backend, or 0 if that is not known.
func (d *decoder) liveBackend() uint32 {
	for _, r := range d.conn.Requests {
		if !r.Login {
			break
		}
		for _, m := range split(r.Answer) {
			if m.Kind == 'K' {
				return backendIn(m)
			}
		}
	}
	return d.backend
}

// firstNumber is above every process id of Linux.
const firstNumber = 1 << 30

// numberedGreeting gives the session a number that no live backend has, and that is the same in every rerun.
func (s *session) numberedGreeting() []byte {
	s.server.logins++
	s.number = firstNumber + s.server.logins
	for _, m := range split(s.greeting) {
		if m.Kind == 'K' {
			clear(m.Body)
			binary.BigEndian.PutUint32(m.Body, s.number)
		}
	}
	return s.greeting
}

// cancelAnother takes a request to cancel. It has no effect unless that backend is waiting.
func (s *session) cancelAnother(number uint32) (engine.Answer, error) {
	a := engine.Answer{End: true}
	for _, other := range s.server.sessions {
		switch {
		case other.wait == engine.Answered:
		case other.number == number, other.liveNumber == number:
			return engine.Answer{End: true}, other.signal(syscall.SIGINT)
		case other.number == 0 && other.liveNumber == 0:
			a.Guess = "it may have cancelled a statement that was waiting"
		}
	}
	return a, nil
}
