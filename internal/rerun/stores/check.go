package stores

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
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
	// MovedWrite is set by Check to when a write was first made at another time, or in only one run; or to 0.
	MovedWrite int64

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
	all       []*write
	disturbed []*write // those that have moved at all
	health    Health
	end       int64 // when the last recorded call was sent
}

// Check returns each process's first guess among the answers to a rerun's calls, from the time of the change on. Two calls that overlap,
// are sent in their recorded order, and have moved by no more than the tolerance, are taken to take effect in their recorded order.
func (s *Server) Check(rerun []*Call, change, tolerance int64) (guesses []Guess) {
	s.decode(rerun)
	c := &comparison{Server: s, tolerance: tolerance, twins: map[*op]*op{}, health: healthOf(s.Recorded)}
	for _, call := range s.Recorded {
		c.end = max(c.end, call.Sent)
	}
	c.pairWrites(rerun, change)
	c.findSwaps()
	s.MovedWrite = c.firstMovedWrite(change)

	type kind struct {
		process int
		inStory bool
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
			if read.Time < change || settled(kind{call.Process, true}, read.Seq) {
				continue
			}
			why := c.doubt(call, reads, i)
			k := kind{call.Process, strings.Contains(why, s.Story)}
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

// doubt says why one read of a call's answer is a guess. It returns "" only if every condition in the package's comment is met.
func (c *comparison) doubt(call *Call, reads []Read, i int) string {
	if why := cmp.Or(c.doubtRequest(call), c.doubtHealth(call)); why != "" {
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
		if why := cmp.Or(c.doubtOrder(o, seen, shift), c.doubtTime(call, o, shift)); why != "" {
			return why
		}
	}
	return ""
}

func (c *comparison) doubtRequest(call *Call) string {
	if twin := call.Twin; twin != nil && !c.Protocol.SameRequest(call.Request, call.Clock, twin.Request, twin.Clock) {
		return fmt.Sprintf("%v is not in the recording, and was given the answer to another request", call)
	}
	if c.Protocol == Postgres && call.Twin == nil && isLogin(call.Request) {
		return "a connection that the recording lacks was let in, though the server may have had no room for it"
	}
	return ""
}

// doubtHealth is doubt for a call that is new or has moved, and the server's condition at its two times.
func (c *comparison) doubtHealth(call *Call) string {
	twin := call.Twin
	if twin != nil && !c.moved(call.Sent-twin.Sent, 0) {
		return ""
	}
	if why := c.health.Doubt(cmp.Or(twin, call).sample, call.Sent, c.isDisplaced(call)); why != "" {
		return fmt.Sprintf("%s got its usual answer, though %s", call.title(), why)
	}
	return ""
}

// doubtTime is doubt for an op that a call makes or commits, and what may change by itself as time passes.
func (c *comparison) doubtTime(call *Call, o *op, shift int64) string {
	switch {
	case o.readsClock && c.moved(shift, 0):
		return fmt.Sprintf("%s depends on the time, and got its recorded answer at another time", o.text)
	case c.isDisplaced(call):
		return fmt.Sprintf("%s got its recorded answer %s, though a timer or another client may have changed that by then", o.text, lateness(call))
	}
	return ""
}

// lateness says how far a call has moved.
func lateness(call *Call) string {
	if call.Twin == nil {
		return "at another time"
	}
	by := (time.Duration(call.Sent-call.Twin.Sent) * time.Microsecond).Round(time.Millisecond)
	if by < 0 {
		return fmt.Sprint(-by, " early")
	}
	return fmt.Sprint(by, " late")
}

// doubtOrder is doubt for an op, and the writes around it.
func (c *comparison) doubtOrder(o *op, seen [2]span, shift int64) string {
	suspects := c.disturbed
	if seen[0] != seen[1] {
		suspects = c.all
	}
	for _, w := range suspects {
		if why := c.conflict(o, seen, shift, w); why != "" {
			return fmt.Sprintf("%s got its recorded answer, though %s %s", o.text, w.text, why)
		}
	}
	return ""
}

// mayWrite reports whether an op may change what another finds. A SELECT may, through a view that calls a function.
func (c *comparison) mayWrite(o *op) bool {
	return o.writes || c.Protocol == Postgres && !o.scope.isEmpty()
}

// mayMeet reports whether two ops may touch the same data.
func (c *comparison) mayMeet(a, b *op) bool {
	if c.Protocol == Postgres {
		return !a.scope.isEmpty() && !b.scope.isEmpty()
	}
	return a.scope.overlaps(b.scope)
}

// conflict says what a write has done that may change the answer to an op, or returns "".
func (c *comparison) conflict(o *op, seen [2]span, shift int64, w *write) string {
	isOwn := w.op == o || w.in.end == o.in.end && o.in.end != nil && w.shift != never || w.in == o.in && w.twin != nil
	if isOwn || !c.mayMeet(w.op, o) {
		return ""
	}
	twin, when := c.twins[o], w.visible
	if c.mayWrite(o) { // it waits for the write's locks
		when = w.held
	}
	before := when[1].side(seen[1]) <= 0
	swapped := reversed(when, seen) || beginReversed(when, [2]span{lifetime(twin.call), lifetime(o.call)}) && changesSides(when, seen)
	switch crosses := swapped || c.moved(shift, w.shift) && changesSides(when, seen); {
	case !crosses && before:
		return c.alteration(w, twin)
	case !crosses:
		return ""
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
func (c *comparison) alteration(w *write, o *op) string {
	if w.shift == never {
		return ""
	}
	for _, other := range w.swapped {
		if other.twin != o && c.mayMeet(other.op, o) {
			return "changed places with " + other.text
		}
	}
	switch {
	case w.writesClock && c.moved(w.shift, 0):
		return "stored another time than in the recording"
	case w.has(c.isDisplaced):
		return "was made at another time"
	}
	return ""
}
