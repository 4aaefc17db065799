package mysql

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A server is a running mysqld. It is an engine.Server.
type server struct {
	*image
	ctx     context.Context
	daemon  *jail.Daemon
	admin   *client
	clients []*client
	now     int64 // its clock, as last set
}

func (m *image) start(ctx context.Context, dir string) (s *server, err error) {
	s = &server{image: m, ctx: ctx}
	s.daemon, err = m.jail.StartDaemon(ctx, dir, func(socket string) []string {
		return slices.Concat(m.command, []string{"--datadir=/" + dir, "--tmpdir=/" + dir, "--socket=" + socket})
	})
	if err == nil {
		s.admin, _, err = s.dial(adminOptions)
	}
	return s, err
}

func (s *server) dial(options []byte) (c *client, answer []byte, err error) {
	conn, err := s.daemon.Dial()
	if err != nil {
		return nil, nil, err
	}
	c = &client{Wire: engine.NewWire(s.ctx, conn)}
	s.clients = append(s.clients, c)
	answer, err = c.logIn(options)
	return c, answer, err
}

// SetClock is for engine.Server.
func (s *server) SetClock(clock int64) error {
	s.now = clock
	return nil
}

// Close is for engine.Server.
func (s *server) Close() {
	for _, c := range s.clients {
		c.Close()
	}
	s.daemon.Discard()
}

// transactionOf returns what InnoDB says of a connection's transaction, or "". Its tables of those are up to 0.1 s old, and this is not.
func (s *server) transactionOf(c *client) (string, error) {
	rows, err := s.admin.run("show engine innodb status")
	if err != nil {
		return "", err
	}
	_, list, _ := strings.Cut(rows[0][2], "\nLIST OF TRANSACTIONS FOR EACH SESSION:")
	thread := fmt.Sprintf(" thread id %d,", binary.LittleEndian.Uint32(c.greeting[threadAt(c.greeting):]))
	for entry := range strings.SplitSeq(list, "\n---TRANSACTION ") {
		if head, _, found := strings.Cut(entry, thread); found {
			return head + thread, nil
		}
	}
	return "", nil
}

// A session stands for one connection of a recorded process. It is an engine.Session.
type session struct {
	*client
	server        *server
	before        *decoder          // as its first request finds it
	statements    map[string][]byte // the copy's id of each
	timeouts      *timeouts         // or nil, if a setting may have changed them
	inTransaction bool
	lastUsed      int64 // by the server's clock, or 0
	underWay      []byte
	began         int64
}

// Open is for engine.Server.
func (s *server) Open(c *engine.Conn, past []*engine.Request) engine.Session {
	return &session{server: s, before: s.newDecoder(c, past), statements: map[string][]byte{}}
}

// connect logs in, sets the session up, and returns the answer to a login.
func (s *session) connect() (answer []byte, err error) {
	if s.client, answer, err = s.server.dial(s.before.options); err != nil || answer[headerSize] != okay {
		return packet(2, answer[min(headerSize, len(answer)):]), err
	}
	for _, request := range append(slices.Clone(s.before.setup), s.before.next) {
		if request != nil && err == nil {
			_, err = s.call(request)
		}
	}
	return packet(2, answer[headerSize:]), err
}

// Send is for engine.Session.
func (s *session) Send(r *engine.Request, _ engine.Likeness) (engine.Answer, error) {
	idle := s.server.now - cmp.Or(s.lastUsed, s.server.now)
	a, err := s.send(r)
	if s.timeouts != nil && len(a.Bytes) > 0 {
		s.doubtIdle(&a, idle)
	}
	if s.lastUsed, s.inTransaction = s.server.now, r.LeavesOpen; strings.HasPrefix(r.Statement, "set ") {
		s.timeouts = nil
	}
	return a, err
}

func (s *session) send(r *engine.Request) (a engine.Answer, err error) {
	if r.Login && r.Statement == "" {
		return a, nil
	}
	if r.Login {
		s.before.decode(&engine.Request{Bytes: r.Bytes})
	}
	if s.client == nil {
		if a.Bytes, err = s.connect(); err != nil {
			return a, err
		}
		if a.Failed = a.Bytes[headerSize] != okay; a.Failed {
			a.End, a.Guess = true, "the copy says: "+resultsIn(a.Bytes)[0].words()
		}
		if r.Login || a.Failed {
			return a, nil
		}
	}
	request, sql := r.Bytes, sqlOf(r)
	switch command := request[headerSize]; {
	case command == quit, command == deallocate: // another of the client's statements may have the same text
		return engine.Answer{}, nil
	case command == prepare:
		answer, err := s.prepare(sql)
		return s.judge(stores.MySQL.AnswerTo(request, answer)), err
	case sql != "":
		if s.statements[sql] == nil {
			if answer, err := s.prepare(sql); s.statements[sql] == nil {
				return s.judge(answer), err
			}
		}
		request = slices.Concat(request[:headerSize+1], s.statements[sql], request[headerSize+5:])
	}
	if r.IsAboutData() {
		if _, err := s.run(fmt.Sprintf("set timestamp = %d.%06d", s.server.now/1e6, s.server.now%1e6)); err != nil {
			return a, err
		}
	}
	if s.timeouts == nil && (r.IsAboutData() || r.LeavesOpen) {
		if err := s.learnTimeouts(); err != nil {
			return a, err
		}
	}
	if _, err := s.Write(request); err != nil || request[headerSize] == longData {
		return engine.Answer{}, err
	}
	s.underWay, s.began = request, s.server.now
	return s.Poll(false)
}

// prepare prepares a statement, in place of any with the same text, and returns the answer.
func (s *session) prepare(sql string) ([]byte, error) {
	if id := s.statements[sql]; id != nil {
		if _, err := s.Write(packet(0, []byte{deallocate}, id)); err != nil {
			return nil, err
		}
	}
	delete(s.statements, sql)
	answer, err := s.call(packet(0, []byte{prepare}, []byte(sql)))
	if err == nil && answer[headerSize] == okay {
		s.statements[sql] = answer[headerSize+1:][:4]
	}
	return answer, err
}

// Poll is for engine.Session.
func (s *session) Poll(bool) (engine.Answer, error) {
	if s.underWay == nil {
		return engine.Answer{}, errors.New("no request to MySQL waits")
	}
	// A transaction that closes a cycle of waits is seen to wait until the server has picked a victim. So that is looked for twice.
	for patience, looks := time.Millisecond, 0; looks < 2; patience = min(2*patience, 20*time.Millisecond) {
		answer, err := s.Await(s.cutter(s.underWay), patience)
		if answer != nil || err != nil {
			s.underWay, s.lastUsed = nil, s.server.now
			return s.judge(answer), err
		}
		transaction, err := s.server.transactionOf(s.client)
		if err != nil {
			return engine.Answer{}, err
		}
		if looks++; !strings.Contains(transaction, "\nLOCK WAIT") {
			looks = 0
		}
	}
	if alarm := s.began + cmp.Or(s.timeouts, new(timeouts)).lock; s.server.now < alarm {
		return engine.Answer{Wait: engine.ForLock, Alarm: alarm}, nil
	}
	return engine.Answer{End: true, Failed: true, Guess: "it waits for a lock until its time is up"}, s.Close()
}

// dataErrors are the codes of the errors that come of what the store holds: a null, a duplicate key, a deadlock, a foreign key,
// a signal, a failed check, and a lock that is not to be waited for.
var dataErrors = []uint16{1048, 1062, 1213, 1451, 1452, 1644, 3819, 4025, 3572}

func (*session) judge(answer []byte) engine.Answer {
	a := engine.Answer{Bytes: answer}
	if len(answer) == 0 || answer[headerSize] == okay {
		return a
	}
	for _, x := range resultsIn(answer) {
		if a.Failed = x.refusal != ""; a.Failed && !slices.Contains(dataErrors, x.code()) {
			a.Guess = "the copy says: " + x.words()
		}
	}
	return a
}

// Close is for engine.Session.
func (s *session) Close() error {
	c := s.client
	if c == nil {
		return nil
	}
	s.client, s.underWay = nil, nil
	clear(s.statements)
	_, _ = s.server.admin.run(fmt.Sprint("kill ", binary.LittleEndian.Uint32(c.greeting[threadAt(c.greeting):]))) // it may have ended
	c.Close()
	for {
		if transaction, err := s.server.transactionOf(c); transaction == "" {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
