package inspect

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// strays are the descriptors whose reads or writes held a search's text, though none of their messages did.
// Not every byte that net/http or gRPC carries becomes part of a message.
type strays struct {
	mu       sync.Mutex
	carriers map[strayKey]format.EventID // the first that held the text
	found    map[strayKey]bool
}

type strayKey struct {
	process format.ProcessID
	fd      int32
	conn    uint64
	inward  bool
}

func strayKeyOf(s *window.Segment, r *abi.Record) strayKey {
	return strayKey{s.Process.ID, r.FD, r.Conn, r.Kind != abi.Write && r.Kind != abi.Send && r.Kind != abi.Output}
}

// names returns the two keys by which a message can be matched. It has no descriptor if its socket has closed,
// and may be older than its connection's number.
func (k strayKey) names() (byDescriptor, byConnection strayKey) {
	byDescriptor, byConnection = k, k
	byDescriptor.conn, byConnection.fd = 0, -1
	return byDescriptor, byConnection
}

// strayBytes returns the bytes of a read or a write that is beneath RPC messages, or of a blocking read.
func strayBytes(r *abi.Record, said []byte) []byte {
	switch {
	case (r.Kind == abi.Read || r.Kind == abi.Write) && r.Flags&abi.Carrier != 0:
		return said
	case isBlockingRead(r):
		return r.Data
	}
	return nil
}

func (s *strays) carried(segment *window.Segment, r *abi.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.carriers == nil {
		s.carriers = map[strayKey]format.EventID{}
	}
	key := strayKeyOf(segment, r)
	if first, ok := s.carriers[key]; !ok || r.Seq < first.Seq {
		s.carriers[key] = segment.Process.Event(r.Seq)
	}
}

func (s *strays) listed(segment *window.Segment, r *abi.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found == nil {
		s.found = map[strayKey]bool{}
	}
	byDescriptor, byConnection := strayKeyOf(segment, r).names()
	s.found[byDescriptor], s.found[byConnection] = true, true
}

// list names a few of their events.
func (s *strays) list() string {
	const most = 5
	s.mu.Lock()
	defer s.mu.Unlock()
	var events []string
	for key, event := range s.carriers {
		byDescriptor, byConnection := key.names()
		if !s.found[byDescriptor] && !s.found[byConnection] {
			events = append(events, event.String())
		}
	}
	slices.Sort(events)
	if len(events) > most {
		events = append(events[:most], fmt.Sprintf("and %d more", len(events)-most))
	}
	return strings.Join(events, ", ")
}
