package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// An injected delay holds a message after the RPC library has read it. This file makes that look, to the library's timeouts
// and to the messages behind it, like a delay on the network.

// errTimeout is what a client gets in place of a reply that is held beyond its ReplyTimeout.
var errTimeout = errors.New("reprise: timeout awaiting a held reply")

var never = time.Unix(1<<40, 0)

// Timeout returns the library's own error if err says that the ReplyTimeout has passed, and otherwise err.
func Timeout(err, own error) error {
	if errors.Is(err, errTimeout) {
		return own
	}
	return err
}

// ReplyTimeout starts the client's limit on waiting for the head of a reply, unless that has been started or d is 0.
func (s *Stream) ReplyTimeout(d time.Duration) {
	if s != nil && d > 0 && s.replyBy.Load() == nil {
		deadline := time.Now().Add(d)
		s.replyBy.CompareAndSwap(nil, &deadline)
	}
}

// Deadlines are a server's on one request.
type Deadlines interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// timeouts count from when a request arrives, so they start again after it has been held.
type timeouts struct {
	deadlines   Deadlines
	read, write time.Duration
}

// ServerTimeouts tells of the timeouts that began when the request was read. One of 0 or less is none.
func (s *Stream) ServerTimeouts(d Deadlines, read, write time.Duration) {
	if s != nil {
		s.timeouts = timeouts{d, read, write}
	}
}

func (t *timeouts) stop() { t.set(func(time.Duration) time.Time { return time.Time{} }) }

func (t *timeouts) start() { t.set(func(d time.Duration) time.Time { return time.Now().Add(d) }) }

// set ignores errors, which mean that the connection is closed.
func (t *timeouts) set(deadline func(time.Duration) time.Time) {
	if t.read > 0 {
		_ = t.deadlines.SetReadDeadline(deadline(t.read))
	}
	if t.write > 0 {
		_ = t.deadlines.SetWriteDeadline(deadline(t.write))
	}
}

// A queue is the bytes of a gRPC stream that have come and have not been delivered. The time that an item
// has spent there behind a held one counts towards its own delay; otherwise delays would add up.
type queue struct {
	arrived atomic.Int64 // bytes in all
	timed   atomic.Bool  // an item has been held, so arrivals are timed from then on

	mu       sync.Mutex
	arrivals []arrival
	taken    int64     // bytes up to the end of the item in hand
	released time.Time // when the last hold ended
}

// An arrival says that the bytes before an offset had come by a time.
type arrival struct {
	end  int64
	time time.Time
}

// Arrived notes that n more bytes of the stream have arrived. An n of 0 is the stream's end.
func (s *Stream) Arrived(n int) {
	if s == nil {
		return
	}
	q := &s.queue
	end := q.arrived.Add(int64(max(n, 1)))
	if q.timed.Load() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.arrivals = append(q.arrivals, arrival{end, time.Now()})
	}
}

// Took notes that the next item has n bytes on the wire. An n of 0 means that the stream's end is next.
func (s *Stream) Took(n int) {
	if s == nil {
		return
	}
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.taken += int64(max(n, 1)); len(q.arrivals) > 0 && q.arrivals[0].end < q.taken; {
		q.arrivals = q.arrivals[1:]
	}
}

// beginHold returns how long the item in hand has waited for earlier holds.
func (q *queue) beginHold() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.timed.Swap(true) {
		q.arrivals = append(q.arrivals, arrival{q.arrived.Load(), time.Now()})
		return 0
	}
	if len(q.arrivals) == 0 {
		return 0
	}
	return max(0, q.released.Sub(q.arrivals[0].time))
}

func (q *queue) endHold() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.released = time.Now()
}
