package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

// waiting is the part of a session that follows a statement which waits for a lock, or sleeps. Its times are clocks.
type waiting struct {
	wait     engine.Wait
	frozen   bool
	blockers []string // the backends that it waits for
	stale    bool     // one of those has run since
	began    int64    // the statement
	blocked  int64    // its wait for those backends
	alarm    int64
	timeouts []int64 // every value that its timeout settings have had, in µs
	limit    int64   // the least that its statement_timeout has had, or 0

	ranBefore time.Duration // its backend's processor time as the statement began

	busy         bool // a statement is under way
	endsWhenIdle bool // it has an idle_session_timeout
}

// learnTimeouts reads the settings that can end a wait. SHOW takes no snapshot, so a transaction is not changed by it.
func (s *session) learnTimeouts() error {
	rows, err := s.query("show deadlock_timeout; show lock_timeout; show statement_timeout; show idle_in_transaction_session_timeout")
	const statementTimeout = 2 // its row
	for i, row := range rows {
		timeout, _ := time.ParseDuration(strings.TrimSuffix(row[0], "in")) // a number of days is as good as none
		if timeout > 0 && i == statementTimeout {
			s.limit = min(timeout.Microseconds(), cmp.Or(s.limit, timeout.Microseconds()))
		}
		if timeout > 0 && !slices.Contains(s.timeouts, timeout.Microseconds()) {
			s.timeouts = append(s.timeouts, timeout.Microseconds())
		}
	}
	if errors.As(err, new(*serverError)) { // its transaction has failed
		return nil
	}
	return err
}

// nextAlarm is when the backend should next look at the clock.
func (s *session) nextAlarm() int64 {
	now := s.server.clock.Now
	if s.wait == engine.ForClock {
		return now + cmp.Or(s.server.jail.PollTimeout(s.backend), time.Millisecond).Microseconds()
	}
	// A function may have set a timeout of its own, so a wait is also looked at now and then.
	step := int64(100_000)
	if now-s.blocked >= 500_000 {
		step = 500_000
	}
	alarm := now + step - max(now-s.blocked, 0)%step
	for _, timeout := range s.timeouts {
		for _, at := range []int64{s.began + timeout, s.blocked + timeout} {
			if at > now {
				alarm = min(alarm, at)
			}
		}
	}
	return alarm
}

// unsettle notes that a backend runs, and so may free those that wait for it.
func (s *server) unsettle(backend jail.Process) {
	for _, other := range s.sessions {
		other.stale = other.stale || other.wait == engine.ForLock && slices.Contains(other.blockers, fmt.Sprint(backend))
	}
}

// Poll is for engine.Session.
func (s *session) Poll(wake bool) (engine.Answer, error) {
	if !s.busy {
		return s.pollIdle()
	}
	if !wake && s.frozen && s.stale {
		if err := s.findWait(); err != nil {
			return engine.Answer{}, err
		}
	}
	if !wake && s.frozen && s.wait != engine.Answered {
		return engine.Answer{Wait: s.wait, Alarm: s.alarm}, nil
	}
	if err := s.signal(syscall.SIGALRM); err != nil { // on which a backend compares its timeouts with the clock
		return engine.Answer{}, err
	}
	return s.outcome()
}

// pollIdle has a backend that waits for its client look at the clock. If that ends the session, the client is told at its next request.
func (s *session) pollIdle() (_ engine.Answer, err error) {
	j := s.server.jail
	if err := s.signal(syscall.SIGALRM); err != nil {
		return engine.Answer{}, err
	}
	if !s.hasUnread() {
		return engine.Answer{Alarm: s.nextAlarm()}, nil
	}
	for s.ended == nil && err == nil {
		s.ended, err = s.await(50 * time.Millisecond)
	}
	if err != nil {
		return engine.Answer{}, err
	}
	s.server.unsettle(s.backend)
	return engine.Answer{}, until(s.ctx, func() bool { return j.Exited(s.backend) })
}

// signal has the backend handle a signal, and returns once it has done all that follows from that.
func (s *session) signal(number syscall.Signal) error {
	j := s.server.jail
	if err := errors.Join(j.Signal(s.ctx, s.backend, number), s.freeze(false)); err != nil {
		return err
	}
	return until(s.ctx, func() bool { return j.Asleep(s.backend) || j.Exited(s.backend) })
}

// until polls for a condition, less and less often, so as to leave the processor to the server that it waits for.
func until(ctx context.Context, holds func() bool) error {
	for pause := 50 * time.Microsecond; ctx.Err() == nil; pause = min(2*pause, 4*time.Millisecond) {
		time.Sleep(pause)
		if holds() {
			return nil
		}
	}
	return ctx.Err()
}

// outcome waits until the backend answers, or waits for something itself.
func (s *session) outcome() (engine.Answer, error) {
	s.server.unsettle(s.backend)
	for timeout := 500 * time.Microsecond; ; timeout = min(2*timeout, 20*time.Millisecond) {
		b, err := s.await(timeout)
		if b != nil || err != nil {
			a := s.answer(b)
			a.Work, a.Limit = max(s.server.jail.ProcessorTime(s.backend)-s.ranBefore, 0).Microseconds(), s.limit
			return a, err
		}
		if err := s.findWait(); err != nil {
			return engine.Answer{}, err
		}
		if s.wait != engine.Answered {
			s.alarm = s.nextAlarm()
			return engine.Answer{Wait: s.wait, Alarm: s.alarm}, s.freeze(true)
		}
	}
}

const showWait = `select array_to_string(pg_blocking_pids(pid) || pg_safe_snapshot_blocking_pids(pid), ' '), wait_event
	from pg_stat_get_activity(%d) where wait_event_type = 'Lock' or wait_event in ('SafeSnapshot', 'PgSleep')`

// findWait asks the server what the backend is waiting for.
func (s *session) findWait() error {
	rows, err := s.server.query(databaseOf(s.startup), fmt.Sprintf(showWait, s.backend))
	was := s.wait
	s.wait, s.stale = engine.Answered, false
	switch {
	case len(rows) == 0:
	case rows[0][1] == "PgSleep":
		s.wait = engine.ForClock
	case rows[0][0] != "":
		s.wait, s.blockers = engine.ForLock, strings.Fields(rows[0][0])
	}
	if s.wait != was {
		s.blocked = s.server.clock.Now
	}
	return err
}

// freeze stops a backend that waits, or lets it go on. Those that wait for one row would otherwise race when it is freed.
func (s *session) freeze(on bool) error {
	if s.frozen == on {
		return nil
	}
	s.frozen = on
	return s.server.jail.Signal(s.ctx, s.backend, map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[on])
}
