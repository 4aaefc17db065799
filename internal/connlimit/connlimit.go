// Package connlimit bounds the connections that a listener keeps open, so that no peer can use up a
// node's file descriptors. When a group of connections is full, the oldest from the address that has
// most in it is closed. Refusing the newest would let a peer that holds idle connections shut everyone
// else out, and closing the oldest of all would let one that keeps connecting do so.
package connlimit

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// descriptorShare is the part of the process's descriptors that one group may take: one in so many.
const descriptorShare = 8

// A Listener puts each new connection in the group of anonymous ones.
type Listener struct {
	net.Listener
	anonymous int

	mu     sync.Mutex
	groups map[string]*group
}

type group struct {
	list.List                      // of *Conn, oldest first
	from      map[netip.Prefix]int // how many of them each source has
}

// victim returns the oldest connection of the sources that have most.
func (g *group) victim() *Conn {
	most := 0
	for _, n := range g.from {
		most = max(most, n)
	}
	e := g.Front()
	for g.from[e.Value.(*Conn).source] < most {
		e = e.Next()
	}
	return e.Value.(*Conn)
}

// sourceOf returns a peer's address, or for IPv6 its network, all of which one machine may have.
func sourceOf(peer net.Addr) netip.Prefix {
	address, _ := netip.ParseAddrPort(peer.String()) // all that are not IP count as one
	ip := address.Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source
}

// New returns a listener that keeps at most the given number of anonymous connections.
func New(l net.Listener, anonymous int) *Listener {
	return &Listener{Listener: l, anonymous: anonymous, groups: map[string]*group{}}
}

// Accept implements net.Listener. The connection is a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: accepted, listener: l, source: sourceOf(accepted.RemoteAddr())}
	c.Assign("", l.anonymous)
	return c, nil
}

// A Conn is a connection that counts against one group.
type Conn struct {
	net.Conn
	listener *Listener
	source   netip.Prefix

	// These are guarded by the listener's lock.
	group  string
	place  *list.Element
	closed bool
}

// Assign makes the connection the newest of a group, which may have at most limit of them.
func (c *Conn) Assign(name string, limit int) {
	var descriptors syscall.Rlimit // read each time, since an operator can change it
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		limit = int(min(uint64(limit), max(1, descriptors.Cur/descriptorShare)))
	}
	for _, oldest := range c.join(name, limit) {
		_ = oldest.Conn.Close() // its reader is told
	}
}

// join returns the connections that it takes out of the group to make room.
func (c *Conn) join(name string, limit int) (evicted []*Conn) {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.closed {
		return nil
	}
	c.leave()
	if l.groups[name] == nil {
		l.groups[name] = &group{from: map[netip.Prefix]int{}}
	}
	members := l.groups[name]
	c.group, c.place = name, members.PushBack(c)
	members.from[c.source]++
	for members.Len() > limit {
		oldest := members.victim()
		oldest.leave()
		oldest.closed, evicted = true, append(evicted, oldest)
	}
	return evicted
}

func (c *Conn) leave() {
	if c.place == nil {
		return
	}
	members := c.listener.groups[c.group]
	members.Remove(c.place)
	c.place = nil
	members.from[c.source]--
	if members.from[c.source] == 0 {
		delete(members.from, c.source)
	}
	if members.Len() == 0 {
		delete(c.listener.groups, c.group)
	}
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.listener.mu.Lock()
	c.leave()
	c.closed = true
	c.listener.mu.Unlock()
	return c.Conn.Close()
}
