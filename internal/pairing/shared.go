package pairing

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Clock is what a checkpoint says of its process's monotonic clock.
type Clock struct {
	host          string
	boot, setting uint64 // its Stream and its Sent
	offset        int64  // from that clock to the stamps
}

// ClockOf returns the Clock of a checkpoint on a host. clone is as in a Log.
func ClockOf(host string, clone bool, checkpoint *abi.Record) Clock {
	boot := checkpoint.Stream
	if clone && boot != 0 {
		boot ^= uint64(abi.Checksum([]byte(host)))
	}
	return Clock{host, boot, checkpoint.Sent, checkpoint.Time - checkpoint.Mono}
}

// SharedClocks returns a number for each Clock, which is equal in those that are one clock, or 0 if that is unknown.
//
// Two hosts have one boot id if they share a kernel, and also if they are clones of one running machine. Clones
// show in wall clocks that were set apart, or in monotonic clocks that differ by more than any two stamps do.
func SharedClocks(clocks []Clock) []uint64 {
	type key struct {
		host string
		boot uint64
	}
	hosts, byBoot := map[key]*hostClock{}, map[uint64][]*hostClock{}
	for _, c := range clocks {
		h := hosts[key{c.host, c.boot}]
		if h == nil {
			h = &hostClock{offset: c.offset}
			hosts[key{c.host, c.boot}], byBoot[c.boot] = h, append(byBoot[c.boot], h)
		}
		if h.offset = min(h.offset, c.offset); c.setting != 0 && !slices.Contains(h.settings, c.setting) {
			h.settings = append(h.settings, c.setting)
		}
	}
	numbers, count := make([]uint64, len(clocks)), uint64(0)
	for i, c := range clocks {
		h := hosts[key{c.host, c.boot}]
		if h.number == 0 && c.boot != 0 {
			count++
			h.join(count, byBoot[c.boot])
		}
		numbers[i] = h.number
	}
	return numbers
}

// A hostClock is the Clocks of one host that have one boot id.
type hostClock struct {
	settings []uint64
	offset   int64 // the least, since a tag or a pause can only add to one
	number   uint64
}

// join gives a number to h, and to all of some hosts that agree with it, directly or not.
func (h *hostClock) join(number uint64, hosts []*hostClock) {
	h.number = number
	for _, other := range hosts {
		if other.number == 0 && h.agrees(other) {
			other.join(number, hosts)
		}
	}
}

func (h *hostClock) agrees(other *hostClock) bool {
	setAlike := len(h.settings) == 0 || len(other.settings) == 0 ||
		slices.ContainsFunc(h.settings, func(s uint64) bool { return slices.Contains(other.settings, s) })
	return setAlike && max(h.offset-other.offset, other.offset-h.offset) <= 2*MaxSkew
}

// An instant is an event's time by each of its process's clocks.
type instant struct{ stamp, mono, wall int64 }

func instantOf(r *abi.Record) instant { return instant{r.Time, r.Mono, r.Mono + r.Wall} }

// wasLongBefore reports whether an event of p was over UsualSkew before one of q: by the monotonic clock
// if they share it, and otherwise by both their stamps and their wall clocks.
func (p *process) wasLongBefore(a instant, q *process, b instant) bool {
	if p.sharesKernel(q) {
		return b.mono-a.mono > UsualSkew
	}
	return b.stamp-a.stamp > UsualSkew && b.wall-a.wall > UsualSkew
}
