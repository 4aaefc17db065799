package fleettime

// A machine's monotonic clock stands still while it is suspended. If that befalls all of a cluster's recorders,
// they agree on a time that is far behind their hosts'. Hosts that stepped back to it would discard their spools.
//
// A recorder therefore steps forward if two independent clocks show the same gap: its wall clock has just jumped
// ahead, and a host's time is as far ahead. A wrong wall clock alone moves nothing, nor does a wrong host.

const (
	// jumpCounts is how long after its wall clock has jumped a recorder accepts a host's confirmation, in µs.
	jumpCounts = 60_000_000
	// peersResume is how long it then waits for its peers to take the same step, before they can outvote it.
	peersResume = 2 * fresh
)

// A resumption watches a recorder's wall clock for signs of a suspension. Its times are monotonic, in µs.
type resumption struct {
	wall      int64 // the wall clock's offset when it was last read
	target    int64 // the fleet's offset, if the last jump of the wall clock was a suspension; or 0
	jumped    int64 // when that jump was seen
	holdUntil int64
}

// observe takes a reading of the wall clock's offset, given the node's offset to the fleet's time.
func (r *resumption) observe(now, wall, offset int64) {
	if jump := wall - r.wall; r.wall != 0 && offset != 0 && jump > MaxAhead.Microseconds() {
		r.target, r.jumped = offset+jump, now
	}
	r.wall = wall
}

// confirm reports whether a host's offset shows that the jump was a suspension. Each jump is confirmed once.
func (r *resumption) confirm(now, offset, host int64) bool {
	near := MaxAhead.Microseconds()
	if r.target == 0 || now-r.jumped > jumpCounts || host-offset <= near || distance(host, r.target) > near {
		return false
	}
	r.target, r.holdUntil = 0, now+peersResume
	return true
}

// HearHost tells a recorder's clock what a host claims. Call it before answering that host, and answer only if it returns true.
func (c *Clock) HearHost(host string, claim Claim) (answer bool) {
	c.steering.Lock()
	defer c.steering.Unlock()
	now, offset := c.observeWall(), c.Offset()
	if target := c.resumption.target; c.resumption.confirm(now, offset, claim.Now-now) {
		c.set(min(claim.Now-now, target+leap))
	}
	return offset == 0 || c.poll.hear(now, c.Offset(), host, claim, c.peerHistories)
}

// observeWall must be called under c.steering. It returns the monotonic time.
func (c *Clock) observeWall() int64 {
	wall := c.Wall() // first, so that a pause between the two readings is no jump ahead
	now := c.Monotonic()
	c.resumption.observe(now, wall-now, c.Offset())
	return now
}
