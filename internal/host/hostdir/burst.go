package hostdir

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultRingSize = 64 << 20
	// burstSize is what a ring may hold in a burst. An operator who has chosen a smaller ring than the default has none.
	burstSize = 512 << 20
	// burstLease is how long bursts stay allowed after the agent has stopped.
	burstLease = 10 * time.Second
)

func (c *Config) burstSize() uint64 {
	if c.RingSize < defaultRingSize || !c.Allocates {
		return 0
	}
	return burstSize
}

// AllowBursts lets rings grow past their usual size for a while, if the folder and the machine have plenty of memory.
// Otherwise it stops them. An agent calls it several times a second, unless it reports that the host has no bursts.
func (d *Dir) AllowBursts() (hasBursts bool) {
	const plenty = 2 * burstSize
	if atomic.LoadUint64(&d.host.BurstSize) == 0 {
		return false
	}
	var until int64
	var fs unix.Statfs_t
	hasRoom := unix.Statfs(d.path, &fs) == nil && (fs.Blocks == 0 || int64(fs.Bavail)*fs.Bsize >= plenty)
	if hasRoom && d.memory.read(int64(fs.Bavail)*fs.Bsize) >= plenty+machineReserve {
		until = d.monotonic() + burstLease.Microseconds()
	}
	atomic.StoreInt64(&d.host.BurstUntil, until)
	return true
}

// A memoryReading is what the machine lately had available. That costs far more to read than the folder's free space.
type memoryReading struct {
	at              time.Time
	room, available int64
}

// read reads it afresh if it is old, or if the folder's free space has fallen much, or is unknown.
func (m *memoryReading) read(room int64) int64 {
	const life, muchFallen = 2 * time.Second, 16 << 20
	if room == 0 || m.room-room >= muchFallen || time.Since(m.at) >= life {
		_, m.available = machineMemory("/")
		m.at, m.room = time.Now(), room
	}
	return m.available
}
