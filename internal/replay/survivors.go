package replay

import (
	"sync"

	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/window"
)

// survivors holds processes between two segments. One that has been found equal to the next
// checkpoint is all that a restore of that checkpoint would make, so it may as well run on.
type survivors struct {
	mu sync.Mutex
	of map[*window.Segment]*driver.Driver // has a key for each segment that is yet to begin
}

// expect says that a segment will begin no sooner than the one before it ends.
func (s *survivors) expect(segment *window.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil {
		s.of = map[*window.Segment]*driver.Driver{}
	}
	if s.of[segment] == nil {
		s.of[segment] = nil
	}
}

// keep takes a process that is at the start of a segment, and reports whether it was wanted.
func (s *survivors) keep(next *window.Segment, p *driver.Driver) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept, expected := s.of[next]; !expected || kept != nil {
		return false
	}
	s.of[next] = p
	return true
}

// take returns the process for a segment that is beginning, or nil.
func (s *survivors) take(segment *window.Segment) *driver.Driver {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.of, segment)
	return s.of[segment]
}

func (s *survivors) close() {
	for _, p := range s.of {
		if p != nil {
			p.Close()
		}
	}
}
