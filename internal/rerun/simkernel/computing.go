package simkernel

import "reprise.dev/reprise/internal/shim/abi"

// The model counts a goroutine's preemption checks, and does not time them. What lies between two checks differs fiftyfold between
// programs, so that count gives a time only for work that the recording shows. A change may put such work off, or bring some together.
// Invariant: a process whose long computations add up to more than its recorded ones do by then, beyond the model's error, has guessed.
//
// Assembly has no checks, so there the model counts the bytes that it is given. Those too differ twentyfold in what they cost.
// Invariant: a process that goes over them faster than its recorded pace and stalls leave time for has guessed.

// bytesPerMicro is about what hashing or encrypting gets through.
const bytesPerMicro = 1000

// computing is a process's part in this file. It counts the preemption checks of whole slices.
type computing struct {
	computed     uint64 // since the process last waited
	computedLong uint64 // in the long computations before that
	hasServed    bool   // the model has given it a message

	assembled   int64 // the count of abi.Metered, at its last question
	assembledAt int64 // when that was answered
	unpaid      int64 // the time for that work which has yet to pass, in µs
}

// assemblyTime is how long the slice lasts that q ends, if that was ended for the bytes that it gave to assembly. Otherwise it is 0.
func (p *process) assemblyTime(q *Question) int64 {
	if bytes := q.Mono - p.assembled; q.Op == abi.OpPreempt && bytes >= abi.AssemblySlice {
		return bytes / bytesPerMicro
	}
	return 0
}

// noteAssembly takes an event that the model has answered.
func (p *process) noteAssembly(q *Question, r *abi.Record) {
	const most = abi.AssemblySlice / bytesPerMicro
	passed := max(0, r.Time-p.assembledAt-p.assemblyTime(q)) // that is no evidence
	if p.assembledAt == 0 {
		passed = 0
	}
	p.unpaid += max(0, q.Mono-p.assembled) / bytesPerMicro
	left := max(0, p.unpaid-passed)
	if q.Op != abi.OpWait { // the work comes before a wait, and not during it
		p.unpaid = left
	}
	if p.unpaid >= most && !p.isStarting() {
		p.doubtSpeed(r)
	}
	p.assembled, p.assembledAt, p.unpaid = q.Mono, r.Time, left
	if p.isStarting() {
		p.unpaid = 0
	}
}

// isStarting reports whether p is a new build that has yet to serve. A start is not recorded, and its length only stages the experiment.
func (p *process) isStarting() bool { return p.Replaces != nil && !p.hasServed }

func (p *process) doubtSpeed(r *abi.Record) {
	d := p.doubt(r.Seq, "its speed", "it computed for longer than it is recorded to, and how long that takes is not known")
	d.Remedy = "apply the change live, or pull a window in which the process does that work"
}

// noteComputing takes an event that the model has answered.
func (p *process) noteComputing(q *Question, r *abi.Record) {
	const early = 100_000 // µs, by which recorded work may now come sooner
	p.noteAssembly(q, r)
	isLong := p.Tempo.IsLong
	switch {
	case q.Op == abi.OpWait:
		if isLong(p.computed) {
			p.computedLong += p.computed
		}
		p.computed = 0
	case q.Op != abi.OpPreempt || q.Flags&abi.Collecting != 0 || q.Checks < p.Tempo.SliceChecks():
	case p.isStarting():
	default:
		if p.computed += q.Checks; !isLong(p.computed) {
			break
		}
		all, recorded := p.computedLong+p.computed, p.Tempo.LongChecks(p.departure.Time.UnixMicro(), r.Time+early)
		if isLong(all - min(all, recorded)) {
			p.doubtSpeed(r)
		}
	}
	p.hasServed = p.hasServed || r.Kind == abi.Deliver || r.Kind == abi.Read && r.Peer != 0
}
