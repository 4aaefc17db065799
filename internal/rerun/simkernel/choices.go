package simkernel

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/net/http2"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A proxy, or an address that is translated, decides things that a recording need not show: which replica gets a request that the
// recording lacks, and whether a server is told that its client has gone.
// Invariant: each such decision is as the recording shows it, or is a Choice. A run takes the first way of each unless it is told
// otherwise, and reports them all, so that controls can try every other combination.

// A ChoiceID names a choice alike in all the runs of one change.
type ChoiceID struct {
	Address string // of the proxy, or the one that is translated
	// For a choice of replica, Client is who asks, and Nth counts its choices there from 1. Both are 0 for a hang-up, which is a setting of the proxy's.
	Client format.ProcessID
	Nth    int
}

// A Choice is one that a run has made.
type Choice struct {
	ID ChoiceID
	// Ways has each in words. The first is "".
	Ways []string
	// Guess is where it was first made.
	Guess Guess

	doubt *Doubt
}

// choose returns which of some ways is taken at an event, and notes the choice.
func (p *process) choose(id ChoiceID, seq uint64, why string, ways []string) int {
	d := p.doubt(seq, id.Address, why)
	d.Remedy, d.varied, d.isChosen = proxyRemedy, true, true
	if !slices.ContainsFunc(p.choices, func(c Choice) bool { return c.ID == id }) {
		p.choices = append(p.choices, Choice{ID: id, Ways: ways, doubt: d})
	}
	return min(p.world.Imposed.Ways[id], len(ways)-1)
}

// chooseReplica returns the server that gets something new which the process sends to an address: the usual one, or one of some others.
func (p *process) chooseReplica(address string, seq uint64, what string, usual *baseline.Opening, others []*baseline.Opening) *baseline.Opening {
	var names []string
	for _, other := range others {
		names = append(names, nameOf(other))
	}
	return append([]*baseline.Opening{usual}, others...)[p.chooseAmong(address, seq, what, names)]
}

// chooseAmong is chooseReplica for the names of those others. It returns 0 for the usual one, and counts them from 1.
func (p *process) chooseAmong(address string, seq uint64, what string, others []string) int {
	if len(others) == 0 {
		return 0
	}
	id, ways := ChoiceID{address, p.Process.ID, 1}, []string{""}
	for _, earlier := range p.choices {
		if earlier.ID.Address == address && earlier.ID.Nth != 0 {
			id.Nth++
		}
	}
	for _, other := range others {
		ways = append(ways, fmt.Sprintf("%s picks %s for %s's new %s %d, of the other replicas", address, other, p.Process.Name, what, id.Nth))
	}
	return p.choose(id, seq, "it was taken to give a new "+what+" to the replica that got a recorded one", ways)
}

// listChoices returns the process's, once its doubts have been dated.
func (p *process) listChoices() []Choice {
	for i := range p.choices {
		p.choices[i].Guess = p.guessOf(p.choices[i].doubt)
	}
	return p.choices
}

// otherListeners returns a listener of each process of a server's service, but for some names. It prefers the server's port.
func (w *World) otherListeners(server *baseline.Opening, seen map[string]bool) (others []*baseline.Opening) {
	own, _ := baseline.AddrPort(server.Local)
	for _, p := range w.processes {
		if p.Process.Service != server.Life.Process.Service || p.Process.Name == nameOf(server) || seen[p.Process.Name] {
			continue
		}
		listeners := slices.DeleteFunc(slices.Clone(p.Openings), func(o *baseline.Opening) bool { return o.Type != abi.Listening })
		samePort := slices.IndexFunc(listeners, func(l *baseline.Opening) bool {
			at, _ := baseline.AddrPort(l.Local)
			return at.Port() == own.Port()
		})
		if len(listeners) > 0 {
			seen[p.Process.Name], others = true, append(others, listeners[max(samePort, 0)])
		}
	}
	return others
}

// balancing is a proxy's part in this file.
type balancing struct {
	// hangsUp says, by route, whether the recording has it tell a server that a client has gone. It lacks those that show neither.
	hangsUp map[string]bool
	// abandoned counts the requests that a client has given up on, and has not yet followed by another.
	abandoned map[clientRoute]int
	shapes    map[string]bool // of the requests of HTTP/1 that the model has passed on
	// storyLeft counts, by route, the story's recorded requests that the rerun has yet to make.
	storyLeft   map[string]int
	sawStory    map[string]bool     // by server
	turns       map[string][]turn   // by service
	firstUnmade map[string]int      // among those
	servicesOf  map[string][]string // by pool
}

type clientRoute struct {
	client *process
	route  string
}

func newBalancing() balancing {
	return balancing{map[string]bool{}, map[clientRoute]int{}, map[string]bool{}, map[string]int{}, map[string]bool{}, map[string][]turn{}, map[string]int{}, map[string][]string{}}
}

func (w *World) holdsStory(b []byte) bool { return w.Story != "" && bytes.Contains(b, []byte(w.Story)) }

// findStory notes the story's recorded requests, once those that were under way have been taken over.
func (x *proxy) findStory(w *World) {
	note := func(route string, server *baseline.Opening, used bool) {
		if x.sawStory[nameOf(server)] = true; !used {
			x.storyLeft[route]++
		}
	}
	for _, h := range x.hops {
		if x.byAsk[h.client] == h && w.holdsStory(x.server.calls[h.client].Request) {
			note(h.Sent.Route(), h.server.Opening, h.used)
		}
	}
	for _, c := range x.calls {
		if slices.ContainsFunc(c.client.writtenOf[c.client.id], func(f timedFrame) bool { return w.holdsStory(f.Data) || w.Story != "" && f.holds(w.Story) }) {
			note(c.route(), c.server.talk.script, c.used)
		}
	}
}

func (f *timedFrame) holds(text string) bool {
	for _, field := range f.Fields {
		if bytes.Contains([]byte(field.Value), []byte(text)) {
			return true
		}
	}
	return false
}

// A passage is a request that a proxy is to pass on.
type passage struct {
	route      string
	like       pick   // for the recorded request that it is like
	picks      []pick // all those of its route
	pool       string // names those picks
	isRecorded bool
	isOfStory  bool
	isRepeated bool // the same request has been passed on before
}

// isExtra reports whether a request is one more than the recording has, as a retry is. Any other stands for a recorded one, though its bytes may differ.
func (x *proxy) isExtra(client *process, r passage) bool {
	isExtra, key := r.isRepeated, clientRoute{client, r.route}
	if r.isOfStory {
		x.storyLeft[r.route]--
		isExtra = isExtra || x.storyLeft[r.route] < 0
	}
	if !r.isRecorded && x.abandoned[key] > 0 {
		x.abandoned[key]--
		isExtra = true
	}
	return isExtra && !r.isRecorded
}

// A pick is the connection on which a proxy passed a recorded request on, and when it had been sent.
type pick struct {
	server *baseline.Opening
	sentAt int64
}

// pickReplica returns the server for a request. For an extra one that is a choice. For any other it is a guess that Options.Alternative
// varies, if the proxy has been sent a new request, or this one has changed places with another, or finds the replicas otherwise busy.
// Unseen.MovedTo varies it for the requests that have changed places alone.
func (t *talk) pickReplica(r passage, write *abi.Record) (to *baseline.Opening) {
	p, x := t.socket.owner, t.with.proxy
	x.diverted = x.diverted || !r.isRecorded
	passes := x.hasChangedPlaces(p.world, r, write.Time)
	switch to = r.like.server; {
	case x.isExtra(p, r):
		to = p.chooseReplica(t.with.address, write.Seq, "request", to, x.distinct(p.world, p.world.replicas(to, r.picks, true)))
	case passes || x.diverted || r.isOfStory && x.isOtherwiseBusy(r.like):
		const enough = 8 // requests, to show which replicas a recorded one may get
		if others := p.world.replicas(to, r.picks, len(r.picks) < enough); len(others) > 0 {
			d := p.doubt(write.Seq, t.with.address, "it was taken to pick the same replica as for the recorded request, though it is asked in another order")
			d.Remedy, d.varied, p.varies = proxyRemedy, true, true
			if w := p.world; w.Alternative {
				to = others[0]
			} else if passes && (r.isOfStory || w.Story == "") {
				others = x.distinct(w, others)
				w.outcome.MovedWays = max(w.outcome.MovedWays, len(others))
				if n := w.Imposed.MovedTo; n > 0 {
					to = others[min(n, len(others))-1]
				}
			}
		}
	}
	x.sawStory[nameOf(to)] = x.sawStory[nameOf(to)] || r.isOfStory
	return to
}

// isOtherwiseBusy reports whether some server has more or fewer requests under way than it had at a recorded pick, which a proxy may balance by.
func (x *proxy) isOtherwiseBusy(recorded pick) bool {
	underWay := map[string]int{}
	for _, s := range x.stays() {
		if s.sent < recorded.sentAt && recorded.sentAt < s.to {
			underWay[s.server]++
		}
	}
	for server, l := range x.loads {
		if server != "" && l.underWay != underWay[server] {
			return true
		}
	}
	return false
}

// sharePort returns the listener that gets a connection which the recording lacks, if several processes listen at its address with SO_REUSEPORT.
func (s *socket) sharePort(first *socket) *socket {
	all, ways := []*socket{first}, []string{}
	for _, l := range s.candidates(s.remote, abi.Listening) {
		isShared := l.descriptors > 0 && l.kind == abi.Listening && l.owner.Process.Host == first.owner.Process.Host && baseline.Address(l.local) == baseline.Address(first.local)
		if isShared && !slices.ContainsFunc(all, func(other *socket) bool { return other.owner == l.owner }) {
			all, ways = append(all, l), append(ways, l.owner.Process.Name)
		}
	}
	return all[s.owner.chooseAmong(s.reaches(), s.owner.seq, "connection", ways)]
}

// replicas returns the other servers that a proxy might have picked, each as a connection or a listener of its own.
// Those are the ones that it did pick for that route, and if asked, every process of the same service.
func (w *World) replicas(server *baseline.Opening, route []pick, wholeService bool) (others []*baseline.Opening) {
	seen := map[string]bool{nameOf(server): true}
	for _, other := range route {
		if name := nameOf(other.server); !seen[name] {
			seen[name], others = true, append(others, other.server)
		}
	}
	if wholeService {
		others = append(others, w.otherListeners(server, seen)...)
	}
	return others
}

// distinct leaves, of many replicas, those that have seen the story, and one of each service that has not.
func (x *proxy) distinct(w *World, others []*baseline.Opening) []*baseline.Opening {
	const few = 3
	if len(others) <= few || w.Story == "" {
		return others
	}
	hasOne := map[string]bool{}
	return slices.DeleteFunc(others, func(o *baseline.Opening) bool {
		service := o.Life.Process.Service
		if x.sawStory[nameOf(o)] {
			return false
		}
		isAnother := hasOne[service]
		hasOne[service] = true
		return isAnother
	})
}

// noteHangUp notes what the proxy did about a recorded client that left at a time, given when the server was told so and when it replied. Either may be 0.
func (x *proxy) noteHangUp(route string, left, told, replied int64) {
	switch {
	case left == 0:
	case told >= left && told-left < longWait && told < cmp.Or(replied, never):
		x.hangsUp[route] = true
	case replied-left >= longWait && cmp.Or(told, never) > replied:
		x.hangsUp[route] = false
	}
}

// learnHangUps looks at the recorded requests that their clients gave up on.
func (x *proxy) learnHangUps() {
	for _, h := range x.hops {
		if h.retried || asks(h.client) {
			continue
		}
		var told, replied int64
		if i := slices.IndexFunc(h.server.Answers, func(in baseline.Input) bool { return in.Result <= 0 }); i >= 0 {
			told = h.server.Answers[i].Time
		}
		if h.reply != nil {
			replied = h.reply.Asks[0].Time
		}
		x.noteHangUp(h.Sent.Route(), h.client.Opening.ClosedAt, told, replied)
	}
	first := func(frames []timedFrame, kind http2.FrameType) int64 {
		if i := slices.IndexFunc(frames, func(f timedFrame) bool { return f.Type == kind }); i >= 0 {
			return frames[i].time
		}
		return 0
	}
	for _, c := range x.calls {
		left, told := first(c.client.writtenOf[c.client.id], http2.FrameRSTStream), first(c.server.readOf[c.server.id], http2.FrameRSTStream)
		if !c.retried {
			x.noteHangUp(c.route(), left, told, first(c.server.writtenOf[c.server.id], http2.FrameHeaders))
		}
	}
}

// passesHangUp reports whether the proxy tells a server that the client has given up on a request, at an event. HAProxy does not
// by default, and nginx does. It runs between waves.
func (t *talk) passesHangUp(route string, seq uint64) bool {
	p, x := t.socket.owner, t.with.proxy
	x.abandoned[clientRoute{p, route}]++
	if does, isShown := x.hangsUp[route]; isShown {
		return does
	}
	ways := []string{"", t.with.address + " does not tell a server that its client has gone"}
	return p.choose(ChoiceID{Address: t.with.address}, seq, "it was taken to tell a server that its client had gone; the recording does not show whether it does", ways) == 0
}

// balanced names the processes of each service that a proxy or a translated address leads to.
func (w *World) balanced() (names []string) {
	services := map[string]bool{}
	for _, servers := range w.network.translations {
		for _, server := range servers {
			services[server.Life.Process.Service] = true
		}
	}
	w.eachTalk(func(t *talk) {
		if t.upstream {
			services[t.socket.owner.Process.Service] = true
		}
	})
	for _, p := range w.processes {
		if services[p.Process.Service] {
			names = append(names, p.Process.Name)
		}
	}
	return names
}
