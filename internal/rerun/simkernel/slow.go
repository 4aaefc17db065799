package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A recorded call on a file may have been slow because of what it did, or because the disk was slow at that time. A rerun takes
// it to be the first, so the call is as slow whenever it is made. An alternative run takes it to be the second.

const slowDisk = "a call on a file was slow in the recording, and that was put down to the call, and not to the disk at that time"

// slowCallsLike returns the slow calls of the host that needed what q needs.
func (p *process) slowCallsLike(q *Question) (like []*baseline.SlowCall) {
	for _, c := range p.world.slowCalls[p.Process.Host] {
		_, isFile := p.descriptors[q.FD].(*handle)
		if q.Flags&abi.Collect == 0 && c.Resource == baseline.DiskResourceOf(q.Op, q.FD, isFile) {
			like = append(like, c)
		}
	}
	return like
}

// mayMeet reports whether the disk may have been as slow at a time as it was for a recorded call.
func mayMeet(c *baseline.SlowCall, now int64) bool {
	return min(c.WellAt+modelError, c.From-modelError) <= now && now < c.To
}

// slowness is how long a call blocks because of those, or 0.
func (p *process) slowness(q *Question, now int64) (lasts int64) {
	for _, c := range p.slowCallsLike(q) {
		yetToMake := c.Life == p.Life && c.From >= p.departure.Time.UnixMicro() && !slices.Contains(p.slowCallsMade, c)
		isSame := yetToMake && c.FD == q.FD && now >= c.From-modelError
		if c.Sudden || c.Op != q.Op || !isSame && !mayMeet(c, now) {
			continue
		}
		p.approximate("its disk", slowDisk)
		p.varies = true
		switch {
		case p.world.Alternative && mayMeet(c, now):
			lasts = max(lasts, c.To-now)
		case !p.world.Alternative && isSame:
			p.slowCallsMade = append(p.slowCallsMade, c)
			return c.To - c.From
		}
	}
	return lasts
}

// doubtSlowDisk lists a call that returns at once, at a time when the recording has one like it wait for the disk.
func (p *process) doubtSlowDisk(q *Question, now int64) {
	const stall = 500_000 // µs; a thread that waits for a core can hold a call up for less
	const why = "a call on a file returned at once, though at about that time the recording has one wait for the disk"
	for _, c := range p.slowCallsLike(q) {
		switch {
		case !c.Sudden || !mayMeet(c, now):
		case c.To-c.From >= stall:
			p.assume("its disk", why)
		default:
			p.approximate("its disk", why+", for under 0.5 s")
		}
	}
}
