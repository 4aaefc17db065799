package hostdir

import (
	"bufio"
	"io"
	"sync/atomic"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A CacheReader reads the entries of an abi.CacheRing, from its Tail. The zero value is ready for Open.
type CacheReader struct {
	// LostThrough is as in the ring. It is beyond every event once the ring proves damaged.
	LostThrough uint64
	// Position is after the last entry that was taken.
	Position uint64

	stream  cacheStream
	in      *bufio.Reader
	next    abi.CacheEntry
	peeked  bool
	scratch []byte
}

// Open starts on a ring, and reports whether the process has a cache's ring. It sees the entries of all
// the events that an earlier State included.
func (c *CacheReader) Open(r *Ring) (offered bool) {
	s := &c.stream
	r.touch(func(h *abi.Ring) {
		s.at, s.head = atomic.LoadUint64(&h.Cache.Tail), atomic.LoadUint64(&h.Cache.Head)
		s.blocks = h.Cache.Blocks // after the head, so that those before it are set
		c.LostThrough = atomic.LoadUint64(&h.Cache.LostThrough)
		offered = h.Cache.Offered != 0 && s.head-s.at <= abi.CacheSize
	})
	if !offered {
		return false
	}
	if c.in == nil {
		c.in = bufio.NewReaderSize(s, abi.CacheBlock)
	}
	s.ring, c.Position, c.peeked = r, s.at, false
	c.in.Reset(s)
	return true
}

// Peek returns the head of the next entry, if there is one.
func (c *CacheReader) Peek() (abi.CacheEntry, bool) {
	if !c.peeked && c.Position != c.stream.head {
		_, err := io.ReadFull(c.in, kernel.BytesOf(&c.next))
		c.peeked = err == nil && c.next.Size <= abi.MaxData
		if !c.peeked {
			c.abandon()
		}
	}
	return c.next, c.peeked
}

// Take returns the bytes of the entry that Peek showed. They last until the next call.
func (c *CacheReader) Take() []byte {
	size := int(c.next.Size)
	b, err := c.in.Peek(min(size, c.in.Buffered()))
	if len(b) == size {
		_, err = c.in.Discard(size)
	} else if err == nil {
		if len(c.scratch) < size {
			c.scratch = make([]byte, 2*size)
		}
		b = c.scratch[:size]
		_, err = io.ReadFull(c.in, b)
	}
	if err != nil {
		c.abandon()
		return nil
	}
	c.peeked = false
	c.Position += uint64(len(kernel.BytesOf(&c.next)) + size)
	return b
}

func (c *CacheReader) abandon() {
	c.LostThrough, c.Position, c.peeked = ^uint64(0), c.stream.head, false
}

// A cacheStream is the bytes of a cache's ring, in order.
type cacheStream struct {
	ring     *Ring
	at, head uint64
	blocks   [abi.CacheBlocks]uint8
}

func (s *cacheStream) Read(b []byte) (int, error) {
	if s.at == s.head {
		return 0, io.EOF
	}
	block, within := uint64(s.blocks[s.at/abi.CacheBlock%abi.CacheBlocks]), s.at%abi.CacheBlock
	b = b[:min(uint64(len(b)), s.head-s.at, abi.CacheBlock-within)]
	n, err := s.ring.file.ReadAt(b, int64(abi.RingHeader+s.ring.size+block*abi.CacheBlock+within))
	s.at += uint64(n)
	return n, err
}

// CacheBacklog returns how many bytes wait in the cache's ring.
func (r *Ring) CacheBacklog() (size uint64) {
	r.touch(func(h *abi.Ring) { size = atomic.LoadUint64(&h.Cache.Head) - atomic.LoadUint64(&h.Cache.Tail) })
	return size
}

// ReleaseCache gives the space of the cache's ring before a position back to the process.
func (r *Ring) ReleaseCache(position uint64) {
	r.touch(func(h *abi.Ring) { atomic.StoreUint64(&h.Cache.Tail, position) })
}
