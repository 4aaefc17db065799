package baseline

import "reprise.dev/reprise/internal/shim/abi"

// mergePeeks makes one step of a peek and the next read, which takes the bytes that it showed. That has the peek's time.
func (o *Opening) mergePeeks() {
	steps, peek := o.steps[:0], -1
	for _, s := range o.steps {
		if s.Kind != abi.Read {
			steps = append(steps, s)
			continue
		}
		start, peeks := s.taken, s.Flags&abi.Peeked != 0
		if !peeks {
			start -= uint64(s.Result)
		}
		if peek >= 0 && steps[peek].taken == start {
			s.Time = steps[peek].Time
			steps[peek] = s
		} else {
			steps, peek = append(steps, s), len(steps)
		}
		if !peeks {
			peek = -1
		}
	}
	o.steps = steps
}

// PeeksAtArrival reports whether r is a peek at bytes that no simulated process will send. Its record holds them.
func (o *Opening) PeeksAtArrival(r *abi.Record) bool {
	return r.Flags&abi.Peeked != 0 && o != nil && o.Peer != nil && (r.Flags&abi.Tagged == 0 || r.Sent <= o.Peer.Life.Segments[0].First)
}
