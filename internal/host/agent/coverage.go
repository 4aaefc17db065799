package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/fault/coverage"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// review lists the host's flows afresh, and finds what each order has spared of its processes' input.
// A finding lasts as long as its order is on the board.
func (p *planner) review(ctx context.Context) {
	p.flows = p.streams.list(p.Cluster, always)
	survey := sync.OnceValue(func() *coverage.Survey { return coverage.Read(p.board.Read(board.Senders)) })
	parties := sync.OnceValue(p.parties)
	if p.Config.Faults {
		p.noteSenders(parties())
	}
	findings := map[uint64]fault.Finding{}
	orders := fault.Gather(p.board.Read(board.Faults)).Orders
	p.postSenders(ctx, orders)
	for _, o := range orders {
		rule, found := o.LiveRule(), p.findings[o.ID]
		if flows := p.streams.list(p.Cluster, collect.Sighting{From: rule.Start, To: rule.Until}); len(flows) > 0 {
			found = found.Or(survey().Judge(o.Fault, flows))
		}
		if i := slices.IndexFunc(parties(), func(p party) bool { return p.spared == o.ID }); i >= 0 {
			found = found.Or(coverage.Unheld(string(parties()[i].Name.Text())))
		}
		if i := slices.IndexFunc(parties(), func(p party) bool { return p.uncounted == o.ID }); i >= 0 {
			found = found.Or(coverage.Uncounted(string(parties()[i].Name.Text())))
		}
		if i := slices.IndexFunc(parties(), func(p party) bool { return p.ungreeted == o.ID }); i >= 0 {
			found = found.Or(coverage.Ungreeted(string(parties()[i].Name.Text())))
		}
		missedName := func(p party) bool {
			return rule.Start <= p.unnamed && p.unnamed < rule.Until && faultmatch.NamesSender(&rule) && faultmatch.Concerns(&rule, &p.Party)
		}
		if i := slices.IndexFunc(parties(), missedName); i >= 0 {
			found = found.Or(coverage.Unnamed(string(parties()[i].Name.Text())))
		}
		if slices.ContainsFunc(p.dir.Plan(), func(r abi.Rule) bool { return r.ID == o.ID && r.Failed }) {
			found = found.Or(fault.Finding{Failed: "the agent of " + p.Host + " found that before it restarted"})
		}
		if found != (fault.Finding{}) {
			findings[o.ID] = found
		}
	}
	p.findings = findings
}

// postSenders tells the other agents of the flows that they need in order to judge some orders.
func (p *planner) postSenders(ctx context.Context, orders []fault.Order) {
	flows := coverage.OfSenders(p.flows, orders)
	encoded, _ := json.Marshal(fault.Receipt{Flows: flows, MoreFlows: p.streams.overflowed()}) // it holds nothing that can fail
	if len(flows) == 0 || bytes.Equal(encoded, p.sendersPosted) && time.Since(p.sendersAt) < untaggedTTL/3 {
		return
	}
	p.sendersPosted, p.sendersAt = encoded, time.Now()
	now := p.clock.Now()
	notice := &api.Notice{Key: board.Senders + p.Host, Value: encoded, Posted: now, Expires: now + untaggedTTL.Microseconds()}
	go func() { _ = p.cluster.Post(ctx, notice) }() // it is repeated
}

// markFailures has the processes record which rules have failed. One that has expired meanwhile is added for that alone.
func (p *planner) markFailures(rules []abi.Rule, orders []fault.Order, now int64) []abi.Rule {
	for _, o := range orders {
		if p.findings[o.ID].Failed != "" && o.Expires() <= now && len(rules) < abi.MaxRules {
			rules = append(rules, o.LiveRule())
		}
	}
	for i := range rules {
		rules[i].Failed = rules[i].Failed || p.findings[rules[i].ID].Failed != ""
	}
	return rules
}

// noteSenders lists the host's processes. One that has exited stays for a while, since its messages may still be queued.
func (p *planner) noteSenders(living []party) {
	const stays = time.Minute
	for _, party := range living {
		sender := fault.Sender{Process: party.id, Name: string(party.Name.Text()), Service: string(party.Service.Text()), Cluster: p.Cluster}
		p.lastSeen[sender] = time.Now()
	}
	maps.DeleteFunc(p.lastSeen, func(_ fault.Sender, seen time.Time) bool { return time.Since(seen) > stays })
}

// obeyed returns the host's notice for board.ObeyedFaults. A host that runs very many processes names only some.
func (p *planner) obeyed() fault.Bulletin {
	const mostSenders = 400
	senders := slices.SortedFunc(maps.Keys(p.lastSeen), func(a, b fault.Sender) int { return cmp.Compare(a.Process, b.Process) })
	return fault.Bulletin{Orders: p.inForce, Cleared: p.cleared, Senders: senders[:min(len(senders), mostSenders)]}
}
