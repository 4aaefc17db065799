package overload

// A Need decides whether a process offloads the goroutines that compute. A serial process replays even with data races,
// so offloading begins only when the load of computing is not light, and has delayed a request. It ends once the load is light again.
// Its times are in ns.
type Need struct {
	// The load is a leaky bucket, kept as the time at which it will be empty.
	emptyAt  int64
	offloads bool
	began    int64
}

const (
	lightShare   = 20   // a light load computes for at most one part in so many of the time,
	lightBurst   = 20e6 // and for at most this much beyond that in a burst
	longestNeed  = 10e9 // how long the heaviest load is remembered
	firstStretch = 20e6 // how long the first stretch may take to come, once there is a need
)

// Computed notes that a goroutine has computed for a time, on any thread.
func (n *Need) Computed(now, time int64) {
	n.offloads = n.Offloads(now)
	n.emptyAt = min(max(n.emptyAt, now)+lightShare*time, now+longestNeed)
}

// Delayed notes that a request has had to share the thread with computing.
func (n *Need) Delayed(now int64) {
	if !n.offloads && n.emptyAt-now > lightShare*lightBurst {
		n.offloads, n.began = true, now
	}
}

// Offloads is the verdict.
func (n *Need) Offloads(now int64) bool { return n.offloads && now < n.emptyAt }

// IsPending reports whether offloading has yet to have its chance.
func (n *Need) IsPending(now int64) bool { return !n.Offloads(now) || now-n.began < firstStretch }
