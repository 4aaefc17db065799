// Package preamble keeps, on a service's heap, the messages that set up each of its connections to PostgreSQL, MySQL or Redis: the
// login's parameters, settings and prepared statements, but no password. So every checkpoint holds them, and a rerun can
// set up the same session on a scratch copy, however long ago the connection was made.
package preamble

import (
	"sync/atomic"
	"unsafe"
)

// Magic, combined by XOR with its own address, is the first word of a Note that is valid. That is how one is found in a checkpoint.
const Magic = 0x6572_7072_6541_6d62

// Most bounds the bytes that a Note keeps. One that would need more is abandoned.
const Most = 1 << 20

// A Note follows one connection. A rerun reads its first three fields from memory, so they must stay as they are.
type Note struct {
	magic uint64
	fd    int64
	kept  []byte // whole messages

	busy         atomic.Bool
	loggingIn    atomic.Bool // or, in MySQL, preparing a statement
	redis, mysql bool
	preparedAt   int // where kept has the statement that MySQL is preparing
	skip         int // how much of the last message is still to be written

	statements statements
	pipeline   pipeline
}

// New returns the Note of a connection whose first write is b, or nil if it speaks none of those protocols.
func New(fd int, b []byte) *Note {
	redis := len(b) > 8 && b[0] == '*' && string(b[2:5]) == "\r\n$"
	mysql := isMySQLLogin(b)
	if !redis && !mysql && !isStartup(b) && !isCancel(b) {
		return nil
	}
	n := &Note{fd: int64(fd), redis: redis, mysql: mysql}
	n.magic = Magic ^ uint64(uintptr(unsafe.Pointer(n)))
	return n
}

// See takes the plain bytes of a write, the first included.
func (n *Note) See(b []byte) {
	// Two goroutines that write at once have no order, so nothing can be kept of them.
	if !n.busy.CompareAndSwap(false, true) {
		n.Abandon()
		return
	}
	switch {
	case atomic.LoadUint64(&n.magic) == 0:
	case n.redis:
		n.seeRedis(b)
		n.pipeline.see(int(n.fd), b)
	case n.mysql:
		n.seeMySQL(b)
	case len(n.kept) > 0:
		n.seePostgres(b)
	case isStartup(b):
		n.kept = append(n.kept, b...)
		n.loggingIn.Store(true)
	}
	if len(n.kept) > Most {
		n.Abandon()
	}
	if atomic.LoadUint64(&n.magic) == 0 && n.kept != nil {
		n.kept = nil
		n.statements.forgetAll()
	}
	n.busy.Store(false)
}

// FD is the connection's descriptor.
func (n *Note) FD() int { return int(n.fd) }

// Abandon makes the Note invalid, as it must be once its connection is closed.
func (n *Note) Abandon() { atomic.StoreUint64(&n.magic, 0) }

// hasPrefixFold reports whether b begins with a prefix in lower case, in either case.
func hasPrefixFold(b []byte, prefix string) bool {
	return len(b) >= len(prefix) && equalFold(b[:len(prefix)], unsafe.Slice(unsafe.StringData(prefix), len(prefix)))
}

func equalFold(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if a[i]|0x20 != b[i]|0x20 {
			return false
		}
	}
	return true
}

// upTo returns b up to the first of some bytes.
func upTo(b []byte, ends string) []byte {
	for i, c := range b {
		for _, end := range []byte(ends) {
			if c == end {
				return b[:i]
			}
		}
	}
	return b
}
