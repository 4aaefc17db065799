//go:build reprise

package tls

import (
	"sync/atomic"

	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/shim/rpc"
)

// repriseStore is a field of every Conn, under the lock of its outgoing half.
type repriseStore struct {
	written bool
	socket  rpc.Beneath // nil unless the session is with a store
	keys    *preamble.Keys
	note    atomic.Pointer[preamble.Note] // readers use it too
}

// repriseWrites keeps the preamble of a session with a store, and shows a replay its keys.
func (c *Conn) repriseWrites(b []byte) {
	s := &c.repriseStore
	if !s.written && c.isClient {
		s.written, s.socket = true, rpc.FindBeneath(c)
	}
	if s.socket == nil {
		return
	}
	note := s.socket.RepriseEncrypts(b)
	s.note.Store(note)
	if note == nil {
		s.socket = nil
	}
	if note == nil || c.vers != VersionTLS13 {
		return
	}
	if s.keys == nil {
		s.keys = &preamble.Keys{Suite: uint64(c.cipherSuite)}
	}
	// A goroutine that is waiting to read holds the other lock. The rerun then finds the sequence number by trial.
	if c.in.TryLock() {
		copy(s.keys.In.Secret[:], c.in.trafficSecret)
		s.keys.In.Sequence = c.in.seq
		c.in.Unlock()
	}
	copy(s.keys.Out.Secret[:], c.out.trafficSecret)
	s.keys.Out.Sequence = c.out.seq
	rpc.ShowKeys(note.FD(), s.keys)
}

func (c *Conn) repriseReads(b []byte) {
	if note := c.repriseStore.note.Load(); note != nil {
		note.Hear(b)
	}
}
