package trace

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A proxy or a queue may pass a message to any process. This file asks for the segments that may have it, and names
// those that cannot be had.

// gaps returns what the window lacks between two times, of which nothing more is known.
func (t *Tracer) gaps(from, to int64) []window.Gap {
	t.NeedsLogs = t.in.IsLazy()
	return slices.DeleteFunc(t.in.Gaps(from, to), func(g window.Gap) bool {
		return g.Level != format.LevelMissing || g.Cause == window.NotFetched && t.Whole != nil
	})
}

func gapOf(s *window.Segment, cause string) window.Gap {
	return window.NewGap(s.Process.Process, s.From, s.To, format.LevelMissing, cause)
}

// mayBeProxied reports whether a call named its sender in a header, and is not known to have gone straight to a recorded process.
func (t *Tracer) mayBeProxied(call *node, deliveries []*node) bool {
	conn := func(n *node) uint64 { return t.links.Conn(n.segment(), &n.first().Record) }
	return call.first().Kind == abi.Send && call.first().Flags&abi.Headed != 0 &&
		!slices.ContainsFunc(deliveries, func(n *node) bool { return conn(n) != 0 && conn(n) == conn(call) })
}

// unseenBackends returns the times that the window lacks, in which a proxy did or may have delivered a call.
func (t *Tracer) unseenBackends(call *node) []window.Gap {
	gaps := t.gaps(call.first().Time, call.until()+transit)
	if t.Whole == nil {
		return gaps
	}
	send, err := t.Whole.in.Event(call.life.process.Event(call.first().Seq))
	if err != nil {
		return t.in.Gaps(call.first().Time, call.until()+transit)
	}
	for _, link := range t.Whole.links.Deliveries(send.Segment, &send.Record) {
		if s := t.Whole.in.Process(link.Process).Segment(link.Seq); !t.in.Holds(s) {
			t.need(link.Process, s.From, s.To, true)
			gaps = append(gaps, gapOf(s, window.NotFetched))
		}
	}
	return gaps
}

// serverPorts returns the ports of the servers with which a segment exchanges bytes other than RPCs. A Unix socket's is 0.
func (t *Tracer) serverPorts(s *window.Segment) map[uint16]bool {
	if t.ports[s] != nil {
		return t.ports[s]
	}
	ports, dialled := map[uint16]bool{}, map[int32]bool{}
	c := t.in.Records(s)
	for c.Next() {
		switch r := &c.Record; {
		case inspect.IsRaw(r) && dialled[r.FD] && r.Conn != 0:
			ports[t.links.Remote(s, r).Port], dialled[r.FD] = true, false
		case r.BeginsSegment():
			for d, _, _, rest, ok := abi.NextDescriptor(r.Descriptors()); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
				dialled[d.FD] = d.Traits&abi.IsDialled != 0
			}
		case r.Op == kernel.SysConnect || r.Op == kernel.SysClose:
			dialled[r.FD] = r.Op == kernel.SysConnect
		}
	}
	if c.Err() != nil { // so that it is replayed, which reports the damage
		ports[0] = true
	}
	t.ports[s] = ports
	return ports
}

// clients returns the segments between two times that pass a test, and that may have used a queue.
func (t *Tracer) clients(from, to int64, counts func(*window.Segment) bool) (all []*window.Segment) {
	for _, p := range t.in.Processes {
		for _, s := range p.Segments {
			if s.To >= from && s.From <= to && counts(s) && len(t.serverPorts(s)) > 0 {
				all = append(all, s)
			}
		}
	}
	return all
}

func (t *Tracer) isUnread(s *window.Segment) bool { return t.logs[s] == nil }

// unfetchedClients is clients for the rest of a lazy window, if its logs are at hand.
func (t *Tracer) unfetchedClients(from, to int64) []*window.Segment {
	if t.NeedsLogs = t.in.IsLazy(); t.Whole == nil {
		return nil
	}
	return t.Whole.clients(from, to, func(s *window.Segment) bool { return !t.in.Holds(s) })
}

// wantClients asks for all that may have put or taken a record equal to a span's.
func (t *Tracer) wantClients(n *node) {
	from, to := n.first().Time-reach, n.first().Time+reach
	for _, s := range t.clients(from, to, t.isUnread) {
		t.wanted[s] = true
	}
	for _, s := range t.unfetchedClients(from, to) {
		samePort := t.Whole.serverPorts(s)[t.links.Remote(n.segment(), &n.first().Record).Port]
		t.need(s.Process.ID, s.From, s.To, samePort)
	}
}

// unseenClients returns the times after a producer's in which a process may have taken its record, and that are not searched.
func (t *Tracer) unseenClients(producer *node) []window.Gap {
	from := producer.first().Time
	gaps := t.gaps(from, t.in.To)
	for _, s := range t.unfetchedClients(from, t.in.To) {
		gaps = append(gaps, gapOf(s, window.NotFetched))
	}
	for _, s := range t.clients(from+reach, t.in.To, t.isUnread) {
		gaps = append(gaps, gapOf(s, "it is too much later to be searched"))
	}
	return gaps
}
