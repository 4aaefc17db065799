package simkernel

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A proxy has timeouts, and limits on the requests that it has under way. A recording in which none was reached is the same for
// all of them. The model passes every request on at once and waits for ever, so a wait or an overlap is a guess unless the
// recording shows the proxy passing one as great, or the operator has declared that it would.

// ProxyLimits are what an operator has declared of a proxy. Each is zero if it has not been.
type ProxyLimits struct {
	Timeout        time.Duration // the shortest in its configuration
	MaxConnections int           // the lowest limit there
	NoRateLimit    bool
}

// limits are a proxy's part in this file. Times are in µs.
type limits struct {
	declared ProxyLimits
	waited   map[string]int64 // by route, the longest for which the recording has it wait for a server
	gaveUp   int64            // the shortest wait after which it answered by itself or tried again, or never
	loads    map[string]*load // by server; "" has them all
	sent     []sending        // the requests that the model has passed on, in order
	refused  bool             // it has refused the one request that a control asks it to
}

// A load counts a proxy's requests that are under way.
type load struct{ shown, underWay int }

// A ticket has the loads that one request is part of, until it is answered or given up.
type ticket []*load

// A stay is the time for which a recorded request was under way.
type stay struct {
	server, route  string
	sent, from, to int64 // by its client; and when the server got it and replied
}

// stays returns those of the requests that were answered, in order of arrival.
func (x *proxy) stays() (all []stay) {
	for _, h := range x.hops {
		if h.reply != nil {
			all = append(all, stay{nameOf(h.server.Opening), h.Sent.Route(), h.sentAt(), h.server.Answers[0].Time, h.reply.Asks[len(h.reply.Asks)-1].Time})
		}
	}
	for _, c := range x.calls {
		if replied := c.server.writtenOf[c.server.id]; len(replied) > 0 {
			all = append(all, stay{nameOf(c.server.talk.script), c.route(), c.sent.time, c.passed.time, replied[len(replied)-1].time})
		}
	}
	slices.SortStableFunc(all, func(a, b stay) int { return cmp.Compare(a.from, b.from) })
	return all
}

func nameOf(server *baseline.Opening) string { return server.Life.Process.Name }

func (c *relayedCall) route() string { return path.Dir(c.sent.Field(":path")) }

// measureLoads finds the most requests that the recording has under way.
func (x *proxy) measureLoads() {
	ends := map[*load][]int64{}
	for _, s := range x.stays() {
		for _, l := range x.loadsOf(s.server) {
			ends[l] = append(slices.DeleteFunc(ends[l], func(end int64) bool { return end <= s.from }), s.to)
			l.shown = max(l.shown, len(ends[l]))
		}
	}
}

// loadsOf returns the proxy's whole load, and that of one server.
func (x *proxy) loadsOf(server string) ticket {
	for _, name := range []string{"", server} {
		x.loads[name] = cmp.Or(x.loads[name], &load{shown: 1})
	}
	return ticket{x.loads[""], x.loads[server]}
}

// noteWaits adds those of a recorded hop: for each piece of its reply, or until its client gave up.
func (x *proxy) noteWaits(h *hop) {
	route, since := h.Sent.Route(), h.sentAt()
	switch {
	case h.retried && asks(h.client):
		x.gaveUp = min(x.gaveUp, h.client.Answers[0].Time-since)
	case h.retried:
	case len(h.client.Answers) == 0:
		x.waited[route] = max(x.waited[route], cmp.Or(h.client.Opening.ClosedAt, h.client.Opening.Life.LastAt)-since)
	default:
		for _, in := range h.client.Answers {
			if in.Result > 0 {
				x.waited[route], since = max(x.waited[route], in.Time-since), in.Time
			}
		}
	}
}

// occupy returns the ticket of a request that is under way already.
func (x *proxy) occupy(server *baseline.Opening) ticket {
	t := x.loadsOf(nameOf(server))
	for _, l := range t {
		l.underWay++
	}
	return t
}

// admit is occupy for a request that a client writes in the rerun. It runs between waves.
func (x *proxy) admit(server *baseline.Opening, client *process, write *abi.Record) ticket {
	x.sent = append(x.sent, sending{client, write.Seq, write.Time})
	t := x.occupy(server)
	if t[0].underWay > x.declared.MaxConnections && slices.ContainsFunc(t, func(l *load) bool { return l.underWay > l.shown }) {
		d := client.doubt(write.Seq, x.server.address, "it was taken to pass on more requests at once than it is known to, where it may have queued or refused one")
		d.isOfRequest, d.Remedy = true, x.remedy("max_connections", x.declared.MaxConnections != 0)
	}
	return t
}

// release gives up the ticket, if it is held. It runs between waves.
func (t *ticket) release() {
	for _, l := range *t {
		l.underWay--
	}
	*t = nil
}

func (x *proxy) remedy(field string, isDeclared bool) string {
	if isDeclared {
		return proxyRemedy
	}
	return fmt.Sprintf("declare the %s of %s under proxies, in the file of --scratch", field, x.server.address)
}

// A wait is a client's for a reply through a proxy, or for the next piece of one.
type wait struct {
	route   string
	write   uint64 // of its request
	askedAt int64  // 0 once it is over
}

// doubtLongWait lists a request that the proxy may have given up on by a time.
func (t *talk) doubtLongWait(w wait, now int64) {
	route, askedAt := w.route, w.askedAt
	if askedAt == 0 {
		return
	}
	p, x := t.socket.owner, t.with.proxy
	tolerance, declared := p.world.Tolerance, x.declared.Timeout.Microseconds()
	known := min(max(x.waited[route]+tolerance, declared-tolerance), x.gaveUp)
	if now-askedAt <= known {
		return
	}
	limit := (time.Duration(known) * time.Microsecond).Round(time.Millisecond)
	d := p.doubt(w.write, x.server.address, fmt.Sprintf("it may have timed out or tried again, since it is known to wait only %v for a reply to /%s", limit, strings.TrimPrefix(route, "/")))
	d.dateBy(askedAt + known)
	if d.overdue = (Overdue{}); d.Count == 1 && t.awaited != nil {
		d.overdue = Overdue{p.Process.ID, t.awaited.socket.owner.Process.ID, w.write, askedAt + known}
	}
	d.isOfRequest, d.Remedy = true, x.remedy("timeout", declared != 0 || now-askedAt > x.gaveUp)
}

// doubtOpenStreams is doubtLongWait for the calls over HTTP/2 that have no reply when the rerun ends, unless the recording has none either.
func (t *talk) doubtOpenStreams() {
	if t.channel == nil || t.with == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.channel.ends)) {
		end := t.channel.ends[id]
		if end.askedAt != 0 && !end.reset && (end.isNew || len(end.like.client.readOf[end.like.client.id]) > 0) {
			t.doubtLongWait(end.wait, t.socket.owner.world.until)
		}
	}
}

// A sending is a client's write of a request.
type sending struct {
	client *process
	seq    uint64
	time   int64
}

// doubtRate lists the first request that comes sooner after some others than any does in the recording, since a proxy may limit their
// rate over any span of time. If the operator has listed its limits, and the recording shows none on the rate, then twice the
// recorded rate is left to a control; see Unseen.
func (x *proxy) doubtRate() {
	const most = 256 // requests in one span
	if x.declared.NoRateLimit || len(x.sent) == 0 {
		return
	}
	isListed := x.declared != (ProxyLimits{}) && x.firstRateRefusal() == 0
	var was, is []int64
	add := func(sent int64, client *process, write uint64) {
		if was = append(was, sent); client.followed(write) {
			is = append(is, sent)
		}
	}
	sockets := x.sent[0].client.world.network.sockets
	for _, h := range x.hops {
		add(h.sentAt(), sockets[h.client.Opening].owner, h.client.Asks[len(h.client.Asks)-1].Seq)
	}
	for _, c := range x.calls {
		add(c.sent.time, c.client.talk.socket.owner, c.sent.seq)
	}
	for _, s := range x.sent {
		is = append(is, s.time)
	}
	slices.Sort(was)
	slices.Sort(is)
	shortest := slices.Repeat([]int64{never}, most+1) // by how many requests apart
	for i := range was {
		for n := 1; n <= min(i, most); n++ {
			shortest[n] = min(shortest[n], was[i]-was[i-n])
		}
	}
	for _, s := range x.sent {
		i, _ := slices.BinarySearch(is, s.time+1)
		for n := 1; n <= min(i-1, most); n++ {
			span, w := s.time-is[i-1-n], s.client.world
			if isListed && span < shortest[n]/2-w.Tolerance && shortest[n] != never {
				w.outcome.Unseen.Refusals = append(w.outcome.Unseen.Refusals, Refusal{x.server.address, s.time})
				return
			} else if !isListed && span < shortest[n]-w.Tolerance {
				d := s.client.doubt(s.seq, x.server.address, "it was taken to pass on requests at a higher rate than it is known to, where it may have refused one")
				d.isOfRequest, d.Remedy = true, x.remedy("limits", x.declared != ProxyLimits{})
				return
			}
		}
	}
}

// firstRateRefusal returns when the proxy was first sent a request that it answered with 429 by itself, or 0.
func (x *proxy) firstRateRefusal() int64 {
	i := slices.IndexFunc(x.server.Recorded, func(c *stores.Call) bool { return statusOf(c.Answer) == "429" })
	if i < 0 {
		return 0
	}
	return x.server.Recorded[i].Sent
}

// refuses reports whether a request is the one that a control has the proxy refuse. It runs between waves.
func (x *proxy) refuses(w *World, sent int64) bool {
	isDue := func(r Refusal) bool { return r.Proxy == x.server.address && r.From <= sent }
	if x.refused || !slices.ContainsFunc(w.Imposed.Refusals, isDue) {
		return false
	}
	x.refused = true
	return true
}

// Declare gives the world the limits of some proxies, by address. It refuses what the recording contradicts.
func (w *World) Declare(proxies map[string]ProxyLimits) error {
	for _, address := range slices.Sorted(maps.Keys(proxies)) {
		switch o := w.outside[address]; {
		case o == nil && slices.ContainsFunc(w.outcome.Inbound, func(other InboundProxy) bool { return other.ProxyLimits == proxies[address] }):
		case o == nil:
			w.outcome.Inbound = append(w.outcome.Inbound, InboundProxy{address, proxies[address]})
		case o.proxy != nil:
			o.proxy.declared = proxies[address]
			o.proxy.lowerLimit()
			if err := cmp.Or(o.proxy.checkTimeout(), o.proxy.checkRate()); err != nil {
				return fmt.Errorf("the recording contradicts what the file of --scratch declares of the proxy at %s: %w", address, err)
			}
		}
	}
	return nil
}

// An InboundProxy is a declared one that no recorded process dialled. Any request from the outside may have come through it.
type InboundProxy struct {
	Address string
	ProxyLimits
}

// checkTimeout looks for a request that the proxy answered with 504 by itself, sooner than its declared timeout.
func (x *proxy) checkTimeout() error {
	check := func(status string, sent, answered int64) error {
		wait := time.Duration(answered-sent) * time.Microsecond
		if status != "504" || wait >= x.declared.Timeout*9/10 {
			return nil
		}
		return fmt.Errorf("its timeout is %v, yet it gave up after %v on the request of %s", x.declared.Timeout, wait.Round(time.Millisecond), showTime(sent))
	}
	var err error
	for _, h := range x.hops {
		if h.retried && asks(h.client) {
			err = cmp.Or(err, check(statusOf(h.client.Heard()), h.sentAt(), h.client.Answers[0].Time))
		}
	}
	for _, c := range x.calls {
		if heard := c.client.readOf[c.client.id]; c.retried && len(heard) > 0 {
			err = cmp.Or(err, check(heard[0].Field(":status"), c.sent.time, heard[0].time))
		}
	}
	return err
}

func (x *proxy) checkRate() error {
	if at := x.firstRateRefusal(); at != 0 && x.declared.NoRateLimit {
		return fmt.Errorf("it has no_rate_limit, yet it answered the request of %s with 429", showTime(at))
	}
	return nil
}

// lowerLimit believes the declared one only up to the fewest requests with which the proxy may have refused one, or held it until
// another had ended. Neither proves a limit: a cut, a dead server or a starved machine does the same. So the declaration is not refused.
func (x *proxy) lowerLimit() {
	const prompt = 5000 // µs, within which a queued request follows the one before it
	stays := x.stays()
	note := func(sent int64, isCause func(stay) bool) {
		others, hasCause := 0, false
		for _, s := range stays {
			if s.from <= sent && sent <= s.to {
				others, hasCause = others+1, hasCause || isCause(s)
			}
		}
		if hasCause && others < x.declared.MaxConnections {
			x.declared.MaxConnections = others
		}
	}
	for _, s := range stays {
		if s.from-s.sent >= longWait && !x.serverStalled(s) {
			note(s.sent, func(other stay) bool {
				return other.server == s.server && other.to <= s.from && s.from-other.to < prompt
			})
		}
	}
	for _, c := range x.server.Recorded { // those that it did not pass on
		if status := statusOf(c.Answer); status == "502" || status == "503" {
			m, whole := httpwire.ParseRequest(c.Request)
			note(c.Sent, func(other stay) bool { return whole && other.route == m.Route() && other.to > c.Reads[0].Time })
		}
	}
}

// serverStalled reports whether a stall of its server may be why a request came late.
func (x *proxy) serverStalled(s stay) bool {
	return slices.ContainsFunc(x.members, func(p *process) bool {
		return p.Process.Name == s.server && p.Tempo.Stalled(s.sent, s.from) > (s.from-s.sent)/2
	})
}

// statusOf returns that of a reply in HTTP/1, or "".
func statusOf(reply []byte) string {
	const version = len("HTTP/1.1 ")
	if len(reply) < version+3 {
		return ""
	}
	return string(reply[version : version+3])
}

func showTime(micros int64) string { return window.Time(micros).Format("15:04:05.000") }
