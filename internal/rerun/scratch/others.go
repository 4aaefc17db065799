package scratch

import (
	"cmp"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A scoped rerun runs few of a store's clients. Without the others' writes, a copy could give neither the recorded answers nor an
// account of the WAL. So each of those clients gives its recorded statements, and is not run.
//
// Invariant: an answer is trusted only if the copy has every recorded write from before the change that may bear on it. The
// statements that bear on no recorded answer of the rerun's own processes are not made, and a new request for their rows or keys is a guess.
// From the change on they are held back, like every request that is not of the story, and only what they add to counters is kept.
// The rerun lists those that bear on the story's answers, and its scope then grows to run their processes; see simkernel/scope.go.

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
	for i, l := range LivesOf(run.Others) {
		client := run.Others[i]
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

// A partSet has a request for each of some parts: the first that was sent.
type partSet struct {
	parts map[engine.Part]*engine.Request
	any   map[string]*engine.Request // by subject
}

func newPartSet() partSet {
	return partSet{map[engine.Part]*engine.Request{}, map[string]*engine.Request{}}
}

func earlier(a, b *engine.Request) *engine.Request {
	if a == nil || b != nil && b.Sent < a.Sent {
		return b
	}
	return a
}

func (s partSet) add(parts []engine.Part, r *engine.Request) {
	for _, part := range parts {
		s.parts[part], s.any[part.Subject] = earlier(s.parts[part], r), earlier(s.any[part.Subject], r)
	}
}

// meets returns the first request whose parts may share a row with some others, or nil.
func (s partSet) meets(parts []engine.Part) (first *engine.Request) {
	for _, part := range parts {
		if part.Key == "" {
			first = earlier(first, s.any[part.Subject])
		} else {
			first = earlier(first, earlier(s.parts[part], s.parts[engine.Part{Subject: part.Subject}]))
		}
	}
	return first
}

// A footprint is what some requests read or write, and what they lock for longer than an instant.
type footprint struct{ values, locks partSet }

func newFootprint() footprint { return footprint{newPartSet(), newPartSet()} }

// leaveOutOthers takes out of a decoded recording those transactions of the other clients that bear on no answer of the rerun's own processes.
// A write whose answer is the same whatever its row holds can still wait for a transaction that has locked that row.
func (p *plan) leaveOutOthers() {
	p.undated = map[string]*engine.Doubt{}
	listed, wanted := map[*engine.Request]bool{}, newFootprint()
	want := func(requests []*engine.Request) {
		for _, r := range requests {
			asks, changes := engine.PartsOf(p.image, r)
			wanted.values.add(asks, r)
			wanted.locks.add(keyed(changes), r)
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
				_, changes := engine.PartsOf(p.image, r)
				return r.Unsupported != "" || wanted.values.meets(changes) != nil || r.LeavesOpen && wanted.locks.meets(changes) != nil
			})
			if bears {
				p.doubtUndated(t)
				want(t)
				used[t[0].Conn] = true
			}
			return bears
		})
	}
	p.leftOut = newFootprint()
	_, isDivided := p.image.(engine.Divided)
	for _, t := range undecided {
		writes := slices.ContainsFunc(t, func(r *engine.Request) bool { return len(r.Changes) > 0 })
		setsUp := !writes && (len(t) > 1 || !t[0].Repeatable) // it may prepare a statement, or change a setting
		if setsUp && used[t[0].Conn] {
			continue
		}
		for _, r := range t {
			_, changes := engine.PartsOf(p.image, r)
			if p.leftOut.values.add(changes, r); r.LeavesOpen {
				p.leftOut.locks.add(changes, r)
			}
			if asks, _ := engine.PartsOf(p.image, r); isDivided && len(r.Answer) > 0 && len(keyed(slices.Concat(asks, changes))) > 0 {
				p.witnesses = append(p.witnesses, r)
			}
			listed[r] = false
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

// doubtUndated doubts the subjects of a transaction that is needed, if the image may hold it already.
func (p *plan) doubtUndated(t []*engine.Request) {
	for _, r := range t {
		for _, subject := range r.Changes {
			if r.Undated {
				p.undated[subject] = &engine.Doubt{Why: r.Text + " was in flight at the time to which the copy was restored", Remedy: engine.EarlierWindow}
			}
		}
	}
}

func keyed(parts []engine.Part) []engine.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(part engine.Part) bool { return part.Key == "" })
}

// doubtLeftOut doubts a request for what another client wrote before the change, if the copy lacks that write.
func (c *Copy) doubtLeftOut(r *engine.Request) *engine.Doubt {
	asks, changes := engine.PartsOf(c.plan.image, r)
	write := earlier(c.plan.leftOut.values.meets(asks), c.plan.leftOut.locks.meets(keyed(changes)))
	if write == nil || write.Sent >= c.run.Change && !write.Undated {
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
