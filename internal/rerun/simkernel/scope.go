package simkernel

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A scoped rerun has only the processes of one story, and admits only that story's requests. Every process leaves its log at the
// change. Requests that are under way go on, as do timers, and leftout.go answers the calls that they made in the recording too.
// Any other request that comes is refused before its handler.
//
// The model cannot tell whose work an event is. So it lists all that may call for a wider scope, and its caller picks out the story's.

// A Scope has the recorded deliveries of the requests that are admitted.
type Scope map[EventID]bool

// An EventID names an event by its life and number.
type EventID struct {
	Life format.ProcessID
	Seq  uint64
}

// Omissions are what a scoped rerun did without.
type Omissions struct {
	// Admitted are the rerun's deliveries of the requests that are admitted.
	Admitted []EventID
	// Escapes are its messages to processes that do not run.
	Escapes []Escape
	// Shared gives, for a request to an outside server, the recorded writes since the change that may bear on its answer.
	// Some may be of Options.Others. Where both only add to a counter, the write is not listed: a scratch copy makes it all the same.
	Shared map[EventID][]EventID
	// Contact says how a process or a request that was left out could have affected the run. It is empty if none could.
	Contact string
}

// An Escape is a message to a process that does not run. Its Seq is 0 if it is not known what the process would have sent.
type Escape struct {
	EventID
	To   []format.ProcessID // those that it may have reached; nil if that is not known
	Time int64
	// Answered says that it got the answer of a recorded call. Variation is 0 if it is just that call, and otherwise stands for
	// its address, its headers and its twin; see leftout.go.
	Answered  bool
	Variation uint32
}

// scoping is a process's part in this file.
type scoping struct {
	twins    map[baseline.Place]twin
	admitted []EventID
	cutTalks []*talk
	heldBack bool // it has refused a request that is not admitted

	calledOut []*pastCall // see pastCalls
}

// cutEnd is a talk's.
type cutEnd struct {
	cut      bool
	leadsTo  []format.ProcessID
	escapes  []escape
	isNew    bool // the rerun made the connection
	hasCalls bool // it carries RPCs

	statements map[uint64]*stores.Call // of a talk with a server, by the event of each write
	leftOut
}

// An escape is the event of an Escape, and the number of its call on the connection.
type escape struct {
	seq  uint64
	time int64
	call uint32
}

func (p *process) eventID(seq uint64) EventID { return EventID{p.Process.ID, seq} }

// cutOff makes s a connection with processes that do not run.
func (s *socket) cutOff(end cutEnd) {
	end.cut, end.begun, end.answered = true, map[uint32]*wording{}, map[uint32]uint32{}
	s.talk = &talk{socket: s, script: &baseline.Opening{}, cutEnd: end}
	s.owner.cutTalks = append(s.owner.cutTalks, s.talk)
}

// dialCut connects s to an address at which no process runs, and no outside server is known.
func (s *socket) dialCut() {
	end := cutEnd{isNew: true}
	for _, p := range s.owner.world.processes {
		for _, o := range p.Openings {
			if o.Cut && o.Dialled() && baseline.Address(o.Remote) == s.reaches() {
				end.leadsTo = o.Correspondents
			}
		}
	}
	s.cutOff(end)
}

// beginsScope reports whether the process leaves its log at the change. The change's own target leaves because of the change.
func (p *process) beginsScope() bool {
	w := p.world
	return w.Scope != nil && w.changed && !slices.ContainsFunc(p.delays, func(d Delay) bool { return cmp.Or(d.HeadAt, d.Time) == w.changedAt })
}

// noteScoped takes an event that the model has answered.
func (p *process) noteScoped(q *Question, r *abi.Record) {
	if r.Kind == abi.Deliver && r.Flags&abi.Reply == 0 && p.admits(p.twinOf(r)) {
		p.admitted = append(p.admitted, p.eventID(r.Seq))
	}
	s, ok := p.descriptors[r.FD].(*socket)
	if !ok || s.talk == nil {
		return
	}
	switch t := s.talk; {
	case t.cut && r.Kind == abi.Send:
		if !t.hasCalls {
			t.hasCalls, t.escapes = true, nil // they were its handshake
		}
		t.escapes = append(t.escapes, escape{r.Seq, r.Time, streamOf(baseline.PlaceOf(r, nil))})
	case r.Kind != abi.Write:
	case t.cut && r.Flags&abi.Carrier == 0 && !t.hasCalls && t.framed == nil:
		t.escapes = append(t.escapes, escape{seq: r.Seq, time: r.Time})
	case t.with != nil && t.with.proxy == nil:
		if t.statements == nil {
			t.statements = map[uint64]*stores.Call{}
		}
		t.statements[r.Seq] = &stores.Call{Process: p.index, Sent: r.Time, Clock: r.Mono + r.Wall, Request: slices.Clone(q.Input(0))}
	}
}

// CanHoldBack reports whether an event delivers a request whose handler has not begun.
func CanHoldBack(r *abi.Record) bool {
	if r.Op != abi.OpDeliver || uint32(r.Stream) != 0 {
		return false
	}
	form := faultmatch.FormOf(&abi.Record{Op: r.Op, Stream: r.Stream, Flags: r.Flags &^ abi.AfterHead}, false)
	return form == faultmatch.Request || form == faultmatch.OnlyRequest
}

// holdBack makes r the refusal of a request that is not admitted, and reports whether q brings one.
func (p *process) holdBack(q *Question, r *abi.Record) bool {
	if p.world.Scope == nil || q.Flags&abi.Collect != 0 || !CanHoldBack(&q.Record) {
		return false
	}
	s, _ := p.descriptors[q.FD].(*socket)
	if s == nil || s.talk == nil {
		return false
	}
	delivery := *r
	p.answer(q, &delivery)
	relayed := slices.ContainsFunc(p.world.processes, func(sender *process) bool { return uint64(sender.Process.ID) == delivery.Peer })
	repeated := s.talk.flight != nil && s.recorded == nil && s.place == nil // by a control
	if t := p.twinOf(&delivery); relayed || repeated || t.certain && p.admits(t) {
		return false
	}
	*r, p.heldBack = delivery, true
	r.Kind, r.Result, r.Data = abi.Fault, abi.Refused, append([]byte(HeldBack+"\n"), delivery.Data...)
	return true
}

// HeldBack is the text of the fault by which a request is refused.
const HeldBack = "held back, since it is not of the story"

// A twin is the recorded delivery that one in the rerun stands for.
type twin struct {
	*baseline.Delivery      // or nil
	certain            bool // its content does not tell it apart, or it has the same place among an outside client's
}

func (p *process) admits(t twin) bool { return t.Delivery != nil && p.world.Scope[p.eventID(t.Seq)] }

// twinOf finds and claims the twin of the delivery that the process is asking about. The requests that are held back
// leave gaps, so a message's place on a connection between recorded processes says nothing.
func (p *process) twinOf(r *abi.Record) twin {
	const near = 20_000 // µs
	place := p.placeOf(r)
	inPlace := p.deliveryAt(place, r.Data)
	best, known := p.twins[place]
	if known {
		return best
	}
	var content baseline.Content
	q, _ := p.actor.Question() // an error shows again at the next event
	if q != nil && p.Contents != nil {
		content = p.contents.Of(r, q.Input(1))
	}
	named := content.OfStory || q != nil && p.world.holdsStory(q.Input(1))
	distance := func(d *baseline.Delivery) int64 { return max(d.Time-r.Time, r.Time-d.Time) }
	method, bestRank := crc32.ChecksumIEEE(r.Data), 0
	isRecorded := len(p.alike(likeness{method, place.Reply, content})) > 0
	for _, d := range p.alike(likeness{method: method, reply: place.Reply}) {
		if d.Peer != r.Peer || p.claimed[d.Seq] {
			continue
		}
		was := p.Contents[d.Seq]
		placed, same, admitted := d == inPlace && r.Peer == 0, was == content, p.world.Scope[p.eventID(d.Seq)]
		mayBe := same || content.Sum == 0 || !isRecorded && (content.OfStory || !was.OfStory)
		rank := rankOf(placed, same, mayBe, admitted && named, distance(d) <= near, admitted && d.Time <= r.Time+near)
		if rank > bestRank || rank == bestRank && rank > 0 && distance(d) < distance(best.Delivery) {
			best, bestRank = twin{d, placed || mayBe}, rank
		}
	}
	if best.certain || named && best.Delivery != nil { // another request's retry must not take the twin of one that is late
		p.claimed[best.Seq] = true
	}
	if p.twins == nil {
		p.twins = map[baseline.Place]twin{}
	}
	p.twins[place] = best
	return best
}

// rankOf is a number by which some pieces of evidence compare, the strongest first.
func rankOf(evidence ...bool) (rank int) {
	for _, holds := range evidence {
		rank *= 2
		if holds {
			rank++
		}
	}
	return rank
}

// bringsNothingAdmitted reports whether a client has no admitted request from a time on, so that it does not matter how long it waits.
func (t *talk) bringsNothingAdmitted(from int64) bool {
	p := t.socket.owner
	i := slices.IndexFunc(t.script.Exchanges, func(x *baseline.Exchange) bool { return asks(x) && x.Answers[0].Time >= from })
	return p.world.Scope != nil && i >= 0 && !slices.ContainsFunc(t.script.Requests, func(r baseline.Request) bool {
		return r.Seq >= t.script.Exchanges[i].Answers[0].Seq && p.world.Scope[p.eventID(r.Seq)]
	}) && t.script.HTTP1
}

// onlyAdmitted returns the turn that brings a client's one admitted request, or nil if it has several or none, or that turn has begun.
func (t *talk) onlyAdmitted() (only *baseline.Exchange) {
	p := t.socket.owner
	if p.world.Scope == nil || t.with != nil || t.upstream {
		return nil
	}
	for i, x := range t.script.Exchanges {
		if !bringsRequest(x) || requestIn(x) == nil || !p.world.Scope[p.eventID(requestIn(x).Seq)] {
			continue
		}
		if only != nil || i < t.next {
			return nil
		}
		only = x
	}
	return only
}

// owesNothingAdmitted reports whether every admitted request of a client has been delivered, so that its connection may close.
// A server closes one at once when it has refused a request whose body has yet to come.
func (t *talk) owesNothingAdmitted() bool {
	p := t.socket.owner
	return p.world.Scope != nil && t.script.HTTP1 && !slices.ContainsFunc(t.script.Requests, func(r baseline.Request) bool {
		return r.Seq >= p.leftAt && p.world.Scope[p.eventID(r.Seq)] && !p.claimed[r.Seq]
	})
}

// omissions gathers them, or returns nil if the rerun is not scoped.
func (w *World) omissions() *Omissions {
	if w.Scope == nil {
		return nil
	}
	o := &Omissions{Shared: map[EventID][]EventID{}}
	for _, p := range w.processes {
		o.Admitted = append(o.Admitted, p.admitted...)
		how := p.contact()
		if how != "" && o.Contact == "" {
			o.Contact = p.Process.Name + " " + how
		}
		for _, t := range p.cutTalks {
			if isGreeted := t.framed != nil && t.leadsTo != nil; t.isNew && !t.hasCalls && !isGreeted { // a caller may be waiting for its handshake
				t.escapes = []escape{{}}
			}
			for _, e := range t.escapes {
				variation, answered := t.answered[e.call]
				o.Escapes = append(o.Escapes, Escape{p.eventID(e.seq), t.leadsTo, e.time, answered && e.seq != 0, variation})
			}
		}
	}
	servers := map[stores.Protocol][]*outsider{}
	for _, address := range slices.Sorted(maps.Keys(w.outside)) {
		server := w.outside[address]
		servers[server.Protocol] = append(servers[server.Protocol], server)
	}
	for _, group := range servers {
		w.findShared(group, o.Shared)
	}
	return o
}

// findShared adds to shared the requests of the servers that speak one protocol.
func (w *World) findShared(group []*outsider, shared map[EventID][]EventID) {
	all := stores.Server{Protocol: group[0].Protocol, Prepared: group[0].Prepared}
	var asked []*stores.Call
	events, conn := map[*stores.Call]EventID{}, 0
	add := func(to *[]*stores.Call, c stores.Call, seq uint64) {
		c.Conn = conn
		*to, events[&c] = append(*to, &c), w.processes[c.Process].eventID(seq)
	}
	for _, server := range group {
		for _, o := range server.openings {
			for _, x := range o.Exchanges {
				if len(x.Asks) > 0 && !server.proxy.carries(x) {
					add(&all.Recorded, *server.calls[x], x.Asks[0].Seq)
				}
			}
			conn++
		}
		for _, t := range server.talks {
			for _, seq := range slices.Sorted(maps.Keys(t.statements)) {
				add(&asked, *t.statements[seq], seq)
			}
			conn++
		}
	}
	if len(asked) == 0 {
		return
	}
	addresses := slices.DeleteFunc(slices.Sorted(maps.Keys(w.outside)), func(address string) bool { return !slices.Contains(group, w.outside[address]) })
	for c, bearings := range all.Bearings(asked, w.Others.writesTo(all.Protocol, addresses), w.changedAt) {
		for _, b := range bearings {
			switch {
			case b.Counts:
			case b.Write.Process >= 0:
				shared[events[c]] = append(shared[events[c]], events[b.Write])
			case b.Write.Sent <= w.until:
				shared[events[c]] = append(shared[events[c]], w.Others.eventOf(b.Write))
			}
		}
	}
}
