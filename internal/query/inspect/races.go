package inspect

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Race is two deliveries to one process that could have come the other way round: they are not of one
// ordered stream, and nothing that followed from the first led to the sending of the second.
type Race struct {
	First  Event         `json:"first"`
	Second Event         `json:"second"`
	Gap    time.Duration `json:"gap_ns"`
	// Flip is a round delay that puts First safely after Second. It is 0 for two reads of one connection, where a delay holds both.
	Flip time.Duration `json:"flip_ns"`
	// Unsure is set if the record cannot show that the two were independent, and Doubt then says why.
	Unsure bool   `json:"unsure,omitempty"`
	Doubt  string `json:"doubt,omitempty"`

	sentAt *format.EventID // of the second
	rank   raceRank
}

const (
	doubtOutside = "the first may have caused the second outside the record"
	doubtShared  = "one connection brought both, so their sender may have fixed the order"
)

// A raceRank is a race's place in the list. Those that most often matter come first.
type raceRank int

const (
	unlikeRequests raceRank = iota
	likeRequests
	withAnAnswer
	onOneConnection
)

// Races are the races of a history.
type Races struct {
	Races []Race `json:"races"`
	// Untried says, in sentences, which pairs may have raced and are not listed.
	Untried []string `json:"untried,omitempty"`
}

// Races returns the races among the deliveries of a history, which is in the stored order. Each delivery is tried
// against every one before it, unless they are too many. They are in order of rank, and then the earliest first.
func (in *Inspector) Races(history []Message) (Races, error) {
	races, l := []Race{}, &logs{in: in}
	nearestOnly := tooManyToPair(history)
	inboxes, isAnswer := map[*window.Process]*inbox{}, map[*Message]bool{}
	answered := map[string]bool{} // the processes where a pair was left out for an answer between the two
	for i := range history {
		second := &history[i]
		box := inboxes[second.Segment.Process]
		if box == nil {
			box = &inbox{answers: map[*Message]*Message{}, heads: map[uint64]*Message{}}
			inboxes[second.Segment.Process] = box
		}
		if second.Kind == Send {
			box.send(second)
		}
		if second.Kind != Deliver {
			continue
		}
		isAnswer[second] = in.isAnswer(second)
		head := box.headOf(second) // whatever caused that came before the rest of its body too
		for _, first := range box.rivals(second, nearestOnly) {
			caused, err := l.causes(first, head)
			switch {
			case err != nil:
				return Races{}, err
			case caused && !isAnswer[second] && sameConnection(first, second): // it may only have waited for a pool's connection
				answered[second.Process] = true
			case caused:
			case second.SentAt == nil && !isAnswer[second] && box.hasAnswered(first, second, isAnswer[first]):
				answered[second.Process] = true
			default:
				races = append(races, newRace(first, second, isAnswer[first] || isAnswer[second]))
			}
		}
		box.deliver(second, isAnswer[second])
	}
	slices.SortStableFunc(races, func(a, b Race) int { return cmp.Compare(a.rank, b.rank) })
	untried := unseenRaces(history)
	if len(answered) > 0 {
		untried = append(untried, "At "+strings.Join(slices.Sorted(maps.Keys(answered)), ", ")+
			", a request was not tried against those that had been answered by then, to the outside or on its connection, since the answer may have caused it. They may have raced all the same.")
	}
	if nearestOnly {
		untried = append(untried, "The history is too long to try every pair, so each delivery was tried only against its nearest rivals. Search for rarer text.")
	}
	return Races{races, untried}, l.settle(races)
}

// NoteUntried adds to the races of a history what the other messages of its requests show. Story has those too.
func (r *Races) NoteUntried(history, story []Message) {
	stale := unseenRaces(history)
	r.Untried = slices.DeleteFunc(r.Untried, func(note string) bool { return slices.Contains(stale, note) })
	r.Untried = slices.Concat(unseenRaces(slices.Concat(history, story)), r.Untried, untriedRequests(history, story))
}

// newRace returns a race that is unsure.
func newRace(first, second *Message, hasAnswer bool) Race {
	gap := second.Time.Sub(first.Time)
	r := Race{First: first.Event, Second: second.Event, Gap: gap, Flip: flip(gap), Unsure: true, Doubt: doubtOutside, sentAt: second.SentAt}
	switch {
	case sameConnection(first, second) && first.Peer == second.Peer: // through a proxy, headers may name two senders
		r.rank, r.Doubt = onOneConnection, doubtShared
		if IsRaw(&first.Record) {
			r.Flip = 0
		}
	case hasAnswer:
		r.rank = withAnAnswer
	case *first.Method == *second.Method:
		r.rank = likeRequests
	}
	return r
}

// settle clears the doubt of each race whose first cannot have caused its second through the outside.
func (l *logs) settle(races []Race) error {
	const mostChecked = 200 // each takes a search of the logs; the rest stay unsure
	for i := range races[:min(len(races), mostChecked)] {
		r := &races[i]
		if r.Doubt != doubtOutside {
			continue
		}
		mayCause, err := l.mayCauseOutside(r)
		if err != nil {
			return err
		}
		if !mayCause {
			r.Unsure, r.Doubt = false, ""
		}
	}
	return nil
}

// mayCauseOutside reports whether a race's first delivery may have led to the sending of its second through a database, say.
func (l *logs) mayCauseOutside(r *Race) (bool, error) {
	if r.sentAt == nil {
		return true, nil
	}
	sent, err := l.in.Event(*r.sentAt)
	if err != nil {
		return false, err
	}
	if earlier, err := l.settledBefore(sent, r.First); earlier || err != nil {
		return false, err
	}
	x, err := l.in.Why(r.First, sent)
	if err != nil || x.Relation != causal.Unknown {
		return false, err
	}
	// From the earlier stamp to the later is tried first. If the send is the earlier, a way back from the first delivery may remain.
	if x.detour == nil || x.detour.Left == nil || sent.Time.Before(r.First.Time) {
		return true, nil
	}
	left := x.detour.Left.Stamp
	return left.ID == r.First.Stamp().ID || causal.History{Logs: l}.Precedes(r.First.Stamp(), left), l.failure()
}

// settledBefore reports whether a send, or else all that its recorded past had learned from the outside, came before
// a delivery by a monotonic clock that their processes share. The delivery then cannot have caused it through the outside.
func (l *logs) settledBefore(sent, delivery Event) (bool, error) {
	in := l.in
	earlier := func(e Event) bool { return in.shareAClock(&e, &delivery) && e.Record.Mono < delivery.Record.Mono }
	if !in.shareAClock(&delivery, &delivery) { // its clock is unknown
		return false, nil
	}
	if earlier(sent) {
		return true, nil
	}
	since := delivery.Record.Time - in.uncertaintyIn(delivery.Record.Time, delivery.Record.Time)
	if since < in.From || in.Partial() || in.Whole() != nil { // then the window may lack part of that past
		return false, nil //nolint:nilerr // a share of a window is no failure
	}
	var past []causal.Span
	for process, last := range (causal.History{Logs: l}).Past(sent.Stamp().ID, since) {
		past = append(past, causal.Span{Process: process, Last: last, Since: since, Through: math.MaxInt64})
	}
	for _, step := range slices.Concat(l.Last(causal.Return, past), l.Last(causal.Unlinked, past)) {
		// A call may read the clock before it is made, so it is taken to last until the next event.
		after := causal.ID{Process: step.Process, Seq: step.Seq + 1}
		if !in.holds(after) {
			return false, l.failure()
		}
		if e, err := in.at(after); err != nil || !earlier(*e) {
			return false, err
		}
	}
	return true, l.failure()
}

// causes reports whether the record shows that the first delivery led to the sending of the second.
func (l *logs) causes(first, second *Message) (bool, error) {
	if second.SentAt == nil {
		return second.askedAfter(first), nil
	}
	sent, err := l.in.Event(*second.SentAt)
	if err != nil || sent.Record.Time < first.Record.Time {
		return false, err
	}
	precedes := causal.History{Logs: l}.Precedes(first.Stamp(), sent.Stamp())
	if !precedes || second.Reply || !isGRPC(&second.Record) || sent.Time.Sub(first.Time) > narrowly {
		return precedes, l.failure()
	}
	// A gRPC call waits for its connection's handshake, which tells the caller nothing. So on that one
	// connection only whole messages count. On any other, a read may be part of a streamed body.
	conn := l.in.links.Conn(second.Segment, &second.Record)
	scan := &Scan{Window: l.in.Window, Processes: l.in.Processes, Keep: func(s *window.Segment, r *abi.Record) bool {
		if l.in.links.Conn(s, r) == conn {
			return r.Kind == abi.Deliver
		}
		return r.Kind == abi.Read
	}}
	_, chained := causal.Chain(l.in.hearings(scan.Records(first.Record.Time, sent.Record.Time)), first.Stamp().ID, sent.Stamp().ID, nil)
	return chained, cmp.Or(l.failure(), scan.Err)
}

// flip leaves room for the second message to be handled, and rounds up to a number that is easy to say.
func flip(gap time.Duration) time.Duration {
	least, unit := gap+gap/10+5*time.Millisecond, 10*time.Millisecond
	for unit*100 <= least {
		unit *= 10
	}
	return least.Truncate(unit) + unit
}
