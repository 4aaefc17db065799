package stores

import (
	"fmt"
	"hash/maphash"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A decoder follows one connection in one protocol.
type decoder interface {
	// setUp takes the messages that had set the connection up before the log.
	setUp(process int, preamble []byte)
	// decode reports false if a request is not in the protocol.
	decode(*Call) (ops []*op, ok bool)
}

// A session is what a connection's earlier requests have left in the server.
type session struct {
	login    string // its parameters, or "" if they are not known
	settings map[string]string
	state    uint64 // a digest of those
	history  uint64 // and of all its ops
}

var digestSeed = maphash.MakeSeed()

func digest(before uint64, text string) uint64 {
	return maphash.Comparable(digestSeed, [2]uint64{before, maphash.String(digestSeed, text)})
}

func (s *session) set(name, to string) {
	if s.settings == nil {
		s.settings = map[string]string{}
	}
	s.settings[name] = to
	s.state = digest(0, fmt.Sprint(s.settings))
}

// add places a statement in the session. One that is not understood may depend on any earlier one, as lastval does, and may change any setting.
func (s *session) add(c *Call, o *op) {
	o.call, o.in, o.login, o.context = c, &transaction{begin: c, end: c}, s.login, s.state
	s.history = digest(s.history, o.shape)
	if o.verb == notUnderstood && o.writes {
		o.context = s.history
		s.set("", fmt.Sprint(digest(s.state, o.shape)))
	}
}

// A transaction is some ops that take effect together. An op outside any has one of its own.
type transaction struct {
	begin, end *Call  // the end is nil if that never came
	ops        []*op  // of an explicit one
	past       uint64 // a digest of those

	explicit   bool
	rolledBack bool
}

func (t *transaction) add(o *op) {
	o.in, o.context = t, o.context^t.past
	t.ops, t.past = append(t.ops, o), digest(t.past, o.shape)
}

// inSameSession reports whether two ops were made with the same login and settings, and after the same ops of their transactions.
func (o *op) inSameSession(other *op) bool {
	return o.context == other.context && (o.login == other.login || o.login == "" || other.login == "")
}

// decode fills in the ops of both runs' calls.
func (s *Server) decode(rerun []*Call) {
	// How a connection was set up matters only if it has exchanged requests with another.
	preambles := map[int][]byte{}
	for _, c := range rerun {
		if c.Twin == nil {
			continue
		}
		c.Answer = c.Twin.Answer
		if c.Twin.Conn == c.Conn {
			c.inBothRuns, c.Twin.inBothRuns = true, true
		}
		if c.Twin.Conn != c.Conn && s.Preamble != nil {
			preambles[c.Conn], preambles[c.Twin.Conn] = s.Preamble(c.Conn), s.Preamble(c.Twin.Conn)
		}
	}
	s.decodeCalls(s.Recorded, preambles)
	s.decodeCalls(rerun, preambles)
}

func (s *Server) decodeCalls(calls []*Call, preambles map[int][]byte) {
	decoders := map[int]decoder{}
	for _, c := range calls {
		understood := false
		if s.Protocol != Unknown {
			if decoders[c.Conn] == nil {
				decoders[c.Conn] = s.newDecoder()
				decoders[c.Conn].setUp(c.Process, preambles[c.Conn])
			}
			c.ops, understood = decoders[c.Conn].decode(c)
		}
		if !understood {
			c.ops, c.troubled = []*op{opaque(c)}, httpTrouble.Match(c.Answer)
		}
	}
}

func (s *Server) newDecoder() decoder {
	switch s.Protocol {
	case Redis:
		return new(redisSession)
	case Memcached:
		return memcachedSession{}
	case MongoDB:
		return mongoDecoder{}
	}
	return &postgresSession{server: s, prepared: map[string]*pgproto3.Parse{}}
}

// split is splitSQL, done once for each text.
func (s *Server) split(sql string) [][]token {
	if s.tokens == nil {
		s.tokens = map[string][][]token{}
	}
	if s.tokens[sql] == nil {
		s.tokens[sql] = splitSQL(sql)
	}
	return s.tokens[sql]
}
