package redis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/window"
)

// A busy counter gets increments from many hosts, closer together than their clocks agree. So their stamps give no order that
// yields the recorded answers. But the answers are that order, and this file imposes it. The other clients' increments of each
// such key move to one made-up connection, by no more than the clocks may be out.
//
// Invariant: the copy makes the recorded increments and no others, but for those that the answers show at the two ends of the
// recording, or of a request that got no answer. A key with any other step in its answers is left as it is, and fails its check.

// clockError is how far two hosts' clocks can be misjudged, in µs.
const clockError = 20_000

// A count is a recorded request that only adds to a key.
type count struct {
	*engine.Request // or nil, if only the answers show it
	by, after       int64
	at              int64 // when it is to be made, if it is another client's
}

func (c count) isOwn() bool { return c.Request != nil && !c.Conn.IsOther }

// amountOf returns what a command adds, or 0 if it does anything else.
func amountOf(d *detail) int64 {
	if d.queued || len(d.args) == 0 || !slices.Contains(counting, d.args[0]) {
		return 0
	}
	by := int64(1)
	if len(d.args) > 2 {
		by, _ = strconv.ParseInt(d.args[2], 10, 64) // the server refuses what is no number
	}
	if d.args[0][0] == 'd' {
		return -by
	}
	return by
}

// orderCounts orders the keys that the recording only counts with.
func (m *image) orderCounts() {
	bySubject, isMixed := map[string][]*engine.Request{}, map[string]bool{}
	for _, r := range m.recording.Requests {
		d := detailOf(r)
		for _, key := range d.keys {
			subject := subjectOf(d.database, key)
			bySubject[subject], isMixed[subject] = append(bySubject[subject], r), isMixed[subject] || amountOf(d) == 0 || r.LeavesOpen
		}
	}
	moved := map[*engine.Request]bool{}
	var added []*engine.Request
	for _, subject := range slices.Sorted(maps.Keys(bySubject)) {
		all := bySubject[subject]
		if isMixed[subject] || len(all) < 2 || !slices.ContainsFunc(all, func(r *engine.Request) bool { return !r.Conn.IsOther }) {
			continue
		}
		if chain := m.chainOf(all); chain != nil && schedule(chain) {
			added = append(added, m.impose(chain, all[0])...)
			for _, r := range all {
				moved[r] = r.Conn.IsOther
			}
		}
	}
	isMoved := func(r *engine.Request) bool { return moved[r] }
	for _, c := range m.recording.Conns {
		c.Requests = slices.DeleteFunc(c.Requests, isMoved)
		for i, r := range c.Requests {
			r.Index = i
		}
	}
	m.recording.Requests = append(slices.DeleteFunc(m.recording.Requests, isMoved), added...)
	slices.SortStableFunc(m.recording.Requests, func(a, b *engine.Request) int { return cmp.Compare(a.Sent, b.Sent) })
}

// chainOf returns a key's counts in the order of their answers, or nil if those do not account for each other.
func (m *image) chainOf(requests []*engine.Request) (chain []count) {
	sign := int64(cmp.Compare(amountOf(detailOf(requests[0])), 0))
	var answered []count
	var unanswered int64 // how much those may have added
	for _, r := range requests {
		c, answer := count{Request: r, by: amountOf(detailOf(r))}, parse(r.Answer)
		switch {
		case c.by*sign < 0, r.Unanswered && c.isOwn(), !r.Unanswered && answer.Kind != ':':
			return nil
		case r.Unanswered:
			unanswered += c.by * sign
		default:
			c.after, _ = strconv.ParseInt(string(answer.Text), 10, 64) // it is an integer
			answered = append(answered, c)
		}
	}
	slices.SortStableFunc(answered, func(a, b count) int { return cmp.Compare(a.after*sign, b.after*sign) })
	for i, c := range answered {
		last := answered[max(i-1, 0)]
		if step := c.after - c.by - last.after; i > 0 && step != 0 {
			if last.Sent > m.recording.From+clockError && c.Answered < m.recording.Until-clockError {
				unanswered -= step * sign
			}
			if step*sign < 0 || unanswered < 0 {
				return nil
			}
			chain = append(chain, count{by: step, after: last.after + step})
		}
		chain = append(chain, c)
	}
	return chain
}

// schedule gives the other clients' counts times that agree with their order. It reports false if some clock would have to be too far out.
func schedule(chain []count) bool {
	var earliest int64
	for i, c := range chain {
		switch {
		case c.isOwn() && earliest > c.Answered+clockError:
			return false
		case c.isOwn():
			earliest = max(earliest, c.Sent)
		case c.Request != nil:
			earliest = max(earliest, c.Sent+min((c.Answered-c.Sent)/2, 100))
		}
		chain[i].at = earliest
	}
	latest := int64(1 << 62)
	for i, c := range slices.Backward(chain) {
		if c.isOwn() && c.Sent > latest {
			return false
		} else if c.isOwn() {
			latest = min(latest, c.Answered-1)
		} else if chain[i].at = min(c.at, latest); c.Request != nil && (chain[i].at < c.Sent-clockError || chain[i].at > c.Answered+clockError) {
			return false
		}
	}
	return true
}

// impose has each count follow the one before, and returns the requests of the connection that it makes. Like is one of the key's.
func (m *image) impose(chain []count, like *engine.Request) []*engine.Request {
	d := detailOf(like)
	conn := &engine.Conn{
		Process: &window.Process{Process: format.Process{Name: "another client"}}, Opening: &baseline.Opening{Life: new(baseline.Life)},
		IsOther: true, OnlyCounts: true, Preamble: encode("select", d.database),
	}
	decoder := m.newDecoder(conn, nil)
	var last *engine.Request
	for _, c := range chain {
		r := c.Request
		if !c.isOwn() {
			r = &engine.Request{
				Conn: conn, Index: len(conn.Requests), Seq: uint64(len(conn.Requests)), StandsFor: cmp.Or(c.Request, cmp.Or(last, like).Recorded()),
				Bytes: encode("incrby", d.keys[0], fmt.Sprint(c.by)), Answer: fmt.Appendf(nil, ":%d\r\n", c.after), Sent: c.at, Answered: c.at + 1, Finished: c.at + 1,
			}
			r.ClientClock = r.Sent + r.StandsFor.ClientClock - r.StandsFor.Sent
			decoder.decode(r)
			conn.Requests = append(conn.Requests, r)
		}
		r.Follows, last = last, r
	}
	if len(conn.Requests) > 0 {
		m.recording.Conns = append(m.recording.Conns, conn)
	}
	return conn.Requests
}

// Those connections have most of a large fleet's requests, and each would cost every run a round trip. So a server adds them up
// itself, and tells the copy only when another request could see the key.

// A tally is the value of a key that has no time to live, and how much of that the copy has yet to be told.
type tally struct {
	database, key  string
	value, pending int64
}

// count makes a request of such a connection.
func (s *server) count(r *engine.Request) (engine.Answer, error) {
	d := detailOf(r)
	subject := subjectOf(d.database, d.keys[0])
	if t := s.tallies[subject]; t != nil {
		t.value, t.pending = t.value+amountOf(d), t.pending+amountOf(d)
		return engine.Answer{Bytes: fmt.Appendf(nil, ":%d\r\n", t.value), Held: s.usage.held}, nil
	}
	if err := s.measure(r, false); err != nil { // which selects the database
		return engine.Answer{}, err
	}
	answer, err := s.admin.call(d.args...)
	if err != nil || answer.Kind != ':' {
		return engine.Answer{Bytes: fmt.Appendf(nil, "-%s\r\n", answer.Text)}, err
	}
	lifetime, err := s.admin.call("pttl", d.keys[0])
	if value, _ := strconv.ParseInt(string(answer.Text), 10, 64); string(lifetime.Text) == "-1" { // it is an integer
		s.tallies[subject] = &tally{database: d.database, key: d.keys[0], value: value}
	}
	err = cmp.Or(err, s.measure(r, true))
	return engine.Answer{Bytes: fmt.Appendf(nil, ":%s\r\n", answer.Text), Held: s.usage.held}, err
}

// settleTallies tells the copy of those that a request may see or change, and forgets them.
func (s *server) settleTallies(r *engine.Request) error {
	d := detailOf(r)
	var subjects []string
	for _, key := range d.keys {
		subjects = append(subjects, subjectOf(d.database, key))
	}
	if len(subjects) == 0 && (r.IsAboutData() || d.picks) || isScript(r.Statement) || r.Statement == "sort" || r.Statement == "sort_ro" || r.Statement == "copy" {
		subjects = slices.Collect(maps.Keys(s.tallies))
	}
	for _, subject := range subjects {
		t := s.tallies[subject]
		if delete(s.tallies, subject); t == nil || t.pending == 0 {
			continue
		}
		if err := s.selectDatabase(t.database); err != nil {
			return err
		}
		if _, err := s.admin.call("incrby", t.key, fmt.Sprint(t.pending)); err != nil {
			return err
		}
	}
	return nil
}
