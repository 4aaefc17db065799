package tag

// A Relay holds the latest time that a process has heard and not followed, because it was too far ahead. If it is
// the process's own clock that is behind, its stamps do not carry that time to its readers. So it passes
// the time on beside its tags, and so does each reader that cannot follow it either.
//
// All times are in µs. mono is the process's monotonic clock, and maxAhead is abi.Host.MaxAhead.
type Relay struct {
	time  int64
	heard int64 // when the first process heard it, by this one's monotonic clock
}

// Held returns the time to pass on, or 0, and how long ago it was first heard. After twice maxAhead,
// every clock that could have followed it has passed it.
func (r *Relay) Held(mono, maxAhead int64) (time, age int64) {
	if age = mono - r.heard; age >= 2*maxAhead {
		return 0, 0
	}
	return r.time, age
}

// Hold is called for a time that is not followed. One that comes back is not held for any longer.
func (r *Relay) Hold(time, age, mono, maxAhead int64) {
	if held, _ := r.Held(mono, maxAhead); time > held && time != r.time {
		r.time, r.heard = time, mono-age
	}
}

// Take is called for a time that another process has passed on, and reports whether to follow it. That depends on how
// far ahead it was when it was first heard, so a clock that is far ahead never moves the others.
func (r *Relay) Take(time, age, mono, fleet, maxAhead int64) (follow bool) {
	if time+age-fleet <= maxAhead {
		return true
	}
	r.Hold(time, age, mono, maxAhead)
	return false
}
