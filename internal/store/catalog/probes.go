package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
)

// While a host reaches no recorder, or two clusters are cut off from each other, no exchange relates their clocks.
// The cuts of that time are closed by the exchanges that follow it, perhaps hours later. Any later exchange proves
// that a cut is closed, so the seal only probes for one. No cut closes while an awaited host is mute, so a few such
// hosts are followed by name, and the whole fleet is read only from where they speak again.
//
// Invariant: a probe only adds evidence, so one that is left out cannot seal anything. Time is passed over only if an
// awaited host's own summaries account for all of it, and have no exchange.

const (
	// probeLength is how much time's summaries one probe reads at most. The first are shorter, as most silences are.
	probeLength = 30 * time.Second
	// denseProbes is for how long after the judged time the probes leave nothing out. Each then goes twice as far.
	denseProbes = 2 * time.Minute
	// longestFollowed is how far a mute host is followed. Over a longer silence, samples of the whole fleet cost less.
	longestFollowed = 10 * time.Minute
)

// probes are those that were made for the time up to one instant. They serve each verdict on it.
type probes struct {
	after    int64 // the evidence has all the summaries through this
	resumed  int64 // the probes of the whole fleet go on as if the judged time ended here
	fleet    seal.Stretches
	followed map[hostid.ID]*trail
	found    []*format.Summary // with only their clocks
	given    int               // how many of those the latest verdict has
}

// A trail is how far one host has been followed.
type trail struct {
	listed         int64
	through        int64 // its promises are unbroken up to this
	broken         bool  // the next could not be had
	resumed, spoke int64 // the Times of the first and the last of those with an exchange, or 0
}

// probesAfter returns the view's probes of the summaries after an instant.
func (v *view) probesAfter(after int64) *probes {
	if v.probes == nil || v.probes.after != after {
		v.probes = &probes{after: after, resumed: after, fleet: seal.Stretches{{From: 0, To: after}}, followed: map[hostid.ID]*trail{}}
	}
	return v.probes
}

// closeCuts probes for a new verdict on the time from through to.
func (c *Catalog) closeCuts(ctx context.Context, v *view, verdict *seal.Verdict, from, to int64) error {
	p := v.probesAfter(to + slack.Microseconds())
	p.given = 0
	return c.probe(ctx, v, verdict, p, func() []hostid.ID { return verdict.Unclosed(from, to) })
}

// probe gives a verdict samples of later summaries, for as long as it awaits a host that has stored any.
func (c *Catalog) probe(ctx context.Context, v *view, verdict *seal.Verdict, p *probes, awaited func() []hostid.ID) error {
	for {
		hosts := slices.Compact(slices.SortedFunc(slices.Values(awaited()), hostid.Compare))
		if len(hosts) == 0 {
			return nil
		}
		if p.given == len(p.found) {
			if err := c.follow(ctx, v, verdict, p, p.toFollow(v, hosts)); err != nil {
				return err
			}
		}
		for p.given == len(p.found) {
			sample, wanted := p.next(v, hosts)
			if !wanted {
				return nil
			}
			p.fleet = p.fleet.With(sample)
			if err := c.listAside(ctx, v, nil, sample, func(later []*format.Summary) { p.found = appendClocks(p.found, verdict.Vouched(later)) }); err != nil {
				return err
			}
		}
		verdict.CloseWith(p.found[p.given:])
		p.given = len(p.found)
	}
}

func appendClocks(clocks, summaries []*format.Summary) []*format.Summary {
	for _, s := range summaries {
		clocks = append(clocks, s.OnlyClocks())
	}
	return clocks
}

// toFollow returns the awaited hosts if they are few, and otherwise those whose summaries end in time that was passed over.
func (p *probes) toFollow(v *view, hosts []hostid.ID) []hostid.ID {
	few := v.hostCount() / fewOfAll
	if len(hosts) > few {
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host hostid.ID) bool { return v.stored(host) > p.resumed })
	}
	if len(hosts) > few {
		return nil
	}
	return hosts
}

// reached returns the time up to which the probes of the whole fleet have come.
func (p *probes) reached() int64 { return max(p.resumed, p.fleet[len(p.fleet)-1].To) }

// next returns the time to sample for some awaited hosts, or false if they have stored nothing more that could help.
func (p *probes) next(v *view, hosts []hostid.ID) (_ seal.Stretch, wanted bool) {
	// A host that is lost may have made its only exchanges just before that. So each awaited host's last summaries are
	// read, even if it was not yet awaited when a probe passed over them.
	var last int64
	for _, host := range hosts {
		stored, trail := v.stored(host), p.trail(host)
		exhausted := trail.through >= stored && (trail.spoke == 0 || stored <= p.resumed)
		if !exhausted && len(p.fleet.Within(stored, stored)) == 0 && (!wanted || stored < last) {
			last, wanted = stored, true
		}
	}
	read := p.reached()
	length := min(max(read-p.resumed, slack.Microseconds()), probeLength.Microseconds())
	if last <= read {
		return seal.Stretch{From: last + slack.Microseconds() - probeLength.Microseconds() + 1, To: last + slack.Microseconds()}, wanted
	}
	from := max(read, min(read+max(0, read-p.resumed-denseProbes.Microseconds()), last+slack.Microseconds()-length))
	return seal.Stretch{From: from + 1, To: from + length}, wanted
}

// follow reads some hosts' summaries, each until it has an exchange that the probes of the whole fleet have not reached.
// Those then resume where the last of the hosts spoke again.
func (c *Catalog) follow(ctx context.Context, v *view, verdict *seal.Verdict, p *probes, hosts []hostid.ID) error {
	reached, limit := p.reached(), p.after+longestFollowed.Microseconds()
	for length := slack.Microseconds(); ; length = min(2*length, denseProbes.Microseconds()) {
		named, from := &lookAhead{hosts: map[hostid.ID]int64{}, few: len(hosts)}, limit
		for _, host := range hosts {
			if t := p.trail(host); !t.broken && t.spoke <= reached && t.listed < min(v.stored(host), limit) {
				named.hosts[host], from = limit, min(from, t.listed)
			}
		}
		if len(named.hosts) == 0 {
			break
		}
		next := seal.Stretch{From: from + 1, To: min(max(from, reached)+length, limit)}
		if err := c.listAside(ctx, v, named, next, func(later []*format.Summary) { p.extendTrails(verdict.Vouched(later), named.hosts) }); err != nil {
			return err
		}
		for host := range named.hosts {
			p.trail(host).listed = max(p.trail(host).listed, next.To)
		}
	}
	for _, host := range hosts {
		if t := p.trail(host); t.resumed > reached+slack.Microseconds() {
			p.resumed = max(p.resumed, t.resumed)
		}
	}
	return nil
}

func (p *probes) trail(host hostid.ID) *trail {
	if p.followed[host] == nil {
		p.followed[host] = &trail{listed: p.after, through: p.after}
	}
	return p.followed[host]
}

// extendTrails takes in a listing of some hosts' summaries.
func (p *probes) extendTrails(listed []*format.Summary, hosts map[hostid.ID]int64) {
	listed = slices.DeleteFunc(listed, func(s *format.Summary) bool { return hosts[s.HostID()] == 0 || s.Time <= p.trail(s.HostID()).listed })
	slices.SortFunc(listed, inOrderOfTime)
	p.found = appendClocks(p.found, listed)
	for _, s := range listed {
		t := p.trail(s.HostID())
		if t.broken = t.broken || s.Since > t.through; t.broken {
			continue
		}
		if t.through = s.Time; len(s.Clocks.Exchanges) > 0 {
			t.resumed, t.spoke = cmp.Or(t.resumed, s.Time), s.Time
		}
	}
}

// listAside calls use with the summaries of some time: every host's, or those that a lookAhead names. It then puts back
// the last listing, for the next to repeat.
func (c *Catalog) listAside(ctx context.Context, v *view, only *lookAhead, time seal.Stretch, use func([]*format.Summary)) error {
	parsed, listed, elsewhere, ahead := c.parsed, c.listed, c.elsewhere, c.lookAhead
	defer func() { c.parsed, c.listed, c.elsewhere, c.lookAhead = parsed, listed, elsewhere, ahead }()
	c.lookAhead = only
	summaries, err := c.summaries(ctx, v, time.From, time.To)
	if err == nil {
		use(summaries)
	}
	return err
}

// stored returns how far a host's summaries are.
func (v *view) stored(host hostid.ID) int64 {
	for _, m := range v.manifests {
		if m.Cluster == host.Cluster {
			return m.Stored[host.Name]
		}
	}
	return 0
}
