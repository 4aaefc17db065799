package simkernel

import "reprise.dev/reprise/internal/shim/abi"

// The model counts a goroutine's preemption checks, and does not time them. What lies between two checks differs fiftyfold between
// programs, so that count gives a time only for work that the recording shows.
// Invariant: a process that computes for longer at a stretch than it is recorded to do, by more than the model's error, has guessed.

// noteComputing takes an event that the model has answered.
func (p *process) noteComputing(q *Question, r *abi.Record) {
	switch {
	case q.Op == abi.OpWait:
		p.computed = 0
	case q.Op != abi.OpPreempt || q.Flags&abi.Collecting != 0 || q.Checks < p.Tempo.SliceChecks():
	case p.Replaces != nil && !p.hasServed: // a start is not recorded, and its length only stages the experiment
	default:
		p.computed += q.Checks
		if excess := p.computed - min(p.computed, p.Tempo.MostChecks()); p.Tempo.Computing(excess) > modelError {
			d := p.doubt(r.Seq, "its speed", "it computed for longer at a stretch than it is recorded to, and how long that takes is not known")
			d.Remedy = "apply the change live, or pull a window in which the process does that work"
		}
	}
	p.hasServed = p.hasServed || r.Kind == abi.Deliver || r.Kind == abi.Read && r.Peer != 0
}
