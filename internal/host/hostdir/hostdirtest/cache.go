package hostdirtest

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// Cache writes the bytes of the next event to the cache's ring. It takes the blocks in falling order, and never wraps.
func (p *Process) Cache(b string) { p.cache(0, []byte(b)) }

// CachePart writes a part of the body of the message with some number.
func (p *Process) CachePart(message uint64, b string) {
	p.cache(1, slices.Concat(kernel.BytesOf(&abi.CachePart{Offset: message}), []byte(b)))
}

// DropFromCache notes that something which goes with the next event did not fit.
func (p *Process) DropFromCache() { p.Header.Cache.LostThrough = p.next }

func (p *Process) cache(isPart uint32, b []byte) {
	ring := &p.Header.Cache
	ring.Offered = 1
	b = slices.Concat(kernel.BytesOf(&abi.CacheEntry{Seq: p.next, Size: uint32(len(b)), IsPart: isPart}), b)
	for len(b) > 0 {
		block, within := abi.CacheBlocks-1-ring.Head/abi.CacheBlock, ring.Head%abi.CacheBlock
		ring.Blocks[ring.Head/abi.CacheBlock] = uint8(block)
		n, err := p.file.WriteAt(b[:min(uint64(len(b)), abi.CacheBlock-within)], int64(abi.RingHeader+p.Header.Size+block*abi.CacheBlock+within))
		p.must(err)
		ring.Head += uint64(n)
		b = b[n:]
	}
}
