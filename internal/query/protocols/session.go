package protocols

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// Prepared finds a PostgreSQL statement that was prepared before a session began. The description
// is the messages in which the server described it, or empty.
type Prepared func(name string) (sql string, description []byte, ok bool)

// A Session decodes one connection, from the client's side. Its zero value is ready to use.
type Session struct {
	Prepared Prepared // optional

	decoder       decoder
	protocol      Protocol // of the latest operation, even if the decoder has given up since
	written, read direction
	recalled      map[string][]byte // by name

	// Overlaps says that the service awaited an answer from Redis as it made the next write.
	Overlaps bool
}

// A direction holds the start of a message, and the events that brought it.
type direction struct {
	bytes  []byte
	events []uint64
	resp   RESPFramer
}

// Protocol is what the connection has been seen to speak, or empty.
func (s *Session) Protocol() Protocol { return s.protocol }

// Follows reports whether the session is decoding.
func (s *Session) Follows() bool { return s.decoder != nil }

// Wrote decodes the bytes of a write. Events are numbered in rising order.
func (s *Session) Wrote(event uint64, b []byte) Decoded {
	if s.decoder == nil {
		s.decoder = s.recognize(b)
	}
	if r, ok := s.decoder.(*redis); ok {
		r.beginWrite(s.Overlaps)
	}
	s.Overlaps = false
	return s.feed(&s.written, decoder.request, event, b)
}

// Read decodes the bytes of a read.
func (s *Session) Read(event uint64, b []byte) Decoded {
	if s.decoder == nil && isFromNATS(b) {
		s.decoder = new(nats)
	} else if s.decoder == nil && isFromRedis(b) {
		s.decoder = new(redis)
	}
	decoded := s.feed(&s.read, decoder.answer, event, b)
	if len(s.read.bytes) > 0 {
		decoded.awaited = s.answeredBy(s.read.bytes[0])
	}
	return decoded
}

// answeredBy returns the operation that the server's next message answers, given its first byte. It is nil if that may be none.
func (s *Session) answeredBy(first byte) *Operation {
	switch c := s.decoder.(type) {
	case *redis:
		if len(c.pending) > 0 && first != '>' && !subscribersCommands[c.pending[0].Verb] {
			return c.pending[0].Operation
		}
	case *postgres:
		if len(c.expected) > 0 && first != 'A' {
			return c.expected[0].operation
		}
	case *mysql:
		return c.current
	case *memcached:
		return cmp.Or(c.pending...)
	case *mongo:
		if len(c.pending) == 1 {
			return slices.Collect(maps.Values(c.pending))[0]
		}
	}
	return nil
}

func (s *Session) recognize(b []byte) decoder {
	switch {
	case beginsRedis(b):
		return new(redis)
	case beginsPostgres(b):
		return newPostgres(s.earlier)
	case beginsMySQL(b):
		return &mysql{statements: map[uint32]*mysqlStatement{}}
	case beginsMongo(b):
		return &mongo{pending: map[int32]*Operation{}}
	case beginsMemcached(b):
		return new(memcached)
	case beginsNATS(b):
		return new(nats)
	case beginsKafka(b):
		return &kafka{pending: map[int32]kafkaCall{}}
	}
	return nil
}

// spelledOut has the protocols whose decoders put all values in words.
var spelledOut = map[Protocol]bool{Postgres: true, Redis: true, MySQL: true, Memcached: true, MongoDB: true, NATS: true}

func (s *Session) feed(d *direction, decode func(decoder, []byte, *message) int, event uint64, b []byte) Decoded {
	if s.decoder == nil || len(b) == 0 {
		return Decoded{Protocol: s.protocol}
	}
	decoded := Decoded{Whole: true}
	d.bytes = append(d.bytes, b...)
	d.events = append(d.events, event)
	size := 0
	for len(d.bytes) > 0 && s.mayHoldMessage(d, b) {
		m, said := message{events: d.events, decoded: &decoded}, len(decoded.Text)
		if size = decode(s.decoder, d.bytes, &m); size <= 0 {
			break
		}
		_, hasValue := s.decoder.(*redis) // every message of Redis's has
		decoded.Whole = decoded.Whole && m.heeded && (!hasValue || len(decoded.Text) > said)
		*d = direction{bytes: d.bytes[size:], events: d.events[len(d.events)-1:]}
	}
	if len(decoded.Operations) > 0 {
		s.protocol = decoded.Operations[0].Protocol
	}
	switch {
	case size == malformed || len(d.bytes) > maxMessage:
		s.decoder, s.written, s.read = nil, direction{}, direction{}
	case len(d.bytes) == 0:
		*d = direction{}
	}
	decoded.Protocol, decoded.Whole = s.protocol, decoded.Whole && s.decoder != nil && spelledOut[s.protocol]
	return decoded
}

// mayHoldMessage spares the decoders whose messages do not begin with a length from reading a long one again at each read.
func (s *Session) mayHoldMessage(d *direction, latest []byte) bool {
	switch s.decoder.(type) {
	case *redis:
		return d.resp.Ends(d.bytes)
	case *nats, *memcached:
		return len(d.bytes) <= len(latest) || bytes.IndexByte(latest, '\n') >= 0
	}
	return true
}
