package agent

import (
	"bytes"
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// A planner copies the fleet's faults to the host's page.
type planner struct {
	*agent
	dir      *hostdir.Dir
	aimed    map[uint64]int
	senders  map[uint64]int
	flows    []fault.Flow
	findings map[uint64]fault.Finding
	// confirmAt is when other machines will know the listeners that were new as a fault that names senders began.
	confirmAt time.Time

	sendersPosted []byte // the latest notice under board.Senders
	sendersAt     time.Time

	inForce  []fault.Order // those in the plan
	cleared  int64
	lastSeen map[fault.Sender]time.Time
}

// spreadFaults keeps the host's plan up to date until ctx ends. Receipts go out by themselves,
// so that a recorder which hangs cannot hold up the clearing of a fault.
func (a *agent) spreadFaults(ctx context.Context, dir *hostdir.Dir) {
	p := &planner{agent: a, dir: dir, lastSeen: map[fault.Sender]time.Time{}}
	p.recallPlan()
	obeyed, posting := a.keepObeyed(board.ObeyedFaults)
	defer together(ctx, posting)()
	receipts := newReceiptPoster(a.Host)
	for tick := time.Tick(time.Second); ctx.Err() == nil; {
		changed := a.board.Changed()
		hosts := bytes.Count(a.board.Read(board.Present)[a.Cluster], []byte("\n"))
		if notices := receipts.next(p.turn(), hosts, a.clock.Now()); len(notices) > 0 {
			time.AfterFunc(time.Until(p.confirmAt), func() {
				_ = a.cluster.Post(ctx, notices...) // failing that, the command says that it did not reach us
			})
		}
		obeyed.set(p.obeyed())
		select {
		case <-changed:
		case <-tick:
			p.review(ctx)
		case <-ctx.Done():
		}
	}
}

// recallPlan puts on the agent's own board the orders that an earlier agent left in the plan. The recorders may have restarted since.
func (p *planner) recallPlan() {
	b := fault.Gather(map[string][]byte{"": p.dir.Orders()})
	b.Orders = b.InPlan(p.dir.Plan())
	notice := &api.Notice{Key: board.Faults + "recalled", Value: encode(b)}
	for _, o := range b.Orders {
		notice.Expires = max(notice.Expires, o.LiveRule().Until)
	}
	p.board.Post(notice)
}

// describePlan keeps in the host folder the orders of some rules.
func (p *planner) describePlan(bulletin fault.Bulletin, rules []abi.Rule) {
	p.inForce, p.cleared = bulletin.InPlan(rules), bulletin.Cleared
	if len(p.inForce) > 0 && !slices.Equal(rules, p.dir.Plan()) {
		p.failureLog.note("describing the faults", p.dir.SetOrders(encode(fault.Bulletin{Orders: p.inForce, Senders: bulletin.Senders})))
	}
}

// turn brings the plan up to date, and returns the receipt for it.
func (p *planner) turn() fault.Receipt {
	bulletin := fault.Gather(p.board.Read(board.Faults))
	now := p.dir.Now()
	rules := bulletin.Plan(p.dir.Plan(), now)
	receipt := fault.Receipt{
		Cleared: bulletin.Cleared, Aimed: map[uint64]int{}, Senders: map[uint64]int{}, NoRoom: bulletin.Unplanned(rules, now),
		Flows: p.flows, MoreFlows: p.streams.overflowed(), Findings: p.findings,
	}
	rules = p.markFailures(rules, bulletin.Orders, now)
	if !p.Config.Faults {
		rules, receipt.Disabled = nil, len(rules) > 0
	}
	// Processes are counted first, since a fault may be the end of them.
	var parties []party
	namesSender := false // a new order does
	for _, o := range bulletin.Orders {
		n, counted := p.aimed[o.ID]
		senders := p.senders[o.ID]
		if rule := o.LiveRule(); !counted {
			namesSender = namesSender || faultmatch.NamesSender(&rule)
			if parties == nil {
				parties = p.parties()
			}
			for i := range parties {
				if faultmatch.Aims(&rule, &parties[i].Party) {
					n++
				}
				if faultmatch.Sends(&rule, &parties[i].Party) {
					senders++
				}
			}
		}
		receipt.Aimed[o.ID], receipt.Senders[o.ID] = n, senders
	}
	p.aimed, p.senders = receipt.Aimed, receipt.Senders
	if namesSender && p.Config.Faults {
		p.failureLog.note("naming the senders of faults", p.dir.SetSenders(bulletin.SenderTable()))
	}
	p.describePlan(bulletin, rules)
	p.failureLog.note("injecting faults", p.dir.SetPlan(rules))
	if namesSender {
		p.awaitNewListeners()
	}
	return receipt
}

// awaitNewListeners puts off the receipts until other machines have heard of every listener here. Before that,
// their raw streams to it would have no tags.
func (p *planner) awaitNewListeners() {
	for _, party := range p.parties() {
		age := time.Duration(p.dir.Now()-party.listened) * time.Microsecond
		if left := timeToSpread(p.Config) - max(age, 0); party.listened != 0 && left > time.Until(p.confirmAt) {
			p.confirmAt = time.Now().Add(left)
		}
	}
}

// A party is a living process, as faults know it.
type party struct {
	faultmatch.Party
	id        uint64
	listened  int64  // as in abi.Ring
	spared    uint64 // likewise
	unnamed   int64  // likewise
	uncounted uint64 // likewise
	ungreeted uint64 // likewise
}

// parties lists the host's living processes. One that cannot be read is the collector's to report.
func (p *planner) parties() (parties []party) {
	ids, _, _ := p.dir.List()
	for _, id := range ids {
		if ring, err := p.dir.OpenRing(id); err == nil {
			if ring.Alive() {
				names := faultmatch.Party{Name: abi.NameOf(ring.Name), Service: abi.NameOf(ring.Service), Cluster: abi.NameOf(p.Cluster)}
				parties = append(parties, party{names, uint64(id), ring.Listened(), ring.Spared(), ring.Unnamed(), ring.Uncounted(), ring.Ungreeted()})
			}
			_ = ring.Close()
		}
	}
	return parties
}
