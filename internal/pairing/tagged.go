package pairing

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// The stamps as recorded respect every tag. But once a write has risen, it may be after its tagged reads. So the first pass
// notes those causes too, and they are applied only if some stamp rises.

// recordedCauses are the edges into one process that its own log gives.
type recordedCauses struct {
	early []edge      // of its tagged reads from before every cause is logged, which unloggedCauses needs one by one
	reads packedReads // of the rest
	// orphans have no sent. There is one for each delivery of an RPC that was read before the log's start.
	orphans []edge
	// unlogged have no from. There is one for the checkpoint at which the log begins, and for each read of a write from
	// before its writer's log. Any event with an earlier stamp may have led to these, so they must rise with each.
	unlogged []edge

	next  uint64          // the event after the last that was taken
	heard map[uint64]bool // the connections that it has read a tag on
}

// takeCauses is told of each event.
func (p *process) takeCauses(r *abi.Record, begun *beginnings) {
	c := &p.causes
	resumed := r.Seq != c.next
	c.next = r.Seq + 1
	if r.BeginsSegment() && r.Seq == p.begins.seq {
		p.addUnlogged(r, begun.Complete)
	}
	switch {
	case r.Kind == abi.Read && r.Flags&abi.Tagged != 0:
		p.addTagged(r, r.Peer, r.Sent, begun)
		c.heard[r.Conn] = true
		if first, logged := begun.first[r.Peer]; !logged {
			p.addUnlogged(r, begun.Time-MaxSkew)
		} else if r.Sent < first.seq {
			p.addUnlogged(r, first.time)
		}
	case r.Flags&abi.Spliced != 0: // no cut may hold it without the events that regenerate its bytes
		splice, _ := format.SpliceOf(r)
		for _, in := range splice.Inserts {
			p.addTagged(r, uint64(in.Sender), in.Seq, begun)
		}
	case r.Kind == abi.Checkpoint && resumed:
		clear(c.heard)
		for d, _, _, rest, ok := abi.NextDescriptor(r.Data); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
			if d.Type == abi.Stream && d.Heard != 0 {
				p.addTagged(r, d.Peer, d.Heard, begun)
				c.heard[d.Conn] = true
			}
		}
	case r.Kind == abi.Deliver && r.Flags&abi.Headed == 0 && !c.heard[r.Conn] && begun.nodes[r.Peer] != nil:
		c.orphans = append(c.orphans, edge{stamp: stampOf(r), from: begun.nodes[r.Peer], kind: bounded})
		p.monos[r.Seq] = p.timeline.place(r)
	}
}

func (p *process) addTagged(r *abi.Record, peer, sent uint64, begun *beginnings) {
	switch e := (edge{stamp: stampOf(r), from: begun.nodes[peer], sent: sent, kind: tagged}); {
	case e.from == nil:
	case e.time < begun.logged:
		p.causes.early = append(p.causes.early, e)
	default:
		p.causes.reads.add(e)
	}
}

// addUnlogged notes that an event may follow any that is stamped before both it and some time.
func (p *process) addUnlogged(r *abi.Record, before int64) {
	if before = min(before, r.Time); before > 0 {
		p.causes.unlogged = append(p.causes.unlogged, edge{stamp: stampOf(r), sent: uint64(before - 1), kind: possible})
		p.monos[r.Seq] = p.timeline.place(r)
	}
}
