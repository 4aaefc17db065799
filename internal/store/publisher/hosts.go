package publisher

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// leaveAfter is how long a host stays on the roster after its agent's farewell. The agent may only be
// restarting, and a service may start meanwhile.
const leaveAfter = 15 * time.Second

// noteIncarnation is called for each summary that reaches a quorum.
func (p *publisher) noteIncarnation(s *format.Summary) {
	key := roster.Key(s.Host, s.Incarnation)
	p.noteClone(s)
	if p.heard[key] = time.Now(); s.Time < p.promised[key] {
		return
	}
	if p.promised[key] = s.Time; s.Farewell {
		p.farewells[key] = s.Time
	} else if s.Time > p.farewells[key] {
		delete(p.farewells, key)
	}
}

// noteChains puts in the manifest how far each incarnation has come. Any may come to have a twin while it is silent.
func (p *publisher) noteChains() {
	for _, in := range p.manifest.Roster.Incarnations {
		key := roster.Key(in.Host, in.ID)
		if p.promised[key] != 0 {
			p.manifest.Chains[key] = max(p.manifest.Chains[key], p.promised[key])
		}
	}
}

// unended returns the incarnations of a host that have not been replaced or removed.
func (p *publisher) unended(host string) []roster.Incarnation {
	return slices.DeleteFunc(slices.Clone(p.manifest.Roster.IncarnationsOf(host)), func(in roster.Incarnation) bool { return in.Until != 0 })
}

// leaving reports whether the last thing that a host said was a farewell, and it has not left on that
// one already.
func (p *publisher) leaving(host string) bool {
	own := p.unended(host)
	if len(own) != 1 || p.manifest.Roster.IsDeclared(host) {
		return false
	}
	farewell := p.farewells[roster.Key(host, own[0].ID)]
	used := func(r roster.Removal) bool { return r.Host == host && r.Left && r.After >= farewell }
	return farewell >= max(1, p.manifest.Stored[host]) && !slices.ContainsFunc(p.manifest.Roster.Removals, used) &&
		!p.manifest.Roster.JoinedAfter(host, farewell)
}

// silentFor reports whether this recorder has heard nothing from a host or an incarnation for some time.
func (p *publisher) silentFor(d time.Duration, key string, promise, now int64) bool {
	return !p.starved && now-promise > d.Microseconds() && min(time.Since(p.heard[key]), time.Since(p.steady)) > min(d, p.settings.FenceAfter)
}

// removeHosts removes the hosts that said farewell. Silence removes none.
func (p *publisher) removeHosts(ctx context.Context, now int64) error {
	before := p.manifest.Roster
	decided := p.markClones(before)
	for i, m := range before.Members {
		latest := i+1 == len(before.Members) || before.Members[i+1].Host != m.Host
		if !latest || p.manifest.Removal(m).After != 0 {
			continue
		}
		switch last := p.manifest.Heard(m); {
		case p.leaving(m.Host) && p.silentFor(leaveAfter, m.Host, last, now):
			p.log.Info("a host has left", "host", m.Host)
			decided = decided.Remove(m.Host, last, true)
		case m.Until == 0:
			decided = p.endTwin(decided, m.Host, now)
		}
	}
	if decided.Height() == before.Height() {
		return nil
	}
	_, err := p.cluster.Amend(ctx, decided)
	return err
}

// endTwin ends one of the incarnations that run under a host's name if it said farewell, or fences it if it fell silent.
func (p *publisher) endTwin(r roster.Roster, host string, now int64) roster.Roster {
	twins, declared := p.unended(host), r.IsDeclared(host)
	if len(twins) < 2 {
		return r
	}
	for _, in := range twins {
		key := roster.Key(host, in.ID)
		switch last := max(in.Since, p.manifest.Chains[key]); {
		case !declared && p.farewells[key] >= max(last, in.Back, in.Resumed) && p.silentFor(leaveAfter, key, last, now):
			in.Until = last
		case in.Fenced == 0 && p.overdue(last, now, p.heard[key]):
			in.Fenced = last
		default:
			continue
		}
		return r.Merge(roster.Roster{Incarnations: []roster.Incarnation{in}})
	}
	return r
}
