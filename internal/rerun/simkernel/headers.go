package simkernel

import (
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// rerunSecret keys the tags that a rerun makes. A window does not hold the fleet's secret.
const rerunSecret = 0

// makeTag answers OpTag. A message gets the tag that it had in the recording, so that its bytes are the recorded ones.
// One that is new gets a tag of the usual size, if it goes to a peer that is played from the recording, and had no other tags.
func (p *process) makeTag(q *Question, r *abi.Record) {
	if p.tagsGiven == nil {
		p.tagsGiven = map[uint64]bool{}
	}
	for _, recorded := range p.Headers.Asked[q.Stream] {
		if recorded.Seq >= p.leftAt && !p.tagsGiven[recorded.Seq] {
			p.tagsGiven[recorded.Seq], r.Result, r.Data = true, recorded.Result, recorded.Data
			return
		}
	}
	var h tag.Header
	reply := q.Flags&abi.Reply != 0
	s, ok := p.descriptors[q.FD].(*socket)
	if !ok || s.peer != nil || s.talk != nil && s.talk.script.Traits&abi.IsTagged != 0 || !h.Parse(p.Headers.Latest[reply]) {
		return
	}
	h.Number += 1<<30 + uint32(r.Seq) // far from the recorded ones
	made := make([]byte, tag.MaxHeaderSize)
	made = made[:h.Put(made, rerunSecret, reply)]
	r.Result, r.Data = int64(len(made)), pieces(made)
}

// describeHeader adds to the record of an RPC message what its tag says, as the live driver does.
func (p *process) describeHeader(q *Question, r *abi.Record) {
	var h tag.Header
	switch given := q.Input(2); {
	case !h.Parse(given):
	case q.Op == abi.OpSend:
		r.Flags, r.Sent = r.Flags|abi.Headed, uint64(h.Number)
		if r.Peer == 0 {
			r.Peer = q.Offset
		}
	case h.Process != r.Peer && p.isGenuine(given, q.Flags&abi.Reply != 0):
		r.Flags, r.Peer, r.Sent = r.Flags&^abi.Tagged|abi.Headed, h.Process, uint64(h.Number)
	}
}

// isGenuine reports whether a tag was made or verified in the recording, or made in a rerun.
func (p *process) isGenuine(given []byte, reply bool) bool {
	var h tag.Header
	madeInRerun := h.Verify(given, rerunSecret, reply)
	if p.Headers.Heard[baseline.TagID{Process: h.Process, Number: uint64(h.Number)}] {
		return true
	}
	for _, sender := range p.world.processes {
		if uint64(sender.Process.ID) == h.Process {
			return madeInRerun || sender.Headers.Made[string(given)]
		}
	}
	return false
}
