package abi

// A CacheRing carries to the agent the bytes that an exact process leaves out of its log, for the host's payload cache.
// It is lossy: what does not fit is dropped, and the log is unaffected.
//
// Its blocks follow the log's ring in the same file. The byte at position p is in the block that
// Blocks[p/CacheBlock%CacheBlocks] names. The process always takes the lowest free block, so it reuses a few
// warm ones, and allocates more only during a burst. A block is free once Tail has passed its end.
//
// The stream is entries: a CacheEntry, and then its bytes. Each is complete, or is counted in LostThrough,
// BEFORE the event that it names is committed to the log.
type CacheRing struct {
	Offered     uint64 // not 0 if the process has such a ring
	Head        uint64
	Tail        uint64 // written by the agent
	LostThrough uint64 // the Seq of the latest entry that was dropped
	Blocks      [CacheBlocks]uint8
}

// The sizes of a CacheRing.
const (
	CacheBlock  = 64 << 10
	CacheBlocks = 256
	CacheSize   = CacheBlock * CacheBlocks
)

// A CacheEntry heads the payload or the body of the event numbered Seq. If IsPart is not 0, it heads
// a CachePart that was shown just before that event.
type CacheEntry struct {
	Seq    uint64
	Size   uint32
	IsPart uint32
}

// A CachePart has the fields of a Part. The part's method follows it, and then its bytes.
type CachePart struct {
	Offset, Stream, Peer, Conn uint64
	Result                     int64
	FD                         int32
	Flags                      Flags
	MethodSize                 uint64
}

// PassesThroughCache reports whether an event of an exact process has a CacheEntry. A write beneath RPCs
// has none if its reader is recorded, since that one caches the same bytes.
func (r *Record) PassesThroughCache() bool {
	switch r.Kind {
	case Read, Output:
		return r.Flags&Kept == 0
	case Write:
		return r.Flags&(Carrier|Tagged) != Carrier|Tagged
	}
	return r.Kind == Send || r.Kind == Deliver
}
