package broker

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
)

// A client is one connection to the server. It is a simkernel.Line.
//
// It is given its recorded reads, which keep its process in step, for as long as their messages are on time. After that it is given each message as that arrives.
type client struct {
	broker  *Broker
	name    string // of its process
	cluster string
	service string
	opening *baseline.Opening // nil if the rerun made it
	deliver func(simkernel.Reply)

	writes   []abi.Record // the recorded ones that have not been made
	reads    []baseline.Input
	messages []*message      // in those reads
	families map[string]bool // of their subjects; see familyOf
	plain    map[string]bool // its subscriptions that are seen to be in no queue group

	unsent  []byte            // the beginning of an operation
	arrived []*message        // and not yet given
	begun   *message          // one of which a recorded read has given only a part, or nil
	lastDue map[*client]int64 // by publisher, whose messages keep their order
	strayed bool              // the recorded reads no longer apply
	closed  bool
}

func (c *client) scheduleReads() {
	b, offset, rest := c.broker, 0, c.messages
	for _, in := range c.reads {
		for len(rest) > 0 && rest[0].start+len(rest[0].bytes) <= offset {
			rest = rest[1:]
		}
		offset += len(in.Payload)
		end, brought := offset, rest
		if later := slices.IndexFunc(rest, func(m *message) bool { return m.start >= end }); later >= 0 {
			brought = rest[:later]
		}
		if in.Seq < c.opening.Life.Resumes {
			c.noteGiven(brought, end)
		} else {
			b.at(in.Time-1, func() { c.readAsRecorded(in, brought, end) })
		}
	}
	for _, m := range c.messages {
		if m.due != 0 { // the server sent it unasked
			c.send(m, nil, m.due)
		}
	}
}

// noteGiven takes a recorded read, which brings some messages and ends at an offset of the stream.
func (c *client) noteGiven(brought []*message, end int) {
	for _, m := range brought {
		m.given, c.begun = min(end-m.start, len(m.bytes)), m
	}
}

func (c *client) readAsRecorded(in baseline.Input, brought []*message, end int) {
	late := func(m *message) bool { return m.due == 0 || m.due > in.Time+c.broker.tolerance }
	if c.strayed || slices.ContainsFunc(brought, late) {
		c.stray()
		return
	}
	c.noteGiven(brought, end)
	c.deliver(simkernel.Reply{At: in.Time, AsRecorded: true, Recorded: []baseline.Input{in}})
}

// send has a publisher's message arrive at about a time.
func (c *client) send(m *message, by *client, due int64) {
	if c.lastDue == nil {
		c.lastDue = map[*client]int64{}
	}
	m.due = max(due, c.lastDue[by])
	if m.given == len(m.bytes) {
		return
	}
	c.lastDue[by] = m.due
	c.broker.at(m.due-1, func() {
		c.arrived = append(c.arrived, m)
		if c.strayed || distance(m.due, m.at) > c.broker.tolerance {
			c.stray()
		}
	})
}

// stray gives up the recorded reads, and gives the process what has arrived.
func (c *client) stray() {
	var bytes []byte
	for _, m := range append([]*message{c.begun}, c.arrived...) {
		if m != nil {
			bytes, m.given = append(bytes, m.bytes[m.given:]...), len(m.bytes)
		}
	}
	c.strayed, c.arrived = true, nil
	if len(bytes) > 0 && !c.closed {
		c.deliver(simkernel.Reply{At: c.broker.now + 1, Bytes: bytes})
	}
}

// Follow is for simkernel.Line.
func (c *client) Follow(seq uint64) {
	for ; len(c.writes) > 0 && c.writes[0].Seq <= seq; c.writes = c.writes[1:] {
		c.Write(c.opening.Life.Said[c.writes[0].Seq], &c.writes[0])
	}
}

// Leave is for simkernel.Line.
func (c *client) Leave(_ uint64, now int64) { c.broker.at(now, c.stray) }

// Close is for simkernel.Line.
func (c *client) Close(now int64) {
	c.broker.at(now, func() { c.closed, c.strayed = true, true })
}

// Write is for simkernel.Line.
func (c *client) Write(bytes []byte, write *abi.Record) {
	b, now := c.broker, write.Time
	c.unsent = append(c.unsent, bytes...)
	operations, ok := cut(&c.unsent)
	if !ok {
		c.guess(now, "it was sent something that is not in NATS's protocol, and stayed silent")
	}
	for _, op := range operations {
		switch verb, n := op.words[0], len(op.words); {
		case verb == "PUB", verb == "HPUB":
			b.publish(c, contentOf(op, 2), now)
		case verb == "PING":
			b.publish(c, ping, now)
		case verb == "PONG", verb == "CONNECT", now < b.change:
		case verb == "SUB" && n == 3:
			b.subscribed = append(b.subscribed, newSubscription{subscription{c, op.words[2]}, op.words[1], ""})
		case verb == "SUB" && n == 4:
			b.subscribed = append(b.subscribed, newSubscription{subscription{c, op.words[3]}, op.words[1], op.words[2]})
		default:
			c.guess(now, "it was sent %s, which was taken to do nothing", verb)
		}
	}
}
