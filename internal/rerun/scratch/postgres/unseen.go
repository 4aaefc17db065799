package postgres

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// This file finds what may have made a request wait in the real store, and is in no backup.

// findOlderLocks notes the locks that each connection may have taken before its log. Any may hold an advisory lock.
// One that makes no statement may be inside a transaction too.
func (m *image) findOlderLocks() {
	for _, c := range m.recording.Conns {
		if !c.IsOlderThanLog() {
			continue
		}
		c.MayHold, c.Frees = []string{advisoryLocks}, c.Opening.ClosedAt
		if !slices.ContainsFunc(c.Requests, func(r *engine.Request) bool { return r.Statement != "" }) {
			c.MayHold = union(c.MayHold, m.catalog.allTables())
		}
		if i := slices.IndexFunc(c.Requests, func(r *engine.Request) bool { return r.FreesAll }); i >= 0 {
			c.Frees = c.Requests[i].Sent
		} else if life := c.Opening.Life; c.Frees == 0 && life.Ends {
			c.Frees = life.LastAt
		}
	}
}

// findPool notes how many transactions at once a pooler is known to serve, if there is one. A pooler shows in the number
// that it gives a client for its backend, which is random, and so nearly always above every process id.
func (m *image) findPool(all []*transaction) {
	const mostProcessID = 1 << 22
	if !slices.ContainsFunc(m.recording.Conns, func(c *engine.Conn) bool { return m.newDecoder(c, nil).liveBackend() > mostProcessID }) {
		return
	}
	// A transaction surely has a backend from its first answer to its last request. One more was free for a request that lay within that.
	var held [][2]int64
	m.state.Pool = 1
	for _, t := range slices.SortedFunc(slices.Values(all), func(a, b *transaction) int { return cmp.Compare(a.requests[0].Sent, b.requests[0].Sent) }) {
		first, until := t.requests[0], t.last().Sent
		if first.Login || len(first.Answer) == 0 {
			continue
		}
		held = slices.DeleteFunc(held, func(span [2]int64) bool { return span[1] < first.Sent })
		served := 1
		for _, span := range held {
			if span[0] <= first.Answered && first.Answered <= span[1] {
				served++
			}
		}
		m.state.Pool, held = max(m.state.Pool, served), append(held, [2]int64{first.Answered, until})
	}
}
