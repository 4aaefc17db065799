package inspect_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A model makes a random execution whose every cause is known, and logs it as the shim would. Its processes have
// skewed clocks, and talk over connections and datagrams with and without tags, and through an outside client.
type model struct {
	*skewed
	*rand.Rand
	actors   []*actor
	machines int
	maxAhead int64
	facts    []*fact // in true order
	links    []*modelLink
	packets  []packet
	told     *fact // the last thing that the outside client has heard
	ports    int
	// lookalikes says that messages may be equal. With ports that are used again, the wrong ends can then be matched.
	lookalikes bool
	stops      bool // a process may be stopped between a write to the outside and its record
}

var modelSeeds = flag.Int("model", 60, "how many seeds TestRandomExecutions runs")

type actor struct {
	*member
	machine  int
	ip       string
	last     *fact
	lastTime int64
	epoch    int64
	resumed  uint64 // its last checkpoint
	dead     bool
	stopped  *fact // the write that it has made, and not yet recorded
	udp      socket
	outside  socket
}

// A fact is an event, and the truth about it.
type fact struct {
	occurrence
	actor    *actor
	when     int64
	previous *fact
	cause    *fact      // in another process
	link     *modelLink // that carried the cause, if a connection did
	datagram string     // or that datagram
}

type modelLink struct {
	ends         [2]modelEnd // the client's, then the server's
	dialled      *fact
	tagLoss      float64
	translations int // none, the server's address, or both
	port         int
	repeats      bool // every message is the same
}

type modelEnd struct {
	socket
	actor          *actor
	local, remote  string
	open           bool
	hungUp         *fact
	inbox          []packet
	sent, received uint64
	heard          uint64
}

// A packet is what is left to read of a write.
type packet struct {
	write  *fact
	text   string
	offset int
	tagged bool
	to     *actor
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{skewed: newSkewed(t), Rand: rand.New(rand.NewPCG(seed, 1))}
	m.machines, m.maxAhead = 1+m.IntN(3), oneOf[int64](m, 3000, 100_000, 2*second)
	m.lookalikes, m.stops, m.measured = m.IntN(2) == 0, m.IntN(3) == 0, seed%4 != 3
	for i := range 2 + m.IntN(4) {
		a := &actor{machine: i % m.machines, ip: fmt.Sprint("10.0.0.", i+1)}
		a.member = &member{Process: m.Born(fmt.Sprint("p", i)), fleet: m.skewed, ahead: m.Int64N(m.maxAhead), fds: 100}
		a.Uptime = -int64(a.machine) * 1000 * second
		a.Host, m.actors = a.Name, append(m.actors, a)
	}
	for _, a := range m.actors {
		m.checkpoint(a)
		a.udp, a.outside = a.socket(), a.socket()
		a.udp.conn = 0
		m.learn(a, a.udp, syscall.SYS_GETSOCKNAME, a.ip+":53")
		m.log(a, abi.Record{Kind: abi.Syscall, Op: syscall.SYS_ACCEPT4, FD: 3, Result: int64(a.outside.fd), Conn: a.outside.conn, Data: pieces(sockaddr("10.7.7.7:1"))})
	}
	return m
}

func oneOf[T any](m *model, all ...T) T { return all[m.IntN(len(all))] }

// log adds an event. r.Time is the least stamp that a tag demands.
func (m *model) log(a *actor, r abi.Record) *fact {
	m.now += 20
	r.Time, r.Mono, r.Wall = max(r.Time, a.lastTime, m.now+a.ahead), m.now+a.Uptime, -a.Uptime
	if r.Kind == abi.Checkpoint {
		r = a.CheckpointWith(a.epoch, r)
	} else {
		r = a.Add(r)
	}
	a.last, a.lastTime = &fact{occurrence: occurrence{a.member, r}, actor: a, when: m.now, previous: a.last}, r.Time
	m.facts = append(m.facts, a.last)
	return a.last
}

func (m *model) learn(a *actor, s socket, op abi.Op, address string) {
	m.log(a, abi.Record{Kind: abi.Syscall, Op: op, FD: s.fd, Data: pieces(sockaddr(address))})
}

func (m *model) checkpoint(a *actor) {
	var data []byte
	list := func(d abi.Descriptor, local, remote []byte) {
		b := make([]byte, abi.MaxDescriptor)
		data = append(data, b[:abi.PutDescriptor(b, &d, local, remote)]...)
	}
	if a.epoch++; a.epoch > 1 {
		list(abi.Descriptor{FD: a.udp.fd, Type: abi.Datagrams}, sockaddr(a.ip+":53"), nil)
		list(abi.Descriptor{FD: a.outside.fd, Type: abi.Stream, Conn: a.outside.conn}, sockaddr(a.ip+":80"), sockaddr("10.7.7.7:1"))
	}
	for _, l := range m.links {
		for i, e := range l.ends {
			d := abi.Descriptor{FD: e.fd, Type: abi.Stream, Traits: abi.IsCounted, Conn: e.conn, Sent: e.sent, Received: e.received, Heard: e.heard}
			if i == 0 {
				d.Traits |= abi.IsDialled
			}
			if e.heard != 0 {
				d.Peer = uint64(l.ends[1-i].actor.ID)
			}
			if e.actor == a && e.open {
				list(d, sockaddr(e.local), sockaddr(e.remote))
			}
		}
	}
	a.resumed = m.log(a, abi.Record{Kind: abi.Checkpoint, Stream: uint64(a.machine + 1), Offset: abi.StampsFollowReadings, Data: data}).Seq
}

// run takes some random steps.
func (m *model) run(steps int) {
	for range steps {
		m.now += oneOf[int64](m, 0, 0, 0, 0, 100, 1000, 1000, 20_000, m.Int64N(300_000))
		a := oneOf(m, m.actors...)
		if a.stopped != nil && m.IntN(3) == 0 {
			m.recordStopped(a)
		}
		if a.dead || a.stopped != nil {
			continue
		}
		m.log(a, abi.Record{Kind: abi.Poll, Op: abi.OpWait})
		switch n := m.IntN(200); {
		case n < 12:
			m.dial(a)
		case n < 150:
			m.useConnection(a)
		case n < 175:
			m.useDatagrams(a)
		case n < 190:
			m.useOutside(a)
		case n < 199:
			m.log(a, abi.Record{Kind: abi.Output, Op: 1, FD: 1, Result: 1})
		case m.IntN(3) == 0:
			m.kill(a)
		}
	}
	for _, a := range m.actors {
		if a.stopped != nil {
			m.recordStopped(a)
		}
	}
}

func (m *model) text(repeats bool) string {
	if repeats {
		return "a health check that never changes"
	}
	return fmt.Sprintf("%x, in a message that is unique", m.Uint64())[:16+m.IntN(20)]
}

func (m *model) dial(a *actor) {
	to := oneOf(m, m.actors...)
	if to == a || to.dead {
		return
	}
	m.ports++
	l := &modelLink{tagLoss: oneOf(m, 0, 0.3, 1, 1), translations: oneOf(m, 0, 0, 1, 2), port: m.ports, repeats: m.lookalikes && m.IntN(3) == 0}
	for _, old := range m.links {
		if c, s := old.ends[0], old.ends[1]; c.actor == a && c.hungUp != nil && s.hungUp != nil && m.IntN(2) == 0 &&
			!slices.ContainsFunc(m.links, func(o *modelLink) bool {
				return o.port == old.port && (o.ends[0].hungUp == nil || o.ends[1].hungUp == nil)
			}) {
			l.port = old.port
		}
	}
	c, s := &l.ends[0], &l.ends[1]
	*c = modelEnd{socket: a.socket(), actor: a, local: fmt.Sprint(a.ip, ":", 40000+l.port), remote: to.ip + ":80", open: true}
	*s = modelEnd{actor: to, local: c.remote, remote: c.local}
	if l.translations > 0 {
		c.remote = "10.96.0.1:80"
	}
	if l.translations > 1 {
		s.remote = fmt.Sprint("10.9.9.9:", 50000+l.port)
	}
	l.dialled = a.last // the connect is recorded only after it is made
	m.log(a, abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CONNECT, FD: c.fd, Conn: c.conn})
	m.learn(a, c.socket, syscall.SYS_GETPEERNAME, c.remote)
	m.learn(a, c.socket, syscall.SYS_GETSOCKNAME, c.local)
	m.links = append(m.links, l)
}

func (m *model) useConnection(a *actor) {
	own := slices.DeleteFunc(slices.Clone(m.links), func(l *modelLink) bool {
		return !slices.ContainsFunc(l.ends[:], func(e modelEnd) bool { return e.actor == a && e.hungUp == nil })
	})
	if len(own) == 0 {
		return
	}
	l := oneOf(m, own...)
	e, other := &l.ends[0], &l.ends[1]
	if other.actor == a {
		e, other = other, e
	}
	switch n := m.IntN(20); {
	case !e.open:
		e.socket, e.open = a.socket(), true
		f := m.log(a, abi.Record{Kind: abi.Syscall, Op: syscall.SYS_ACCEPT4, FD: 3, Result: int64(e.fd), Conn: e.conn, Data: pieces(sockaddr(e.remote))})
		f.cause, f.link = l.dialled, l
		m.learn(a, e.socket, syscall.SYS_GETSOCKNAME, e.local)
	case n == 0:
		m.hangUp(e)
	case len(e.inbox) > 0 && n < 15:
		m.read(l, e)
	case other.hungUp != nil && (len(e.inbox) == 0 || n == 15):
		r := abi.Record{Kind: abi.Syscall, FD: e.fd}
		if len(other.inbox)+len(e.inbox) > 0 {
			r.Result = -int64(syscall.ECONNRESET)
		}
		if f := m.log(a, r); other.socket.member != nil {
			f.cause, f.link = other.hungUp, l
		}
		m.hangUp(e)
	default:
		text := m.text(l.repeats)
		r := abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, FD: e.fd, Conn: e.conn, Result: int64(len(text)), Digest: abi.Checksum([]byte(text))}
		numbered := e == &l.ends[0] || e.heard != 0
		if l.tagLoss < 1 && numbered {
			r.Flags = abi.Tagged
		}
		if e.heard != 0 {
			r.Peer = uint64(other.actor.ID)
		}
		e.sent += uint64(len(text))
		other.inbox = append(other.inbox, packet{write: m.log(a, r), text: text, tagged: numbered && m.Float64() >= l.tagLoss})
	}
}

func (m *model) hangUp(e *modelEnd) {
	e.hungUp, e.open = m.log(e.actor, abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: e.fd}), false
}

// read takes part of a write, or all of it, or more if there is no tag.
func (m *model) read(l *modelLink, e *modelEnd) {
	first, r := e.inbox[0], abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: e.fd}
	if first.tagged {
		e.conn, e.heard = first.write.Conn, first.write.Seq
		r.Flags, r.Peer, r.Sent, r.Offset, r.Time = r.Flags|abi.Tagged, uint64(first.write.ID), first.write.Seq, uint64(first.offset), first.write.Time+1
	} else if e.heard != 0 {
		r.Flags, r.Peer = r.Flags|abi.Unlinked, uint64(first.write.ID)
	}
	var text string
	var write *fact
	for room := oneOf(m, 5, 40, 4096, 4096); room > 0 && len(e.inbox) > 0 && (write == nil || !first.tagged && !e.inbox[0].tagged); {
		p := &e.inbox[0]
		n := min(room, len(p.text)-p.offset)
		text, write, room = text+p.text[p.offset:p.offset+n], p.write, room-n
		if p.offset += n; p.offset == len(p.text) {
			e.inbox = e.inbox[1:]
		}
	}
	e.received += uint64(len(text))
	r.Conn, r.Result, r.Data = e.conn, int64(len(text)), pieces([]byte(text))
	f := m.log(e.actor, r)
	f.cause, f.link = write, l
}

// useDatagrams has no tags. A datagram may be lost, or overtaken.
func (m *model) useDatagrams(a *actor) {
	mine := func(p packet) bool { return p.to == a && m.IntN(4) > 0 }
	if i := slices.IndexFunc(m.packets, mine); i >= 0 {
		p := m.packets[i]
		m.packets = slices.Delete(m.packets, i, i+1)
		f := m.log(a, abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: a.udp.fd, Result: int64(len(p.text)), Data: pieces([]byte(p.text), sockaddr(p.write.actor.ip+":53"))})
		f.cause, f.datagram = p.write, p.text
	} else if to := oneOf(m, m.actors...); to != a {
		text := m.text(m.lookalikes && m.IntN(3) == 0)
		write := m.log(a, abi.Record{Kind: abi.Write, Op: syscall.SYS_SENDTO, FD: a.udp.fd, Result: int64(len(text)), Digest: abi.Checksum([]byte(text))})
		if m.IntN(5) > 0 {
			m.packets = append(m.packets, packet{write: write, text: text, to: to})
		}
	}
}

// useOutside has the client ask an actor, as soon as another has answered.
func (m *model) useOutside(a *actor) {
	s := a.outside
	m.log(a, abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: s.fd, Conn: s.conn, Result: 4, Data: pieces([]byte("step"))}).cause = m.told
	m.told = new(fact)
	m.facts, a.stopped = append(m.facts, m.told), m.told
	if !m.stops || m.IntN(2) == 0 {
		m.recordStopped(a)
	}
}

// recordStopped logs the answer to the outside client, which keeps its true place among the facts.
func (m *model) recordStopped(a *actor) {
	s := a.outside
	*a.stopped = *m.log(a, abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, FD: s.fd, Conn: s.conn, Result: 4, Digest: abi.Checksum([]byte("done"))})
	m.facts, a.last, a.stopped = m.facts[:len(m.facts)-1], a.stopped, nil
}

func (m *model) kill(a *actor) {
	exit := m.log(a, abi.Record{Kind: abi.Exit, Op: abi.OpExit, Result: 1})
	a.dead = true
	for _, l := range m.links {
		for i := range l.ends {
			if e := &l.ends[i]; e.actor == a {
				e.hungUp, e.open = cmp.Or(e.hungUp, exit), false
			}
		}
	}
}

// resume takes a checkpoint of each process, and begins the window after them.
func (m *model) resume() {
	resumed := map[format.ProcessID]uint64{}
	for _, a := range m.actors {
		if m.run(m.IntN(20)); !a.dead {
			m.checkpoint(a)
			resumed[a.ID] = a.resumed
		}
	}
	m.run(m.IntN(20))
	m.from = m.now + m.maxAhead + 1
	m.holds = func(id format.ProcessID, checkpoint uint64) bool { return checkpoint == resumed[id] }
}

// loseHost makes a process's host absent from now on. The process runs on.
func (m *model) loseHost() {
	m.actors[0].Vanish()
	m.absent = []string{m.actors[0].Host}
}
