// Package connlimit bounds the connections that a listener keeps open, so that no peer can use up a
// node's file descriptors. When a group of connections is full its oldest is closed. Refusing the
// newest would let a peer that holds idle connections shut everyone else out.
package connlimit

import (
	"container/list"
	"net"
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
	groups map[string]*list.List // of *Conn, oldest first
}

// New returns a listener that keeps at most so many anonymous connections.
func New(l net.Listener, anonymous int) *Listener {
	return &Listener{Listener: l, anonymous: anonymous, groups: map[string]*list.List{}}
}

// Accept implements net.Listener. The connection is a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: accepted, listener: l}
	c.Assign("", l.anonymous)
	return c, nil
}

// A Conn is a connection that counts against one group.
type Conn struct {
	net.Conn
	listener *Listener

	// These are guarded by the listener's lock.
	group  string
	place  *list.Element
	closed bool
}

// Assign makes the connection the newest of a group, which may have at most limit of them.
func (c *Conn) Assign(group string, limit int) {
	var descriptors syscall.Rlimit // read each time, since an operator can change it
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		limit = int(min(uint64(limit), max(1, descriptors.Cur/descriptorShare)))
	}
	for _, oldest := range c.join(group, limit) {
		_ = oldest.Conn.Close() // its reader is told
	}
}

// join returns the connections that it takes out of the group to make room.
func (c *Conn) join(group string, limit int) (evicted []*Conn) {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.closed {
		return nil
	}
	c.leave()
	if l.groups[group] == nil {
		l.groups[group] = list.New()
	}
	members := l.groups[group]
	c.group, c.place = group, members.PushBack(c)
	for members.Len() > limit {
		oldest := members.Front().Value.(*Conn)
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
