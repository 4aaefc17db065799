package preamble

import "unsafe"

// Keys are the state of a TLS 1.3 session just before a write. A replay shows them, so that a rerun can go on with the session.
type Keys struct {
	// After is the event that the write follows. The replay fills it in.
	After   uint64
	Suite   uint64
	Out, In Direction
}

// A Direction is one half of a session.
type Direction struct {
	Sequence [8]byte // of its next record, big-endian
	Secret   [48]byte
}

// Bytes is k's own memory.
func (k *Keys) Bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(k)), unsafe.Sizeof(*k)) }
