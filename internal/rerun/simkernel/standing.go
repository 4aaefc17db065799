package simkernel

import (
	"cmp"
	"fmt"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A rerun does not inject again the faults that were in force live. Those that fired are in the logs.
// Invariant: an event that the model makes is a guess if such a fault could have fired on it, whether or not that ever fired.

// doubtStandingFaults takes an event that the model has answered.
func (p *process) doubtStandingFaults(r *abi.Record) {
	standing := cmp.Or(p.Replaces, p.Life).Standing
	if len(standing) == 0 {
		return
	}
	e, ok := p.exposureOf(r)
	if !ok {
		return
	}
	for i := range standing {
		rule := &standing[i]
		if rule.Start <= r.Time && r.Time < rule.Until && e.isCovered(rule, PartyOf(p.Process), r) {
			d := p.doubt(r.Seq, "injected faults", fmt.Sprintf("%q was in force in the recording, and was taken not to fire", rule.Text.Text()))
			d.Remedy = "apply the change live, or rerun a window that has no such fault"
		}
	}
}

func (e *exposure) isCovered(rule *abi.Rule, self *faultmatch.Party, r *abi.Record) bool {
	switch {
	case e.from == nil:
		return faultmatch.CoversCall(rule, r.Op)
	case e.from.Name.Size == 0:
		return faultmatch.MayPick(rule, r.Time, e.form, e.method)
	}
	return faultmatch.Covers(rule, e.form, e.from, self, e.method)
}
