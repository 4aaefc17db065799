package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/window"
)

// This file compares the WAL's commits with the recorded ones.

// margin is how far outside its last request a transaction's commit is looked for. One that surely has a commit may look
// as far as two hosts' clocks can be misjudged, since taking another's commit would leave its own unexplained.
func (t *transaction) margin() int64 {
	if t.wrote() {
		return hostClockError
	}
	return clockError
}

func (t *transaction) earliestCommit() int64 { return t.last().Sent - t.margin() }

// longestTrip is how long a request may be on its way, in µs.
const longestTrip = 500_000

// latestCommit allows for a request that was still on its way when its client gave up.
func (t *transaction) latestCommit() int64 {
	if t.last().Unanswered {
		return t.last().Finished + longestTrip
	}
	return t.last().Finished + t.margin()
}

// doubtUnlogged doubts the tables of a recorded transaction that the image should hold, if the WAL has no commit at about its time.
func (m *image) doubtUnlogged(log *wal, all []*transaction) {
	clocks := log.clocks()
	for _, t := range all {
		r := t.last()
		from, to := t.earliestCommit()+m.state.Offset, t.latestCommit()+m.state.Offset
		i, _ := slices.BinarySearch(clocks, from)
		if r.Restored && r.Sent+m.state.Offset > log.begun && (i == len(clocks) || clocks[i] > to) && t.wrote() {
			m.doubt(t.changes(), 0, &engine.Doubt{
				Why:    fmt.Sprintf("the WAL has no commit for %s, at %v", r.Text, r.Conn.Process.Event(r.Seq)),
				Remedy: "check that the backup is of this store, and that the store's clock was within 2 s of its clients'",
			})
		}
	}
}

// doubtUnexplained doubts the tables that a commit in the WAL wrote, if the image lacks that commit and no recorded transaction made it.
func (m *image) doubtUnexplained(log *wal, all []*transaction) {
	m.doubt(m.catalog.unlogged, 0, &engine.Doubt{Why: "a base backup does not hold unlogged tables", Remedy: "use a dump"})
	pending := slices.DeleteFunc(slices.Clone(all), func(t *transaction) bool { return !t.mayCommit() || t.beganBeforeLog || t.last().Restored })
	known := m.pairKnown(log, &pending)
	slices.SortStableFunc(pending, func(a, b *transaction) int { return cmp.Compare(a.earliestCommit(), b.earliestCommit()) })
	beganBeforeLog := slices.DeleteFunc(slices.Clone(all), func(t *transaction) bool { return !t.beganBeforeLog })
	var flying []*transaction
	explained := newMatching()
	for _, c := range slices.SortedStableFunc(slices.Values(log.commits), func(a, b *commit) int { return cmp.Compare(a.clock, b.clock) }) {
		at := c.clock - m.state.Offset
		if at <= m.state.At || at > m.recording.Until || known[c] {
			continue
		}
		for len(pending) > 0 && pending[0].earliestCommit() <= at {
			flying, pending = append(flying, pending[0]), pending[1:]
		}
		flying = slices.DeleteFunc(flying, func(t *transaction) bool { return t.latestCommit() < at })
		slices.SortStableFunc(flying, func(a, b *transaction) int { return cmp.Compare(a.latestCommit(), b.latestCommit()) })
		tables := m.catalog.tablesOf(c)
		if len(tables) == 0 {
			continue
		}
		fits := slices.DeleteFunc(slices.Clone(flying), func(t *transaction) bool { return !t.mayHaveWritten(c, tables) })
		if explained.add(fits) {
			continue
		}
		if slices.ContainsFunc(beganBeforeLog, func(t *transaction) bool { return t.last().Sent-clockError <= at && at <= t.last().Finished+clockError }) {
			m.doubt(tables, 0, &engine.Doubt{Why: "a transaction from before the window wrote to " + strings.Join(tables, ", "), Remedy: engine.EarlierWindow})
			continue
		}
		why := fmt.Sprintf("the WAL shows that an unrecorded program wrote to %s at %s", strings.Join(tables, ", "), window.Time(at).Format("15:04:05.000"))
		m.doubt(tables, at-clockError, &engine.Doubt{Why: why, Remedy: "record that program too, or end the rerun before then with --for"})
		if len(c.files) > 0 && at > m.recording.WindowFrom {
			m.state.Stranger = cmp.Or(m.state.Stranger, why)
		}
	}
}

func (t *transaction) mayHaveWritten(c *commit, tables []string) bool {
	changes := t.changes()
	return len(c.files) == 0 || len(union(changes, tables)) == len(changes)
}

// pairKnown returns the commits that fit the transactions which findCommits has found for them, and takes those out of a list.
// A busy store has hundreds in flight, so only the few others can be matched by trial.
func (m *image) pairKnown(log *wal, pending *[]*transaction) map[*commit]bool {
	known, of := map[*commit]bool{}, map[*engine.Request]*commit{}
	for _, c := range log.commits {
		of[c.madeBy] = c
	}
	*pending = slices.DeleteFunc(*pending, func(t *transaction) bool {
		c := of[t.last()]
		if c == nil {
			return false
		}
		at := c.clock - m.state.Offset
		known[c] = t.earliestCommit() <= at && at <= t.latestCommit() && t.mayHaveWritten(c, m.catalog.tablesOf(c))
		return known[c]
	})
	return known
}

// noteLogged notes the tables to which the WAL shows every write. It does not show each draw from a sequence, or any lock.
func (m *image) noteLogged() {
	if !m.lacksLog {
		unlogged := append(slices.Clone(m.catalog.sequences), advisoryLocks, otherLocks)
		m.state.IsLogged = func(subject string) bool { return !slices.Contains(unlogged, subject) }
	}
}
