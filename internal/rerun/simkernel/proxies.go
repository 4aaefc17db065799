package simkernel

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An HTTP proxy between recorded processes is a wire. Each end's log has it as an outside peer, and the table of links joins
// a request on one side to its delivery on the other. While all its clients and servers are in step, their logs stand.
// When one leaves its log they all do, and from then on the model passes each request and each reply on. This file finds
// the proxies and makes that switch; relay.go passes the messages.

// A proxy is an outside server that has passed on requests of recorded processes to others.
type proxy struct {
	server  *outsider
	hops    []*hop // in order of time
	byAsk   map[*baseline.Exchange]*hop
	byShape map[string][]*hop
	byRoute map[string][]*hop
	// byEndpoint has them by httpwire.Message.Endpoint, and services has those that they reached.
	byEndpoint map[string][]*hop
	services   map[string]map[string]bool

	streams  // the calls over HTTP/2
	members  []*process
	upstream []*talk // its recorded connections to the servers
	limits
	outages
	balancing
	crossings
	wired    bool // the model is passing its messages
	diverted bool // it has been sent a request that the recording lacks
}

// A hop is one recorded request's way through a proxy.
type hop struct {
	httpwire.Rewrite
	client  *baseline.Exchange // the request's writes, and the reads of the reply
	server  *baseline.Exchange // the request's reads
	reply   *baseline.Exchange // the reply's writes, or nil
	back    *httpwire.Rewrite  // of the reply, if both its forms are known
	place   *baseline.Place
	retried bool // the proxy passed the request on again, or answered before the server had
	used    bool
}

// wire is a talk's part in a proxy.
type wire struct {
	upstream bool // it is a proxy's connection to a server, so its script is not played
	proxied  bool // its latest request is one that a proxy passes on

	channel *channel // if it is HTTP/2
	decoded *channel // see recordedChannel

	unsent  []byte  // as much of a request as the client has written
	awaited *flight // the request that the client is waiting on, if it has been passed on
	passed  []byte  // as the proxy did that
	wait
	repeats bool // it is a recorded one
	ticket  ticket
}

// isWired reports whether the talk is with a proxy. It may be nil.
func (t *talk) isWired() bool {
	return t != nil && (t.upstream || t.with != nil && t.with.proxy != nil)
}

// carries reports whether a recorded exchange was passed on. The proxy may be nil.
func (x *proxy) carries(exchange *baseline.Exchange) bool {
	return x != nil && exchange != nil && (x.byAsk[exchange] != nil || x.channels[exchange.Opening] != nil)
}

// A sendID names the Send of a request.
type sendID struct{ process, seq uint64 }

// eachRelayed visits the deliveries that a header links to a request which a recorded process sent to the outside.
func (w *World) eachRelayed(visit func(client, server *talk, r *baseline.Request)) {
	senders := map[sendID]*talk{}
	w.eachTalk(func(t *talk) {
		for _, r := range t.script.Requests {
			senders[sendID{uint64(t.socket.owner.Process.ID), r.Seq}] = t
		}
	})
	w.eachTalk(func(t *talk) {
		for i, r := range t.script.Requests {
			if client := senders[sendID{uint64(r.Sender.Process), r.Sender.Seq}]; client != nil && client.with != nil && t.with == nil {
				visit(client, t, &t.script.Requests[i])
			}
		}
	})
}

// eachTalk visits the recorded connections with the outside.
func (w *World) eachTalk(visit func(*talk)) {
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if s := w.network.sockets[o]; s != nil && s.talk != nil && s.talk.script == o {
				visit(s.talk)
			}
		}
	}
}

// newHop returns the hop of a linked delivery, or nil unless both sides are plain HTTP/1.
func newHop(client, server *talk, r *baseline.Request) *hop {
	asked, read := client.script.Exchanges, server.script.Exchanges
	i := sort.Search(len(asked), func(i int) bool { return len(asked[i].Asks) > 0 && asked[i].Asks[0].Seq > r.Sender.Seq })
	j := sort.Search(len(read), func(j int) bool { return len(read[j].Asks) > 0 && read[j].Asks[0].Seq > r.Seq }) - 1
	if i == len(asked) || j < 0 || !asks(read[j]) {
		return nil
	}
	sent, whole := httpwire.ParseRequest(client.with.calls[asked[i]].Request)
	passed, alsoWhole := httpwire.ParseRequest(read[j].Heard())
	if !whole || !alsoWhole || sent.Header.Get("Upgrade") != "" {
		return nil
	}
	h := &hop{Rewrite: httpwire.Rewrite{Sent: sent, Passed: passed}, client: asked[i], server: read[j], place: &r.Place}
	near, far := callEnds(client, server, r)
	if asks(h.client) {
		near.RepliedAt = h.client.Answers[0].Time
	}
	if j+1 < len(read) {
		h.reply = read[j+1]
		far.RepliedAt = h.reply.Asks[0].Time
	}
	h.retried = baseline.AnsweredByProxy(near, far)
	h.learnReply()
	return h
}

// callEnds returns the client's and the server's side of the call that a linked delivery begins.
func callEnds(client, server *talk, r *baseline.Request) (near, far baseline.CallEnd) {
	sent := client.script.Requests
	i := sort.Search(len(sent), func(i int) bool { return sent[i].Seq >= r.Sender.Seq })
	return baseline.CallEnd{Opening: client.script, Request: &sent[i]}, baseline.CallEnd{Opening: server.script, Request: r}
}

// isPlayed reports whether a delivery's bytes were kept. Those that are far from the rerun's time are not.
func isPlayed(server *talk, r *baseline.Request) bool {
	return slices.ContainsFunc(server.socket.owner.Deliveries, func(d baseline.Delivery) bool { return d.Seq == r.Seq })
}

func (w *World) findProxies() {
	w.eachRelayed(func(client, server *talk, r *baseline.Request) {
		if h := newHop(client, server, r); h != nil {
			client.with.asProxy().add(h, server)
		} else if !addStream(client, server, r) && isPlayed(server, r) {
			client.addPeer(server.socket.owner)
			server.addPeer(client.socket.owner)
		}
	})
	for _, address := range slices.Sorted(maps.Keys(w.outside)) {
		if x := w.outside[address].proxy; x != nil {
			x.settle()
			x.findTurns(w.processes)
		}
	}
}

func (o *outsider) asProxy() *proxy {
	if o.proxy == nil {
		o.proxy = &proxy{server: o, byAsk: map[*baseline.Exchange]*hop{}, byShape: map[string][]*hop{}, byRoute: map[string][]*hop{}}
		o.proxy.byEndpoint, o.proxy.services = map[string][]*hop{}, map[string]map[string]bool{}
		o.proxy.limits = limits{waited: map[string]int64{}, gaveUp: never, loads: map[string]*load{}}
		o.proxy.streams, o.proxy.balancing = newStreams(), newBalancing()
	}
	return o.proxy
}

func (x *proxy) add(h *hop, server *talk) {
	if other := x.byAsk[h.client]; other != nil {
		h.retried, other.retried = true, true
	} else {
		x.byAsk[h.client] = h
	}
	if x.hops = append(x.hops, h); !server.upstream {
		server.upstream, x.upstream = true, append(x.upstream, server)
	}
	x.join(server.socket.owner)
}

func (x *proxy) join(p *process) {
	if !slices.Contains(p.proxies, x) {
		p.proxies, x.members = append(p.proxies, x), append(x.members, p)
	}
}

// settle indexes the hops, and leaves to the outsider only the requests that were not passed on.
func (x *proxy) settle() {
	o := x.server
	slices.SortStableFunc(x.hops, func(a, b *hop) int { return cmp.Compare(a.sentAt(), b.sentAt()) })
	passed := map[*stores.Call]bool{}
	for _, h := range x.hops {
		c := o.calls[h.client]
		shape := o.Protocol.Shape(c.Request, c.Clock)
		x.byShape[shape], x.byRoute[h.Sent.Route()] = append(x.byShape[shape], h), append(x.byRoute[h.Sent.Route()], h)
		endpoint := h.Sent.Endpoint()
		if x.byEndpoint[endpoint] = append(x.byEndpoint[endpoint], h); x.services[endpoint] == nil {
			x.services[endpoint] = map[string]bool{}
		}
		x.services[endpoint][h.server.Opening.Life.Process.Service] = true
		passed[c], o.used[h.client] = true, true
		x.noteWaits(h)
	}
	for _, t := range o.talks {
		x.join(t.socket.owner)
	}
	x.settleStreams()
	x.findOutages()
	x.findCrossings()
	x.learnHangUps()
	x.measureLoads()
	for exchange, c := range o.calls {
		passed[c] = passed[c] || x.carries(exchange)
	}
	o.Recorded = slices.DeleteFunc(o.Recorded, func(c *stores.Call) bool { return passed[c] })
	o.exchanges = slices.DeleteFunc(o.exchanges, x.carries)
	o.asks = slices.DeleteFunc(o.asks, func(a ask) bool { return x.carries(a.by.Asks[a.Seq]) })
}

func (h *hop) sentAt() int64 { return h.client.Asks[len(h.client.Asks)-1].Time }

// followed reports whether a process has made one of its recorded events.
func (p *process) followed(seq uint64) bool {
	if p.leftLog {
		return seq < p.leftAt
	}
	return seq < p.seq
}

// resumeWired is resume for a connection with a proxy. It reports false if the script is to be played after all.
func (t *talk) resumeWired(seq uint64) bool {
	if !t.isWired() {
		return false
	}
	if t.channel != nil {
		return true
	}
	var current *baseline.Exchange
	for _, x := range t.script.Exchanges {
		if t.upstream && len(x.Answers) > 0 && x.Answers[0].Seq < seq || !t.upstream && len(x.Asks) > 0 && x.Asks[0].Seq < seq {
			current = x
		}
	}
	switch {
	case current == nil:
		return t.upstream
	case t.upstream:
		t.resumeServing(current, seq)
		return true
	case !t.with.proxy.carries(current):
		return false
	}
	t.next, t.proxied = current.Index+1, true
	if current.Asks[len(current.Asks)-1].Seq >= seq {
		for _, ask := range current.Asks {
			if ask.Seq < seq {
				t.unsent = append(t.unsent, t.socket.owner.Said[ask.Seq]...)
			}
		}
	}
	return true
}

// resumeServing lets a server read the rest of the request that it has begun, and listens for its reply.
func (t *talk) resumeServing(x *baseline.Exchange, seq uint64) {
	if next := x.Index + 1; next < len(t.script.Exchanges) && t.script.Exchanges[next].Asks[0].Seq < seq {
		return
	}
	passed := slices.ContainsFunc(t.socket.owner.proxies, func(p *proxy) bool {
		return slices.ContainsFunc(p.hops, func(h *hop) bool { return h.server == x && !h.retried && !h.clientLeftFirst(t.socket.owner.world) })
	})
	for i := range x.Answers {
		// The proxy hangs up if its client does, which is now for that client to do.
		if in := &x.Answers[i]; in.Seq >= seq && (in.Result > 0 || !passed) {
			t.socket.receive(t.socket.replayed(in, in.Time))
		}
	}
	t.flight = &flight{socket: t.socket, method: httpwire.Method(x.Heard())}
}

// clientLeftFirst reports whether the client has closed the hop's connection already.
func (h *hop) clientLeftFirst(w *World) bool { return w.network.sockets[h.client.Opening].closed }

// rewire starts to model the proxies of a process that has left its log, and those of the processes that this takes off theirs. It runs between waves.
func (w *World) rewire(first *process, now int64) {
	var proxies []*proxy
	for reached := []*process{first}; len(reached) > 0; reached = reached[1:] {
		for _, x := range reached[0].proxies {
			if !x.wired {
				x.wired, proxies, reached = true, append(proxies, x), append(reached, x.members...)
			}
		}
	}
	for _, x := range proxies {
		for _, p := range x.members {
			p.rewired = true
			p.leaveAtOnce(now, "the change reached a process at the other side of a proxy")
		}
	}
	for _, x := range proxies {
		x.takeOver(w, now)
	}
}

// takeOver carries on the requests that were on their way, and those of outside clients that share the proxy's connections.
func (x *proxy) takeOver(w *World, now int64) {
	for _, h := range x.hops {
		h.takeOver(w, x, now)
	}
	x.takeOverStreams(w, now)
	x.findStory(w)
	for _, t := range x.upstream {
		s := t.socket
		passed := map[*baseline.Exchange]bool{}
		for _, other := range s.owner.proxies {
			for _, h := range other.hops {
				passed[h.server] = true
			}
		}
		for _, exchange := range t.script.Exchanges {
			if asks(exchange) && !passed[exchange] && !s.owner.followed(exchange.Answers[0].Seq) {
				w.redial(exchange, now)
			}
		}
		w.network.withdrawCall(s)
	}
}

// withdrawCall takes a recorded connection out of its listener's backlog, unless it has been accepted.
func (n *network) withdrawCall(s *socket) {
	for l := n.sockets[s.recorded.Listener]; l != nil && s.descriptors == 0; l = l.successor {
		l.backlog = slices.DeleteFunc(l.backlog, func(c call) bool { return c.socket == s })
	}
}

func (h *hop) takeOver(w *World, x *proxy, now int64) {
	client, server := w.network.sockets[h.client.Opening], w.network.sockets[h.server.Opening]
	read := server.owner.followed(h.server.Answers[0].Seq)
	if !client.owner.followed(h.client.Asks[len(h.client.Asks)-1].Seq) {
		if read {
			client.owner.assume(x.server.address, "a server had begun to read a request that was still being written when the change came, and may get it twice")
		}
		return
	}
	h.used = true
	replied := h.reply != nil && server.owner.followed(h.reply.Asks[0].Seq)
	if replied && !server.owner.followed(h.reply.Asks[len(h.reply.Asks)-1].Seq) {
		server.owner.assume(x.server.address, "the rest of a reply that it was passing on when the change came was taken from the recording")
	}
	waits := slices.ContainsFunc(h.client.Answers, func(in baseline.Input) bool { return !client.owner.followed(in.Seq) }) || len(h.client.Answers) == 0
	var f *flight
	switch {
	case replied:
	case read && server.talk.flight != nil:
		f = server.talk.flight
	case !read:
		f = w.launch(h.server.Opening, h.server.Heard(), h.place, max(now, h.server.Answers[0].Time))
	}
	switch {
	case !waits || client.closed || x.byAsk[h.client] != h:
	case f != nil && !h.retried:
		f.client, f.like, client.talk.awaited, client.talk.passed = client.talk, h, f, h.server.Heard()
		client.talk.wait = wait{h.Sent.Route(), h.client.Asks[0].Seq, h.sentAt()}
		client.talk.repeats, client.talk.ticket = true, x.occupy(h.server.Opening)
	default:
		if !replied {
			client.owner.doubt(client.owner.seq, x.server.address, byItself).Remedy = proxyRemedy
		}
		for i := range h.client.Answers {
			if in := &h.client.Answers[i]; !client.owner.followed(in.Seq) {
				client.receive(client.replayed(in, in.Time))
			}
		}
		w.wake(client.owner)
	}
}
