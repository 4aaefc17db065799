package scratch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// A scoped rerun runs few of a store's clients. Without the others' writes, a copy could give neither the recorded answers nor an
// account of the WAL. So each of those clients gives its recorded statements, and is not run.
//
// Invariant: an answer is trusted only if the copy has every recorded write from before the change that may bear on it. The
// statements that bear on no recorded answer of the rerun's own processes are not made, and a new request for their subjects is a guess.
// From the change on they are held back, like every request that is not of the story, and only what they add to counters is kept.
// The rerun lists those that bear on the story's answers, and its scope then grows to run their processes; see simkernel/scope.go.

// A Client is a recorded process that gives only its statements. It has no pointers to a window, so it can be stored and sent.
type Client struct {
	baseline.Extract
	Checkpoint
	Keys map[int]preamble.Keys // by the place of each connection that has TLS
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
	Memory(*window.Window, *window.Segment) stores.Memory
	Checkpoint(*window.Window, *window.Segment) Checkpoint
}

// ReadClients returns what a window's exact processes said to the servers at some addresses, from their checkpoints before one time until another.
// A process with a gap gives several, and one with no such connection gives none.
func ReadClients(ctx context.Context, r Reader, w *window.Window, processes []*window.Process, addresses []string, from, until int64) ([]*Client, error) {
	lives := exactLives(processes, from, until)
	if err := baseline.Study(w, lives, from, until); err != nil {
		return nil, err
	}
	openings, conns := map[*baseline.Life][]*baseline.Opening{}, map[*baseline.Opening]*engine.Conn{}
	var all []*engine.Conn
	for _, l := range lives {
		for _, o := range l.Openings {
			if o.IsToServer() && slices.Contains(addresses, baseline.Address(o.Remote)) {
				conns[o], openings[l] = &engine.Conn{Process: l.Process, Opening: o}, append(openings[l], o)
				all = append(all, conns[o])
			}
		}
		l.KeepOnly(openings[l])
	}
	lives = slices.DeleteFunc(lives, func(l *baseline.Life) bool { return openings[l] == nil })
	if err := r.LearnRequests(ctx, w, lives, until); err != nil {
		return nil, err
	}
	if err := learnKeys(ctx, w, all); err != nil {
		return nil, err
	}
	var clients []*Client
	for _, l := range lives {
		c := &Client{Extract: l.Extract(openings[l]), Checkpoint: r.Checkpoint(w, l.Segments[0]), Keys: map[int]preamble.Keys{}}
		for i, o := range openings[l] {
			if keys := conns[o].Keys; keys != nil {
				c.Keys[i] = *keys
			}
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// Addresses returns those of the stores.
func (s *Set) Addresses() (all []string) {
	for _, store := range s.all() {
		all = append(all, store.address)
	}
	return all
}

// NeedsRunUp reports whether a store's backup is of the window's beginning, so that its clients' logs must not begin any later.
func (s *Set) NeedsRunUp() bool {
	return slices.ContainsFunc(s.all(), func(store *store) bool { return store.hasSnapshot })
}

// othersOf returns the connections that the other clients had to the store, and what their checkpoints held.
func (s *store) othersOf(run Run) (conns []*engine.Conn, checkpoints map[*baseline.Life]Checkpoint) {
	checkpoints = map[*baseline.Life]Checkpoint{}
	for _, client := range run.Others {
		l := client.Life()
		checkpoints[l] = client.Checkpoint
		for i, o := range l.Openings {
			if baseline.Address(o.Remote) != s.address {
				continue
			}
			c := &engine.Conn{Process: l.Process, Opening: o, IsOther: true}
			if keys, ok := client.Keys[i]; ok {
				c.Keys = &keys
				findPrelude(c)
			}
			conns = append(conns, c)
		}
	}
	return conns, checkpoints
}

// transactionsOf cuts a connection's requests after each that leaves no transaction open.
func transactionsOf(requests []*engine.Request) (all [][]*engine.Request) {
	for len(requests) > 0 {
		n := slices.IndexFunc(requests, func(r *engine.Request) bool { return !r.LeavesOpen }) + 1
		n = cmp.Or(n, len(requests))
		all, requests = append(all, requests[:n]), requests[n:]
	}
	return all
}

// leaveOutOthers takes out of a decoded recording those transactions of the other clients that bear on no answer of the rerun's own processes.
func (p *plan) leaveOutOthers() {
	listed, wanted := map[*engine.Request]bool{}, map[string]bool{}
	want := func(requests []*engine.Request) {
		for _, r := range requests {
			for _, subject := range r.Subjects {
				wanted[subject] = true
			}
		}
	}
	for _, r := range p.recording.Requests {
		listed[r] = true
	}
	var undecided [][]*engine.Request
	for _, c := range p.recording.Conns {
		first := 0
		for first < len(c.Requests) && (c.Requests[first].Restored || !listed[c.Requests[first]]) {
			c.Requests[first].Restored = true // one that is not listed is from before all the logs had begun
			first++
		}
		if c.IsOther {
			undecided = append(undecided, transactionsOf(c.Requests[first:])...)
		} else {
			want(c.Requests[first:])
		}
	}
	used := map[*engine.Conn]bool{}
	for before := -1; before != len(undecided); {
		before = len(undecided)
		undecided = slices.DeleteFunc(undecided, func(t []*engine.Request) bool {
			bears := slices.ContainsFunc(t, func(r *engine.Request) bool {
				return r.Unsupported != "" || slices.ContainsFunc(r.Changes, func(subject string) bool { return wanted[subject] })
			})
			if bears {
				want(t)
				used[t[0].Conn] = true
			}
			return bears
		})
	}
	p.leftOut = map[string]*engine.Request{}
	for _, t := range undecided {
		writes := slices.ContainsFunc(t, func(r *engine.Request) bool { return len(r.Changes) > 0 })
		setsUp := !writes && (len(t) > 1 || !t[0].Repeatable) // it may prepare a statement, or change a setting
		if setsUp && used[t[0].Conn] {
			continue
		}
		for _, r := range t {
			listed[r] = false
			for _, subject := range r.Changes {
				if first := p.leftOut[subject]; first == nil || r.Sent < first.Sent {
					p.leftOut[subject] = r
				}
			}
		}
	}
	p.recording.Requests = slices.DeleteFunc(p.recording.Requests, func(r *engine.Request) bool { return !listed[r] })
	for _, c := range p.recording.Conns {
		c.Requests = slices.DeleteFunc(c.Requests, func(r *engine.Request) bool { return !listed[r] && !r.Restored })
		for i, r := range c.Requests {
			r.Index = i
		}
	}
}

// doubtLeftOut doubts a subject that another client wrote before the change, if the copy lacks that write.
func (c *Copy) doubtLeftOut(subject string) *engine.Doubt {
	write := c.plan.leftOut[subject]
	if write == nil || write.Sent >= c.run.Change {
		return nil
	}
	return &engine.Doubt{Why: fmt.Sprintf("the copy lacks %s, which %s made", write.Text, write.Conn.Process.Name), Remedy: "rerun with --traffic all"}
}

// isHeldBack reports whether a recorded request from the change on is known to be made by nobody in the run.
func (c *Copy) isHeldBack(r *engine.Request) bool {
	if !r.Conn.IsOther {
		return c.run.HeldBack[Write{r.Conn.Process.ID, r.Seq}]
	}
	for r.Index > 0 && r.Conn.Requests[r.Index-1].LeavesOpen { // a transaction that has begun is finished
		r = r.Conn.Requests[r.Index-1]
	}
	return r.Sent >= c.run.Change
}

// keepCount makes a held-back request all the same, if it only adds to a counter. Nobody hears its answer.
func (c *Copy) keepCount(r *engine.Request) {
	s := c.plan.steps[r]
	if !stores.IsCount(r.Statement) || r.LeavesOpen || s.rank == 0 {
		return
	}
	if c.counting[r.Conn] == nil { // its own connection may be serving the story
		c.counting[r.Conn] = &line{conn: r.Conn, past: r.Conn.Requests[:r.Index]}
	}
	c.used[s] = true
	count := &call{Request: r, clock: r.StoreClock, done: func(engine.Answer) {}, begin: func() engine.Likeness {
		inOrder := c.version(r.Subjects) == s.version
		c.note(r, r)
		return engine.Likeness{Twin: r, InOrder: inOrder}
	}}
	c.at(s.point, s.rank, func() { c.submit(c.counting[r.Conn], count) })
}
