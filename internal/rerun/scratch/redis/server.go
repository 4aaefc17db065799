package redis

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

// A server is a running Redis. It is an engine.Server.
type server struct {
	*image
	ctx         context.Context
	dir, socket string
	process     jail.Process
	clock       *jail.Clock
	admin       *client
	clients     []*client
	writes      map[string]int   // by subject
	defined     map[string]bool  // the subjects that have been set whole
	deadlines   map[string]int64 // by subject; see deadlines.go
	usage       usage
	tallies     map[string]*tally // by subject; see counts.go
}

// start runs a server in a folder, and waits until it has loaded the snapshot there.
func (m *image) start(ctx context.Context, dir string) (s *server, err error) {
	sockets := path.Dir(dir) + "/sockets"
	s = &server{image: m, ctx: ctx, dir: dir, socket: sockets + "/redis", writes: map[string]int{}, defined: map[string]bool{}, deadlines: map[string]int64{}, tallies: map[string]*tally{}, usage: usage{sizes: map[string]int64{}, database: "0"}}
	if s.clock, err = m.jail.NewClock(dir); err != nil {
		return nil, err
	}
	if err := errors.Join(m.jail.Mkdir(sockets), s.clock.Set(m.state.At+m.state.Offset)); err != nil {
		return nil, err
	}
	args := []string{m.program, "--port", "0", "--unixsocket", "/" + s.socket, "--unixsocketperm", "777", "--save", "", "--databases", "256"}
	if s.process, err = m.jail.Start(ctx, jail.Command{Args: args, Dir: dir, Output: sockets + "/log"}); err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if m.jail.Exited(s.process) {
			return nil, fmt.Errorf("redis-server did not start: %s", m.jail.LastLines(sockets+"/log"))
		}
		if s.admin == nil {
			s.admin, _ = s.dial() // it may not listen yet
		} else if pong, _ := s.admin.call("ping"); string(pong.Text) == "PONG" {
			return s, nil
		}
	}
	return nil, ctx.Err()
}

// SetClock is for engine.Server.
func (s *server) SetClock(clock int64) error { return s.clock.Set(clock) }

// Close is for engine.Server. Whatever it fails to end, ends with the jail.
func (s *server) Close() {
	for _, c := range s.clients {
		c.conn.Close()
	}
	s.clock.Close()
	_ = s.jail.Signal(s.ctx, s.process, syscall.SIGKILL)
	_ = s.jail.Wait(s.ctx, s.process)
	_ = s.jail.Drop(s.ctx, s.dir)
}

// A client is a connection to a scratch server.
type client struct {
	ctx    context.Context
	conn   net.Conn
	unread []byte
}

func (s *server) dial() (*client, error) {
	conn, err := s.jail.Dial(s.socket)
	if err != nil {
		return nil, err
	}
	c := &client{ctx: s.ctx, conn: conn}
	s.clients = append(s.clients, c)
	return c, nil
}

// await returns the next answer, or nil if that takes longer than some real time.
func (c *client) await(patience time.Duration) ([]byte, error) {
	for {
		if _, size, err := protocols.ReadRESP(c.unread); size > 0 || err != nil {
			answer := slices.Clone(c.unread[:size])
			c.unread = append(c.unread[:0], c.unread[size:]...)
			return answer, err
		}
		if err := c.conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
			return nil, err
		}
		c.unread = slices.Grow(c.unread, max(16<<10, len(c.unread)))
		n, err := c.conn.Read(c.unread[len(c.unread):cap(c.unread)])
		c.unread = c.unread[:len(c.unread)+n]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, c.ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("the server hung up: %w", err)
		}
	}
}

// call makes a request that does not block.
func (c *client) call(args ...string) (value, error) {
	var answer []byte
	_, err := c.conn.Write(encode(args...))
	for err == nil && answer == nil {
		answer, err = c.await(50 * time.Millisecond)
	}
	return parse(answer), err
}

// A session stands for one connection of a recorded process. It is an engine.Session.
type session struct {
	*client  // nil until it is used
	server   *server
	before   *decoder // the connection's state when the session was opened
	id       string
	blocked  bool
	mayBlock bool     // its last command
	keys     []string // the subjects of its last command
	writes   int      // how many those had had, when it was last found blocked
	alarm    int64
}

// Open is for engine.Server.
func (s *server) Open(c *engine.Conn, past []*engine.Request) engine.Session {
	return &session{server: s, before: s.newDecoder(c, past)}
}

func (s *session) connect() (err error) {
	if s.client, err = s.server.dial(); err != nil {
		return err
	}
	_, helloErr := s.call("hello", s.before.protocol)
	_, selectErr := s.call("select", s.before.database)
	id, err := s.call("client", "id")
	s.id = string(id.Text)
	return errors.Join(helloErr, selectErr, err)
}

// Send is for engine.Session. The copy has no password, and lets everyone in.
func (s *session) Send(r *engine.Request, like engine.Likeness) (engine.Answer, error) {
	if r.Conn.OnlyCounts {
		return s.server.count(r)
	}
	if err := s.server.settleTallies(r); err != nil {
		return engine.Answer{}, err
	}
	if s.client == nil {
		if err := s.connect(); err != nil {
			return engine.Answer{}, err
		}
	}
	request, forced := r.Bytes, false
	switch args := arguments(request); {
	case args[0] == "auth", args[0] == "quit":
		return engine.Answer{Bytes: []byte("+OK\r\n"), End: args[0] == "quit"}, nil
	case args[0] == "hello" && len(args) > 2:
		request = encode(args[:2]...)
	case (args[0] == "spop" || args[0] == "srandmember") && len(args) > 1 && !detailOf(r).queued:
		size, err := s.call("scard", args[1])
		if err != nil {
			return engine.Answer{}, err
		}
		forced = string(size.Text) == "1"
	case detailOf(r).blocks && like.Twin != nil:
		request = waitingAsLongAs(like.Twin, request)
	}
	if err := s.server.measure(r, false); err != nil {
		return engine.Answer{}, err
	}
	if _, err := s.conn.Write(request); err != nil {
		return engine.Answer{}, err
	}
	for _, subject := range r.Changes {
		s.server.writes[subject]++
	}
	for _, subject := range r.Defines {
		s.server.defined[subject] = true
	}
	s.keys, s.alarm, s.mayBlock = r.Subjects, 0, detailOf(r).blocks
	if timeout := blockingTimeout(arguments(request)); timeout > 0 {
		s.alarm = s.server.clock.Now + (timeout + time.Millisecond).Microseconds()
	}
	answer, err := s.Poll(false)
	answer.Forced = forced
	if err == nil && len(r.Changes) > 0 {
		err = s.server.measure(r, true)
		answer.Held = s.server.usage.held
	}
	err = errors.Join(err, s.server.followDeadlines(r, &answer))
	if strings.HasPrefix(string(answer.Bytes), "-NOSCRIPT") && !s.server.isUnloaded(r) || strings.HasPrefix(string(answer.Bytes), "-ERR unknown command") {
		answer.Guess = "the copy says: " + string(parse(answer.Bytes).Text)
	}
	return answer, err
}

var blockedFlag = regexp.MustCompile(` flags=\w*b`)

// Poll is for engine.Session. The server looks at its clock before it answers any command.
func (s *session) Poll(wake bool) (engine.Answer, error) {
	before := s.writes
	s.writes = 0
	for _, subject := range s.keys {
		s.writes += s.server.writes[subject]
	}
	if s.blocked && !wake && s.writes == before {
		return engine.Answer{Wait: engine.ForData, Alarm: s.alarm}, nil
	}
	if wake {
		if _, err := s.server.admin.call("ping"); err != nil {
			return engine.Answer{}, err
		}
	}
	const longestPatience = 20 * time.Millisecond
	patience := longestPatience // asking whether it is blocked only slows a busy machine more
	if s.mayBlock {
		patience = 200 * time.Microsecond
	}
	for ; ; patience = min(2*patience, longestPatience) {
		if !s.blocked {
			if b, err := s.await(patience); b != nil || err != nil {
				return engine.Answer{Bytes: b}, err
			}
		}
		state, err := s.server.admin.call("client", "list", "id", s.id)
		if s.blocked = blockedFlag.Match(state.Text); s.blocked || err != nil {
			return engine.Answer{Wait: engine.ForData, Alarm: s.alarm}, err
		}
	}
}

// Close is for engine.Session.
func (s *session) Close() error {
	if s.client == nil {
		return nil
	}
	_, err := s.server.admin.call("client", "kill", "id", s.id)
	return errors.Join(err, s.conn.Close())
}
