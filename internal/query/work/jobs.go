package work

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A value that a goroutine takes from a channel may be its next job, or only a result, a token or a pooled connection. The
// notes do not hold values, so this file tells them apart by who made the channel, where the goroutine takes from it, and how
// the first pass saw it used. A wrong choice here moves a span that is marked as uncertain, and never one that is proved.

// A job is where a goroutine took its present work from.
type job struct {
	channel channelID
	site    abi.Site
}

// maxResults is how many values one call gives: its result, and the end of its stream.
const maxResults = 2

// take follows a goroutine's receive.
func (f *follower) take(g *goroutine, c *channel, v value, site abi.Site) {
	isToken := site&abi.Valueless != 0
	if c.maker == g.id && c.madeFor == g.Request {
		f.waited(g, v.sender, Wait{After: c.madeAfter})
	}
	switch atLoop := f.isAtLoop(g, c, site); {
	case g.handler: // one that serves a stream may act on other requests' values, and stays its own request's all the same
		if !isToken && f.takes[taker{g.id, c.id}] > maxResults && !f.loans[f.now] && v.Request != g.Request {
			g.handed = v.Request
		}
	case v.timer != nil:
		f.tick(g, v.timer, site, atLoop)
	case isToken && atLoop && g.home.isLikely():
		g.claim = g.home
	case isToken && (atLoop || c.maker != g.id && (!g.isLikely() || g.lasting && f.workers[g.id] == nil)):
		g.wokenBy(v.claim)
	case isToken:
	case atLoop || f.isJob(g, c, v, site):
		c.worker = g.id
		f.begin(g, v.claim, &job{channel: c.id, site: site}, atLoop)
	case c.maker == g.id && g.mayBeHanded(v) && !f.isLent(g, c, v, site):
		g.claim, g.lasting, g.acted = doubtful(v.requests(), Handed), false, false
	case g.job == nil && g.acted && v.Request != g.Request && c.maker != g.id && !f.isLent(g, c, v, site):
		// It may be a job all the same, for a worker that began with its parent's.
		if v.Request != 0 || f.isOver(g.Request, f.now) {
			g.Doubt = Outlives
		}
	}
	if v.timer != nil {
		f.credit(v.timer, g, Sleeper{site.PC(), g.id})
	}
}

// isAtLoop reports whether a goroutine has come back for its next job.
func (f *follower) isAtLoop(g *goroutine, c *channel, site abi.Site) bool {
	if g.job == nil {
		return false
	}
	return g.job.channel == c.id || g.job.site.PC() == site.PC() || f.sites[takerAt{taker{g.id, g.job.channel}, site.PC()}]
}

// isJob reports whether a value that a goroutine takes at a new place is work to do.
func (f *follower) isJob(g *goroutine, c *channel, v value, site abi.Site) bool {
	takes := f.takes[taker{g.id, c.id}]
	switch {
	case f.isLent(g, c, v, site):
		return false
	case !g.isLikely():
		return c.maker != g.id || takes > maxResults || f.isFresh(v)
	case g.lasting:
		return c.maker != g.id || takes > maxResults && v.isLikely()
	case c.maker == g.id, !v.isLikely() && g.job != nil:
		return false
	case g.job != nil: // what it needs for its job is taken further in, or before it has acted
		return g.acted && site.Depth() <= g.job.site.Depth()
	case v.Request == g.Request:
		return c.madeFor != g.Request
	}
	return c.putFor[g.Request] || v.isLikely() && (!v.fromWorker || takes > 1 && !g.home.isLikely())
}

// isFresh reports whether a value comes from a request that has made no call, and so has no result or connection to give.
// A goroutine that the request started may have dialled one.
func (f *follower) isFresh(v value) bool {
	return v.Request != 0 && v.Doubt == Likely && !f.hasCalled[v.Request] && (v.fromHandler || v.fromWorker)
}

// mayBeHanded reports whether a value is better evidence of whom a goroutine works for than any that it has.
func (g *goroutine) mayBeHanded(v value) bool {
	return !g.isLikely() && g.Doubt != Woken && len(v.requests()) > 0 && !slices.Equal(v.requests(), g.requests())
}

// isLent reports whether a value is something to work with. A pool that is tried without waiting may be given few of those back.
func (f *follower) isLent(g *goroutine, c *channel, v value, site abi.Site) bool {
	use := f.usage.channels[c.id]
	if use.isResource() || f.loans[f.now] {
		return true
	}
	leftOver := v.afterCall() && f.isOver(v.Request, f.now) && f.takes[taker{g.id, c.id}] == 1
	return site&abi.Impatient != 0 && (2*use.loans >= use.takes || leftOver)
}

// begin gives a goroutine a job. One that would not have waited for it, and has done nothing about the last, is collecting a batch.
func (f *follower) begin(g *goroutine, c claim, j *job, atLoop bool) {
	if f.sites[takerAt{taker{g.id, j.channel}, g.tickSite.PC()}] { // it waits for jobs and ticks together
		g.tickSite = 0
	}
	if f.isRelay(g) {
		g.backlog.add(c)
	}
	if atLoop && !g.acted && j.site&abi.Impatient != 0 && g.isLikely() {
		c = claim{batch: newBatch(g.claim, c)}
	}
	c.route = ByChannel
	g.claim, g.job, g.acted, g.lasting = c, j, false, false
}

// tick follows a receive from a timer.
func (f *follower) tick(g *goroutine, t *firing, site abi.Site, atLoop bool) {
	if t.isTicker && !atLoop && (g.job == nil || g.acted) {
		g.tickSite = site
	}
	switch {
	case !atLoop && g.polls(), t.isTicker && g.Doubt == Handed && g.acted:
		g.claim = claim{}
	case atLoop && g.home.isLikely():
		g.claim = g.home
	case atLoop && !g.acted && g.isLikely():
		g.claim, g.acted = claim{batch: newBatch(g.claim, claim{}), route: ByChannel}, true
	case atLoop:
		g.claim = claim{}
	case g.lasting, t.isTicker && g.job == nil && f.isOver(g.Request, f.now):
		g.Doubt = Outlives
	}
}

// polls reports whether a goroutine took its job within the loop of a ticker.
func (g *goroutine) polls() bool {
	return g.job != nil && g.tickSite != 0 && g.tickSite.PC() != g.job.site.PC() && g.tickSite.Depth() <= g.job.site.Depth()
}

// maxMembers bounds a batch. The oldest are forgotten.
const maxMembers = 1024

// newBatch returns a batch of the jobs that a goroutine held, and the one that it has just taken, if any.
func newBatch(held, taken claim) *batch {
	b := &batch{last: taken.Request, answered: map[Request]position{}}
	for _, c := range []claim{held, taken} {
		if c.batch != nil {
			b.members = append(b.members, c.batch.members...)
		} else if c.Request != 0 && !slices.Contains(b.members, c.Cause) {
			b.members = append(b.members, c.Cause)
		}
	}
	b.members = b.members[max(0, len(b.members)-maxMembers):]
	return b
}

// isRelay reports whether a goroutine only passes jobs on, and keeps some meanwhile in a queue of its own.
func (f *follower) isRelay(g *goroutine) bool {
	r := f.workers[g.id]
	return r != nil && r.takesAhead && r.drains && !r.calls
}

// A backlog is the jobs that a relay has held since it last held none. Their order out of it is not known.
type backlog struct {
	held  claim
	count int
}

func (b *backlog) add(c claim) {
	if b.count++; b.count == 1 {
		b.held = c
		return
	}
	mixed := newBatch(b.held, c)
	for i := range mixed.members {
		mixed.members[i].Doubt = Batched
	}
	b.held = claim{batch: mixed}
}

func (b *backlog) next() claim {
	if b.count == 0 {
		return claim{}
	}
	b.count--
	return b.held
}
