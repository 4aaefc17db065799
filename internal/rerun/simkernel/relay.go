package simkernel

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// This file passes requests and replies through a proxy that is being modelled; see proxies.go.

const (
	byItself    = "in the recording this proxy retried a request, or answered it by itself, and what it would now do is not known"
	proxyRemedy = "apply the change live, with the real proxy"
)

var requestLine = regexp.MustCompile(`^[A-Z]+ \S+ HTTP/1\.[01]\r\n`)

// sayToProxy takes a write, if it is part of an HTTP/1 request to a proxy, and reports whether it is.
func (t *talk) sayToProxy(b []byte, write *abi.Record) bool {
	if t.with.proxy == nil || len(t.with.proxy.hops) == 0 || len(t.unsent) == 0 && !requestLine.Match(b) {
		t.proxied = false
		return false
	}
	t.unsent = append(t.unsent, b...)
	if m, whole := httpwire.ParseRequest(t.unsent); whole {
		b, write := t.unsent, *write
		t.unsent = nil
		t.socket.owner.deferredOp(write.Time, func() { t.relayRequest(m, b, &write) })
	}
	return true
}

// relayRequest passes a request on, as the proxy did the same one or one like it. It runs between waves.
func (t *talk) relayRequest(m *httpwire.Message, b []byte, write *abi.Record) {
	p, x, now := t.socket.owner, t.with.proxy, write.Time
	guess := func(why string) *Doubt {
		d := p.doubt(write.Seq, t.with.address, why)
		d.Remedy = proxyRemedy
		return d
	}
	shape := t.with.Protocol.Shape(b, write.Mono+write.Wall)
	own := func(h *hop) bool { return h.client.Opening.Life == p.Life }
	twin := nearestHop(x.byShape[shape], now, func(h *hop) bool { return own(h) && !h.used && x.byAsk[h.client] == h })
	route := x.byRoute[m.Route()]
	if t.proxied = twin != nil || !t.answerUnpassed(shape, b, write, len(route) > 0); !t.proxied {
		return
	}
	same := x.byEndpoint[m.Endpoint()]
	like := cmp.Or(twin, nearestHop(same, now, own), nearestHop(same, now, nil), nearestHop(route, now, nil), nearestHop(x.hops, now, nil))
	if x.refuses(p.world, now) {
		refusal := &httpwire.Message{Status: "429 Too Many Requests", Header: http.Header{}, Body: []byte("429 Too Many Requests")}
		t.relayBytes(refusal.AsRelayed().Bytes(), like, now)
		return
	}
	passed, shown := like.Apply(m)
	var place *baseline.Place
	switch {
	case twin != nil:
		twin.used, place = true, twin.place
	case len(same) == 0:
		guess(fmt.Sprintf("the recording has no request for %s through this proxy, so it was passed on as another was", m.Endpoint()))
	case !shown || slices.ContainsFunc(route, func(h *hop) bool {
		return h.client.Opening.Life == like.client.Opening.Life && !like.AddsAlike(h.Rewrite)
	}):
		guess("this proxy rewrites each request in its own way, and a new one was rewritten as a recorded one had been")
	}
	if like.retried {
		guess(byItself)
	}
	if twin == nil {
		like.RenewIDs(passed, uint32(p.world.launched))
	}
	var picks []pick
	services := x.services[like.Sent.Endpoint()]
	for _, h := range x.byRoute[like.Sent.Route()] {
		if services[h.server.Opening.Life.Process.Service] {
			picks = append(picks, pick{h.server.Opening, h.sentAt()})
		}
	}
	to := t.pickReplica(passage{
		route: m.Route(), like: pick{like.server.Opening, like.sentAt()}, picks: picks, pool: like.Sent.Route() + " " + like.Sent.Endpoint(),
		isRecorded: twin != nil, isOfStory: p.world.holdsStory(b), isRepeated: x.shapes[shape] || len(x.byShape[shape]) > 0,
	}, write)
	x.shapes[shape] = true
	t.ticket.release()
	t.wait, t.repeats, t.ticket = wait{m.Route(), write.Seq, now}, twin != nil, x.admit(to, p, write)
	at := now + t.cross(like.forthCrossing(), nameOf(to), now)
	f := p.world.launch(to, passed.Bytes(), place, at)
	if f == nil {
		t.relayReply(nil, like, at)
		return
	}
	f.socket.remote = like.server.Opening.Remote
	f.client, f.like, t.awaited, t.passed = t, like, f, passed.Bytes()
}

// nearestHop returns the hop that was sent nearest to a time, of those that pass a test if there is one. It returns nil if there is none.
func nearestHop(hops []*hop, now int64, fits func(*hop) bool) (best *hop) {
	distance := func(h *hop) int64 { return max(h.sentAt()-now, now-h.sentAt()) }
	for _, h := range hops {
		if (fits == nil || fits(h)) && (best == nil || distance(h) < distance(best)) {
			best = h
		}
	}
	return best
}

// answerUnpassed gives a request the recorded answer, if the recording has the proxy answer it with no recorded server, and reports whether it does.
func (t *talk) answerUnpassed(shape string, b []byte, write *abi.Record, routed bool) bool {
	o, now := t.with, write.Time
	var best *baseline.Exchange
	distance := func(x *baseline.Exchange) int64 { return max(x.Asks[0].Time-now, now-x.Asks[0].Time) }
	for _, x := range o.exchanges {
		if c := o.calls[x]; !o.used[x] && len(c.Reads) > 0 && (best == nil || distance(x) < distance(best)) && o.Protocol.Shape(c.Request, c.Clock) == shape {
			best = x
		}
	}
	if best == nil || routed && distance(best) > longWait {
		return false
	}
	o.asked(best)
	t.noteWrite(b, write).answerFrom(o.calls[best])
	t.answer(best, best.Asks[len(best.Asks)-1].Time, now)
	if routed {
		t.socket.owner.doubt(write.Seq, o.address, "it answered a request as in the recording, where it had not passed that on, as a cache would not").Remedy = proxyRemedy
	}
	return true
}

// relayReply passes a server's reply back to the client, or tells it that there is none. It runs between waves.
func (t *talk) relayReply(reply *httpwire.Message, like *hop, now int64) {
	s := t.socket
	t.doubtLongWait(t.wait, now)
	t.ticket.release()
	if t.awaited, t.askedAt = nil, 0; s.closed {
		return
	}
	if reply == nil {
		reply = &httpwire.Message{Status: "502 Bad Gateway", Header: http.Header{}}
		s.owner.doubtFailedCall(s.owner.seq, t.with.address, "a server gave it no reply, and it was taken to answer 502, and not to try another", now)
	} else {
		reply = t.rewriteReply(reply, like, now)
	}
	t.relayBytes(reply.AsRelayed().Bytes(), like, now)
}

// relayBytes gives the client some of a reply, as late as it got that of a recorded hop.
func (t *talk) relayBytes(b []byte, like *hop, now int64) {
	if s := t.socket; !s.closed && len(b) > 0 {
		s.receive(&frame{at: now + t.cross(like.backCrossing(), s.owner.Process.Name, now), bytes: b, epoch: -1})
		s.owner.world.wake(s.owner)
	}
}

// relayPart passes on a reply that has not ended, if the proxy did so with the recorded one. It runs between waves.
func (f *flight) relayPart(soFar []byte, now int64) {
	t, like := f.client, f.like
	if t == nil {
		return
	}
	var began, ended int64
	if like.reply != nil {
		began, ended = like.reply.Asks[0].Time, like.reply.Asks[len(like.reply.Asks)-1].Time
	}
	streams := asks(like.client) && like.client.Answers[0].Time < ended
	if !streams {
		if ended-began < longWait && now-f.begunAt >= longWait {
			t.guessAtProxy("it was taken to hold back a reply until its end; the recording does not show whether it does", f.begunAt)
		}
		return
	}
	if part := f.nextPart(soFar, now); part != nil {
		t.doubtLongWait(t.wait, now)
		t.relayBytes(part, like, now)
		f.passed, t.askedAt = len(soFar), now
	}
}

// relayRest ends a reply that has been passed on in parts.
func (f *flight) relayRest(whole bool, now int64) {
	t := f.client
	if !whole && !t.socket.closed {
		t.guessAtProxy("a server broke off a reply, and it was taken to leave its client waiting", now)
	}
	t.relayBytes(append(f.nextPart(f.reply, now), httpwire.RelayedEnd(f.reply)...), f.like, now)
	t.doubtLongWait(t.wait, now)
	t.awaited, t.askedAt = nil, 0
	t.ticket.release()
}

// nextPart returns what the client is yet to get of as much of a reply as has been written.
func (f *flight) nextPart(soFar []byte, now int64) []byte {
	return httpwire.RelayedPart(soFar, f.passed, func(head *httpwire.Message) *httpwire.Message { return f.client.rewriteReply(head, f.like, now) })
}

func (t *talk) guessAtProxy(why string, at int64) {
	p := t.socket.owner
	d := p.doubt(p.seq, t.with.address, why)
	d.Time, d.Remedy = cmp.Or(d.Time, window.Time(at)), proxyRemedy
}

// hangUpOnProxy lets a proxy close its connection to the server, when the client that waits for the reply has closed its own.
func (t *talk) hangUpOnProxy() {
	p, now, seq := t.socket.owner, t.socket.owner.last.Time, t.socket.owner.last.Seq
	if t.with == nil || t.with.proxy == nil || !p.leftLog {
		return
	}
	p.deferredOp(now, func() {
		t.doubtLongWait(t.wait, now)
		if f := t.awaited; f != nil && !f.over {
			if !t.passesHangUp(t.route, seq) {
				return // the proxy goes on waiting for the reply
			}
			f.socket.receive(&frame{at: now + t.cross(f.like.forthCrossing(), f.socket.owner.Process.Name, now), end: true})
			p.world.wake(f.socket.owner)
		}
		t.awaited, t.askedAt = nil, 0
		t.ticket.release()
	})
}

// findRelays finds the outside servers that seem to pass a recorded process's messages on to another, with no link to prove it:
// the same bytes, or a request for the same method, leave one and reach the other. What either reads is then a guess, once the change has reached the other.
func (w *World) findRelays() {
	const telling = 8 // bytes
	type message struct {
		method string
		size   int64
		digest uint32
	}
	accounted := w.accountedSends()
	type sender struct {
		*talk
		from int64
	}
	senders := map[message][]sender{}
	note := func(m message, t *talk, from int64) {
		if all := senders[m]; len(all) == 0 || all[len(all)-1].talk != t {
			senders[m] = append(all, sender{t, from})
		}
	}
	w.eachTalk(func(t *talk) {
		for _, r := range t.script.Requests {
			switch {
			case t.with == nil || accounted[sendID{uint64(t.socket.owner.Process.ID), r.Seq}]:
			case t.with.proxy != nil: // the model passes its requests on, and every earlier one is accounted for
				note(message{method: lastElement(r.Method)}, t, r.Time)
			default:
				note(message{method: lastElement(r.Method)}, t, 0)
			}
		}
		for _, x := range t.script.Exchanges {
			if t.with != nil && len(t.script.Requests) == 0 && len(x.Asks) > 0 && x.Asks[0].Result >= telling {
				note(message{size: x.Asks[0].Result, digest: x.Asks[0].Digest}, t, 0)
			}
		}
	})
	w.eachTalk(func(t *talk) {
		type receipt struct {
			message
			from format.ProcessID // if its header says
		}
		var got []receipt
		for _, r := range t.script.Requests {
			if r.Sender.Process == 0 {
				got = append(got, receipt{message{method: lastElement(r.Method)}, r.From})
			}
		}
		for _, x := range t.script.Exchanges {
			if asks(x) && len(t.script.Requests) == 0 {
				got = append(got, receipt{message: message{size: x.Answers[0].Result, digest: abi.Checksum(x.Answers[0].Payload)}})
			}
		}
		for _, m := range slices.Compact(got) {
			for _, sender := range senders[m.message] {
				if p := sender.socket.owner; t.with == nil && p != t.socket.owner && (m.from == 0 || m.from == p.Process.ID) {
					sender.addPeerFrom(t.socket.owner, sender.from)
					t.addPeerFrom(p, sender.from)
				}
			}
		}
	})
}

var pathPrefix = regexp.MustCompile(`/.*/`)

// lastElement shortens an RPC's method to what a proxy is unlikely to rewrite.
func lastElement(method string) string { return pathPrefix.ReplaceAllString(method, "/") }
