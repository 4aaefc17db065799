package simkernel

import "reprise.dev/reprise/internal/shim/abi"

// The model counts a goroutine's preemption checks, and does not time them. What lies between two checks differs fiftyfold between
// programs, so that count gives a time only for work that the recording shows. A change may put such work off, or bring some together.
// Invariant: a process whose long computations add up to more than its recorded ones do by then, beyond the model's error, has guessed.

// computing is a process's part in this file. It counts the preemption checks of whole slices.
type computing struct {
	computed     uint64 // since the process last waited
	computedLong uint64 // in the long computations before that
	hasServed    bool   // the model has given it a message
}

// noteComputing takes an event that the model has answered.
func (p *process) noteComputing(q *Question, r *abi.Record) {
	const early = 100_000 // µs, by which recorded work may now come sooner
	isLong := p.Tempo.IsLong
	switch {
	case q.Op == abi.OpWait:
		if isLong(p.computed) {
			p.computedLong += p.computed
		}
		p.computed = 0
	case q.Op != abi.OpPreempt || q.Flags&abi.Collecting != 0 || q.Checks < p.Tempo.SliceChecks():
	case p.Replaces != nil && !p.hasServed: // a start is not recorded, and its length only stages the experiment
	default:
		if p.computed += q.Checks; !isLong(p.computed) {
			break
		}
		all, recorded := p.computedLong+p.computed, p.Tempo.LongChecks(p.departure.Time.UnixMicro(), r.Time+early)
		if isLong(all - min(all, recorded)) {
			d := p.doubt(r.Seq, "its speed", "it computed for longer than it is recorded to, and how long that takes is not known")
			d.Remedy = "apply the change live, or pull a window in which the process does that work"
		}
	}
	p.hasServed = p.hasServed || r.Kind == abi.Deliver || r.Kind == abi.Read && r.Peer != 0
}
