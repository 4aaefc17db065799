package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// A link is a command's connection to one worker.
type link struct {
	pool     *pool
	name     string
	site     *site
	dialled  time.Time
	doubtful bool // another link to the worker is silent, so nothing waits for this one

	// These are under the pool's mu. Conn is set before the link is first ready.
	conn        *http.ClientConn
	heard       time.Time
	cores, load int
	memory      uint64
	broken      bool

	read atomic.Int64 // when any bytes last came, as the time since it was dialled; news may wait behind large results
}

// An otherRelease is the error for a worker of that release.
type otherRelease string

func (r otherRelease) Error() string { return "the worker is of release " + string(r) }

// state needs the pool's mu.
func (l *link) state() task.State {
	wasReady := l.pool.seen[l.name] == task.Ready && time.Since(l.pool.began) < slowestDial
	switch {
	case l.heard.IsZero() && !l.doubtful && (wasReady || time.Since(l.dialled) < silentAfter):
		return task.Connecting
	case l.heard.IsZero() || l.broken:
		return task.Silent
	}
	patience := silentAfter
	if l.load >= l.cores {
		patience = busySilentAfter
	}
	if time.Since(l.dialled)-time.Duration(l.read.Load()) < patience {
		return task.Ready
	}
	return task.Silent
}

// A heardConn notes in its link when bytes come.
type heardConn struct {
	net.Conn
	link *link
}

func (c heardConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.link.read.Store(int64(time.Since(c.link.dialled)))
	}
	return n, err
}

// run connects, and answers the worker's questions until the connection breaks or ctx ends.
func (l *link) run(ctx context.Context, via *client.Recorder) error {
	dialling, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	tunnel, err := l.site.DialWorker(dialling, via, l.name)
	if err != nil {
		return err
	}
	defer tunnel.Close()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return heardConn{tunnel, l}, nil }, DisableCompression: true}
	transport.Protocols, transport.HTTP2 = http2Only()
	conn, err := transport.NewClientConn(dialling, "http", "worker:80")
	if err != nil {
		return err
	}
	defer conn.Close()

	body, answers := io.Pipe()
	defer answers.Close()
	defer context.AfterFunc(ctx, func() { _ = answers.Close() })() // a request is not cancelled while its body is being read
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://worker"+jobPath, body)
	if err != nil {
		return err
	}
	request.Header.Set(releaseHeader, l.pool.Release)
	out := gob.NewEncoder(answers)
	go func() {
		_ = out.Encode(hello{Secret: l.pool.secret, Purpose: l.pool.Purpose, Ticket: l.pool.ticket, Depth: l.pool.depth})
	}() // the request fails too
	response, err := conn.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	defer answers.Close() // first, or closing the response would wait for it
	if release := response.Header.Get(releaseHeader); release != l.pool.Release {
		return otherRelease(release)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it refused the job: %s", response.Status)
	}
	for in := gob.NewDecoder(response.Body); ; {
		var n news
		if err := in.Decode(&n); err != nil {
			return err
		}
		l.hear(conn, n)
		if rest := l.answerOffers(ctx, out, n.Questions); len(rest) > 0 {
			go l.answer(out, rest)
		}
	}
}

func (l *link) hear(conn *http.ClientConn, n news) {
	p := l.pool
	p.mu.Lock()
	wasReady := l.state() == task.Ready && time.Since(l.heard) < silentAfter
	l.conn, l.heard, l.cores, l.load = conn, time.Now(), max(n.Cores, 1), n.Load
	l.memory, l.site.hadWorker = n.Memory, l.heard
	p.mu.Unlock()
	if !wasReady {
		p.update(func() {})
	}
}

// answer lends the keys and sends the bytes that a worker has asked for.
func (l *link) answer(out *gob.Encoder, questions []question) {
	answers := make([]answer, len(questions))
	parallel.For(len(questions), func(i int) {
		var err error
		if q := questions[i]; q.Stanzas != nil {
			answers[i].Bytes, err = l.pool.fleet.Unwrap(q.Stanzas)
		} else {
			answers[i].Bytes, err = l.pool.dealer.Shared(q.Shared)
		}
		if answers[i].ID = questions[i].ID; err != nil {
			answers[i].Error = err.Error()
		}
	})
	_ = out.Encode(answers) // the reader of the news sees a broken connection
}

// Run implements task.Worker.
func (l *link) Run(ctx context.Context, call task.Call, listener task.Listener) (task.Outcome, error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(call); err != nil {
		return task.Outcome{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://worker"+taskPath, &body)
	if err != nil {
		return task.Outcome{}, err
	}
	l.pool.mu.Lock()
	conn := l.conn
	l.pool.mu.Unlock()
	outcome, err := runOn(conn, request, listener)
	if _, failed := errors.AsType[*task.Failure](err); err != nil && !failed && ctx.Err() == nil {
		_ = conn.Close() // whatever broke, the next link starts afresh
		l.pool.update(func() { l.broken, l.doubtful = true, true })
	}
	return outcome, err
}

func runOn(conn *http.ClientConn, request *http.Request, listener task.Listener) (task.Outcome, error) {
	response, err := conn.RoundTrip(request)
	if err != nil {
		return task.Outcome{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 500)) // whatever came is shown
		return task.Outcome{}, fmt.Errorf("it refused a task: %s", bytes.TrimSpace(why))
	}
	for in := gob.NewDecoder(response.Body); ; {
		var e event
		if err := in.Decode(&e); err != nil {
			return task.Outcome{}, err
		}
		switch {
		case e.Failure != nil:
			return task.Outcome{}, e.Failure
		case e.Ended:
			return e.Outcome, nil
		case e.Output != nil:
			if _, err := listener.Output.Write(e.Output); err != nil {
				return task.Outcome{}, task.FailureOf(err)
			}
		case e.Notes != nil:
			_, _ = listener.Notes.Write(e.Notes) // it never fails
		case e.Queued:
			listener.Queued()
		default:
			listener.Progress(e.Progress)
		}
	}
}
