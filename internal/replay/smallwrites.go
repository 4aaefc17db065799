package replay

import (
	"bytes"
	"errors"
	"sync/atomic"
)

// maxSmallWrite is the size of the longest write that is looked for in the cache.
const maxSmallWrite = 64

// smallWrites caches short writes that keep coming back, such as a protocol's pings and acknowledgements.
//
// Each would cost its reader a wait and its writer a turn. But a log has every write's size and
// checksum, so one that has been regenerated before can be handed to its reader before its writer
// gets there. The writer must still make it, and it must then be the very same bytes.
type smallWrites [1 << 16]atomic.Pointer[smallWrite]

type smallWrite struct {
	bytes  []byte
	digest uint32
	common atomic.Bool // it has come twice, which ciphertext never does
}

// errChecksumCollision is two different writes with one size and checksum.
var errChecksumCollision = errors.New("a write was taken for another with the same checksum")

// learn notes a regenerated write.
func (p *smallWrites) learn(b []byte, digest uint32) {
	if len(b) > maxSmallWrite {
		return
	}
	slot := &p[digest%uint32(len(p))]
	switch known := slot.Load(); {
	case known != nil && bytes.Equal(known.bytes, b):
		known.common.Store(true)
	case known == nil || !known.common.Load():
		slot.Store(&smallWrite{bytes: bytes.Clone(b), digest: digest})
	}
}

// guess returns the bytes that a write is all but sure to have, or nil.
func (p *smallWrites) guess(size int64, digest uint32) []byte {
	if size > maxSmallWrite {
		return nil
	}
	if known := p[digest%uint32(len(p))].Load(); known != nil && known.digest == digest && int64(len(known.bytes)) == size && known.common.Load() {
		return known.bytes
	}
	return nil
}
