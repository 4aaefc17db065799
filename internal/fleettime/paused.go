package fleettime

import (
	"maps"
	"slices"
)

// A hypervisor's pause stops a machine's wall clock as well as its monotonic one. Recorders that were all paused then
// find their hosts far ahead, just as if the hosts' clocks had raced. The side that is behind can step forward and lose
// nothing. A host that steps back must discard its spool.
//
// Invariant: a host whose clock has run far ahead is told the recorders' time only once it is outvoted, by at least as many
// hosts that have agreed with that time SINCE. Silence outvotes nobody, so no delay can cost a spool. Until then the host
// is not answered, and goes on spooling. If most hosts have run ahead, the recorders follow them. A clock that jumped did
// not run, and has no vote. See journal/deleting.md.

// These are in µs.
const (
	// farLead is a little less than the step back at which a host discards anything.
	farLead = 8_000_000
	// echoLasts is how long after a recorder told the time a host's agreement with it counts. Hosts call every second.
	echoLasts = 3_000_000
	// echoesRenewed is how long it takes for all agreement to be later than some instant.
	echoesRenewed = echoLasts + 1_000_000
	// pollLasts is the least time for which a recorder listens before it decides. It lets it read its peers after that.
	pollLasts = echoesRenewed + 2_000_000
	// voterStays is how long a silent host keeps a poll undecided, where its vote could matter.
	voterStays = 60_000_000
	// longestTick is the most of a gap between two turns of a clock's loop that counts as running.
	longestTick = 1_000_000
)

// A Claim is what a host says as it reads a recorder's clock. Its fields are instants of the fleet's time, or 0.
type Claim struct {
	Now    int64 // by the host's own clock
	Steady int64 // Now, less the time that its clock has skipped since a recorder last agreed with it
	Told   int64 // this recorder's last answer
}

// A Tally counts the hosts that one recorder has heard lately.
type Tally struct {
	Agree  int   // their clocks agreed with an answer of the last echoLasts
	Ahead  int   // their clocks have run far ahead
	Silent int   // they agreed before that, and may be either
	Lead   int64 // the median of those that are ahead, in µs
}

// A poll is a recorder's account of its hosts. Its times are monotonic.
type poll struct {
	voters map[string]voter
	opened int64 // since when some recorder's hosts have been ahead, or 0
	// passed is the tally that last moved the recorder. Its peers are shown that until they have had time to follow.
	passed      Tally
	passedUntil int64
}

type voter struct {
	Claim
	heard      int64
	aheadSince int64 // when it was first heard with a far lead, or 0
}

func (v voter) lead(offset int64) int64 { return v.Now - v.heard - offset }

// ranAhead reports whether most of a far lead was gained by running. It was not if the recorder itself has gone back.
func (v voter) ranAhead(offset int64) bool {
	lead := v.lead(offset)
	return lead >= farLead && 2*(v.Now-v.Steady) <= lead && v.Told <= v.heard+offset+MaxAhead.Microseconds()
}

// tally counts the recorder's own hosts, given its offset.
func (p *poll) tally(now, offset int64) (t Tally) {
	maps.DeleteFunc(p.voters, func(_ string, v voter) bool { return now-v.heard > voterStays })
	var ahead []voter
	for _, v := range p.voters {
		switch {
		case v.ranAhead(offset):
			ahead = append(ahead, v)
		case v.Told == 0 || distance(v.lead(offset), 0) > MaxAhead.Microseconds():
		case distance(v.Told, now+offset) <= echoLasts:
			t.Agree++
		default:
			t.Silent++
		}
	}
	leads := commonLeads(ahead, offset)
	if t.Ahead = len(leads); t.Ahead > 0 {
		t.Lead = median(leads)
	}
	for _, v := range ahead {
		// One that has only just been heard with another lead may have called during the pause.
		if !slices.Contains(leads, v.lead(offset)) && v.heard-v.aheadSince < echoLasts {
			t.Silent++
		}
	}
	return t
}

// commonLeads returns the largest set of some hosts' leads that agree, or the least of several such. A pause puts all hosts
// that ran through it ahead by the same time, so the clocks of the others are wrong, and they have no vote.
func commonLeads(ahead []voter, offset int64) (common []int64) {
	var leads []int64
	for _, v := range ahead {
		leads = append(leads, v.lead(offset))
	}
	slices.Sort(leads)
	for i, least := range leads {
		if end, _ := slices.BinarySearch(leads, least+farLead); end-i > len(common) {
			common = leads[i:end]
		}
	}
	return common
}

// report returns the tally for the recorder's peers.
func (p *poll) report(now, offset int64) Tally {
	if now < p.passedUntil {
		return p.passed
	}
	return p.tally(now, offset)
}

// total adds to the recorder's own tally those of its peers that share its time, or have just left it for their hosts'. A host
// counts as agreeing only if it has done so since an instant. Each host is counted once for every recorder that hears it.
func (p *poll) total(now, offset, since int64, peers []history) Tally {
	total := p.tally(now, offset)
	leads := slices.Repeat([]int64{total.Lead}, total.Ahead)
	inStep := func(s sample) bool { return s.Fleet != 0 && distance(s.Fleet, offset) <= MaxAhead.Microseconds() }
	for _, h := range peers {
		if len(h) == 0 {
			continue
		}
		last := h[len(h)-1]
		t, lead := last.Hosts, last.Fleet+last.Hosts.Lead-offset
		if leading := t.Ahead > 0 && lead >= farLead; leading {
			leads = append(leads, slices.Repeat([]int64{lead}, t.Ahead)...)
		} else if !inStep(last) {
			continue
		}
		// The peer may have been paused for longer than this recorder, so only its own clock can show that its echoes are new.
		renewed := func(s sample) bool { return s.At-s.Trip >= since && inStep(s) && last.Told-s.Told >= echoesRenewed }
		if !slices.ContainsFunc(h, renewed) {
			t.Agree, t.Silent = 0, t.Silent+t.Agree
		}
		total.Agree, total.Silent = total.Agree+t.Agree, total.Silent+t.Silent
	}
	if total.Ahead = len(leads); total.Ahead > 0 {
		total.Lead = median(leads)
	}
	return total
}

// hear takes a host's claim, and reports whether the host may be answered.
func (p *poll) hear(now, offset int64, host string, c Claim, peers func() []history) (answer bool) {
	if p.voters == nil {
		p.voters = map[string]voter{}
	}
	v := voter{Claim: c, heard: now}
	if v.lead(offset) >= farLead {
		v.aheadSince = now
		if last := p.voters[host]; last.aheadSince != 0 && distance(last.lead(offset), v.lead(offset)) < farLead {
			v.aheadSince = last.aheadSince
		}
	}
	p.voters[host] = v
	if v.aheadSince == 0 {
		return true
	}
	if now-v.aheadSince < pollLasts {
		return false
	}
	t := p.total(now, offset, v.aheadSince, peers())
	return t.Ahead+t.Silent <= t.Agree
}

// decide returns the offset to which most hosts have run ahead, or 0. Call it only while most recorders are heard.
func (p *poll) decide(now, offset int64, peers []history) (step int64) {
	t := p.total(now, offset, 0, peers)
	switch {
	case t.Ahead == 0:
		p.opened = 0
	case p.opened == 0:
		p.opened = now
	case now-p.opened >= pollLasts && t.Ahead > t.Agree+t.Silent:
		p.opened, p.passed, p.passedUntil = 0, p.tally(now, offset), now+peersResume
		p.passed.Lead = 0
		return offset + t.Lead
	}
	return 0
}

// followHosts has a recorder step to its hosts' time, if it was paused. It must be called under c.steering.
func (c *Clock) followHosts(now int64, v view) {
	if c.Offset() == 0 || !v.hearsMajority() {
		c.poll.opened = 0
		return
	}
	if step := c.poll.decide(now, c.Offset(), c.peerHistories()); step != 0 {
		c.set(step)
		c.resumption.holdUntil = now + peersResume
		c.leading.Store(true)
	}
}

func (c *Clock) peerHistories() []history {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := make([]history, len(c.histories))
	for i, h := range c.histories {
		all[i] = slices.Clone(h)
	}
	return all
}

// Claim returns what a host tells one of the Sources.
func (c *Clock) Claim(source int) Claim {
	now := c.Now()
	if now == 0 {
		return Claim{}
	}
	return Claim{Now: now, Steady: now - (c.skipped() - c.skippedWhenAgreed.Load()), Told: c.told[source].Load()}
}

// RelayedClaim is Claim for a recorder that has no say in the fleet's time. It speaks only for hosts that it has followed.
func (c *Clock) RelayedClaim(source int) Claim {
	if !c.leading.Load() {
		return Claim{}
	}
	return c.Claim(source)
}

// skipped rises by the time that passes on the monotonic clock while Run takes no turn.
func (c *Clock) skipped() int64 { return c.Monotonic() - c.ran.Load() }

// noteAnswer is told of each time that a source tells.
func (c *Clock) noteAnswer(source int, told int64) {
	c.told[source].Store(told)
	skipped := c.skipped() // first, so that a jump between the two readings is not forgiven
	if now := c.Now(); told != 0 && (now == 0 || distance(now, told) <= MaxAhead.Microseconds()) {
		c.skippedWhenAgreed.Store(skipped)
		c.leading.Store(false)
	}
}
