package pairing

import (
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// A headedMessage names an RPC message that had a tag in its header, among its sender's. The items of a gRPC stream share a tag.
type headedMessage struct {
	number, place uint32
	// An HTTP message is its head, and gRPC's come after theirs. So the one is not the other, though they have one tag.
	http bool
}

func headedMessageOf(r *abi.Record) headedMessage {
	return headedMessage{number: uint32(r.Sent), place: uint32(r.Stream), http: r.Stream>>63 != 0}
}

// headed are the ends that one process has of such messages.
type headed struct {
	sends      map[headedMessage]stamp
	deliveries []headedDelivery
}

type headedDelivery struct {
	stamp
	headedMessage
	sender uint64
}

func (h *headed) take(r *abi.Record) {
	switch {
	case r.Flags&abi.Headed == 0:
	case r.Kind == abi.Deliver:
		h.deliveries = append(h.deliveries, headedDelivery{stampOf(r), headedMessageOf(r), r.Peer})
	case r.Kind == abi.Send:
		if h.sends == nil {
			h.sends = map[headedMessage]stamp{}
		}
		h.sends[headedMessageOf(r)] = stampOf(r)
	}
}

// linkHeaders links each delivery whose tag names a send in the logs. A proxy may deliver one send many times.
func linkHeaders(all []*process) {
	byID := make(map[uint64]*process, len(all))
	for _, p := range all {
		byID[p.Process] = p
	}
	parallel.For(len(all), func(i int) {
		p := all[i]
		for _, d := range p.headed.deliveries {
			sender := byID[d.sender]
			if sender == nil {
				continue
			}
			// Tags' numbers wrap, so one that a cache has kept for days can name a later send.
			if send, found := sender.headed.sends[d.headedMessage]; found && send.time-d.time <= MaxSkew {
				p.edges = append(p.edges, edge{stamp: d.stamp, from: &sender.node, sent: send.seq, sentAt: send.time, kind: linked, match: new(match)})
			}
		}
	})
	for _, p := range all {
		p.headed = headed{}
	}
}

// HeaderLinks returns for each log only the links of messages that had a tag in their header. It raises no stamp,
// so it leaves out a link whose delivery is not stamped after its send.
func HeaderLinks(logs []Log) [][]Link {
	all := make([]*process, len(logs))
	parallel.For(len(logs), func(i int) {
		all[i] = &process{Log: logs[i], node: node{process: logs[i].Process}}
		for r := range logs[i].Records {
			all[i].headed.take(r)
		}
	})
	linkHeaders(all)
	found := make([][]Link, len(all))
	for i, p := range all {
		for _, e := range p.edges {
			if e.sentAt < e.time {
				found[i] = append(found[i], Link{e.seq, e.from.process, e.sent})
			}
		}
	}
	return found
}
