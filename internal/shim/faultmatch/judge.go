// Package faultmatch decides which faults fire in one process. The live driver and a rerun both ask
// it, so a fault means the same in each; and so it never allocates, and stores no pointer.
//
// A fault that concerns a message fires where the message arrives. That end knows who sent it,
// and can hold one message without the others on its connection.
package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// A Party is a process, by each of its names. One that is not recorded is only named Outside.
type Party struct {
	Name, Service, Cluster abi.Name
	// ByHeader marks a sender that is known only by the tag in a message's header. Its connection may carry others'
	// messages too, so a partition holds each message, and not the connection's bytes.
	ByHeader bool
}

// Outside is the name of every party that is not recorded.
const Outside = "outside"

// A Judge holds the rules that concern one process, and how far each has come.
type Judge struct {
	Self Party
	Born int64

	// Counted is set when the Counts change in a way that matters, for whoever saves them to clear.
	Counted bool
	// Uncounted is the latest rule that has spared a match because it is unbound.
	Uncounted uint64

	count int
	cases [maxTrials]trial
}

// maxTrials is room for a plan's rules, and for those of the plan before that have yet to end.
const maxTrials = 2 * abi.MaxRules

type trial struct {
	abi.Rule
	matches uint64
	phase   phase
	began   int64
	failure phase // lasting from when it is known to have failed, until that is an event

	bound, unbound bool // what Bind found, if it was asked
}

// The phases of a fault that changes the process itself.
type phase uint8

const (
	waiting phase = iota
	lasting
	over
)

const never = 1<<63 - 1

// Idle reports whether there is nothing to ask the judge.
func (j *Judge) Idle() bool { return j.count == 0 }

// Clears reports whether a new plan ends early a rule that has matched something, and so may be holding it.
func (j *Judge) Clears(rules []abi.Rule, now int64) bool {
	for i := range j.count {
		if t := &j.cases[i]; t.matches > 0 && now < t.Until && !holds(rules, t.ID) {
			return true
		}
	}
	return false
}

// Load makes rules the ones in force. Those that were so already keep their counts.
func (j *Judge) Load(rules []abi.Rule) {
	kept := 0
	for i := range j.count {
		t := &j.cases[i]
		if !holds(rules, t.ID) {
			t.Until = 0
		}
		if t.Until != 0 || t.phase == lasting {
			j.cases[kept] = *t
			kept++
		}
	}
	j.count = kept
	for i := range rules {
		if r := &rules[i]; Concerns(r, &j.Self) && !j.knows(r.ID) && j.count < len(j.cases) {
			j.cases[j.count] = trial{Rule: *r}
			// A process that is born after a crash or a pause was ordered is not the one that was meant.
			if (r.Kind == abi.Crash || r.Kind == abi.Pause) && j.Born > r.Start {
				j.cases[j.count].phase = over
			}
			j.count++
		}
		if rules[i].Failed {
			j.Fail(rules[i].ID)
		}
	}
}

func holds(rules []abi.Rule, id uint64) bool {
	for i := range rules {
		if rules[i].ID == id {
			return true
		}
	}
	return false
}

func (j *Judge) knows(id uint64) bool {
	for i := range j.count {
		if j.cases[i].ID == id {
			return true
		}
	}
	return false
}

func (t *trial) inForce(now int64) bool { return t.Start <= now && now < t.Until && t.phase == waiting }

// fires counts a match, and reports whether it is one that the rule picks.
func (j *Judge) fires(t *trial) bool {
	if t.unbound {
		j.Fail(t.ID)
		j.Uncounted = t.ID
		return false
	}
	t.matches++
	j.Counted = j.Counted || outlives(&t.Rule) && t.matches <= t.Nth
	seed := mix(t.Seed)
	for _, c := range j.Self.Name.Text() {
		seed = mix(seed + uint64(c))
	}
	return (t.Nth == 0 || t.Nth == t.matches) && mix(seed+t.matches)%abi.Certain < t.Odds
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A Form is the sort of thing that arrives.
type Form uint8

// The forms.
const (
	Request     Form = iota // of an RPC
	OnlyRequest             // one that cannot be delivered twice
	FirstItem               // of a stream of requests, whose Opening has been judged in its place for errors
	Reply
	Datagram
	Frame   // one write, on a stream that carries no RPCs
	Carried // the same on a stream that does, where it is no message
	Opening // of a call with a stream of requests
	Body    // more of an HTTP message that has been delivered
	Head    // of a gRPC call, before any of the server's code runs for it

	afterHead Form = 1 << 7 // is added to the form of a request whose Head has been judged for delays
)

// FormOf is the form of what a question about a delivery or a read would bring.
func FormOf(question *abi.Record, datagram bool) Form {
	if question.Op == abi.OpDeliver && question.Flags&abi.AfterHead != 0 {
		return plainFormOf(question, datagram) | afterHead
	}
	return plainFormOf(question, datagram)
}

func plainFormOf(question *abi.Record, datagram bool) Form {
	switch flags := question.Flags; {
	case datagram:
		return Datagram
	case question.Op != abi.OpDeliver && flags&abi.Carrier != 0:
		return Carried
	case question.Op != abi.OpDeliver:
		return Frame
	case question.Opens():
		return Opening
	case question.IsHead():
		return Head
	case uint32(question.Stream) == abi.BodyPlace:
		return Body
	case flags&abi.Opening != 0:
		return FirstItem
	case flags&abi.Reply != 0:
		return Reply
	case flags&abi.Once != 0:
		return OnlyRequest
	}
	return Request
}

// Arrival returns the fault that fires on something that arrives, or nil. It is asked once for
// each. Every rule that matches counts it, and the first that picks it fires.
func (j *Judge) Arrival(now int64, form Form, from *Party, method []byte) (fired *abi.Rule) {
	for i := range j.count {
		t := &j.cases[i]
		if !t.inForce(now) || !Covers(&t.Rule, form, from, &j.Self, method) {
			continue
		}
		if j.fires(t) && fired == nil {
			if fired = &t.Rule; t.Kind == abi.Crash || t.Kind == abi.Pause {
				t.phase, t.began = lasting, now
			}
		}
	}
	return fired
}

func applies(r *abi.Rule, form Form, from *Party) bool {
	if form&afterHead != 0 && r.Kind == abi.Delay {
		return false
	}
	form &^= afterHead
	switch form {
	case Head:
		return r.Kind == abi.Delay || r.Kind == abi.Partition && from.ByHeader
	case Opening:
		return r.Kind == abi.Error
	case Body:
		return r.Kind == abi.Partition && from.ByHeader
	}
	switch r.Kind {
	case abi.Delay:
		return form != Carried
	case abi.Reset:
		return form != Carried && form != Datagram
	case abi.Drop:
		return form <= Datagram
	case abi.Duplicate:
		return form == Request || form == FirstItem || form == Datagram
	case abi.Error:
		// "Errors at the ledger" are those of calls to it, and not of the calls that it makes.
		return form == Request || form == OnlyRequest || form == Reply && r.From.Size > 0
	case abi.Partition:
		return form >= Datagram || from.ByHeader
	case abi.Crash, abi.Pause:
		return form != Carried && awaitsMessage(r)
	}
	return false
}

func awaitsMessage(r *abi.Rule) bool { return r.From.Size > 0 || r.Method.Size > 0 || r.Nth > 0 }

// Hold is how long a delay or a slow sync that begins at a time lasts. It ends with its fault,
// but for a margin in which a short one that begins at the last moment takes its full length.
func Hold(r *abi.Rule, from int64) int64 {
	const margin = 500_000 // µs
	return max(0, min(r.By, r.Until+margin-from))
}

// Verdict is the Result of the Fault that answers OpDeliver when r fires.
func Verdict(r *abi.Rule, now int64) int64 {
	switch r.Kind {
	case abi.Delay:
		return 1000 * Hold(r, now)
	case abi.Partition:
		return 1000 * (r.Until - now)
	case abi.Drop:
		return abi.Lost - 1000*(r.Until-now)
	case abi.Duplicate:
		return abi.Repeated - 1000*(r.Until-now)
	case abi.Error:
		return abi.Refused
	case abi.Reset:
		return abi.Lost
	}
	return 0
}

// Left is the Offset of that Fault.
func Left(r *abi.Rule, now int64) uint64 { return uint64(max(1, r.Until-now)) }

// DiskCall names what a system call does to a file: "read", "write", "sync" or nothing.
func DiskCall(op abi.Op) string {
	switch op {
	case 0, 17, 19, 295: // read, pread64, readv, preadv
		return "read"
	case 1, 18, 20, 296, 328, 77, 285: // write, pwrite64, writev, pwritev, pwritev2, ftruncate, fallocate
		return "write"
	case 74, 75, 277: // fsync, fdatasync, sync_file_range
		return "sync"
	}
	return ""
}

// Disk returns the fault that fires on a system call about a file, or nil.
func (j *Judge) Disk(now int64, op abi.Op) (fired *abi.Rule) {
	for i := range j.count {
		t := &j.cases[i]
		if t.inForce(now) && CoversCall(&t.Rule, op) && j.fires(t) && fired == nil {
			fired = &t.Rule
		}
	}
	return fired
}

// due is when a fault that changes the process itself next begins or ends.
func (t *trial) due() int64 {
	switch {
	case t.phase == lasting && t.Kind == abi.Pause:
		return min(t.began+t.By, t.Until)
	case t.phase == lasting:
		return t.Until
	case t.phase == waiting && (t.Kind == abi.Step || (t.Kind == abi.Crash || t.Kind == abi.Pause) && !awaitsMessage(&t.Rule)):
		return t.Start
	}
	return never
}

// NextNotice is when Notice or Failure may next have something to tell.
func (j *Judge) NextNotice() int64 {
	next := int64(never)
	for i := range j.count {
		next = min(next, j.cases[i].due())
		if j.cases[i].failure == lasting {
			next = min(next, j.cases[i].Start)
		}
	}
	return next
}

// Notice returns a crash, a pause or a step of the clock that now begins or ends, or nil. It is
// asked whenever the process looks for input.
func (j *Judge) Notice(now int64) (r *abi.Rule, ends bool) {
	for i := range j.count {
		switch t := &j.cases[i]; {
		case t.due() > now:
		case t.phase == lasting:
			t.phase = over
			return &t.Rule, true
		case now < t.Until && j.fires(t):
			t.phase, t.began = lasting, now
			return &t.Rule, false
		default:
			t.phase = over
		}
	}
	return nil, false
}

// Step is what to add to the wall clock.
func (j *Judge) Step() (step int64) {
	for i := range j.count {
		if t := &j.cases[i]; t.Kind == abi.Step && t.phase == lasting {
			step += t.By
		}
	}
	return step
}

// PausedUntil is the time before which the process gets no answer.
func (j *Judge) PausedUntil() (until int64) {
	for i := range j.count {
		if t := &j.cases[i]; t.Kind == abi.Pause && t.phase == lasting {
			until = max(until, t.due())
		}
	}
	return until
}

// MaxNote bounds what Note writes.
const MaxNote = abi.MaxName + 1 + 1<<10

// Note writes the Data of a Fault into b, and returns it.
func Note(b []byte, r *abi.Rule, ends bool, method []byte) []byte {
	n := 0
	if ends {
		n = copy(b, "end of ")
	}
	if n += copy(b[n:], r.Text.Text()); len(method) > 0 {
		n += copy(b[n:], "\n")
		n += copy(b[n:], method)
	}
	return b[:n]
}
