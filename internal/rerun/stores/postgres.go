package stores

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/query/protocols"
)

// postgresMessages splits a client's request, and reports false if it is not PostgreSQL's.
func postgresMessages(b []byte) ([]protocols.PostgresMessage, bool) {
	const version3, specialRequest = 3, 1234
	messages, rest := protocols.SplitPostgres(b)
	isForeign := func(m protocols.PostgresMessage) bool {
		if m.Kind == 0 && len(m.Body) >= 4 {
			code := binary.BigEndian.Uint16(m.Body)
			return code != version3 && code != specialRequest
		}
		return !strings.ContainsRune("BCDEHPQSXcdfp", rune(m.Kind))
	}
	return messages, len(rest) == 0 && len(messages) > 0 && !slices.ContainsFunc(messages, isForeign)
}

// postgresParts cuts a request into its statements and values, without their lengths. It returns nil if it is not PostgreSQL's.
func postgresParts(request []byte) (parts [][]byte) {
	messages, ok := postgresMessages(request)
	if !ok {
		return nil
	}
	for _, m := range messages {
		var bind pgproto3.Bind
		if m.Kind != 'B' || bind.Decode(m.Body) != nil {
			parts = append(parts, []byte{m.Kind}, m.Body)
			continue
		}
		parts = append(parts, []byte{m.Kind}, []byte(bind.PreparedStatement))
		for _, b := range bind.Parameters {
			parts = append(parts, fmt.Append(nil, b == nil), b)
		}
	}
	return parts
}

// A postgresAnswer is what the server said to one request, but for its rows.
type postgresAnswer struct {
	status    byte     // of the transaction, at the last ReadyForQuery; or 0
	errorCode string   // of the last error
	types     []uint32 // of the parameters of the last statement that it described
	pushes    bool     // it has a notification, or bytes that are not whole messages
}

func readPostgresAnswer(b []byte) postgresAnswer {
	messages, rest := protocols.SplitPostgres(b)
	a := postgresAnswer{pushes: len(rest) > 1} // a request for TLS is answered with one byte
	for _, m := range messages {
		var failure pgproto3.ErrorResponse
		var description pgproto3.ParameterDescription
		switch {
		case m.Kind == 'Z' && len(m.Body) == 1:
			a.status = m.Body[0]
		case m.Kind == 'E':
			_ = failure.Decode(m.Body) // it is an error whatever it says
			a.errorCode = cmp.Or(failure.Code, "unknown")
		case m.Kind == 't' && description.Decode(m.Body) == nil:
			a.types = description.ParameterOIDs
		case m.Kind == 'A':
			a.pushes = true
		}
	}
	return a
}

// A postgresSession follows one connection.
type postgresSession struct {
	session
	server   *Server
	prepared map[string]*pgproto3.Parse
	open     *transaction // or nil
	isWhole  bool         // the log has it from its login on
}

func (s *postgresSession) decode(c *Call) (ops []*op, ok bool) {
	messages, ok := postgresMessages(c.Request)
	if !ok {
		return nil, false
	}
	answer := readPostgresAnswer(c.Answer)
	c.troubled = len(answer.errorCode) == 5 && (postgresTroubles[answer.errorCode[:2]] || answer.errorCode == readOnlyError)
	var described []*pgproto3.Parse
	for _, m := range messages {
		ops = append(ops, s.follow(c, m)...)
		if name, isStatement := strings.CutPrefix(string(m.Body), "S"); m.Kind == 'D' && isStatement {
			described = append(described, s.prepared[strings.TrimSuffix(name, "\x00")])
		}
	}
	if len(described) == 1 && described[0] != nil {
		described[0].ParameterOIDs = answer.types
	}
	s.reconcile(c, ops, answer)
	if answer.pushes {
		ops = append(ops, pushed(c, nil))
	}
	return ops, true
}

// postgresTroubles are the classes of error that tell of the server's own condition.
var postgresTroubles = setOf("08 53 57 58 XX")

const readOnlyError = "25006"

func (s *postgresSession) setUp(process int, preamble []byte) {
	messages, _ := protocols.SplitPostgres(preamble)
	for _, m := range messages {
		s.follow(&Call{Process: process}, m)
	}
	for name, parse := range s.prepared { // a preamble lacks the types that the server gave
		if earlier, ok := s.server.statement(process, name); ok && len(parse.ParameterOIDs) == 0 {
			parse.ParameterOIDs = readPostgresAnswer(earlier.Description).types
		}
	}
	s.open, s.history, s.isWhole = nil, 0, false
}

const sessionEnd = "the end of a session"

// follow takes one message of a request.
func (s *postgresSession) follow(c *Call, m protocols.PostgresMessage) []*op {
	switch m.Kind {
	case 0:
		var startup pgproto3.StartupMessage
		if startup.Decode(m.Body) == nil {
			delete(startup.Parameters, "application_name")
			s.login, s.isWhole = fmt.Sprint(startup.Parameters), true
		}
	case 'P':
		parse := new(pgproto3.Parse)
		if parse.Decode(m.Body) == nil {
			s.prepared[parse.Name] = parse
			s.server.notePrepared(parse.Name, []byte(parse.Query))
		}
	case 'Q':
		return s.execute(c, withoutClock(bytes.TrimRight(m.Body, "\x00"), c.Clock), nil)
	case 'B':
		return s.bind(c, m.Body)
	case 'X': // which frees the locks that its transaction holds, or that a function has taken
		// One may have been taken before the log. But if only one run ends a connection that is in use, that is a pool's doing.
		older := !s.isWhole && (s.history == 0 || c.inBothRuns)
		if s.open != nil || s.settings[""] != "" || older {
			end := opaque(c)
			end.text = sessionEnd
			return []*op{end}
		}
	case 'd':
		return s.execute(c, "copy", []value{{shown: withoutClock(m.Body, c.Clock)}})
	}
	return nil
}

func (s *postgresSession) bind(c *Call, body []byte) []*op {
	var bind pgproto3.Bind
	if bind.Decode(body) != nil {
		return []*op{opaque(c)}
	}
	name := bind.PreparedStatement
	if s.prepared[name] == nil {
		earlier, _ := s.server.statement(c.Process, name)
		s.prepared[name] = &pgproto3.Parse{Query: cmp.Or(earlier.SQL, s.server.byHashedName[name], "execute "+name), ParameterOIDs: readPostgresAnswer(earlier.Description).types}
	}
	var parameters []value
	formats, types := bind.ParameterFormatCodes, slices.Concat(s.prepared[name].ParameterOIDs, make([]uint32, len(bind.Parameters)))
	for i, b := range bind.Parameters {
		isBinary := len(formats) > 0 && formats[min(i, len(formats)-1)] == 1
		parameters = append(parameters, parameter(b, isBinary, types[i], c.Clock))
	}
	return s.execute(c, s.prepared[name].Query, parameters)
}

// execute returns the ops of some SQL, and follows the transactions that its words begin and end.
func (s *postgresSession) execute(c *Call, sql string, parameters []value) (ops []*op) {
	var shown []string
	for _, v := range parameters {
		shown = append(shown, v.shown)
	}
	text := sql
	if len(shown) > 0 {
		text = fmt.Sprintf("%s [%s]", sql, strings.Join(shown, ", "))
	}
	for _, tokens := range s.server.split(sql) {
		words := wordsOf(tokens)
		if s.followTransaction(c, words) {
			continue
		}
		o := parseSQL(tokens, parameters)
		if s.followSetting(words, text) {
			o = &op{verb: selects, scope: scope{tables: []string{}}}
		}
		o.text, o.shape, o.statement = abridge(text), sql+"\x00"+strings.Join(shown, "\x00"), statementOf(tokens)
		s.add(c, o)
		if s.open != nil {
			s.open.add(o)
		}
		ops = append(ops, o)
	}
	return ops
}

// statementOf is the same for statements that differ only in their values.
func statementOf(tokens []token) string {
	var words strings.Builder
	for _, t := range tokens {
		if t.kind == wordToken || t.kind == nameToken || t.kind == symbolToken {
			words.WriteString(t.text + " ")
		}
	}
	return words.String()
}

// followTransaction takes a statement that begins or ends a transaction, and reports false for any other.
func (s *postgresSession) followTransaction(c *Call, words []string) bool {
	switch verb := words[0]; {
	case verb == "begin", verb == "start":
		s.open = cmp.Or(s.open, &transaction{begin: c, explicit: true, past: digest(0, strings.Join(words, " "))})
	case slices.Contains(words, "to") || slices.Contains(words, "prepared"):
		return false
	case verb == "commit", verb == "end":
		s.finish(c, true)
	case verb == "rollback", verb == "abort":
		s.finish(c, false)
	default:
		return false
	}
	return true
}

// followSetting takes a statement that touches only its own session or transaction, and reports false for any other.
func (s *postgresSession) followSetting(words []string, text string) bool {
	switch verb := words[0]; {
	case verb == "show", verb == "deallocate", verb == "savepoint", verb == "release":
	case verb == "set" && len(words) > 1 && (words[1] == "local" || words[1] == "transaction" || words[1] == "constraints"):
	case verb == "rollback" && s.open != nil: // to a savepoint
	case verb == "set" && len(words) > 3 && (words[2] == "to" || words[2] == "=") && s.open == nil:
		s.set(words[1], text)
	case verb == "set", verb == "reset", verb == "discard":
		s.set("", fmt.Sprint(digest(s.state, text)))
	default:
		return false
	}
	return true
}

// reconcile corrects what a request's words say of its transactions by what the server said.
func (s *postgresSession) reconcile(c *Call, ops []*op, answer postgresAnswer) {
	switch {
	case answer.status == 'I':
		s.finish(c, true)
	case answer.status != 0 && s.open == nil: // it was chained, or began before the log
		s.open = &transaction{begin: c, explicit: true}
		for _, o := range ops {
			if !o.in.explicit {
				s.open.add(o)
			}
		}
	}
}

func (s *postgresSession) finish(c *Call, commits bool) {
	if s.open == nil {
		return
	}
	s.open.end, s.open.rolledBack = c, !commits
	if commits {
		c.commits = append(c.commits, s.open.ops...)
	}
	s.open = nil
}
