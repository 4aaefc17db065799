package stores

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Server is an unrecorded server, or several that may share their data, and what the recording has of it.
type Server struct {
	Protocol Protocol
	Recorded []*Call // in order on each connection
	// Story is a value that marks the requests of most interest, or "". A process's first guess at one is found too, though another came before it.
	Story string
	// Prepared returns a statement that a process prepared before its log begins. It may be nil.
	Prepared func(process int, name string) (Statement, bool)
	// Preamble returns the messages that had set up a connection before its log begins, if they were kept. It may be nil.
	Preamble func(conn int) []byte
	// Presumed is set by Check if it has relied on SchemaPremise.
	Presumed bool

	tokens       map[string][][]token // see split
	byHashedName map[string]string    // see notePrepared
}

// A Guess is an answer that a process was given, and that the server might not have given.
type Guess struct {
	Process int
	Seq     uint64 // of the read
	Address string
	Why     string
}

// A comparison is of a server's calls in a rerun with those in the recording.
type comparison struct {
	*Server
	tolerance int64
	twins     map[*op]*op // from the rerun's to the recording's
	recorded  []*write    // those of the run-up too, in their recorded order
	all       []*write
	disturbed []*write           // those that have moved at all
	byShape   map[string][]*Call // the recorded reads
	lifetimes map[string][]*op   // by key, the recorded commands that set its time to live
	schema    *schemaEvidence
	health    Health
	end       int64 // when the last recorded call was sent
}

// Check returns each process's first guess among the answers to a rerun's calls, from the time of the change on. Two calls that overlap,
// are sent in their recorded order, and have moved by no more than the tolerance, are taken to take effect in their recorded order.
func (s *Server) Check(rerun []*Call, change, tolerance int64) (guesses []Guess) {
	s.decode(rerun)
	c := &comparison{Server: s, tolerance: tolerance, twins: map[*op]*op{}, byShape: map[string][]*Call{}, lifetimes: map[string][]*op{}, health: healthOf(s.Recorded)}
	for _, call := range s.Recorded {
		c.index(call)
	}
	for _, same := range c.byShape {
		slices.SortFunc(same, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	}
	c.pairWrites(rerun, change)
	c.findSwaps()

	type kind struct {
		process           int
		inStory, bySchema bool
	}
	first := map[kind]int{} // the place of each in guesses
	settled := func(k kind, seq uint64) bool {
		at, found := first[k]
		return found && guesses[at].Seq <= seq
	}
	for _, call := range rerun {
		reads := c.readsOf(call)
		for i, read := range reads {
			// An answer that may not hold may also have come sooner, and its client may have acted on the wait.
			if i == 0 && call.Seq != 0 && call.Sent >= change && read.Time-call.Sent >= leastTimeout {
				read.Seq = call.Seq
			}
			if read.Time < change || settled(kind{call.Process, true, false}, read.Seq) {
				continue
			}
			why := c.doubt(call, reads, i)
			k := kind{call.Process, strings.Contains(why, s.Story), strings.HasSuffix(why, BySchema)}
			if why == "" || settled(k, read.Seq) {
				continue
			}
			if _, found := first[k]; !found {
				first[k], guesses = len(guesses), append(guesses, Guess{})
			}
			guesses[first[k]] = Guess{call.Process, read.Seq, call.Address, why}
		}
	}
	return guesses
}

// readsOf returns those of a call's answer. If the recorded call waited for one in vain, the end of that wait counts as a read, at the request's event.
func (c *comparison) readsOf(call *Call) []Read {
	twin := call.Twin
	if len(call.Reads) > 0 || twin == nil || len(twin.Reads) > 0 || twin.statement() == "" && len(twin.commits) == 0 {
		return call.Reads
	}
	until := cmp.Or(twin.Abandoned, c.end)
	return []Read{{call.Seq, until + call.Sent - twin.Sent, until}}
}

func (c *comparison) index(recorded *Call) {
	c.end = max(c.end, recorded.Sent)
	for _, o := range recorded.ops {
		if len(recorded.ops) == 1 && !o.writes && len(recorded.Reads) > 0 {
			c.byShape[o.shape] = append(c.byShape[o.shape], recorded)
		}
		for _, key := range o.scope.tables {
			if o.setsLifetime {
				c.lifetimes[key] = append(c.lifetimes[key], o)
			}
		}
	}
}

// doubt says why one read of a call's answer is a guess. It returns "" only if every condition in the package's comment is met.
func (c *comparison) doubt(call *Call, reads []Read, i int) string {
	if why := c.doubtRequest(call); why != "" {
		return why
	}
	read := reads[i]
	for _, o := range slices.Concat(call.ops, call.commits) {
		twin, recordedAt := c.twins[o], read.RecordedAt
		switch isCommit := o.call != call; {
		case o.blind, isCommit && !o.writes && c.Protocol == Postgres:
			continue
		case twin == nil:
			return fmt.Sprintf("%s was given the recorded answer to an earlier request like it", o.text)
		case !o.inSameSession(twin):
			return fmt.Sprintf("%s got its recorded answer in a session with other settings, or after other statements", o.text)
		case isCommit && (twin.in.end == nil || !bytes.Equal(twin.in.end.Answer, call.Answer)):
			return fmt.Sprintf("the commit of %s was given the recorded answer to another commit", o.text)
		case isCommit:
			recordedAt = lifetime(twin.in.end).to
		}
		// A transaction may read from a snapshot that was taken as it began, and may check its constraints as it commits.
		seen := [2]span{{twin.in.begin.Sent, recordedAt}, {o.in.begin.Sent, read.Time}}
		if i > 0 && o.call == call {
			seen[0].from, seen[1].from = reads[i-1].RecordedAt, reads[i-1].Time
		}
		shift := read.Time - recordedAt
		if why := cmp.Or(c.doubtOrder(o, seen, shift), c.doubtTime(o, shift)); why != "" {
			return why
		}
	}
	return cmp.Or(c.doubtHealth(call), c.doubtPatience(call))
}

func (c *comparison) doubtRequest(call *Call) string {
	if twin := call.Twin; twin != nil && !c.Protocol.SameRequest(call.Request, call.Clock, twin.Request, twin.Clock) {
		return fmt.Sprintf("%v is not in the recording, and was given the answer to another request", call)
	}
	return ""
}

// doubtHealth is doubt for a call that is new or has moved, and the server's condition at its two times.
func (c *comparison) doubtHealth(call *Call) string {
	twin := call.Twin
	if twin != nil && !c.moved(call.Sent-twin.Sent, 0) {
		return ""
	}
	if why := c.health.doubt(cmp.Or(twin, call).sample, call.Sent, c.isDisplaced(call)); why != "" {
		return fmt.Sprintf("%s got its usual answer, though %s", call.title(), why)
	}
	return ""
}

// doubtPatience is doubt for a call in a transaction that has been open for longer than the server is known to allow.
func (c *comparison) doubtPatience(call *Call) string {
	const shortestTimeout = 100_000 // µs; with less, any stall of a client would end its session
	for _, o := range slices.Concat(call.ops, call.commits) {
		twin := c.twins[o]
		if c.Protocol != Postgres || twin == nil || !o.in.explicit {
			continue
		}
		recorded := twin.call
		if o.call != call {
			recorded = cmp.Or(twin.in.end, recorded)
		}
		was, is := recorded.Sent-twin.in.begin.Sent, call.Sent-o.in.begin.Sent
		if is >= shortestTimeout && c.exceedsError(is-was, call.StalledBetween+o.in.begin.StalledBetween) {
			return fmt.Sprintf("the transaction of %s is open for longer than in the recording, and the server may have a timeout for that", o.text)
		}
	}
	return ""
}

// doubtTime is doubt for an op, and what may change by itself as time passes.
func (c *comparison) doubtTime(o *op, shift int64) string {
	twin, sent := c.twins[o], o.call.Sent
	switch {
	case !c.moved(shift, 0):
	case o.readsClock:
		return fmt.Sprintf("%s depends on the time, and got its recorded answer at another time", o.text)
	case len(twin.call.Reads) > 0 && c.changedUnseen(twin, sent):
		return fmt.Sprintf("%s got its recorded answer at another time, though something that is not recorded changed that answer at about then", o.text)
	case !c.isDisplaced(o.call), c.Protocol == Unknown && !c.mayFollowUp(twin.call), c.sameUntil(twin, sent):
	case c.mayHaveExpired(twin, sent):
		return fmt.Sprintf("%s got its recorded answer at another time, though the window does not set its key's time to live, so that may expire", o.text)
	case o.verb == notUnderstood && distance(sent, twin.call.Sent) >= farShift, o.writesClock && o.returns, c.mayBeTimedView(twin), c.Protocol.holdsClock(twin.call, lifetime(twin.call)) && o.writes:
		return fmt.Sprintf("%s may depend on the time, and got its recorded answer at another time", o.text)
	}
	return ""
}

// doubtOrder is doubt for an op, and the writes around it.
func (c *comparison) doubtOrder(o *op, seen [2]span, shift int64) string {
	suspects := c.disturbed
	if seen[0] != seen[1] {
		suspects = c.all
	}
	var weaker string
	for _, w := range suspects {
		why := c.conflict(o, seen, shift, w)
		if why == "" {
			continue
		}
		reason := fmt.Sprintf("%s got its recorded answer, though %s %s", o.text, w.text, why)
		if why != BySchema {
			return reason
		}
		weaker = cmp.Or(weaker, reason)
	}
	return weaker
}

// conflict says what a write has done that may change the answer to an op, or returns "".
func (c *comparison) conflict(o *op, seen [2]span, shift int64, w *write) string {
	if w.op == o || w.in.end == o.in.end && o.in.end != nil && w.shift != never || w.in == o.in && w.twin != nil {
		return "" // its own transaction
	}
	twin, when := c.twins[o], w.visible
	if o.writes { // it waits for the write's locks
		when = w.held
	}
	moved, before := c.moved(shift, w.shift), when[1].side(seen[1]) <= 0
	if moved && changesSides(w.held, seen) && w.twin != nil && c.Protocol == Postgres && !o.scope.overlaps(w.scope) && (mayNotSerialize(o, w.op) || mayNotSerialize(twin, w.twin)) {
		return BySchema
	}
	swapped := reversed(when, seen) || beginReversed(when, [2]span{lifetime(twin.call), lifetime(o.call)}) && changesSides(when, seen)
	if crosses := moved && changesSides(when, seen) || swapped && o.scope.overlaps(w.scope); !crosses {
		if before {
			return c.alteration(w, twin, moved)
		}
		return ""
	}
	switch relation := c.relate(w, twin); {
	case relation == unrelated:
		return ""
	case relation == bySchema:
		return BySchema
	case when[1].from == never:
		return "came before it in the recording, and not in the rerun"
	case when[0].from == never:
		return "came before it only in the rerun"
	case before:
		return "may now come before it"
	}
	return "now comes after it"
}

// alteration says why a write that precedes a recorded op in both runs may have left something else for it to find, or returns "".
func (c *comparison) alteration(w *write, o *op, movedApart bool) string {
	if w.shift == never || o.verb == inserts && w.verb == inserts {
		return ""
	}
	for _, other := range w.swapped {
		if w.addsRows() && other.addsRows() && w.table() == other.table() && other.twin != o && (o.readsDefaultOf(w.op) || o.readsDefaultOf(other.op)) {
			return "changed places with " + other.text
		}
	}
	if movedApart && c.mayOutliveKey(w, o) {
		return "was made at another time, and its key may have expired in between"
	}
	retimed := w.writesClock && c.moved(w.shift, 0)
	// A default, or a trigger, may store the time though the statement does not.
	stamped := o.readsClock && movedApart || c.isLateOrEarly(w) && (c.Protocol.holdsClock(o.call, w.held[0]) || o.measuresDefaultOf(w.op))
	if !retimed && !stamped && len(w.swapped) == 0 {
		return ""
	}
	switch relation := c.relate(w, o); {
	case relation == unrelated:
		return ""
	case retimed && (relation == direct || !c.evidence().written[o.table()] && o.sharesValue(w.op, false)):
		return "stored another time than in the recording"
	case stamped:
		return "was made at another time"
	}
	for _, other := range w.swapped {
		if other.twin != o && c.relate(other, o) != unrelated {
			return "changed places with " + other.text
		}
	}
	return ""
}

// differUnexplained reports whether two recorded reads, which are the same, had different answers with no write to their data in between.
func (c *comparison) differUnexplained(a, b *Call) bool {
	between := span{min(a.Sent, b.Sent), max(a.Reads[0].Time, b.Reads[0].Time)}
	return !bytes.Equal(a.Answer, b.Answer) &&
		!slices.ContainsFunc(c.writesIn(between), func(w *write) bool { return a.ops[0].scope.overlaps(w.scope) })
}

// changedUnseen reports whether the recording has the same read with another answer, between its recorded time and its new one,
// or next beyond that. No recorded write has come between, so an unrecorded program or an expiry may have.
func (c *comparison) changedUnseen(twin *op, sent int64) bool {
	was := twin.call.Sent
	var next *Call // the nearest beyond the new time
	for _, other := range c.byShape[twin.shape] {
		switch beyond := (other.Sent > sent) == (sent > was); {
		case (other.Sent > was) != (sent > was):
		case !beyond && c.differUnexplained(twin.call, other):
			return true
		case beyond && (next == nil || distance(other.Sent, was) < distance(next.Sent, was)):
			next = other
		}
	}
	return next != nil && c.differUnexplained(twin.call, next)
}

// sameUntil reports whether a recorded read was repeated, with the same answer, from its own time until another or beyond.
func (c *comparison) sameUntil(read *op, until int64) bool {
	same, step := c.byShape[read.shape], 1
	if until < read.call.Sent {
		step = -1
	}
	for at := slices.Index(same, read.call); 0 <= at && at < len(same) && bytes.Equal(same[at].Answer, read.call.Answer); at += step {
		if lifetime(same[at]).side(span{until, until}) == step {
			return true
		}
	}
	return false
}
