package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/strain"
)

// weigh is told of each poll. It has the process spread over all cores when traffic is queueing
// for its one thread, and gather itself again when that would no longer be so.
func (d *driver) weigh(x *exchange) {
	g, waiting, patience := &d.load, x.call.Args[port.Waiting], host().OutgrowAfter
	switch {
	case waiting == port.Outgrown && (!g.Spread || patience == 0):
		g.Spread = false
		return // it is to gather
	case waiting == port.Outgrown:
		waiting = 0
	case d.outgrown:
		d.outgrown, *g = false, strain.Gauge{}
	case patience == 0 || waiting == 0 || !d.begun:
		*g = strain.Gauge{}
		return
	}
	if x.call.Op == abi.OpWait && waiting == 1 {
		g.Idle()
	}
	g.Late(int64(uint32(x.call.Args[port.Late])))
	g.Alive(int64(x.call.Args[port.Late] >> port.AliveShift))
	if patience < 0 {
		g.Drill(d.clock.mono, -patience)
	} else if g.Look(d.clock.mono, int64(waiting)) {
		if g.Spread {
			g.Judge(cpuTime(kernel.ClockProcess), patience)
		} else {
			g.Judge(d.standby.goCPU(), patience)
		}
	}
	if !g.Spread || x.record.Kind != abi.Poll {
		return
	}
	if !d.outgrown {
		var cause kernel.Text
		cause.Add("the process outgrew one core, and took them all; run more processes, or set outgrow_after to 0s")
		d.lose(&cause)
		d.abandonCopier()
		d.outgrown = true
	}
	x.record.Result = d.poller.epoll
}
