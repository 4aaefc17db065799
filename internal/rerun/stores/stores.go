// Package stores decides whether an unrecorded server's recorded answers still hold in a rerun.
//
// A recorded answer holds only for the same request, in a session with the same state, at the same time, and with every request that
// it may meet on the same side of it. Any other is a guess. Only a protocol's specification shows that two requests cannot meet: in a
// key-value store, commands on different keys commute, and so do two reads. SQL shows nothing, since a view or a trigger can link any two.
// The package does no I/O.
package stores

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Call is one request to a server, in the recording or in a rerun. Times are in µs.
type Call struct {
	Address string // of its server
	Conn    int    // its connection, among those of its run
	Process int    // who made it; the same process has the same number in both runs
	Seq     uint64 // of its first write
	Sent    int64
	Clock   int64 // the process's wall clock then
	Request []byte
	Answer  []byte // in a rerun, needed only if it has no twin
	Reads   []Read // of the answer

	// Twin, in a rerun, is the recorded call whose answer this one was given. It is nil if there was none.
	Twin *Call
	// Abandoned, of a recorded call, is when its connection was closed, or 0.
	Abandoned int64
	// Stalled is for how long its own process stood still while it waited for the answer.
	Stalled int64
	// StalledBetween, in a rerun, is for how long its own process stood still between its twin's time and its own.
	StalledBetween int64

	inBothRuns bool // on the same connection
	ops        []*op
	commits    []*op   // those of the transaction that it commits
	sample     *Sample // or nil
	troubled   bool    // its answer is an error that tells of the server's own condition
}

// String puts a call in words, once it has been checked.
func (c *Call) String() string {
	if len(c.ops) == 0 {
		return abridge(strings.Join(printable.FindAllString(string(c.Request), -1), " "))
	}
	return c.ops[0].text
}

var printable = regexp.MustCompile(`[ -~]{3,}`)

// A Read is a process taking some of an answer.
type Read struct {
	Seq        uint64
	Time       int64
	RecordedAt int64 // when the recording has those bytes read
}

// A Protocol is what a server speaks.
type Protocol int

// The protocols.
const (
	Unknown Protocol = iota
	Postgres
	Redis
	Memcached
	MongoDB
	MySQL // ProtocolOf never gives it
)

func (p Protocol) String() string {
	return [...]string{"the server", "PostgreSQL", "Redis", "memcached", "MongoDB", "MySQL"}[p]
}

// ProtocolOf returns the protocol of most of a server's recorded requests. A log may begin or end within one.
func ProtocolOf(recorded []*Call) Protocol {
	var votes [MongoDB + 1]int
	for _, c := range recorded {
		if _, ok := redisCommands(c.Request); ok {
			votes[Redis]++
		} else if _, ok := postgresMessages(c.Request); ok {
			votes[Postgres]++
		} else if _, ok := memcachedCommands(c.Request); ok {
			votes[Memcached]++
		} else if mongoRequest(c.Request) != nil {
			votes[MongoDB]++
		} else if len(c.Request) > 0 {
			votes[Unknown]++
		}
	}
	return Protocol(slices.Index(votes[:], slices.Max(votes[:])))
}

// parts cuts a request into the values in which readings of the clock are looked for.
func (p Protocol) parts(request []byte) [][]byte {
	var parts [][]byte
	switch p {
	case Postgres:
		parts = postgresParts(request)
	case Redis:
		commands, _ := redisCommands(request)
		parts = slices.Concat(commands...)
	case MongoDB:
		parts = mongoParts(request)
	case MySQL:
		parts = mysqlParts(request)
	}
	if parts == nil {
		parts = [][]byte{withoutTag(request)}
	}
	return parts
}

// Shape returns a request without what may be readings of its sender's clock, which differ in every rerun.
func (p Protocol) Shape(request []byte, clock int64) string {
	var shape bytes.Buffer
	for _, part := range p.parts(request) {
		shape.WriteString(withoutClock(part, clock))
		shape.WriteByte(0)
	}
	return shape.String()
}

// A verb is the form of an op that is understood.
type verb int

const (
	notUnderstood verb = iota
	selects
	locks // a SELECT with FOR UPDATE, or the like
	inserts
	upserts
	updates
	deletes
	commands // one of a key-value store
)

// An op is one statement or command.
type op struct {
	call      *Call
	text      string // for people
	shape     string // equal in two ops that differ at most in readings of the clock
	statement string // and in two that differ only in their values
	verb      verb
	scope     scope

	in      *transaction
	login   string // see session
	context uint64 // a digest of its session's settings, and of its transaction so far

	writes      bool
	blind       bool // its answer does not depend on what the server holds
	waits       bool // the server holds its answer until there is data
	readsClock  bool // its answer depends on the time
	writesClock bool // what it stores does

	expires int64 // how long after a command its key expires, in µs, or 0

	updatesOlderRow bool // it is an upsert that does more than nothing

	values []cell // those of a statement that may name a row; see sharing.go
}

func (o *op) addsRows() bool { return o.verb == inserts || o.verb == upserts }

// A cell is the text of a value, and its column if that is known.
type cell struct{ column, text string }

// A scope is the data that an op names.
type scope struct {
	tables []string // or keys; nil stands for all
	// fixed has the columns that hold one value in every row that the op touches.
	fixed map[string]value
}

// isEmpty reports whether the op names no data, as a setting of its session does.
func (s scope) isEmpty() bool { return s.tables != nil && len(s.tables) == 0 }

// overlaps reports whether two scopes may have a row or a key in common.
func (s scope) overlaps(other scope) bool {
	if s.tables == nil || other.tables == nil {
		return true
	}
	if !slices.ContainsFunc(s.tables, func(name string) bool { return slices.Contains(other.tables, name) }) {
		return false
	}
	for column, v := range s.fixed {
		if v.differsFrom(other.fixed[column]) {
			return false
		}
	}
	return true
}

var httpRoute = regexp.MustCompile(`^[A-Z]+ /[^/? ]*`)

// opaque returns the op of a request in no known protocol.
func opaque(c *Call) *op {
	if len(c.Request) == 0 {
		return pushed(c, nil)
	}
	text := fmt.Sprintf("a request of %d bytes", len(c.Request))
	if line, _, found := bytes.Cut(c.Request, []byte(" HTTP/1.1\r\n")); found {
		text = abridge(string(line))
	}
	return &op{call: c, text: text, shape: Unknown.Shape(c.Request, c.Clock), statement: string(httpRoute.Find(c.Request)), writes: true, in: &transaction{begin: c, end: c}}
}

// pushed returns the op for what a server sent unasked, after a call. It may come of any write, unless it was published on some channels.
func pushed(c *Call, channels []string) *op {
	return &op{call: c, text: "a message that it sent unasked", scope: scope{tables: channels}, waits: true, in: &transaction{begin: c, end: c}}
}

// abridge quotes a statement on one short line.
func abridge(text string) string {
	const most = 120
	if line, ok := abridgePlain(text, most); ok {
		return line
	}
	runes := []rune(strings.Join(strings.Fields(text), " "))
	if len(runes) > most {
		runes = append(runes[:most], []rune("...")...)
	}
	return fmt.Sprintf("%q", string(runes))
}

// abridgePlain is abridge for text that begins with only printable ASCII and spaces. A large fleet has 300,000 of those near a story.
func abridgePlain(text string, most int) (_ string, ok bool) {
	line, length, spaced := append(make([]byte, 0, 256), '"'), 0, false
	for _, c := range []byte(text) {
		switch {
		case c == ' ' || '\t' <= c && c <= '\r':
			spaced = length > 0
			continue
		case c < ' ' || c > '~':
			return "", false
		case spaced && length < most:
			line, length, spaced = append(line, ' '), length+1, false
		}
		if length == most {
			return string(append(line, `..."`...)), true
		}
		if c == '"' || c == '\\' {
			line = append(line, '\\')
		}
		line, length = append(line, c), length+1
	}
	return string(append(line, '"')), true
}
