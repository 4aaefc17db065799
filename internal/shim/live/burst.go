package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A process reads a large file or upload faster than any agent can store it. See abi.Host.BurstSize.

// burstRoom returns how much to add to the size of the ring. A process whose agent allocates its ring gets none.
func (d *logLayer) burstRoom() uint64 {
	h := host()
	if h.BurstSize <= h.RingSize || h.BurstSize%abi.RingBlock != 0 || kernel.Limit(kernel.LimitFileSize) < abi.RingHeader+h.BurstSize+abi.CacheSize {
		return 0
	}
	if uint64(kernel.MemoryBudget(0).Limit/ownShare) < h.RingSize {
		return 0
	}
	return h.BurstSize - h.RingSize
}

// usual is how much of the ring may be filled at any time.
func (l *log) usual() uint64 { return l.size - l.burst }

// mayBurst reports whether size bytes may be written at the head, though they are beyond the usual part.
func (l *log) mayBurst(size uint64) bool {
	return l.burst != 0 && l.mono < load(&host().BurstUntil) && l.head+size <= kernel.Load(&ring().Tail)&^(abi.RingBlock-1)+l.size
}
