package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// A request is held after its server has read it. This file has the server go on as if it had not.

// ErrUnseen is what a server gets in place of a held request to which it has closed.
var ErrUnseen = errors.New("reprise: the server closed before a held request came")

// A Host is a server's side of a request.
type Host interface {
	// Forget undoes what the server did on reading the request, which is the first of its call or a later item. The context
	// ends if the server closes to it. When the hold is over, recall redoes all that, and reports whether the request still has a way in.
	Forget(first bool) (open context.Context, recall func(held time.Duration) bool)
}

// HostedBy must be called on an HTTP/1 or gRPC server's stream before anything is delivered.
func (s *Stream) HostedBy(h Host) {
	if s != nil {
		s.host = h
	}
}

// Unseen reports whether the server closed to an HTTP request while it was held, or to any that was lost.
func (s *Stream) Unseen() bool { return errors.Is(s.Refusal(), ErrUnseen) }

// holdRequest is hold for a server. What is left of the fault's delay is d.
func (s *Stream) holdRequest(f firing, d time.Duration) error {
	s.timeouts.stop()
	defer s.timeouts.start()
	if f.verdict == 0 { // a pause, which finds the request already there
		return s.wait(context.Background(), f.event, d)
	}
	first := s.delivered <= 1
	if first {
		s.socket.serving.unseen.Add(1)
		defer s.socket.serving.unseen.Add(-1)
	}
	s.behind.begin()
	began := time.Now()
	open, recall := s.host.Forget(first)
	stopWatching := s.watchCaller()
	err := s.wait(open, f.event, d)
	held := time.Since(began)
	arrives := recall(held)
	stopWatching()
	s.endBehind(f, began, time.Duration(f.verdict)-max(d, 0)+held)
	if err != nil || !arrives {
		return ErrUnseen
	}
	return nil
}

// Lose is Suffer for an HTTP server, which may close to a lost request as it may to a held one. Meanwhile it calls
// discard, which reads the body. That may never end, so it is cut short.
func (s *Stream) Lose(ctx context.Context, discard func()) {
	began := time.Now()
	open, recall := s.host.Forget(true)
	discarded := make(chan struct{})
	go func() {
		defer close(discarded)
		discard()
	}()
	_ = s.sufferWhile(ctx, open, s.refusal) // the request is aborted, however this ends
	recall(time.Since(began))
	_ = s.timeouts.deadlines.SetReadDeadline(time.Unix(1, 0)) // it fails only if the connection is closed
	<-discarded
}

// sufferWhile is Suffer, but gives ErrUnseen as soon as open ends.
func (s *Stream) sufferWhile(ctx, open context.Context, err error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(open, cancel)()
	if err = s.Suffer(ctx, err); open.Err() != nil {
		s.refusal = ErrUnseen
		return ErrUnseen
	}
	return err
}

// GuessEarlyStart records a guess: the shim has run some of a gRPC server's code for a call whose first request is now held.
// That happens only if the delay was not decided at the call's head.
func (*Stream) GuessEarlyStart() { guess(abi.EarlyStart) }

// behind is the ways in which a caller has ended a call while its request is held.
type behind struct {
	mu      sync.Mutex
	holding bool
	ends    []callEnd
}

type callEnd struct {
	came time.Time
	do   func()
}

// Holding reports whether a request of the stream is being held.
func (s *Stream) Holding() bool {
	if s == nil {
		return false
	}
	s.behind.mu.Lock()
	defer s.behind.mu.Unlock()
	return s.behind.holding
}

// Behind calls end, which acts on a caller's cancellation. That cannot overtake a held request, and is as late as it is.
func (s *Stream) Behind(end func()) {
	b := &s.behind
	b.mu.Lock()
	holding := b.holding
	if holding {
		b.ends = append(b.ends, callEnd{time.Now(), end})
	}
	b.mu.Unlock()
	if !holding {
		end()
	}
}

func (b *behind) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holding = true
}

// endBehind acts on each cancellation so late after it came, or when the fault that fired at a time expires or is cleared.
func (s *Stream) endBehind(f firing, fired time.Time, late time.Duration) {
	b := &s.behind
	b.mu.Lock()
	defer b.mu.Unlock()
	if ends := b.ends; len(ends) > 0 {
		guess(abi.LateCancel)
		go func() {
			for _, e := range ends {
				d := time.Until(e.came.Add(late))
				if f.left != 0 {
					d = min(d, time.Until(fired.Add(f.left))+recheck) // its handler may only just have begun
				}
				_ = s.wait(context.Background(), f.event, d) // only a client's wait can fail so
				e.do()
			}
		}()
	}
	b.holding, b.ends = false, nil
}

// A Latch is a context that needs no making, and ends when it is tripped.
type Latch struct {
	once   sync.Once
	ctx    context.Context
	cancel func()
}

// Context returns the context.
func (l *Latch) Context() context.Context {
	l.once.Do(func() { l.ctx, l.cancel = context.WithCancel(context.Background()) })
	return l.ctx
}

// Trip ends the context.
func (l *Latch) Trip() {
	l.Context()
	l.cancel()
}

// serving is what the holds on a server's connection need to know of it.
type serving struct {
	unseen atomic.Int32 // how many calls have their first request held
	goAway Latch        // the server has sent GOAWAY

	// The rest is for net/http's HTTP/2.
	refuse      func(id uint32)
	stopping    func() bool
	idleTimeout time.Duration
	onIdle      func()
	idleBy      atomic.Pointer[time.Time] // when the connection would time out but for its latest request; nil if it has others
	makeRoom    func()                    // has the connection's goroutine see whether to call Lend
	lent        int                       // flow-control credit, in bytes; only that goroutine uses it
	lentAll     bool
}

// Closed reports whether this end has closed the socket.
func (s *Socket) Closed() bool { return s != nil && s.raw.Control(func(uintptr) {}) != nil }

// Drain says that a gRPC server has begun to close the connection. It takes calls until the client has answered a ping,
// and so waits for one that is late, as it does for one that is held; but not for ever.
func (s *Socket) Drain() {
	const timeout = 5 * time.Second // in outgoingGoAwayHandler
	if s.GoAway(); s != nil && s.serving.unseen.Load() > 0 {
		time.AfterFunc(timeout, func() {
			if s.serving.unseen.Load() > 0 {
				guess(abi.OutlastsStop)
			}
		})
	}
}

// GuessOpenAfter records a guess, unless stop is called first: the shim kept a connection that a timeout might have closed. One of 0 or less is none.
func GuessOpenAfter(timeout time.Duration) (stop func() bool) {
	if timeout <= 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(timeout, func() { guess(abi.OutlastsIdle) }).Stop
}

// ServeHTTP2 begins an HTTP/2 server's connection. The server calls onIdle when that has timed out.
func (s *Socket) ServeHTTP2(idleTimeout time.Duration, onIdle, makeRoom func(), stopping func() bool, refuse func(id uint32)) {
	if s != nil {
		v := &s.serving
		v.idleTimeout, v.onIdle, v.makeRoom, v.stopping, v.refuse = idleTimeout, onIdle, makeRoom, stopping, refuse
	}
}

// GoAway says that an HTTP/2 server takes no more requests on the connection.
func (s *Socket) GoAway() {
	if s != nil {
		s.serving.goAway.Trip()
	}
}

// BeginIdle says that an HTTP/2 server has started the connection's idle timer.
func (s *Socket) BeginIdle() {
	if s != nil {
		by := time.Now().Add(s.serving.idleTimeout)
		s.serving.idleBy.Store(&by)
	}
}

// EndIdle says that a request has come, and whether the idle timer was running.
func (s *Socket) EndIdle(wasIdle bool) {
	if s != nil && !wasIdle {
		s.serving.idleBy.Store(nil)
	}
}

// maxLent bounds what held requests can add to the memory of one HTTP/2 connection.
const maxLent = 16 << 20

// Lend is called when an HTTP/2 connection's flow-control window is full, and another request may be waiting for it. The bodies of
// held requests take up so many bytes there, of all that are unread. It returns how much credit to give the client for them.
func (s *Socket) Lend(held, unread int) int {
	v, most := &s.serving, maxLent
	if unread > 1<<30 { // the window may be too near its limit of 2 GiB to grow
		most = 0
	}
	n := max(0, min(held, most)-v.lent)
	if v.lent += n; n == 0 && held > most && !v.lentAll {
		v.lentAll = true
		guess(abi.FillsWindow)
	}
	return n
}

// Repay returns how much credit to give for n bytes that a handler has read. Once nothing is held, the window shrinks to its own size.
func (s *Socket) Repay(n int) int {
	if s == nil || s.serving.lent == 0 || s.serving.unseen.Load() > 0 {
		return n
	}
	due := min(n, s.serving.lent)
	s.serving.lent -= due
	s.serving.lentAll = false
	return n - due
}

type http2Host Stream

func (h *http2Host) Forget(bool) (context.Context, func(time.Duration) bool) {
	v := &h.socket.serving
	v.makeRoom()
	stopGuess, stopIdle := GuessOpenAfter(v.idleTimeout), func() bool { return false }
	if by := v.idleBy.Load(); by != nil {
		stopIdle = time.AfterFunc(time.Until(*by), func() {
			if v.idleBy.Load() == by {
				stopGuess()
				v.onIdle()
			}
		}).Stop
	}
	open := v.goAway.Context()
	return open, func(time.Duration) bool {
		stopIdle()
		stopGuess()
		if open.Err() != nil {
			v.refuse(h.id &^ httpStream)
			return false
		}
		return !v.stopping() || !h.socket.Closed() // it also closes once its client has
	}
}
