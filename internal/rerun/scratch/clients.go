package scratch

import (
	"context"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// This file reads the statements of a store's other clients; others.go says what they are for.
// Invariant: a Client is what its process's log would give if it had a checkpoint at the beginning of the span that was asked for.

// A Client is a recorded process that gives only its statements. It has no pointers to a window, so it can be stored and sent.
type Client struct {
	baseline.Extract
	Checkpoint
	Keys map[int]preamble.Keys // by the place of each connection that has TLS
	// Begins, if not 0, is a time before which some of its statements were dropped.
	Begins int64

	once sync.Once
	life *baseline.Life
}

// LivesOf returns one for each of some clients. They must not be changed.
func LivesOf(clients []*Client) []*baseline.Life {
	lives := make([]*baseline.Life, len(clients))
	parallel.For(len(lives), func(i int) {
		c := clients[i]
		c.once.Do(func() { c.life = c.Life() })
		lives[i] = c.life
	})
	return lives
}

// A Checkpoint is what a process's memory says of its connections from before its log.
type Checkpoint struct {
	Preambles map[int32][]byte
	Prepared  map[string]stores.Statement
}

// A Reader gets from a window what its logs lack.
type Reader interface {
	// LearnRequests fills in the Said of some lives.
	LearnRequests(ctx context.Context, w *window.Window, lives []*baseline.Life, until int64) error
	// Observe is replay.Observe.
	Observe(context.Context, *window.Window, replay.Options) error
	Memory(*window.Window, *window.Segment) stores.Memory
	Checkpoint(*window.Window, *window.Segment) Checkpoint
}

// A Span says which statements are wanted.
type Span struct {
	Kinds       map[string]string // of the stores, by address
	From, Until int64
	// KeepsRunUp also wants those since the checkpoints before From.
	KeepsRunUp bool
}

// Kinds returns those of the stores, by address.
func (s *Set) Kinds() map[string]string {
	kinds := map[string]string{}
	for _, store := range s.all() {
		kinds[store.address] = store.entry.Kind
	}
	return kinds
}

// ReadClients returns what a window's exact processes said to the stores. A process with a gap gives several, and one with no such connection gives none.
func ReadClients(ctx context.Context, r Reader, w *window.Window, processes []*window.Process, span Span) ([]*Client, error) {
	lives := exactLives(processes, span.From, span.Until)
	if err := baseline.Study(w, lives, span.From, span.Until); err != nil {
		return nil, err
	}
	openings, conns := map[*baseline.Life][]*baseline.Opening{}, map[*baseline.Opening]*engine.Conn{}
	var all []*engine.Conn
	for _, l := range lives {
		for _, o := range l.Openings {
			if o.IsToServer() && span.Kinds[baseline.Address(o.Remote)] != "" && o.OpenedAt <= span.Until {
				conns[o], openings[l] = &engine.Conn{Process: l.Process, Opening: o}, append(openings[l], o)
				all = append(all, conns[o])
			}
		}
		l.KeepOnly(openings[l])
	}
	lives = slices.DeleteFunc(lives, func(l *baseline.Life) bool { return openings[l] == nil })
	if err := r.LearnRequests(ctx, w, lives, span.Until); err != nil {
		return nil, err
	}
	if err := learnKeys(ctx, r, w, all); err != nil {
		return nil, err
	}
	var clients []*Client
	for _, l := range lives {
		c := &Client{Checkpoint: r.Checkpoint(w, l.Segments[0]), Keys: map[int]preamble.Keys{}}
		c.Preambles = maps.Clone(c.Preambles)
		var kept []*baseline.Opening
		for _, o := range openings[l] {
			if keys := conns[o].Keys; keys != nil {
				c.Keys[len(kept)] = *keys
			} else if !span.KeepsRunUp && !c.shorten(o, span) {
				continue
			}
			o.Exchanges = slices.DeleteFunc(o.Exchanges, func(x *baseline.Exchange) bool { return len(x.Asks) > 0 && x.Asks[0].Time > span.Until })
			kept = append(kept, o)
		}
		c.Extract = l.Extract(kept)
		clients = append(clients, c)
	}
	return clients, nil
}

// shorten drops the exchanges of a connection that ended before the span, and puts what they set up in its preamble, as its shim did.
// It reports false if nothing is left of the connection.
func (c *Client) shorten(o *baseline.Opening, span Span) bool {
	const longestLogin = 2_000_000 // µs
	kind := span.Kinds[baseline.Address(o.Remote)]
	if kind != "postgres" && kind != "redis" {
		return true
	}
	if o.ClosedAt != 0 && o.ClosedAt < span.From {
		c.Begins = span.From
		return false
	}
	var kept []byte
	if o.Opened == 0 {
		if kept = c.Preambles[o.FD]; kept == nil {
			return true
		}
	} else if o.OpenedAt > span.From-longestLogin {
		return true
	}
	note, ended := preamble.Resume(kept, kind == "redis"), 0
	for _, x := range o.Exchanges {
		if n := len(x.Answers); n == 0 || x.Answers[n-1].Time >= span.From || x.Answers[n-1].Result <= 0 {
			break
		}
		for _, ask := range x.Asks {
			note.See(o.Life.Said[ask.Seq])
		}
		note.Hear(x.Heard())
		ended++
	}
	kept, isWhole := note.Kept()
	if isLoggingIn := o.Opened != 0 && ended < len(o.Exchanges) && ended <= mostLoginExchanges; isWhole && ended > 0 && !isLoggingIn {
		c.Preambles[o.FD], o.Opened, o.Exchanges, c.Begins = kept, 0, o.Exchanges[ended:], span.From
	}
	return true
}

// mostLoginExchanges is a request for TLS, a startup message, and two steps of a password.
const mostLoginExchanges = 4
