package memcached

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const emptyDir = jail.Home + "/image"

// An image is the keys' first values. It is an engine.Image.
type image struct {
	jail       *jail.Jail
	program    string
	state      engine.State
	beginnings map[string]*beginning // by subject
}

// Restore is for engine.Engine.
func (e *Engine) Restore(ctx context.Context, recording *engine.Recording, _ int64) (engine.Image, error) {
	program, err := exec.LookPath(filepath.Join(e.Bindir, "memcached"))
	if err == nil {
		program, err = filepath.EvalSymlinks(program)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; install memcached, or give its folder as bindir", err)
	}
	for _, r := range recording.Requests {
		decode(r)
		for _, key := range commandOf(r).keys {
			if err := e.Lasting.Check(r, key); err != nil {
				return nil, err
			}
		}
	}
	m := &image{
		program: program, beginnings: findBeginnings(recording, e.Lasting),
		state: engine.State{At: recording.Start(), Offset: recording.ClockOffset(), Skew: recording.Skew(), HasKeys: true},
	}
	if m.jail, err = jail.New(ctx, jail.Installation(filepath.Dir(program))); err != nil {
		return nil, err
	}
	if err := m.jail.Mkdir(emptyDir); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *image) State() *engine.State { return &m.state }
func (m *image) Close()               { m.jail.Close() }

// Decoder is for engine.Image. A connection has no state.
func (*image) Decoder(*engine.Conn, []*engine.Request) func(*engine.Request) { return decode }

func (*image) Same(recorded *engine.Request, answer []byte) bool {
	return bytes.Equal(recorded.Answer, answer)
}

// Reordered is for engine.Image. Items come in the order of their keys.
func (*image) Reordered(*engine.Request, []byte) bool { return false }

// DoubtAnswer is for engine.Image. The real server's limits are not known.
func (*image) DoubtAnswer(_ *engine.Request, answer []byte) *engine.Doubt {
	if bytes.HasPrefix(answer, []byte("SERVER_ERROR")) {
		return &engine.Doubt{Why: "the copy says " + strings.TrimSpace(string(answer)), Remedy: engine.ApplyLive}
	}
	return nil
}

// A server is a running memcached. It is an engine.Server. No request waits, so one connection serves every session.
type server struct {
	ctx     context.Context
	jail    *jail.Jail
	dir     string
	process jail.Process
	conn    net.Conn

	now       int64            // its clock
	deadlines map[string]int64 // by key
	skew      int64            // see engine.State
	skews     map[string]int64 // by key, how much of that bears on its deadline
	versions  versions
	sizes     sizes
}

// Start is for engine.Image.
func (m *image) Start(ctx context.Context) (engine.Server, error) {
	s := &server{ctx: ctx, jail: m.jail, now: m.state.At + m.state.Offset, skew: m.state.Skew, skews: map[string]int64{}, deadlines: map[string]int64{}, versions: newVersions(), sizes: sizes{byKey: map[string]int64{}}}
	err := s.start(m.program)
	for _, b := range m.beginnings {
		if b.seed != nil && err == nil {
			s.sizes.seed(b.seed)
			_, err = s.call(b.seed)
		}
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *server) start(program string) (err error) {
	if s.dir, err = s.jail.Fork(s.ctx, emptyDir); err != nil {
		return err
	}
	sockets := path.Dir(s.dir) + "/sockets"
	if err := s.jail.Mkdir(sockets); err != nil {
		return err
	}
	args := []string{program, "--unix-socket=/" + sockets + "/memcached", "--unix-mask=777", "--threads=1", "--conn-limit=64", "--memory-limit=16384", "--disable-evictions"}
	if s.process, err = s.jail.Start(s.ctx, jail.Command{Args: args, Dir: s.dir, Output: sockets + "/log"}); err != nil {
		return err
	}
	for ; s.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if s.jail.Exited(s.process) {
			return fmt.Errorf("memcached did not start: %s", s.jail.LastLines(sockets+"/log"))
		}
		if conn, err := s.jail.Dial(sockets + "/memcached"); err == nil { // until then it does not listen
			s.conn = conn
			return nil
		}
	}
	return s.ctx.Err()
}

// Close is for engine.Server. Whatever it fails to end, ends with the jail.
func (s *server) Close() {
	if s.conn != nil {
		s.conn.Close()
	}
	if s.process != 0 {
		_ = s.jail.Signal(s.ctx, s.process, syscall.SIGKILL)
		_ = s.jail.Wait(s.ctx, s.process)
	}
	_ = s.jail.Drop(s.ctx, s.dir)
}

// SetClock is for engine.Server.
func (s *server) SetClock(clock int64) error {
	s.now = clock
	return nil
}

// Open is for engine.Server.
func (s *server) Open(*engine.Conn, []*engine.Request) engine.Session { return session{s} }

func (s *server) call(request []byte) (answer, error) {
	defer context.AfterFunc(s.ctx, func() { s.conn.Close() })()
	_, err := s.conn.Write(request)
	for b := make([]byte, 0, 4<<10); err == nil; b = slices.Grow(b, len(b)) {
		var n int
		n, err = s.conn.Read(b[len(b):cap(b)])
		b = b[:len(b)+n]
		if a := parseAnswer(b); a.size > 0 {
			return a, nil
		}
	}
	return answer{}, fmt.Errorf("the server hung up: %w", errors.Join(s.ctx.Err(), err))
}

// A session stands for one connection of a recorded process. It is an engine.Session.
type session struct{ server *server }

// Send is for engine.Session.
func (session session) Send(r *engine.Request, like engine.Likeness) (result engine.Answer, err error) {
	s, c := session.server, commandOf(r)
	var recorded answer
	if !like.InOrder {
		like.Twin = nil
	} else if like.Twin != nil {
		recorded = parseAnswer(like.Twin.Answer)
	}
	if err := s.expire(c, like.Twin, &result); err != nil {
		return result, err
	}
	words := slices.Clone(c.words)
	c.withoutLifetime(words)
	if c.name() == "cas" {
		var wasShown bool
		if words[5], wasShown = s.versions.translate(words[5]); !wasShown {
			result.Guess = "the version that it names was read before the window"
		}
	}
	a, err := s.call(appendLine(nil, words, c.data))
	if err != nil {
		return result, err
	}
	for i := range a.items {
		s.versions.show(&a.items[i], recorded.item(a.items[i].words[1]))
	}
	s.sizes.follow(c, &a, &result)
	result.Bytes, result.Failed = a.bytes(), strings.HasSuffix(a.outcome(), "ERROR")
	return result, s.noteDeadline(c, a.outcome())
}

// Poll is for engine.Session. It is never called, since no request waits.
func (session) Poll(bool) (engine.Answer, error) {
	return engine.Answer{}, errors.New("no request to memcached waits")
}

// Close is for engine.Session.
func (session) Close() error { return nil }
