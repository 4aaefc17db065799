package postgres

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A session stands for one connection of a recorded process. It is an engine.Session.
type session struct {
	*client // nil until it logs in
	server  *server
	before  *decoder // the connection's state when the session was opened
	startup map[string]string
	parsed  map[string]bool // the statements that its backend has been given
	copying bool
	// unjudged is the request that waits, if the order of its rows would have been judged.
	unjudged *engine.Request
	// Its client knows its backend by the live one's number if it got the recorded greeting, or else by the copy's. Either may be 0.
	liveNumber, number uint32

	waiting
	ended []byte // the error with which the server closed it
}

// Open is for engine.Server.
func (s *server) Open(c *engine.Conn, past []*engine.Request) engine.Session { return s.open(c, past) }

func (s *server) open(c *engine.Conn, past []*engine.Request) *session {
	opened := &session{server: s, before: s.newDecoder(c, past), parsed: map[string]bool{}}
	opened.startup, s.sessions = opened.before.startup, append(s.sessions, opened)
	opened.liveNumber = opened.before.liveBackend()
	return opened
}

// usualStartup stands in for the login of a connection whose shim did not keep it: that of its service's other connections,
// or else of anyone's, or else the owner of the tables.
func (m *image) usualStartup(c *engine.Conn) map[string]string {
	usual := map[string]string{"user": m.catalog.owner, "database": m.catalog.database}
	for _, other := range m.recording.Conns {
		if startup := m.startupOf(other); startup != nil && other.Process.Service == c.Process.Service {
			return startup
		} else if startup != nil {
			usual = startup
		}
	}
	return usual
}

// connect logs in, and repeats the connection's earlier settings.
func (s *session) connect() (err error) {
	if s.startup == nil {
		s.startup = s.server.usualStartup(s.before.conn)
	}
	if s.client, err = s.server.login(s.startup); err != nil {
		return err
	}
	if err := s.limitWaits(); err != nil {
		return err
	}
	for _, request := range s.before.setup {
		if _, err := s.callBytes(request); err != nil && !errors.As(err, new(*serverError)) { // it may have failed live too
			return err
		}
	}
	idle, _ := s.query("show idle_session_timeout") // PostgreSQL 13 has none
	s.endsWhenIdle = len(idle) > 0 && idle[0][0] != "0"
	return s.learnTimeouts()
}

// Send is for engine.Session.
func (s *session) Send(r *engine.Request, like engine.Likeness) (engine.Answer, error) {
	messages := split(r.Bytes)
	first, last := messages[0], messages[len(messages)-1]
	switch {
	case opensWith(first, cancelRequest):
		return s.cancelAnother(backendIn(first))
	case opensWith(first, sslRequest) && s.server.recording.IsEncrypted():
		return engine.Answer{Bytes: []byte("S")}, nil
	case opensWith(first, sslRequest), opensWith(first, gssRequest):
		return engine.Answer{Bytes: []byte("N")}, nil
	case first.Kind == 'p' && like.Twin == nil:
		return engine.Answer{End: true, Guess: "the change reached its process in the middle of a login"}, nil
	case first.Kind == 'p', first.Kind == 'X', (last.Kind == 'c' || last.Kind == 'f') && !s.copying:
		return engine.Answer{}, nil
	case first.Kind == 0:
		s.before.decode(&engine.Request{Bytes: r.Bytes})
		s.startup = s.before.startup
	}
	if s.client == nil && s.ended == nil {
		var refusal *serverError
		if err := s.connect(); errors.As(err, &refusal) {
			s.ended = refusal.answer
		} else if err != nil {
			return engine.Answer{}, err
		}
	}
	switch {
	case s.ended != nil:
		return s.answer(s.ended), nil
	case first.Kind == 0:
		return engine.Answer{Bytes: s.numberedGreeting()}, nil
	}
	if err := s.prepareEarlier(messages); err != nil {
		return engine.Answer{}, err
	}
	unpin, err := s.pin(like)
	if err != nil {
		return engine.Answer{}, err
	}
	s.ranBefore = s.server.jail.ProcessorTime(s.backend)
	s.post(r.Bytes)
	s.began, s.busy = s.server.clock.Now, true
	answer, err := s.outcome()
	if err == nil && answer.Wait == engine.Answered && !answer.End && !s.copying && detailOf(r).statements > 0 && strings.Contains(strings.ToLower(r.Statement+string(r.Bytes)), "_timeout") {
		err = s.learnTimeouts()
		answer.Alarm = min(answer.Alarm, s.nextAlarm())
	}
	if err == nil && !like.InOrder && answer.Wait == engine.Answered && !answer.Failed && !answer.End {
		err = s.judgeOrder(r, &answer)
	} else if answer.Wait != engine.Answered && !like.InOrder {
		s.unjudged = r
	}
	return answer, errors.Join(err, unpin())
}

// prepareEarlier gives the backend the statements that a request uses, and that were prepared before the session was opened.
func (s *session) prepareEarlier(messages []message) error {
	for _, m := range messages {
		fields := strings.SplitN(string(m.Body), "\x00", 3)
		name := fields[0]
		switch {
		case m.Kind == 'P':
			s.parsed[name] = true
			continue
		case m.Kind == 'B' && len(fields) == 3:
			name = fields[1]
		case m.Kind == 'D' && strings.HasPrefix(name, "S"):
			name = name[1:]
		default:
			continue
		}
		if s.parsed[name] || s.before.statement(name) == nil {
			continue
		}
		_, err := s.call(s.before.statement(name), &pgproto3.Sync{})
		if s.parsed[name] = err == nil; err != nil && !errors.As(err, new(*serverError)) { // the request will fail too
			return err
		}
	}
	return nil
}

// environmentErrors are the classes of error that come of what a copy lacks, such as a table, a role or a network.
var environmentErrors = []string{"08", "0A", "26", "28", "38", "3D", "3F", "42", "53", "58", "F0", "HV", "XX"}

// roughTimeouts are the errors of transaction_timeout and idle_session_timeout, which a copy finds up to half a second late.
var roughTimeouts = []string{"25P04", "57P05"}

func (s *session) answer(b []byte) engine.Answer {
	messages := split(b)
	s.wait, s.copying = engine.Answered, len(messages) > 0 && messages[len(messages)-1].Kind == 'G'
	s.busy = false
	a := engine.Answer{Bytes: b}
	if r := s.unjudged; r != nil {
		if _, ok := s.server.asSortable(r); ok && s.server.catalog.picksRows(detailOf(r).words, len(rowsIn(b))) {
			a.Guess, a.Margin = picksByPlace, 1
		}
	}
	s.unjudged = nil
	if e := errorIn(b); e != nil {
		a.Failed = true
		if a.End = e.SeverityUnlocalized == "FATAL"; a.End {
			s.ended = b
		}
		if len(e.Code) == 5 && slices.Contains(environmentErrors, e.Code[:2]) || slices.Contains(roughTimeouts, e.Code) {
			a.Guess = "the copy says: " + e.Message
		}
	}
	if s.ended == nil && (s.endsWhenIdle || !bytes.HasSuffix(b, encode(&pgproto3.ReadyForQuery{TxStatus: 'I'}))) {
		s.blocked = s.server.clock.Now
		a.Alarm = s.nextAlarm()
	}
	return a
}

// Close is for engine.Session.
func (s *session) Close() error {
	s.server.sessions = slices.DeleteFunc(s.server.sessions, func(other *session) bool { return other == s })
	if s.client == nil {
		return nil
	}
	s.conn.Close()
	s.server.unsettle(s.backend)
	return until(s.ctx, func() bool { return s.server.jail.Exited(s.backend) })
}
