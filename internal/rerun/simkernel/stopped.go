package simkernel

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// A server stays silent when the recording has no answer to a request. Its client will time out, but the real server would have answered,
// so that error must never reach the service: it might log it, retry or crash. A client closes its connection as it gives up. There the
// process is stopped, for the rest of the rerun.

// stopIfGivingUp is told that the process has closed the connection.
func (t *talk) stopIfGivingUp() {
	const leastTimeout = 20_000 // µs; a client that closes sooner wanted no answer
	p, n := t.socket.owner, len(t.requests)
	if n == 0 || p.dead || p.stoppedAt != 0 || t.socket.kind != abi.Stream {
		return
	}
	if r := t.requests[n-1]; r.isIgnored && p.last.Time-r.Sent >= leastTimeout && t.with.answers() {
		p.stoppedAt = p.last.Time
		d := p.doubt(p.seq, t.with.address, "the process was stopped, where it would have timed out on an answer that the recording lacks")
		d.unanswered, d.Remedy = true, t.with.remedy()
		d.dateBy(p.stoppedAt)
	}
}

// answers reports whether the recording has the server answer anything.
func (o *outsider) answers() bool {
	return slices.ContainsFunc(o.Recorded, func(c *stores.Call) bool { return len(c.Reads) > 0 })
}

// doubtCallers lists the processes whose messages a stopped one has left unread.
func (p *process) doubtCallers() {
	if p.stoppedAt == 0 {
		return
	}
	p.world.outcome.Stopped = append(p.world.outcome.Stopped, p.Process.Name)
	var callers []*process
	add := func(s *socket) {
		if s.peer != nil {
			callers = append(callers, s.peer.owner)
		}
	}
	for _, s := range p.sockets {
		if len(s.inbox) > 0 {
			add(s)
		}
		for _, c := range s.backlog {
			add(c.socket)
		}
	}
	for _, x := range p.proxies {
		callers = append(callers, x.members...)
	}
	for _, caller := range callers {
		if caller != p {
			caller.doubt(caller.seqAt(p.stoppedAt), p.Process.Name, fmt.Sprint("it may have waited for ", p.Process.Name, ", which was stopped")).dateBy(p.stoppedAt)
		}
	}
}
