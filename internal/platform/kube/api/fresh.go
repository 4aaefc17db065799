package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"
)

// A silent watch does not show that nothing has changed. An API server that has lost its etcd keeps its watches open, and
// a kubelet whose report failed repeats it only some seconds after the server is back.
//
// Invariant: a mirror is current through an instant only if its watch has been open since then, a consistent read that
// began later has succeeded, and every kubelet has had time to repeat what an outage refused.

const (
	// Lag bounds how late a watch that is open hears of a change: the kubelet's delay in reporting a container, and the time
	// that it takes to notice a dead connection.
	Lag = 3 * time.Second
	// kubeletRetry exceeds the 10 s after which a kubelet sends a status again.
	kubeletRetry = 12 * time.Second
	// probeEvery is under Lag, so that a server which answers delays nothing.
	probeEvery = 2 * time.Second
	// probePath is a list of one name, which costs the server one key, and needs no right but to list.
	probePath = "/api/v1/namespaces/default/pods?fieldSelector=metadata.name%3Dreprise-probe"
)

// freshness has the evidence of how current a mirror is.
type freshness struct {
	watching time.Time // since when a watch has been open, or zero
	probes   bool
	probed   time.Time // when the last consistent read that succeeded began
	// troubled says that a call has failed or stalled, and recovered when the first that followed it was seen to work.
	troubled  bool
	recovered time.Time
	current   time.Time
}

// through returns the time through which the mirror has every change, or the zero time.
func (f *freshness) through(now time.Time) time.Time {
	if f.watching.IsZero() {
		return f.current
	}
	if f.troubled && !f.probes {
		f.troubled, f.recovered = false, f.watching
	}
	through := now.Add(-Lag)
	if f.probes && f.probed.Before(through) {
		through = f.probed
	}
	// A watch that has only just been resumed may still be catching up.
	if !f.troubled && through.After(f.watching) && through.After(f.recovered.Add(kubeletRetry-Lag)) {
		f.current = through
	}
	return f.current
}

// heard takes in the outcome of a consistent read.
func (f *freshness) heard(began, ended time.Time, err error) {
	switch {
	case err != nil || ended.Sub(began) > kubeletRetry-Lag: // a kubelet's call would have timed out
		f.troubled = true
	case f.troubled:
		f.troubled, f.recovered, f.probed = false, ended, began
	default:
		f.probed = began
	}
}

// Current returns a time through which the mirror has every change, or the zero time.
func (m *Mirror[T]) Current() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fresh.through(time.Now())
}

func (m *Mirror[T]) note(change func(*freshness)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.fresh)
}

// Probe has a mirror count as current only as far as consistent reads show that the server has its store. It makes them
// until ctx ends. One mirror in a cluster needs this, if the others are bounded by it.
func (m *Mirror[T]) Probe(ctx context.Context, log *slog.Logger) {
	m.note(func(f *freshness) { f.probes = true })
	go func() {
		for failing, wait := false, time.Duration(0); ; {
			began := time.Now()
			err := m.client.probe(ctx)
			m.note(func(f *freshness) { f.heard(began, time.Now(), err) })
			if err != nil && !failing && ctx.Err() == nil {
				log.Warn("the API server does not answer a read, so time stays open", "error", err)
			}
			failing, wait = err != nil, probeEvery
			if status, ok := errors.AsType[*Status](err); ok {
				wait = max(wait, status.retryAfter)
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
		}
	}()
}

// probe uses the watches' connection, so that it reaches the same one of several servers.
func (c *Client) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := c.send(ctx, cmp.Or(c.Watches, c.HTTP), "GET", probePath, nil)
	if errors.Is(err, ErrNotFound) { // that too is an answer from the store
		return nil
	} else if err != nil {
		return err
	}
	return body.Close()
}
