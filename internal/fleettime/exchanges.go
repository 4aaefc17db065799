package fleettime

import (
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
)

const (
	// exchangeEvery is how often a node reads a recorder that has another monotonic clock. An event's
	// proved interval is a few times this wide.
	exchangeEvery = 250 * time.Millisecond
	// burst is how many calls it then makes in a row. Only the fastest is logged, since the first finds both ends idle.
	burst = 3
	// longLink is a round trip, in µs, beside which that gains too little.
	longLink = 20_000
	// An agent keeps this many exchanges for its next summary, which is over ten minutes' worth.
	maxKept = 1 << 14
	// A recorder keeps this many for the next agent that calls, which is a few seconds' worth.
	maxForwarded = 128
)

// A Reading is a recorder's answer to one call.
type Reading struct {
	Fleet int64 // 0 if the recorder does not know the fleet's time
	Wall  int64
	Guess bool  // as Clock.Guessed
	Hosts Tally // only for callers that store no exchanges

	// These are zero if the recorder is from before 0.6.
	Clock     clockbounds.ID
	Kernel    uint64
	Monotonic int64
	// Exchanges are the recorder's own with other recorders. Each is handed to one agent, whose summary stores it.
	Exchanges []clockbounds.Exchange

	// Loopback says that the call was made to a loopback address.
	Loopback bool
}

// Read answers a call. If the caller stores exchanges, it is handed those that no other caller was.
func (c *Clock) Read(stores bool) Reading {
	c.steering.Lock() // a tally's lead is from the time that is told with it
	r := Reading{Fleet: c.Now(), Wall: c.Wall(), Guess: c.Guessed()}
	if !stores && r.Fleet != 0 {
		r.Hosts = c.poll.report(c.Monotonic(), c.Offset())
	}
	c.steering.Unlock()
	if c.Kernel == 0 {
		return r
	}
	r.Clock, r.Kernel, r.Monotonic = c.id(), c.Kernel, c.Monotonic()
	if stores {
		r.Exchanges = c.takeExchanges()
	}
	return r
}

func (c *Clock) id() clockbounds.ID { return clockbounds.Name(c.Name, c.Kernel) }

// Report returns the exchanges since it was last called, for a summary.
func (c *Clock) Report() clockbounds.Report {
	if c.Kernel == 0 || c.unmeasured.Load() {
		return clockbounds.Report{}
	}
	return clockbounds.Report{Kernel: c.Kernel, Exchanges: c.takeExchanges()}
}

func (c *Clock) takeExchanges() []clockbounds.Exchange {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := c.exchanges
	c.exchanges = nil
	return taken
}

// exchangeOf returns the exchange of a call that was made between two of our readings.
func (c *Clock) exchangeOf(asked, answered int64, r Reading) clockbounds.Exchange {
	// Clones of a running machine have equal kernels, but cannot reach each other over loopback.
	local := r.Loopback && r.Kernel == c.Kernel && asked <= r.Monotonic && r.Monotonic <= answered
	return clockbounds.Exchange{Asker: c.id(), Peer: r.Clock, Asked: asked, Answered: answered, Read: r.Monotonic, Local: local}
}

// keep logs exchanges, at the fleet's time as a recorder told it, since the host's own may be far out.
// When the log is full it drops the oldest, which only widens the bounds.
func (c *Clock) keep(now int64, exchanges ...clockbounds.Exchange) {
	if now == 0 {
		return
	}
	most := maxKept
	if c.Recorder {
		most = maxForwarded
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range exchanges {
		e.At = now
		c.exchanges = append(c.exchanges, e)
	}
	c.exchanges = slices.Delete(c.exchanges, 0, max(0, len(c.exchanges)-most))
}
