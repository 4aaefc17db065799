package simkernel

import (
	"cmp"

	"reprise.dev/reprise/internal/rerun/baseline"
)

// A message that the model passes through a proxy takes as long as the recorded one that it is like. But that one may have been held up
// by a pause of the proxy's or of its reader's, which belongs to a time and not to a message.
// Invariant: a message that has moved is held up only by the holds of its new time. If one may have begun by then, a control
// has it held, and a long one is a guess.

// shortestHold is by how much a trip must exceed the quickest on its way to count as held up, in µs. A shorter move changes nothing.
const shortestHold = 20_000

// A crossing is one recorded trip through a proxy, from one process's name to another's.
type crossing struct {
	route
	baseline.Trip
}

// crossings is a proxy's part in this file.
type crossings struct {
	quickest map[route]int64
	// These are by reader. A hold begins as a message is sent that no later one passes. An outage is a long one, from when it may have begun.
	holds, outages map[string][]cut
	earlierHolds   map[string][]cut // those of 0.1 s or more, likewise from when each may have begun
}

func crossingOf(from, to *baseline.Opening, sent, arrived int64) crossing {
	return crossing{route{from: nameOf(from), to: nameOf(to)}, baseline.Trip{Sent: sent, Latency: max(arrived-sent, 1)}}
}

func (h *hop) forthCrossing() crossing {
	return crossingOf(h.client.Opening, h.server.Opening, h.sentAt(), h.server.Answers[0].Time)
}

// backCrossing is that of the reply. If the recording has none, it is taken to be as quick as the request.
func (h *hop) backCrossing() crossing {
	if h.reply == nil || !asks(h.client) || h.retried {
		return h.forthCrossing()
	}
	return crossingOf(h.server.Opening, h.client.Opening, h.reply.Asks[0].Time, h.client.Answers[0].Time)
}

func (c *relayedCall) forthCrossing() crossing {
	return crossingOf(c.client.talk.script, c.server.talk.script, c.sent.time, c.passed.time)
}

func (c *relayedCall) backCrossing() crossing {
	replied := c.server.writtenOf[c.server.id]
	if len(replied) == 0 || len(c.client.readOf[c.client.id]) == 0 || c.retried {
		return c.forthCrossing()
	}
	return crossingOf(c.server.talk.script, c.client.talk.script, replied[0].time, replied[0].time+c.back)
}

func (x *proxy) findCrossings() {
	var all []crossing
	for _, h := range x.hops {
		if !h.retried {
			all = append(all, h.forthCrossing(), h.backCrossing())
		}
	}
	for _, c := range x.calls {
		if !c.retried {
			all = append(all, c.forthCrossing(), c.backCrossing())
		}
	}
	x.crossings = crossingsOf(all)
}

func crossingsOf(all []crossing) crossings {
	c := crossings{map[route]int64{}, map[string][]cut{}, map[string][]cut{}, map[string][]cut{}}
	for _, t := range all {
		c.quickest[t.route] = min(cmp.Or(c.quickest[t.route], t.Latency), t.Latency)
	}
	waits := map[string]baseline.Trips{} // beyond the quickest
	for _, t := range all {
		waits[t.to] = append(waits[t.to], baseline.Trip{Sent: t.Sent, Latency: t.Latency - c.quickest[t.route]})
	}
	for reader, trips := range waits {
		c.outages[reader] = cutsOf(trips) // which sorts them
		var lastPassed int64
		for i, held := range trips {
			if held.Latency < shortestHold {
				lastPassed = held.Sent
			} else if !isOvertaken(held, trips[i+1:], shortestHold/2) {
				c.holds[reader] = append(c.holds[reader], cut{held.Sent, held.Sent + held.Latency})
				if held.Latency >= longWait {
					c.earlierHolds[reader] = append(c.earlierHolds[reader], cut{lastPassed, held.Sent + held.Latency})
				}
			}
		}
	}
	return c
}

// A transit is how long a message takes, and how long it would if each hold had begun as early as it may have.
type transit struct {
	likely, longest int64
	isGuess         bool
}

// cross returns that of a message which is sent now to a reader, given the recorded one that it is like.
func (c *crossings) cross(like crossing, reader string, now int64) transit {
	quickest, arrived := cmp.Or(c.quickest[like.route], like.Latency), like.Sent+like.Latency
	latency := quickest
	switch {
	case reader == like.to && max(now-like.Sent, like.Sent-now) < shortestHold:
		return transit{likely: like.Latency, longest: like.Latency}
	case like.Latency-quickest < shortestHold:
		latency = like.Latency
	case reader == like.to && like.Sent <= now && now < arrived:
		latency = max(arrived-now, quickest)
		return transit{likely: latency, longest: latency}
	}
	after := func(holds []cut, latency int64) int64 {
		for _, h := range holds {
			if h.from <= now && now < h.to {
				latency = max(latency, h.to-now+quickest)
			}
		}
		return latency
	}
	latency = after(c.holds[reader], latency)
	return transit{latency, after(c.earlierHolds[reader], latency), after(c.outages[reader], latency) > latency+longWait}
}

// cross returns how long a client's request or its reply takes in this run, and lists what that assumes. It runs between waves.
func (t *talk) cross(like crossing, reader string, now int64) int64 {
	const why = "it passed a message at its usual speed, though it or its reader may have been paused then, as the recording shows a little later"
	p, takes := t.socket.owner, t.with.proxy.cross(like, reader, now)
	switch {
	case takes.isGuess:
		t.guessAtProxy(why, now)
	case takes.longest == takes.likely:
	case p.world.Alternative:
		return takes.longest
	default:
		p.approximate(t.with.address, why)
		p.varies = true
	}
	return takes.likely
}
