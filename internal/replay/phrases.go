package replay

import (
	"bytes"
	"errors"
	"sync/atomic"
)

// maxPhrase is the size of the longest write that is looked for among the phrases.
const maxPhrase = 64

// Phrases are short writes that keep coming back, such as a protocol's pings and acknowledgements.
//
// Each would cost its reader a wait and its writer a turn. But a log has every write's size and
// checksum, so one that has been regenerated before can be handed to its reader before its writer
// gets there. The writer must still make it, and it must then be the very same bytes.
type phrases [1 << 16]atomic.Pointer[phrase]

type phrase struct {
	bytes  []byte
	digest uint32
	common atomic.Bool // it has come twice, which ciphertext never does
}

// errMisheard is two different writes with one size and checksum.
var errMisheard = errors.New("a write was taken for another with the same checksum")

// learn notes a regenerated write.
func (p *phrases) learn(b []byte, digest uint32) {
	if len(b) > maxPhrase {
		return
	}
	slot := &p[digest%uint32(len(p))]
	switch known := slot.Load(); {
	case known != nil && bytes.Equal(known.bytes, b):
		known.common.Store(true)
	case known == nil || !known.common.Load():
		slot.Store(&phrase{bytes: bytes.Clone(b), digest: digest})
	}
}

// guess returns the bytes that a write is all but sure to have, or nil.
func (p *phrases) guess(size int64, digest uint32) []byte {
	if size > maxPhrase {
		return nil
	}
	if known := p[digest%uint32(len(p))].Load(); known != nil && known.digest == digest && int64(len(known.bytes)) == size && known.common.Load() {
		return known.bytes
	}
	return nil
}
