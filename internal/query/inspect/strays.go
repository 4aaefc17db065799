package inspect

import (
	"bytes"
	"regexp"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// strays are the descriptors that carried a search's text more often than their messages held it.
// Not every byte that net/http or gRPC carries becomes part of a message.
type strays struct {
	mu       sync.Mutex
	carriers map[strayKey]*carrier // by descriptor
	found    map[strayKey]int      // how often messages held the text, by descriptor, or by connection if that had closed
}

type strayKey struct {
	process format.ProcessID
	fd      int32
	conn    uint64
	inward  bool
}

// A layer is one form of a connection's bytes. The same text may be seen in several.
type layer int

const (
	onTheWire layer = iota
	decrypted
	headerFields
	layers
)

// A carrier is one direction of a descriptor that has carried the text.
type carrier struct {
	first format.EventID
	times [layers]int
	conns []uint64
}

func strayKeyOf(s *window.Segment, r *abi.Record) strayKey {
	return strayKey{process: s.Process.ID, fd: r.FD, inward: r.Kind != abi.Write && r.Kind != abi.Send && r.Kind != abi.Output}
}

// closed is the key of the messages of a connection whose socket had closed, which have no descriptor.
func (k strayKey) closed(conn uint64) strayKey {
	k.fd, k.conn = -1, conn
	return k
}

// strayBytes returns the bytes of a read or a write that is beneath RPC messages, or of a blocking read.
func strayBytes(r *abi.Record, said []byte) []byte {
	switch {
	case (r.Kind == abi.Read || r.Kind == abi.Write) && r.Flags&abi.Carrier != 0:
		return said
	case format.IsBlockingRead(r):
		return r.Data
	}
	return nil
}

// isPlain reports whether a part is of no message, but is the plain form of a connection's bytes.
func isPlain(of *abi.Record) bool { return of.Seq&(abi.Decrypted|abi.HeaderField|abi.StatementOf) != 0 }

// part is called for each part. A plain one counts as a read or a write at the latest event.
func (f *finder) part(s *window.Segment, of *abi.Record, part []byte) error {
	search := f.searches[s]
	if !isPlain(of) {
		return search.part(of, part)
	}
	search.decrypted(of, part)
	if of.Seq == abi.StatementOf {
		return nil
	}
	r := abi.Record{Kind: abi.Read, Flags: abi.Carrier, FD: of.FD, Conn: of.Conn, Seq: search.last.Seq, Time: search.last.Time}
	if abi.PartTraits(of.Result)&abi.Outgoing != 0 {
		r.Kind = abi.Write
	}
	if of.Seq&abi.HeaderField == 0 {
		f.scanCarried(s, &r, decrypted, part)
	}
	for _, field := range format.HeaderFields(of, part) {
		f.scanCarried(s, &r, headerFields, field)
	}
	return nil
}

// A strayChannel is one layer of one direction of a descriptor.
type strayChannel struct {
	strayKey
	layer
}

// scanCarried counts the text in the next bytes of a connection.
func (f *finder) scanCarried(s *window.Segment, r *abi.Record, in layer, b []byte) {
	if f.q.tally == nil || len(b) == 0 || len(f.text) == 0 {
		return
	}
	tails, channel := f.searches[s].strayTails, strayChannel{strayKeyOf(s, r), in}
	before := tails[channel]
	if after := before.then(b, f.text); in != headerFields && len(after.bytes)+len(before.bytes) > 0 {
		tails[channel] = after
	}
	n := occurrences(before.bytes, b, f.text)
	isIncoming := r.Kind == abi.Read // what is sent always has a message, if it has a body
	opaqueRead := f.searches[s].opaqueRead
	switch inward := (strayChannel{strayKey{process: s.Process.ID, fd: r.FD, inward: true}, in}); {
	case n == 0 && isIncoming && f.chooses(r):
		result := f.scanner.Scan(b)
		if result.Excerpt != nil {
			n = 1
		} else if reasonOf(result, f.decoded) != covered && opaqueRead[inward] == 0 {
			opaqueRead[inward] = r.Seq
		}
	case !isIncoming && opaqueRead[inward] != 0 && refusal.Match(b):
		f.q.tally.add(refusedRequest, s.Process.Event(opaqueRead[inward]), 1)
		delete(opaqueRead, inward)
	}
	if n > 0 && f.chooses(r) {
		f.q.tally.strays.carried(s, r, in, n)
	}
}

// refusal matches an error reply. One that no Send has come before is net/http's own, for a request that reached no handler.
var refusal = regexp.MustCompile(`^HTTP/1\.[01] [45]`)

func (search *segmentSearch) forgetOpaqueReads(s *window.Segment, fd int32) {
	if len(search.opaqueRead) == 0 {
		return
	}
	for in := range layers {
		delete(search.opaqueRead, strayChannel{strayKey{process: s.Process.ID, fd: fd, inward: true}, in})
	}
}

// occurrences counts the text in said, and once more if it begins in before.
func occurrences(before, said, text []byte) int {
	n := bytes.Count(said, text)
	if completes(before, said, text) {
		n++
	}
	return n
}

func (s *strays) carried(segment *window.Segment, r *abi.Record, in layer, times int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.carriers == nil {
		s.carriers = map[strayKey]*carrier{}
	}
	key, event := strayKeyOf(segment, r), segment.Process.Event(r.Seq)
	c := s.carriers[key]
	if c == nil {
		c = &carrier{first: event}
		s.carriers[key] = c
	}
	if event.Seq < c.first.Seq {
		c.first = event
	}
	c.times[in] += times
	if n := len(c.conns); n == 0 || c.conns[n-1] != r.Conn {
		c.conns = append(c.conns, r.Conn)
	}
}

func (s *strays) listed(segment *window.Segment, r *abi.Record, times int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found == nil {
		s.found = map[strayKey]int{}
	}
	key := strayKeyOf(segment, r)
	if r.FD < 0 {
		key = key.closed(r.Conn)
	}
	s.found[key] += times
}

// events returns the first event of each.
func (s *strays) events() (events []format.EventID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, c := range s.carriers {
		found := s.found[key]
		slices.Sort(c.conns)
		c.conns = slices.Compact(c.conns)
		for _, conn := range c.conns {
			found += s.found[key.closed(conn)]
		}
		if slices.Max(c.times[:]) > found {
			events = append(events, c.first)
		}
	}
	return events
}

// scanBlockingRead names a read that is no message, if it has the text in encoded form or cannot be shown to be plain.
func (f *finder) scanBlockingRead(s *window.Segment, r *abi.Record) {
	bytesRead, _, _ := abi.NextPiece(r.Data)
	result := f.scanner.Scan(bytesRead)
	reason := reasonOf(result, f.decoded)
	if result.Excerpt != nil {
		reason = inNoMessage
	}
	f.q.tally.add(reason, s.Process.Event(r.Seq), 1)
}
