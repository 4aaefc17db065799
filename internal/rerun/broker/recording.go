// Package broker stands in for a NATS server in a rerun.
//
// Core NATS stores nothing, so the model is a wire: a message reaches the subscriptions that got it in the recording, as long after
// its publication as it did then. A new message goes where all the recorded ones of its subject went, which is a guess
// unless a queue group is ruled out. The model is used only if
// recorded processes published all that was received after the change, and received every subject that was published.
// JetStream, TLS and unrecorded publishers fail that test. See journal/rerun-queues.md.
package broker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// An operation is one line of the protocol, with its payload.
type operation struct {
	words            []string // without the lengths
	headers, payload []byte
	bytes            []byte
}

// cut takes the whole operations off the front of b. It reports false if b is not NATS's.
func cut(b *[]byte) (all []operation, ok bool) {
	for len(*b) > 0 {
		words, headers, payload, size := protocols.NextNATS(*b)
		if size <= 0 {
			return all, size == 0
		}
		all, *b = append(all, operation{words, headers, payload, (*b)[:size]}), (*b)[size:]
	}
	return all, true
}

// A content is what a publication and its messages have in common.
type content struct{ subject, replyTo, headers, payload string }

// ping is the content of a client's PING, and of the server's PONG.
var ping = content{}

// contentOf returns that of a PUB or a MSG, whose subject for replies comes after so many words.
func contentOf(o operation, words int) content {
	return content{o.words[1], strings.Join(o.words[min(words, len(o.words)):], ""), string(o.headers), string(o.payload)}
}

// route is the subject, less the last token of a reply's inbox, which names one request.
func (c content) route() string {
	if strings.HasPrefix(c.subject, "_INBOX.") && strings.Count(c.subject, ".") == 2 {
		return c.subject[:strings.LastIndex(c.subject, ".")]
	}
	return c.subject
}

func (c content) encode(sid string) []byte {
	if c == ping {
		return []byte("PONG\r\n")
	}
	head := strings.TrimSpace(c.subject + " " + sid + " " + c.replyTo)
	if c.headers == "" {
		return fmt.Appendf(nil, "MSG %s %d\r\n%s\r\n", head, len(c.payload), c.payload)
	}
	return fmt.Appendf(nil, "HMSG %s %d %d\r\n%s%s\r\n", head, len(c.headers), len(c.headers)+len(c.payload), c.headers, c.payload)
}

// A publication is a recorded PUB or PING.
type publication struct {
	content
	by       *client
	at       int64
	messages []*message
	made     bool // in the rerun
}

// A subscription is one of a connection's.
type subscription struct {
	*client
	sid string
}

// A message is something that the server sends.
type message struct {
	to    subscription
	bytes []byte
	given int   // how many of those the process has been given
	at    int64 // when the recording has its first byte read; 0 for a new one
	start int   // where the recorded stream has it
	due   int64 // when it arrives in the rerun, once that is known
}

// Find returns a model of each NATS server that one can stand in for, between two times, in order of address. The lives need their Said.
func Find(lives []*baseline.Life, change, until, tolerance int64) (found []*Broker) {
	all := map[string]*Broker{}
	for _, l := range lives {
		for _, o := range l.Openings {
			if !o.Outside() || !o.Dialled() || o.Refused || o.Cut || o.Type != abi.Stream || o.OpenedAt > until {
				continue
			}
			address := baseline.Address(o.Remote)
			b := cmp.Or(all[address], &Broker{Address: address, change: change, until: until, tolerance: tolerance})
			all[address], b.clients = b, append(b.clients, &client{broker: b, name: l.Process.Name, service: l.Process.Service, cluster: l.Process.Cluster, opening: o, families: map[string]bool{}, plain: map[string]bool{}})
		}
	}
	for _, address := range slices.Sorted(maps.Keys(all)) {
		if all[address].learn() {
			found = append(found, all[address])
		}
	}
	return found
}

// learn matches the recorded messages with their publications, and reports whether that explains the server.
func (b *Broker) learn() bool {
	b.recorded, b.routes, b.published = map[content][]*publication{}, map[string][]*publication{}, map[string]int{}
	if slices.ContainsFunc(b.clients, func(c *client) bool { return !c.learnWrites() }) ||
		slices.ContainsFunc(b.clients, func(c *client) bool { return !c.learnReads() }) {
		return false
	}
	delete(b.routes, ping.route())
	for _, all := range b.routes {
		heard := slices.ContainsFunc(all, func(p *publication) bool { return p.messages != nil })
		if !heard && slices.ContainsFunc(all, func(p *publication) bool { return p.at >= b.change }) {
			return false
		}
	}
	return len(b.routes) > 0
}

func (c *client) learnWrites() bool {
	b, o := c.broker, c.opening
	if o.Traits&abi.IsTagged != 0 || o.OpenedAt >= b.change || o.EndedAt >= b.change && o.EndedAt <= b.until {
		return false
	}
	for _, x := range o.Exchanges {
		c.writes = append(c.writes, x.Asks...)
	}
	c.writes = slices.DeleteFunc(c.writes, func(w abi.Record) bool { return w.Time > b.until })
	var stream []byte
	for _, write := range c.writes {
		stream = append(stream, o.Life.Said[write.Seq]...)
		operations, ok := cut(&stream)
		if !ok || slices.ContainsFunc(operations, func(op operation) bool { return !c.learnRequest(op, write.Time) }) {
			return false
		}
	}
	return true
}

func (c *client) learnRequest(op operation, at int64) bool {
	b, p := c.broker, &publication{by: c, at: at}
	switch op.words[0] {
	case "PUB", "HPUB":
		p.content = contentOf(op, 2)
	case "PING":
	case "PONG":
		return true
	case "CONNECT":
		return at < b.change
	case "SUB":
		c.plain[op.words[len(op.words)-1]] = len(op.words) == 3
		return at < b.change
	case "UNSUB": // with a count, it takes effect at some later message
		return at < b.change && len(op.words) == 2
	default:
		return false
	}
	b.recorded[p.content], b.routes[p.route()] = append(b.recorded[p.content], p), append(b.routes[p.route()], p)
	return true
}

func (c *client) learnReads() bool {
	var stream []byte
	var begun int64 // when the first byte of the stream was read
	offset := 0
	for _, x := range c.opening.Exchanges {
		for _, in := range x.Answers {
			if in.Result <= 0 || in.Time > c.broker.until {
				continue
			}
			if len(stream) == 0 {
				begun = in.Time
			}
			c.reads, stream = append(c.reads, in), append(stream, in.Payload...)
			operations, ok := cut(&stream)
			for _, op := range operations {
				m := &message{to: subscription{client: c}, bytes: op.bytes, at: begun, start: offset}
				c.messages, offset, begun = append(c.messages, m), offset+len(op.bytes), in.Time
				ok = ok && c.learnMessage(m, op)
			}
			if !ok {
				return false
			}
		}
	}
	return true
}

// learnMessage finds a message's publication: the nearest in time that the subscription has not had.
func (c *client) learnMessage(m *message, op operation) bool {
	const clockError = 20_000 // µs
	var said content
	switch op.words[0] {
	case "MSG", "HMSG":
		if len(op.words) < 3 {
			return false
		}
		said, m.to.sid = contentOf(op, 3), op.words[2]
		c.families[familyOf(said.subject)] = true
	case "PONG":
	case "PING", "INFO":
		m.due = m.at
		return true
	default:
		return false
	}
	source := nearest(c.broker.recorded[said], m.at, func(p *publication) bool {
		return p.at <= m.at+clockError && (said != ping || p.by == c) && !slices.ContainsFunc(p.messages, func(other *message) bool { return other.to == m.to })
	})
	if source != nil {
		source.messages = append(source.messages, m)
	} else {
		m.due = m.at
	}
	return source != nil || m.at < c.broker.change
}

// nearest returns the publication that is nearest to a time, of those that fit; or nil.
func nearest(all []*publication, to int64, fits func(*publication) bool) (best *publication) {
	for _, p := range all {
		if (best == nil || distance(p.at, to) < distance(best.at, to)) && fits(p) {
			best = p
		}
	}
	return best
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
