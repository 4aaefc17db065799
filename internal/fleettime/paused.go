package fleettime

import "maps"

// A hypervisor's pause stops a machine's wall clock as well as its monotonic one. Recorders that were all paused then
// find their hosts suddenly far ahead, just as if the hosts' clocks had jumped. But the hosts know which it was. One whose
// clock has jumped did not run in between. One whose recorders were paused ran all the while, and got no answer.
//
// A recorder therefore steps forward if most of the hosts that it was hearing are suddenly ahead by the same amount, and each
// kept running for that long without an answer. A host whose clock races while it is cut off is not sudden: the
// recorder saw the silence. Until it has decided, it answers none of those hosts, since they would step back and discard their spools.

// These are in µs.
const (
	// suddenLead is a little less than the step back at which a host discards anything.
	suddenLead = 8_000_000
	// suddenWithin is how lately a host must have been heard without such a lead. It allows for the rest between two calls, and one call that times out.
	suddenWithin = 5_000_000
	// suddenRate is the least lead that counts for each µs since then. No clock is taken to run so much too fast.
	suddenRate = 6
	// voteLasts gives every host time to give up one call, and to make the next.
	voteLasts = 4_000_000
	// longestTick is the most of a gap between two turns of a clock's loop that counts as running.
	longestTick = 1_000_000
)

// A Claim is what a host says as it reads a recorder's clock.
type Claim struct {
	Now        int64 // the fleet's time by its own clock, or 0
	Unanswered int64 // for how long it has kept running since that recorder last answered it, in µs
}

// A pauseVote is a recorder's account of its hosts. Its times are monotonic.
type pauseVote struct {
	inStep map[string]sighting // by host, when it was last heard without a large lead
	opened int64               // when the first was heard with one, or 0
	voters int                 // the hosts that had been heard just before that
	paused map[string]int64    // the offsets of those that kept running
}

type sighting struct{ at, lead int64 }

// hear takes a host's claim, given the recorder's offset. It returns an offset to step to, or 0, and whether the host may be answered.
func (v *pauseVote) hear(now, offset int64, host string, c Claim) (step int64, answer bool) {
	if v.opened != 0 && now-v.opened > voteLasts {
		v.opened = 0
	}
	lead := c.Now - now - offset
	if lead < suddenLead {
		if v.inStep == nil {
			v.inStep = map[string]sighting{}
		}
		if lead <= MaxAhead.Microseconds() && c.Unanswered <= suddenWithin { // a call that a cut held up can make a host that is far ahead look in step
			v.inStep[host] = sighting{now, lead}
		}
		return 0, true
	}
	last, votes := v.inStep[host]
	if v.opened == 0 && votes && now-last.at <= suddenWithin {
		maps.DeleteFunc(v.inStep, func(_ string, s sighting) bool { return now-s.at > suddenWithin })
		v.opened, v.voters, v.paused = now, len(v.inStep), map[string]int64{}
	}
	if v.opened == 0 {
		return 0, true
	}
	if gained := lead - last.lead; !votes || gained < suddenRate*(v.opened-last.at) || c.Unanswered < gained-longestTick {
		return 0, false
	}
	v.paused[host] = offset + lead
	var agreeing []int64
	for _, other := range v.paused {
		if distance(other, offset+lead) <= MaxAhead.Microseconds() {
			agreeing = append(agreeing, other)
		}
	}
	if 2*len(agreeing) <= v.voters {
		return 0, false
	}
	v.opened = 0
	return median(agreeing), true
}

// Claim returns what to tell one of the Sources.
func (c *Clock) Claim(source int) Claim {
	return Claim{Now: c.Now(), Unanswered: c.ran.Load() - c.ranAtAnswer[source].Load()}
}
