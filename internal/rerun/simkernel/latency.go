package simkernel

import (
	"cmp"

	"reprise.dev/reprise/internal/rerun/baseline"
)

// A route is from one process's name to another's, or from one cluster to another.
type route struct {
	from, to string
	clusters bool
}

// nearby is the latency where the recording shows none, in µs.
const nearby = 150

// longWait is how long the model must hold something up for a rerun to say so, in µs.
const longWait = 100_000

func routes(from, to *baseline.Life) [2]route {
	return [2]route{{from.Process.Name, to.Process.Name, false}, {from.Process.Cluster, to.Process.Cluster, true}}
}

func hostsOf(from, to *baseline.Life) [2]string { return [2]string{from.Process.Host, to.Process.Host} }

// latencyTo is how long bytes that s sends at a time take to be read at another socket: as long
// as those that were recorded nearest in time, or failing that, as is usual on the way.
//
// A quiet connection's nearest may be seconds away, in a stall that is long over. So unless it is
// fresh, it counts for no more than the nearest between the same two hosts.
func (s *socket) latencyTo(to *socket, sent int64) int64 {
	latency, _ := s.estimateLatency(to, sent)
	return latency
}

func (s *socket) estimateLatency(to *socket, sent int64) (_ int64, source latencySource) {
	const fresh = 50_000 // µs
	if latency := s.untaggedLatency(); latency != 0 {
		return latency, measured
	}
	n := &s.owner.world.network
	var own baseline.Trips
	if to.recorded != nil && to.peer == s {
		own = to.recorded.Trips
	}
	known, there := n.latencies, routes(s.owner.Life, to.owner.Life)
	trip, ok := own.Nearest(sent)
	if !ok {
		back := routes(to.owner.Life, s.owner.Life)
		trip.Latency = cmp.Or(baseline.Median(known[there[0]]), baseline.Median(known[there[1]]), baseline.Median(known[back[1]]))
	}
	if !ok || sent < trip.Sent-fresh || sent > trip.Sent+trip.Latency+fresh {
		source = borrowed
		if !ok && trip.Latency == 0 {
			trip.Latency, source = nearby, unmeasured
		}
		if other, ok := n.trips[hostsOf(s.owner.Life, to.owner.Life)].Nearest(sent); ok {
			trip.Latency = min(trip.Latency, other.Latency)
		}
	}
	if all := known[there[1]]; s.owner.leftLog && len(all) > 0 && trip.Latency-all[0] >= longWait {
		s.owner.list(s.owner.last.Seq, "the network", "a message was held up for 0.1 s or more, as others then were in the recording; "+
			"stalls and overload are only roughly copied, so timeouts and races may come out otherwise whatever the change")
	}
	return trip.Latency, source
}

// controlLatency is how long a packet with no bytes takes to reach s's peer: half of a handshake, a close or a reset. On a real network that is the
// latency of bytes. The stand-in's links delay only bytes, which shows in a local address, or in a recorded handshake that was quicker than one trip.
func (s *socket) controlLatency(now int64) int64 {
	client, server := s, s.peer
	if !s.dialled {
		client, server = server, client
	}
	n, clusters := &s.owner.world.network, routes(client.owner.Life, server.owner.Life)[1]
	latency, handshakes, trips := s.latencyTo(s.peer, now), n.handshakes[clusters], n.latencies[clusters]
	switch {
	case clusters.from == clusters.to:
	case len(handshakes) == 0 && isLocal(client.resolve(client.remote)):
		return min(latency, nearby)
	case len(handshakes) > 0 && handshakes[0] < baseline.Median(trips):
		return min(latency, baseline.Median(handshakes)/2)
	}
	return latency
}
