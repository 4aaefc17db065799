package broker

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sort"
	"strings"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// A Broker is the model of one server, for one rerun. It is a simkernel.Copy. Times are in µs.
type Broker struct {
	Address string

	change, until int64
	tolerance     int64 // how far a message may be from its recorded time, and be on time
	clients       []*client
	recorded      map[content][]*publication
	routes        map[string][]*publication
	subscribed    []newSubscription
	published     map[string]int // by route, in the rerun

	now    int64
	agenda []event // in order of time, and then of scheduling
}

type event struct {
	at int64
	do func()
}

// A newSubscription was made in the rerun, as by a service that has restarted.
type newSubscription struct {
	subscription
	pattern, queue string
}

// usualLatency is that of a message which is like none in the recording.
const usualLatency = 200

func (b *Broker) at(time int64, do func()) {
	time = max(time, b.now)
	b.agenda = slices.Insert(b.agenda, sort.Search(len(b.agenda), func(i int) bool { return b.agenda[i].at > time }), event{time, do})
}

// Next is for simkernel.Copy.
func (b *Broker) Next() int64 {
	if len(b.agenda) == 0 {
		return math.MaxInt64
	}
	return b.agenda[0].at
}

// Advance is for simkernel.Copy.
func (b *Broker) Advance(now int64) bool {
	for b.Next() <= now {
		e := b.agenda[0]
		b.agenda, b.now = b.agenda[1:], e.at
		e.do()
	}
	b.now = max(b.now, now)
	return true
}

// Attach is for simkernel.Copy.
func (b *Broker) Attach(p *window.Process, o *baseline.Opening, deliver func(simkernel.Reply)) simkernel.Line {
	if i := slices.IndexFunc(b.clients, func(c *client) bool { return o != nil && c.opening == o }); i >= 0 {
		b.clients[i].deliver = deliver
		return b.clients[i]
	}
	if o == nil {
		deliver(simkernel.Reply{At: b.now, Bytes: []byte(`INFO {"server_id":"rerun","version":"2.9.0","proto":1,"headers":true,"max_payload":1048576}` + "\r\n")})
	}
	return &client{broker: b, name: p.Name, service: p.Service, cluster: p.Cluster, deliver: deliver, strayed: true}
}

// MovedWrite is for simkernel.Copy. Core NATS stores nothing.
func (*Broker) MovedWrite(int64) (int64, bool) { return 0, false }

// CatchUp is for simkernel.Copy.
func (b *Broker) CatchUp() {
	for _, c := range b.clients {
		c.scheduleReads()
	}
	for _, c := range b.clients {
		for len(c.writes) > 0 && c.writes[0].Seq < c.opening.Life.Resumes {
			c.Follow(c.writes[0].Seq)
		}
		c.closed = !c.opening.OpenAt(b.change - 1)
	}
	b.Advance(b.change - 1)
}

// publish passes on what a client sends at a time.
func (b *Broker) publish(by *client, said content, now int64) {
	twin := nearest(b.recorded[said], now, func(p *publication) bool {
		return !p.made && p.by.name == by.name && (said != ping || p.by == by)
	})
	switch {
	case twin != nil && (twin.messages != nil || distance(twin.at, now) <= b.tolerance):
		twin.made = true
		if distance(twin.at, now) > b.tolerance && said != ping && len(b.recorded[said]) > 1 && !b.hasOneRoute(said) {
			by.guess(now, "equal messages of %s went to different subscribers, and one has moved", said.subject)
		}
		for _, m := range twin.messages {
			if m.to.closed && now >= b.change && len(b.subscribed) == 0 && !b.hasOneRoute(said) {
				by.guess(now, "a subscriber to %s has gone, and no other member of a queue group got its message", said.subject)
			}
			m.to.send(m, by, now+m.at-twin.at)
		}
	case said == ping:
		by.send(&message{bytes: said.encode("")}, by, now+usualLatency)
	default:
		twin = b.publishNew(by, said, now)
	}
	if said != ping {
		b.publishToNewSubscriptions(by, said, cmp.Or(twin, new(publication)), now)
	}
}

// publishNew sends a message where a recorded one of its subject went, and as slowly as one of the same publisher, and returns that one, or nil.
func (b *Broker) publishNew(by *client, said content, now int64) *publication {
	heard := func(fits func(*client) bool) *publication {
		return nearest(b.routes[said.route()], now, func(p *publication) bool { return p.messages != nil && fits(p.by) })
	}
	like := cmp.Or(heard(func(c *client) bool { return c.name == by.name }), heard(func(c *client) bool { return c.cluster == by.cluster }), heard(func(*client) bool { return true }))
	if like == nil {
		by.guess(now, "the recording does not show who subscribes to %s", said.subject)
		return nil
	}
	if like.by.cluster != by.cluster {
		by.guess(now, "a new message of %s was taken to arrive as soon as one from another cluster had", said.subject)
	}
	if !b.hasOneRoute(said) {
		by.guess(now, "messages of %s went to different subscribers, and a new one went where a recorded one had", said.subject)
	}
	if slices.ContainsFunc(like.messages, func(m *message) bool { return b.mayShare(m.to, like) }) {
		by.guess(now, "a subscriber to %s may be in a queue group, and a new message went where a recorded one had", said.subject)
	}
	for _, m := range like.messages {
		m.to.send(&message{bytes: said.encode(m.to.sid)}, by, now+m.at-like.at)
	}
	return like
}

// mayShare reports whether a subscription that got a message may be in a queue group with a connection that did not: one of
// the same service, or one that got a subject which differs only in its ids.
func (b *Broker) mayShare(s subscription, p *publication) bool {
	if s.closed || s.plain[s.sid] || strings.HasPrefix(p.subject, "_INBOX.") {
		return false
	}
	return slices.ContainsFunc(b.clients, func(c *client) bool {
		gotIt := slices.ContainsFunc(p.messages, func(m *message) bool { return m.to.name == c.name })
		return !gotIt && !c.closed && (c.service == s.service || c.families[familyOf(p.subject)])
	})
}

var idToken = regexp.MustCompile(`[^.]*\d[^.]*`)

func familyOf(subject string) string { return idToken.ReplaceAllString(subject, "*") }

// hasOneRoute reports whether every recorded message of a subject went to the same subscriptions, but for the last, which may not have arrived.
func (b *Broker) hasOneRoute(said content) bool {
	const longestLatency = 1_000_000
	all := b.routes[said.route()]
	return !slices.ContainsFunc(all, func(p *publication) bool {
		same := slices.EqualFunc(p.messages, all[0].messages, func(a, b *message) bool { return a.to == b.to })
		return !same && (p.messages != nil || p.at < b.until-longestLatency)
	})
}

// publishToNewSubscriptions gives a message to each that matches. Of a queue group it picks the namesake of a process that got a like one.
func (b *Broker) publishToNewSubscriptions(by *client, said content, like *publication, now int64) {
	var chosen []newSubscription
	b.published[said.route()]++
	isExtra := b.published[said.route()] > len(b.routes[said.route()]) && len(b.routes[said.route()]) > 0
	for _, s := range b.subscribed {
		if s.closed || !matches(s.pattern, said.subject) {
			continue
		}
		rival := slices.IndexFunc(chosen, func(other newSubscription) bool { return s.queue != "" && other.queue == s.queue })
		if rival < 0 {
			chosen = append(chosen, s)
			continue
		}
		if isExtra {
			by.guess(now, "a message of %s that the recording lacks may go to any member of the queue group %s", said.subject, s.queue)
		}
		if slices.ContainsFunc(like.messages, func(m *message) bool { return m.to.name == s.name }) {
			chosen[rival] = s
		}
	}
	for _, s := range chosen {
		if s.queue != "" && slices.ContainsFunc(like.messages, func(m *message) bool { return !m.to.closed }) {
			by.guess(now, "a subscriber to %s from before the change was taken not to be in the queue group %s", said.subject, s.queue)
		}
		s.send(&message{bytes: said.encode(s.sid)}, by, now+usualLatency)
	}
}

// matches reports whether a subject fits a pattern, in which * is one token and > is all the rest.
func matches(pattern, subject string) bool {
	wanted, tokens := strings.Split(pattern, "."), strings.Split(subject, ".")
	if n := len(wanted); wanted[n-1] == ">" && len(tokens) >= n {
		wanted, tokens = wanted[:n-1], tokens[:n-1]
	}
	return slices.EqualFunc(wanted, tokens, func(w, t string) bool { return w == "*" || w == t })
}

func (c *client) guess(now int64, format string, args ...any) {
	c.deliver(simkernel.Reply{At: now, Guess: fmt.Sprintf(format, args...), Remedy: "apply the change live, with the real NATS"})
}
