package seal

import (
	"math"

	"reprise.dev/reprise/internal/format"
)

// checkCallers finds the runs that heard from a process of this fleet for which no enrolled host accounts. A message's
// header proves that there is one, even behind a proxy that has been named as an outside peer.
func (v *Verdict) checkCallers(s *segment) {
	for _, run := range s.runs {
		for _, id := range run.Callers {
			if o, blocked := v.evaluateCaller(id, run); blocked {
				v.block(run.From, run.To, o)
			}
		}
		for _, id := range run.Answerers {
			// A proxy's cache may hold the reply of a process that ended long ago. Until a host has been removed, that is
			// the only way in which its sender can be neither reported nor awaited.
			if o, blocked := v.evaluateCaller(id, run); blocked && run.To > v.firstRemoval {
				v.block(run.From, run.To, o)
			}
		}
	}
}

func (v *Verdict) evaluateCaller(id format.ProcessID, run run) (o obstacle, blocked bool) {
	o = obstacle{state: Partial, reach: reachNobody, cause: "a process that no enrolled host reports sent a message through a proxy or NAT", wait: Wait{Host: UnknownHost}}
	switch caller, silent := v.sender(id, math.MaxUint64, v.recall(run)), v.silent[id]; {
	case caller != nil:
		o.wait = absence(caller.HostID()).wait
		return o, caller.host.removedBy(run.To) && !caller.reports[len(caller.reports)-1].Exited
	case silent.host != nil && silent.reported >= v.recall(run):
		o.wait = absence(silent.host.ID).wait
		return o, silent.host.removedBy(run.To)
	case v.awaits(run.From, run.To+addressReach): // it may just have been born
		o = unknownSender(id, false)
		o.reach = reachNobody
	default:
		o.earlier = v.hides(v.recall(run)) && silent.host == nil
	}
	return o, true
}
