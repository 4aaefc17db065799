package protocols

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A PostgresMessage is one message of PostgreSQL's protocol, version 3. Package pgproto3 decodes its Body.
type PostgresMessage struct {
	Kind byte // 0 for those that open a connection, which have none
	Body []byte
}

// SplitPostgres returns the whole messages that b begins with, and the rest. They point into b.
func SplitPostgres(b []byte) (messages []PostgresMessage, rest []byte) {
	for m, size := nextPostgres(b); size > 0; m, size = nextPostgres(b) {
		messages, b = append(messages, m), b[size:]
	}
	return messages, b
}

func nextPostgres(b []byte) (m PostgresMessage, size int) {
	if len(b) < 5 {
		return m, 0
	}
	start := 1
	if b[0] == 0 {
		start = 0
	}
	length := int(binary.BigEndian.Uint32(b[start:]))
	size = start + length
	switch {
	case length < 4 || length > maxMessage:
		return m, malformed
	case size > len(b):
		return m, 0
	}
	return PostgresMessage{b[0], b[start+4 : size : size]}, size
}

// The first two bytes of a message that opens a connection.
const postgresVersion3, postgresSpecial = "\x00\x03", "\x04\xd2"

// beginsPostgres reports whether a write is whole requests.
func beginsPostgres(b []byte) bool {
	messages, rest := SplitPostgres(b)
	if len(messages) == 0 || len(rest) > 0 {
		return false
	}
	switch first := messages[0]; first.Kind {
	case 0:
		return bytes.HasPrefix(first.Body, []byte(postgresVersion3)) && bytes.Contains(first.Body, []byte("user\x00")) ||
			bytes.HasPrefix(first.Body, []byte(postgresSpecial+"\x16"))
	case 'Q':
		return len(first.Body) > 0 && bytes.IndexByte(first.Body, 0) == len(first.Body)-1
	case 'P', 'B', 'C':
		last := messages[len(messages)-1]
		return (last.Kind == 'S' || last.Kind == 'H') && len(last.Body) == 0
	}
	return false
}

// postgres follows a connection's statements. The server answers the client's messages in order, but after an
// error it skips those before the next Sync.
type postgres struct {
	earlier    Prepared
	statements map[string]*statement
	portals    map[string]*statement // each with the formats that its Bind asked for
	copied     copyStream            // by the client
	current    *Operation            // that the client's next message belongs to
	preparing  bool                  // current has had a Parse, and no Bind
	expected   []expectation
}

// An expectation is a client's message that awaits its answer.
type expectation struct {
	kind      byte
	operation *Operation
	statement *statement
}

// oneByte is the kind of the expectation that follows a request for encryption.
const oneByte = 1

// endings has, for the kind of a client's message, the kinds of message that end its answer.
var endings = map[byte]string{0: "Z", 'Q': "Z", 'S': "Z", 'F': "Z", 'P': "1", 'B': "2", 'C': "3", 'D': "Tn", 'E': "CIs"}

func newPostgres(earlier Prepared) *postgres {
	return &postgres{earlier: earlier, statements: map[string]*statement{}, portals: map[string]*statement{}}
}

func (p *postgres) begin(verb, table string) {
	p.current, p.preparing = &Operation{Protocol: Postgres, Verb: verb, Target: table}, false
}

func (p *postgres) request(b []byte, m *message) int {
	next, size := nextPostgres(b)
	if size <= 0 {
		return size
	}
	e := expectation{kind: next.Kind, statement: new(statement)}
	line, err := p.follow(next, &e, m.decoded)
	if err != nil || p.current == nil || len(p.expected) > maxPending {
		return malformed
	}
	if next.Kind == 'P' && len(b) > size && b[size] == 'B' {
		line = nil // the Bind repeats it, with its parameters
	}
	m.asks(p.current, line)
	e.operation = p.current
	if endings[e.kind] != "" || e.kind == oneByte {
		p.expected = append(p.expected, e)
		e.operation.Answered = e.operation.Answered && e.kind != 'E' && e.kind != 'B'
	}
	return size
}

// follow takes a client's message, fills in what its answer is about, and returns it in words.
func (p *postgres) follow(m PostgresMessage, e *expectation, d *Decoded) (line []byte, err error) {
	switch m.Kind {
	case 0:
		return p.open(m.Body, e)
	case 'Q':
		var query pgproto3.Query
		err = query.Decode(m.Body)
		p.begin(nameSQL(query.String))
		line = []byte(query.String)
	case 'P':
		var parse pgproto3.Parse
		err = parse.Decode(m.Body)
		e.statement = newStatement(parse.Query)
		e.statement.types = parse.ParameterOIDs
		p.statements[parse.Name] = e.statement
		p.begin("PREPARE", "")
		p.preparing, line = true, []byte(parse.Query)
	case 'B':
		var bind pgproto3.Bind
		if err := bind.Decode(m.Body); err != nil {
			return nil, err
		}
		s := p.statement(bind.PreparedStatement)
		if !p.preparing {
			p.begin("", "")
		}
		p.current.Verb, p.current.Target, p.preparing = s.verb, s.table, false
		p.portals[bind.DestinationPortal], line = s.bound(&bind, p.current), s.spell(&bind, d)
		d.NeedsEarlier = d.NeedsEarlier || s.unknown
	case 'D':
		var describe pgproto3.Describe
		err = describe.Decode(m.Body)
		e.statement = p.portal(describe.Name)
		if describe.ObjectType == 'S' {
			e.statement = p.statement(describe.Name)
		}
	case 'E':
		var execute pgproto3.Execute
		err = execute.Decode(m.Body)
		e.statement = p.portal(execute.Portal)
		if p.current != e.statement.binding { // it is resumed, or another was bound since
			p.begin(e.statement.verb, e.statement.table)
			line = []byte(e.statement.sql)
		}
		d.NeedsEarlier = d.NeedsEarlier || e.statement.unknown
	case 'C':
		var closing pgproto3.Close
		if err = closing.Decode(m.Body); closing.ObjectType == 'S' {
			delete(p.statements, closing.Name)
		} else {
			delete(p.portals, closing.Name)
		}
		p.begin("DEALLOCATE", "")
		line = []byte("deallocate " + closing.Name)
	case 'S':
		p.preparing = false
	case 'F':
		p.begin("CALL", "")
		d.Whole = false
	case 'd':
		if p.current != nil {
			line = p.copied.spell(m.Body, p.current, d)
		}
	case 'c', 'f':
		line = p.copied.end(d)
	case 'H', 'p': // the last holds a password
	case 'X':
		p.begin("DISCONNECT", "")
		p.current.Answered = true
	default:
		err = fmt.Errorf("a message of kind %q", m.Kind)
	}
	return line, err
}

// open takes a message that has no kind.
func (p *postgres) open(body []byte, e *expectation) (line []byte, err error) {
	if p.current == nil {
		p.begin("CONNECT", "")
	}
	switch {
	case len(body) == 4:
		e.kind = oneByte
	case bytes.HasPrefix(body, []byte(postgresSpecial)):
		p.current.Verb, p.current.Answered = "CANCEL", true
	default:
		var startup pgproto3.StartupMessage
		err = startup.Decode(body)
		line = fmt.Appendf(nil, "connect user=%s database=%s", startup.Parameters["user"], startup.Parameters["database"])
	}
	return line, err
}

func (p *postgres) portal(name string) *statement {
	if s := p.portals[name]; s != nil {
		return s
	}
	return unknownStatement(name)
}

// statement returns a prepared statement. One that is not known stands for itself.
func (p *postgres) statement(name string) *statement {
	if s := p.statements[name]; s != nil && !s.unknown {
		return s
	}
	s := unknownStatement(name)
	if p.earlier != nil {
		if sql, description, ok := p.earlier(name); ok {
			s = newStatement(sql)
			messages, _ := SplitPostgres(description)
			for _, m := range messages {
				_ = s.describe(m) // its values then stay in hexadecimal
			}
		}
	}
	p.statements[name] = s
	return s
}

func (p *postgres) answer(b []byte, m *message) int {
	if len(p.expected) > 0 && p.expected[0].kind == oneByte {
		m.answers(p.expected[0].operation, nil)
		p.expected = p.expected[1:]
		return 1
	}
	next, size := nextPostgres(b)
	if size <= 0 {
		return size
	}
	if next.Kind == 'A' || len(p.expected) == 0 {
		pushed := &Operation{Protocol: Postgres, Verb: "PUSH", Answered: true}
		if line, _ := new(statement).answer(next, pushed, m.decoded); next.Kind == 'A' || next.Kind == 'E' {
			m.answers(pushed, line)
		}
		return size
	}
	for next.Kind == 'Z' && len(p.expected) > 1 && endings[p.expected[0].kind] != "Z" {
		skipped := p.expected[0].operation
		m.answers(skipped, nil)
		if !skipped.Failed {
			skipped.Answered, skipped.Failed, skipped.Outcome = true, true, "skipped after an error"
		}
		p.expected = p.expected[1:]
	}
	e := p.expected[0]
	line, err := e.statement.answer(next, e.operation, m.decoded)
	if err != nil {
		return malformed
	}
	m.answers(e.operation, line)
	if strings.IndexByte(endings[e.kind], next.Kind) >= 0 {
		p.expected = p.expected[1:]
		if len(p.expected) == 0 || p.expected[0].operation != e.operation {
			e.operation.Answered = true
		}
	}
	return size
}

// Recall tells the session of a PostgreSQL statement that may have been prepared before it began: a Parse, and the messages that described it.
func (s *Session) Recall(messages []byte) {
	parse, _ := nextPostgres(messages)
	name, _, _ := bytes.Cut(parse.Body, []byte{0})
	if s.recalled == nil {
		s.recalled = map[string][]byte{}
	}
	s.recalled[string(name)] = bytes.Clone(messages)
}

// RecallFrom tells the session of all that another has been told of.
func (s *Session) RecallFrom(other *Session) {
	for _, messages := range other.recalled {
		s.Recall(messages)
	}
}

// earlier is Prepared, for the statements that have been recalled too.
func (s *Session) earlier(name string) (sql string, description []byte, ok bool) {
	var parse pgproto3.Parse
	if m, size := nextPostgres(s.recalled[name]); size > 0 && parse.Decode(m.Body) == nil {
		return parse.Query, s.recalled[name][size:], true
	}
	if s.Prepared == nil {
		return "", nil, false
	}
	return s.Prepared(name)
}
