package simkernel

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A process that has left its log has new event numbers, and may get its messages on other connections. This file finds the
// recorded delivery that each stands for, so that a delay still meets the message that it names, and a request keeps its
// random numbers. Each recorded delivery gives its numbers to one request at most.

// deliveries is how a process that has left its log knows a message for one that it got in the recording.
type deliveries struct {
	delays   []Delay  // those of the change that it has yet to suffer
	holds    []Hold   // and those that it has
	advanced []uint64 // the recorded deliveries that have come early
	byPlace  map[baseline.Place]*baseline.Delivery
	claimed  map[uint64]bool          // recorded deliveries that have been made again
	origins  map[baseline.Place]int64 // of requests that a fault is holding

	tagsGiven map[uint64]bool // the recorded answers to OpTag that have been given again

	undialled     map[string][]*baseline.Opening // by address, the recorded dials that have no twin yet
	unwithdrawn   map[string]bool                // the addresses at which some of those may come all the same; see withdrawDials
	recordedConns map[uint64]uint64              // the numbers of the twins of the model's connections
	lastInput     input
	matching
}

// placeOf is the place of the message that r is about.
func (p *process) placeOf(r *abi.Record) baseline.Place {
	s, ok := p.descriptors[r.FD].(*socket)
	switch {
	case !ok:
		return baseline.PlaceOf(r, nil)
	case s.place != nil:
		return *s.place
	}
	return baseline.PlaceOf(r, s.recorded)
}

func (p *process) deliveryAt(place baseline.Place, method []byte) *baseline.Delivery {
	if p.byPlace == nil {
		p.byPlace, p.claimed, p.origins = map[baseline.Place]*baseline.Delivery{}, map[uint64]bool{}, map[baseline.Place]int64{}
		for i := range p.Deliveries {
			if d := &p.Deliveries[i]; d.Seq >= p.leftAt {
				p.byPlace[d.Place] = d
			}
		}
	}
	place.Conn = cmp.Or(p.recordedConns[place.Conn], place.Conn)
	if d := p.byPlace[place]; d != nil && d.Method == crc32.ChecksumIEEE(method) {
		return d
	}
	return nil
}

// origin is the Result of the delivery of a request, from which its handler's random numbers follow. A request that was
// recorded gets what it had.
func (p *process) origin(r *abi.Record) int64 {
	place := p.placeOf(r)
	p.deliveryAt(place, r.Data)
	if origin, held := p.origins[place]; held {
		return origin
	}
	var best *baseline.Delivery
	if p.world.Scope != nil {
		best = p.twinOf(r).Delivery
	} else {
		best = p.matchOf(r).Delivery
	}
	origin := p.Salt ^ -int64(r.Seq) // it is negative, so no live request has it, nor one that an earlier rerun made
	if best != nil {
		origin, p.claimed[best.Seq] = best.Origin, true
	}
	p.origins[place] = origin
	return origin
}

// takeDelay removes the first delay that fits, and returns it.
func (p *process) takeDelay(fits func(*Delay) bool) (Delay, bool) {
	for i, d := range p.delays {
		if fits(&p.delays[i]) {
			p.delays = slices.Delete(p.delays, i, i+1)
			p.holds = append(p.holds, Hold{d, p.seq})
			return d, true
		}
	}
	return Delay{}, false
}

// doubtMatch notes that a delay may have met another message than the one that it names.
func (p *process) doubtMatch(seq uint64, d Delay) {
	guess := p.doubt(seq, "the change", fmt.Sprintf("a message was taken for %v, and delayed, though it may be a like one", p.Process.Event(d.Seq)))
	guess.Remedy = "make one change, and then rerun that rerun with the other"
}

// delayAgain makes r a delay of the change, if q would bring its message to a process that has left its log already.
func (p *process) delayAgain(q *Question, r *abi.Record) bool {
	if len(p.delays) == 0 || p.sentence != nil {
		return false
	}
	s, _ := p.descriptors[q.FD].(*socket)
	switch {
	case q.Op == abi.OpDeliver && q.Flags&abi.Collect == 0:
		delivery := *r
		p.answer(q, &delivery)
		request := delivery
		if delivery.IsHead() {
			request.Stream -= abi.HeadPlace
		}
		recorded := p.recordedAs(&request, delivery.IsHead())
		d, ok := p.takeDelay(func(d *Delay) bool {
			return recorded.Delivery != nil && d.Seq == recorded.Seq && (d.Head != 0 || !delivery.IsHead())
		})
		if !ok {
			return false
		}
		*r = delivery
		d.replace(r)
		p.deferredOp(r.Time, func() {
			if recorded.isDoubtful {
				p.doubtMatch(delivery.Seq, d)
			} else if s == nil || s.twin != nil || s.peer != nil && s.peer.owner.leftLog || delivery.Flags&abi.Reply != 0 {
				p.list(delivery.Seq, "the change", fmt.Sprintf("a message was taken for %v, and delayed, since it had the same method, and its bytes or its place", p.Process.Event(d.Seq)))
			}
		})
		return true
	case s != nil && baseline.IsWrite(q.Op) && s.talk != nil && s.talk.with != nil:
		d, ok := p.takeDelay(func(d *Delay) bool {
			return d.Kind == abi.Write && d.Digest == abi.Checksum(q.Input(0)) && r.Time >= d.Time-modelError
		})
		if ok && s.talk.holdRequest(r.Time+d.By.Microseconds()) {
			p.approximate("the change", fmt.Sprintf("a request was taken for %v, and delayed, since it had the same bytes", p.Process.Event(d.Seq)))
		}
	case s != nil && baseline.IsRead(q.Op) && len(s.inbox) > 0 && s.firstInput() <= r.Time:
		f, isDoubtful := s.inbox[0], false
		d, ok := p.takeDelay(func(d *Delay) (fits bool) {
			if d.Kind != abi.Read {
				return false
			} else if !f.recorded {
				fits, isDoubtful = s.brings(&d.Record, r.Time)
				return fits
			}
			return f.event == d.Seq || f.event == 0 && f.process == d.Peer && f.seq == d.Sent
		})
		if !ok {
			return false
		}
		if isDoubtful {
			p.doubtMatch(p.seq, d)
		} else if !f.recorded {
			p.approximate("the change", fmt.Sprintf("a message was taken for %v, and delayed, since it had the same bytes, or the same place on its connection", p.Process.Event(d.Seq)))
		}
		s.name(r)
		r.Kind, r.Data, r.Result = abi.Fault, fmt.Append(nil, "delay ", d.By), failure(unix.EAGAIN)
		s.hold(f, r.Time+d.By.Microseconds())
		return true
	}
	return false
}

// guesses words what the hooks say that they have guessed about a request that they hold.
var guesses = map[abi.Guess]string{
	abi.LateCancel:   "a caller gave up while its request was held, and its cancellation was taken to be as late as the request; one that came right behind it would have cut the handler short",
	abi.OutlastsStop: "a server that was draining waited over 5 s for a held request, where it would have closed the connection to new calls",
	abi.OutlastsIdle: "a request was held for longer than its server waits for one, and its connection was taken to stay open",
	abi.FillsWindow:  "held requests had over 16 MB of bodies and filled their HTTP/2 connection's flow-control window, so other uploads on that connection may have waited for them",
	abi.PromptCancel: "an HTTP request was held, and its caller's cancellation was not; one that was as late would have left the handler more time",
	abi.EarlyStart:   "a gRPC server's tap, stats handler, stream interceptor or streaming handler began before the call's first request was held, so what it timed or limited may have counted the delay",
}

// noteHookGuess lists what a hook could not hold as the network would have. A cancellation that is as late as its request is part of the change.
func (p *process) noteHookGuess(g abi.Guess) {
	if g == abi.LateCancel {
		p.approximate("the change", guesses[g])
	} else {
		p.assume("the change", guesses[g])
	}
}

// pushBack makes an outside client's next large write wait while a delay holds an item of its stream. Flow control
// would have stopped the client, and a server resets a stream that overruns its window.
func (p *process) pushBack(held *abi.Record) {
	const large, slack = 8 << 10, 2000 // bytes; and µs, for the handler to read on
	s, ok := p.descriptors[held.FD].(*socket)
	follows := func(d baseline.Delivery) bool {
		return d.Conn == held.Conn && d.Stream>>32 == held.Stream>>32 && d.Stream > held.Stream && !d.Reply
	}
	if !ok || s.talk == nil || s.talk.with != nil || !slices.ContainsFunc(p.Deliveries, follows) {
		return
	}
	until := held.Time + held.Result/1000 + slack
	if i := slices.IndexFunc(s.inbox, func(f *frame) bool { return len(f.bytes)-f.read >= large }); i >= 0 && s.inbox[i].at < until {
		s.inbox[i].held = max(s.inbox[i].held, until)
		p.approximate("outside clients", "one was taken to stop sending on its connection while an item of its stream was held, as flow control would make it")
	}
}

// modelError is how far the model's own errors move a message, in µs.
const modelError = 2 * lead

// An input is the last that a process read of those which came at about their recorded times.
type input struct {
	from       *socket
	recordedAt int64
}

// recordedArrival is when the recording has s's peer read a write that was made at about a time, or 0 if it has none.
func (s *socket) recordedArrival(sent int64) int64 {
	if s.peer.recorded == nil {
		return 0
	}
	trip, ok := s.peer.recorded.Trips.Nearest(sent)
	if !ok || s.owner.moved(trip.Sent, sent) {
		return 0
	}
	return trip.Sent + trip.Latency
}

// moved reports whether a message is further from its recorded time than the model's own error. If only a stall lies between
// the two, that is listed: an error of a few µs may have put it on the other side, and so behind or ahead of other messages.
func (p *process) moved(recorded, now int64) bool {
	from, to := min(recorded, now), max(recorded, now)
	if to-from <= modelError {
		return false
	}
	if to-from-p.Tempo.Stalled(from, to) <= modelError {
		stall, _ := p.Tempo.NextStall(from)
		p.approximateStall(stall.To, "a message was sent or read on the other side of a stall than in the recording, which a rerun can do whatever the change")
	}
	return true
}

// doubtOrder lists two messages that a process reads the other way round than it did, though neither has moved by more than
// the model's own error. Whatever they share, such as a counter, a queue or a lock, then goes to the other one first.
func (p *process) doubtOrder(s *socket, f *frame, now int64) {
	if f.end || f.read > 0 || f.recordedAt == 0 || p.moved(f.recordedAt, now) {
		return
	}
	if last := p.lastInput; last.from != s && f.recordedAt < last.recordedAt {
		p.approximate("the order of messages", "two that came within 2 ms of their recorded times were read the other way round, which a rerun can do whatever the change")
	}
	p.lastInput = input{s, f.recordedAt}
}
