package links

import (
	"maps"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// hasPeerDoubts reports whether mayBeLacking can be true after the run-up.
func hasPeerDoubts(w *window.Window) bool {
	switch peers := w.Peers; {
	case peers == nil:
		return false
	case !w.PairsAll() || len(peers.Routes) > 0:
		return true
	case w.Derived != "":
		return len(peers.Recorded)+len(peers.Headed)+len(peers.Unknown) > 0
	}
	for _, peers := range slices.AppendSeq(slices.Collect(maps.Values(w.Peers.Recorded)), maps.Values(w.Peers.Headed)) {
		for peer := range peers {
			if isUnnamedCaller(w, peer, w.From) {
				return true
			}
		}
	}
	return false
}

// isUnnamedCaller reports whether a peer is a client at an address that is an enrolled host's. Pairing can miss a recorded
// process there, as when its bytes were written before its log begins, or it was masqueraded and sent little.
func isUnnamedCaller(w *window.Window, peer format.Endpoint, at int64) bool {
	return peer.Port == 0 && !peer.Prefix.Addr().IsLoopback() && w.PeerName(peer, at) == ""
}

// mayBeAnother reports whether a private address may be a recorded process's, for all that its name says.
func mayBeAnother(w *window.Window, peer format.Endpoint, at int64) bool {
	if name := w.Peers.Names.Find(peer, at); name != nil {
		return name.Route
	}
	return peer.Prefix.IsValid() && !peer.Prefix.Addr().IsLoopback()
}

// mayBeLacking reports whether an event's other end may be in a log that was not paired with its own.
// So it may in any run-up, since each log begins at a checkpoint of its own.
func (t *Table) mayBeLacking(s *window.Segment, r *abi.Record) bool {
	const dns = 53
	w := t.window
	inRunUp := r.Time < w.From && w.Peers != nil
	if !t.hasPeerDoubts && !inRunUp {
		return false
	}
	socket := t.socketOf(s, r)
	peer := socket.endpoint()
	// A client of HTTP or gRPC names itself in a header, or else its host's summary has the digest of its first request.
	carriesCalls := r.Flags&abi.Carrier != 0 || r.Op == abi.OpSend || r.Op == abi.OpDeliver
	mayBeRecorded := w.Peers.MayBeRecorded(s.Process.Host, socket.listedAs(), socket.clientPort())
	if r.Op == abi.OpSend || r.Op == abi.OpDeliver { // had its request had a header, the record would name its peer
		mayBeRecorded = w.Peers.MayBeUnnamed(s.Process.Host, socket.listedAs(), socket.clientPort())
	}
	switch {
	case t.pairsAll && !inRunUp && w.Derived == "":
		return w.Peers.Routes[socket.listedAs()] || mayBeRecorded && !carriesCalls && isUnnamedCaller(w, peer, r.Time)
	case mayBeRecorded:
		return true
	case t.pairsAll && !inRunUp || format.IsPublic(socket.remote.Addr()):
		return false
	case r.Time < w.Peers.Since && !carriesCalls && mayBeAnother(w, peer, r.Time):
		return true
	case r.Conn == 0: // the summaries cannot follow a datagram through a translator
		return (r.Kind == abi.Read || r.Kind == abi.Write) && peer.Port != dns && w.PeerName(peer, r.Time) == ""
	}
	return socket.accepted && slices.ContainsFunc(t.unseenClients(), func(during period) bool {
		return during.holds(r.Time) && !(carriesCalls && during.summarized)
	})
}

// A period is a time in which the window lacks some client. It includes both its ends.
type period struct {
	from, to   int64
	summarized bool // the client's connections are listed in its host's summaries
}

func (p period) holds(time int64) bool { return p.from <= time && time <= p.to }

// listUnseenClients returns when bytes may have come from a recorded client whose connection neither a log nor a summary identifies.
func (t *Table) listUnseenClients() (all []period) {
	w := t.window
	if len(w.Absent) > 0 || w.InPart() && len(w.Peers.Untraced) > 0 {
		all = append(all, period{math.MinInt64, math.MaxInt64, len(w.Absent) == 0})
	}
	for _, g := range w.Missing {
		summarized := g.Cause == window.NotChosen || g.Cause == window.NotFetched
		if g.Level != format.LevelMissing || summarized && !w.Peers.Untraced[g.Host] {
			continue
		}
		during := period{g.From.UnixMicro() - pairing.MaxSkew, g.To.UnixMicro() + Reach, summarized}
		if g.From.UnixMicro() <= w.From { // no gap describes the run-up
			during.from = math.MinInt64
		}
		all = append(all, during)
	}
	return slices.Compact(all)
}
