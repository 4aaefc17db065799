package postgres

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/window"
)

// clockError is how far a commit's time in the WAL may lie outside the recorded request that made it, in µs.
const clockError = 300

// hostClockError is how far two hosts' clocks can be misjudged, in µs.
const hostClockError = 20_000

// A transaction is the recorded requests from one idle moment of a connection to the next.
type transaction struct {
	requests       []*engine.Request
	open           bool  // it had not ended when the log did
	beganBeforeLog bool  // it began before the log did
	latency        int64 // the least that a message takes between its client and the store, in µs
	committedAt    int64 // when the WAL has its commit, or 0 if that is not known
	knownToWrite   *bool // see wrote
}

func (t *transaction) last() *engine.Request { return t.requests[len(t.requests)-1] }

// endedBy returns a time by which the store had ended t. If the answer came after the change, a copy must still give it, so t lasts until then.
func (t *transaction) endedBy(change int64) int64 {
	if finished := t.last().Finished; finished >= change {
		return finished
	}
	return cmp.Or(t.committedAt, max(t.last().Finished-t.latency, t.last().Sent+t.latency))
}

// minLatencies returns half of each process's quickest round trip, less what two hosts' clocks may be misjudged by.
func minLatencies(recording *engine.Recording) map[*window.Process]int64 {
	least := map[*window.Process]int64{}
	for _, r := range recording.Requests {
		latency := max((r.Answered-r.Sent)/2-hostClockError, 0)
		if known, ok := least[r.Conn.Process]; len(r.Answer) > 0 && (!ok || latency < known) {
			least[r.Conn.Process] = latency
		}
	}
	return least
}

func (t *transaction) changes() (subjects []string) {
	for _, r := range t.requests {
		subjects = union(subjects, r.Changes)
	}
	return subjects
}

// mayCommit reports whether the WAL may have a commit for t.
func (t *transaction) mayCommit() bool {
	return !t.open && slices.ContainsFunc(t.requests, func(r *engine.Request) bool { return detailOf(r).mayWrite })
}

var rowsWritten = regexp.MustCompile(`^(INSERT \d+|UPDATE|DELETE|MERGE) [1-9]`)

// wrote reports whether t changed rows and committed, so that the WAL must have a commit for it.
func (t *transaction) wrote() bool {
	if t.knownToWrite == nil {
		t.knownToWrite = new(t.showsWrite())
	}
	return *t.knownToWrite
}

func (t *transaction) showsWrite() (wrote bool) {
	for _, r := range t.requests {
		for _, m := range split(r.Answer) {
			if m.Kind == 'E' || m.Kind == 'C' && bytes.HasPrefix(m.Body, []byte("ROLLBACK")) {
				return false
			}
			wrote = wrote || m.Kind == 'C' && rowsWritten.Match(m.Body)
		}
	}
	return wrote && !t.open && !t.last().Unanswered
}

// leavesOpen reports whether a transaction is open after a recorded request.
func leavesOpen(r *engine.Request) bool {
	if n := len(r.Answer); n >= 6 && string(r.Answer[n-6:n-1]) == "Z\x00\x00\x00\x05" {
		return r.Answer[n-1] != 'I'
	}
	return r.LeavesOpen
}

// transactions returns a recording's transactions, in the order in which they were ended.
func transactions(recording *engine.Recording) (all []*transaction) {
	latency := minLatencies(recording)
	for _, c := range recording.Conns {
		t := new(transaction)
		for i, r := range c.Requests {
			if !t.open {
				t = &transaction{beganBeforeLog: i == 0 && c.IsOlderThanLog() && (r.Ends || detailOf(r).unnamedUnknown || leavesOpen(r) && !r.LeavesOpen)}
				all = append(all, t)
			}
			t.requests, t.open, t.latency = append(t.requests, r), leavesOpen(r), latency[c.Process]
			if len(r.Answer) == 0 {
				t.latency = 0
			}
		}
	}
	type entry struct {
		sent  int64
		place int
	}
	order := make([]entry, len(all)) // a busy store has too many to sort by way of their pointers
	for i, t := range all {
		order[i] = entry{t.last().Sent, i}
	}
	slices.SortFunc(order, func(a, b entry) int { return cmp.Or(cmp.Compare(a.sent, b.sent), a.place-b.place) })
	sorted := make([]*transaction, len(all))
	for i, e := range order {
		sorted[i] = all[e.place]
	}
	parallel.For(len(all), func(i int) { all[i].wrote() })
	return sorted
}

// A span is an interval in which a point-in-time restore might not match the recording.
type span struct {
	from, to int64
	subjects []string
	what     string
	commits  *transaction // if that is what it is of
}

// busySpans returns the times when a commit is in flight, or a session holds an advisory lock, which no backup has.
func busySpans(all []*transaction, change int64) (spans []span) {
	locked := map[*engine.Conn]int{} // the place of each one's open span
	for _, t := range all {
		last := t.last()
		if t.beganBeforeLog {
			spans = append(spans, span{to: last.Finished + clockError, subjects: t.changes(), what: "a transaction from before the window was open"})
		} else if t.committedAt != 0 {
			spans = append(spans, span{t.committedAt, max(t.committedAt, t.endedBy(change)), t.changes(), "a commit was in flight", t})
		} else if t.mayCommit() {
			spans = append(spans, span{last.Sent + t.latency - clockError, t.endedBy(change) + clockError, t.changes(), "a commit was in flight", t})
		}
		for _, r := range t.requests {
			at, holds := locked[r.Conn]
			if lock := detailOf(r).sessionLock; lock > 0 && !holds {
				locked[r.Conn] = len(spans)
				spans = append(spans, span{r.Sent, cmp.Or(r.Conn.Opening.ClosedAt, 1<<62), []string{advisoryLocks}, "a session may have held an advisory lock", nil})
			} else if lock < 0 && holds {
				spans[at].to = r.Finished + 1
				delete(locked, r.Conn)
			}
		}
	}
	return spans
}

// quietTime returns the last time between two at which nothing is busy. A large fleet may have none. It then returns the last at
// which only other clients are, or else any.
func quietTime(all []*transaction, earliest, latest int64) int64 {
	spans := busySpans(all, latest)
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(b.to, a.to) })
	search := func() int64 {
		at := latest
		for _, s := range spans {
			if s.to >= at && s.from > earliest {
				at = min(at, s.from-1)
			}
		}
		return at
	}
	at := search()
	isQuiet := !slices.ContainsFunc(spans, func(s span) bool { return s.isOthers() && s.from <= at && at <= s.to })
	spans = slices.DeleteFunc(spans, span.isOthers)
	// A recording's start only looks quiet, since what was sent before it is still on its way.
	if own, settled := search(), earliest+longestTrip; !isQuiet || at < settled && own >= settled {
		return own
	}
	return at
}

func (s span) isOthers() bool { return s.commits != nil && s.commits.last().Conn.IsOther }

// isUndated reports whether t is another client's, changes only rows with keys, and may have committed on either side of the image.
func (m *image) isUndated(t *transaction, latest int64) bool {
	r, at := t.last(), m.state.At
	if !m.fromWAL || !r.Conn.IsOther || t.beganBeforeLog || !t.mayCommit() || slices.ContainsFunc(detailOf(r).changes, func(part engine.Part) bool { return part.Key == "" }) {
		return false
	}
	if t.committedAt != 0 {
		return t.committedAt <= at && at <= t.endedBy(latest)
	}
	return len(detailOf(r).changes) > 0 && t.earliestCommit()-hostClockError <= at && at <= t.latestCommit()+hostClockError
}

// markRestored marks the requests whose transactions had ended by the time of the image, and doubts what was busy then.
func (m *image) markRestored(all []*transaction, latest int64) {
	followsUndated := map[*engine.Conn]bool{}
	for _, t := range all {
		ended := t.endedBy(latest)
		if t.open {
			ended = cmp.Or(t.last().Conn.Opening.ClosedAt, latest)
		} else if t.isLoneRead() && t.last().Finished < latest { // it may have missed a commit that the image holds
			ended = t.last().Sent + t.latency
		}
		conn, isUndated := t.last().Conn, m.isUndated(t, latest)
		if followsUndated[conn] = followsUndated[conn] || isUndated; followsUndated[conn] && !t.mayCommit() { // so it shows nothing of that one
			ended = max(ended, m.state.At)
		}
		for _, r := range t.requests {
			r.Restored, r.Undated = !isUndated && (ended < m.state.At || t.beganBeforeLog && ended < latest), isUndated
			if t.beganBeforeLog {
				r.Omitted, r.Repeatable, r.Unsupported = true, false, ""
			}
		}
	}
	for _, c := range m.recording.Conns {
		restoreInOrder(c.Requests)
	}
	for _, s := range busySpans(all, latest) {
		switch {
		case s.to < m.state.At, s.commits != nil && s.commits.last().Undated:
		case m.fromWAL && s.from <= m.state.At, s.from == 0:
			m.doubt(s.subjects, 0, &engine.Doubt{Why: s.what + " at the time to which the copy was restored", Remedy: engine.EarlierWindow})
		case !m.fromWAL && s.from <= m.dumped.Until:
			m.doubt(s.subjects, 0, engine.MayBeInBackup)
		}
	}
	markLockWaits(all)
}

// isLoneRead reports whether t is one statement that changes nothing, and follows only what the image holds.
func (t *transaction) isLoneRead() bool {
	r := t.last()
	return len(t.requests) == 1 && r.Repeatable && (r.Index == 0 || r.Conn.Requests[r.Index-1].Restored)
}

// restoreInOrder marks the requests of a connection that precede one which the image holds. The WAL's clock and theirs may disagree.
func restoreInOrder(requests []*engine.Request) {
	restored := false
	for _, r := range slices.Backward(requests) {
		restored = restored || r.Restored
		r.Restored = restored
	}
}

// markLockWaits finds the statements that commit by themselves and seem to have waited for a transaction. They reached
// the server early, unlike one whose time went on writing its commit to disk.
func markLockWaits(all []*transaction) {
	const noticeable = 2000 // µs
	long := slices.DeleteFunc(slices.Clone(all), func(t *transaction) bool { return len(t.requests) == 1 })
	for _, t := range all {
		r := t.last()
		for len(long) > 0 && long[0].last().Sent <= r.Sent {
			long = long[1:]
		}
		for _, later := range long {
			end := later.last()
			if !r.Late || r.Ends || end.Sent >= r.Answered {
				break
			}
			holds := func(other *engine.Request) bool {
				return other != end && other.Sent < r.Sent+noticeable && intersects(other.Changes, r.Subjects) && mayShareRow(other, r)
			}
			if end.Sent > r.Sent+noticeable && slices.ContainsFunc(later.requests, holds) {
				r.Late = false
			}
		}
	}
}

// mayShareRow goes by the requests' values.
func mayShareRow(a, b *engine.Request) bool {
	return len(a.Values) == 0 || len(b.Values) == 0 || intersects(a.Values, b.Values)
}

func intersects(a, b []string) bool {
	return slices.ContainsFunc(a, func(s string) bool { return slices.Contains(b, s) })
}

// union returns a new sorted list.
func union(a, b []string) []string {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}
