package trace

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/threshold"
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
func (t *Tracer) unseenBackends(call *node, deliveries []*node) []window.Gap {
	send := call.first()
	request := window.Relayed{Sender: call.life.process.ID, Tag: uint32(send.Sent), From: send.Time, To: call.until() + transit, Undelivered: len(deliveries) == 0}
	gaps := slices.DeleteFunc(t.in.Gaps(request.From, request.To), func(g window.Gap) bool { return g.Level != format.LevelMissing })
	if !t.in.IsLazy() {
		return gaps
	}
	if call.isUnanswered() { // the proxy may have gone on trying
		request.To = max(request.To, t.in.To)
	}
	// Each window corrects its stamps for itself, so the times are rounded, and mostly name the request alike.
	request.From, request.To = request.From/transit*transit, (request.To/transit+1)*transit
	receivers, known := t.receivers[request]
	if !known {
		t.relayed[request] = true
		return gaps
	}
	unfetched := slices.DeleteFunc(t.in.Gaps(t.in.From, t.in.To), func(g window.Gap) bool { return g.Cause != window.NotFetched })
	gaps = slices.DeleteFunc(gaps, func(g window.Gap) bool { return g.Cause == window.NotFetched })
	for _, r := range receivers {
		if p := t.in.Process(r.Process); p != nil && p.Segment(r.Seq) != nil {
			continue
		}
		t.need(r.Process, min(r.From+1, r.To), max(r.To-1, r.From), true)
		for _, g := range unfetched {
			if g.ID == r.Process && g.Overlaps(r.From, r.To) {
				gaps = append(gaps, g)
			}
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
func (t *Tracer) clients(from, to int64, counts func(*window.Segment) bool) []*window.Segment {
	all := t.segments(func(s *window.Segment) bool { return s.To >= from && s.From <= to && counts(s) })
	_ = t.in.WillReadAll(all) // the window remembers a failure
	return slices.DeleteFunc(all, func(s *window.Segment) bool { return len(t.serverPorts(s)) == 0 })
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
	const tooLate = "it is too much later to be searched"
	from := producer.first().Time
	gaps := t.gaps(from, t.in.To)
	to := t.in.To
	if logs := cmp.Or(t.Whole, t).in; logs.IsRemote() && int64(len(logs.Processes))*((to-from)/1_000_000) > threshold.Of.MostOnOneMachine {
		to = from + reach // the later logs are too many to fetch, so all who may be clients are named at once
		gaps = append(gaps, window.NewGap(format.Process{Name: "any process"}, to, t.in.To, format.LevelMissing, tooLate))
	}
	for _, s := range t.unfetchedClients(from, to) {
		gaps = append(gaps, gapOf(s, window.NotFetched))
	}
	for _, s := range t.clients(from+reach, to, t.isUnread) {
		gaps = append(gaps, gapOf(s, tooLate))
	}
	return gaps
}
