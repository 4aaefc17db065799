package simkernel

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/window"
)

// A fault that names a sender cannot fire on input that has no tag. A rerun would then spare that input in silence, so this
// file lists each such fault as a guess.

// DoubtUnnamed lists the faults that may spare some recorded input, which the rerun takes for the outside's
// since nothing that it carries names the sender.
func (w *World) DoubtUnnamed(rules []abi.Rule, logs *window.Window) {
	table := links.New(logs)
	for _, p := range w.processes {
		for _, rule := range rules {
			if r, found := p.firstSpared(rule, logs, table); found {
				d := p.doubt(r.Seq, "", fmt.Sprintf("fault %d may have spared input that has no tag to name its sender", rule.ID))
				d.Time, d.Remedy = window.Time(r.Time), "leave the sender out of the fault"
			}
		}
	}
}

// firstSpared returns the first recorded input that a rule might match, if its sender were known.
func (p *process) firstSpared(rule abi.Rule, logs *window.Window, table *links.Table) (abi.Record, bool) {
	self := PartyOf(p.Process)
	senders := slices.DeleteFunc(slices.Clone(logs.Processes), func(q *window.Process) bool { return !faultmatch.Spares(&rule, PartyOf(q), self) })
	if len(senders) == 0 {
		return abi.Record{}, false
	}
	judge := &faultmatch.Judge{Self: *self}
	rule.Odds, rule.Nth = abi.Certain, 0
	judge.Load([]abi.Rule{rule})
	for _, s := range p.Segments {
		c := logs.Records(s) // the study has reported any damage
		for r := &c.Record; c.Next(); {
			if r.Kind != abi.Read && r.Kind != abi.Deliver || p.AsLinked(r).Peer != 0 {
				continue
			}
			id, recorded := table.Peer(s, r)
			mayHaveSent := func(q *window.Process) bool {
				method := r.Data
				if r.Kind == abi.Read {
					method = nil
				}
				return (id == 0 || id == q.ID) && judge.Arrival(r.Time, faultmatch.FormOf(r, r.Conn == 0), PartyOf(q), method) != nil
			}
			if recorded && r.Flags&abi.Carrier == 0 && slices.ContainsFunc(senders, mayHaveSent) {
				return *r, true
			}
		}
	}
	return abi.Record{}, false
}
