package api

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"time"
)

// An object may come and go between two readings of a mirror, or while its program is down. The server keeps no deleted
// object, but it repeats the changes since a version for some minutes.
//
// Invariant: every state that an object has had since the version from which a mirror resumed is in one of its Readings,
// or else its time is among that reading's Missed.

// mostPast bounds the states that a mirror keeps for a reader that is away.
const mostPast = 1 << 14

// A Reading is what has happened to a collection since the last one.
type Reading[T Object] struct {
	Current []T
	Past    []T // the states that have been replaced or deleted, each object's in order
	Missed  []Gap
	// Through is as Current gives it, and Version is where another mirror could resume. Both are zero until the mirror has caught up.
	Through time.Time
	Version string
}

// A Gap is a time whose changes the server no longer had. A From of zero is before the mirror began.
type Gap struct{ From, To time.Time }

// past is what a mirror keeps for the next Reading. The methods of a nil one do nothing.
type past[T Object] struct {
	states   []T
	missed   []Gap
	listed   bool
	resuming bool
}

// add keeps a state that has ended.
func (p *past[T]) add(states ...T) {
	if p == nil {
		return
	}
	if p.states = append(p.states, states...); len(p.states) > mostPast {
		p.states, p.missed = nil, []Gap{{To: time.Now()}}
	}
}

// relist is told of the objects that a new list replaces, and through when they were current.
func (p *past[T]) relist(replaced []T, current time.Time) {
	if p == nil {
		return
	}
	if p.listed || !p.resuming {
		p.missed = append(p.missed, Gap{current, time.Now()})
	}
	p.listed = true
	p.add(replaced...)
}

// Resume is Watch for a caller of Read. It also fetches the changes since an earlier mirror's version, which may be "".
func Resume[T Object](ctx context.Context, c *Client, path string, selector url.Values, version string, log *slog.Logger) *Mirror[T] {
	m := &Mirror[T]{client: c, path: path, selector: selector, listed: make(chan struct{}), past: &past[T]{resuming: version != ""}}
	go m.run(ctx, log)
	if version != "" {
		go m.catchUp(ctx, version, log)
	}
	return m
}

// catchUp begins once the collection has been listed, so that the changes which it fetches overlap those of the watch.
func (m *Mirror[T]) catchUp(ctx context.Context, version string, log *slog.Logger) {
	select {
	case <-m.listed:
	case <-ctx.Done():
		return
	}
	listed := time.Now()
	states, err := m.changesSince(ctx, version)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		log.Warn("the API server does not say what changed while this program was down", "collection", m.path, "error", err)
		m.past.missed = append(m.past.missed, Gap{To: listed})
	}
	m.past.states, m.past.resuming = append(states, m.past.states...), false
}

// changesSince watches from a version for as long as it may take to hear of a change.
func (m *Mirror[T]) changesSince(ctx context.Context, version string) (states []T, _ error) {
	const longestToConnect = 10 * time.Second
	caughtUp := errors.New("the watch has caught up")
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	connecting := time.AfterFunc(longestToConnect, func() { stop(context.DeadlineExceeded) })
	body, err := m.openWatch(ctx, version)
	if connecting.Stop(); err != nil {
		return nil, err
	}
	defer body.Close()
	defer time.AfterFunc(Lag, func() { stop(caughtUp) }).Stop()
	version, err = readEvents(body, version, func(kind string, o T) {
		if kind != "BOOKMARK" {
			states = append(states, o)
		}
	})
	if version != "" && errors.Is(context.Cause(ctx), caughtUp) {
		return states, nil
	}
	return states, errors.Join(errors.New("the watch ended early"), err)
}

// Read returns a Reading of a mirror from Resume.
func (m *Mirror[T]) Read() Reading[T] {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := Reading[T]{Current: m.all()}
	if p := m.past; !p.resuming {
		r.Past, r.Missed, r.Through, r.Version = p.states, p.missed, m.fresh.through(time.Now()), m.version
		p.states, p.missed = nil, nil
	}
	return r
}
