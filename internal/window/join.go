package window

import "reprise.dev/reprise/internal/format"

// A continuation is a checkpoint with no image, across which a segment of one epoch runs on
// into another.
type continuation struct {
	process    format.ProcessID
	checkpoint uint64
	from, to   int64 // the epochs
}

// join renumbers the epochs that continuations tie together, so that an epoch of the window still
// needs no other.
//
// A process whose image was never finished knows that it is in no epoch. All its payloads are
// kept, both ways, and it ties nothing. But if the image went missing later, the process has by
// then traded messages with the new epoch that only a replay of both can regenerate.
func (m *Manifest) join(continued []continuation, needed map[participant]uint64) {
	joined := map[int64]int64{} // an epoch, to an earlier one that it is part of
	first := func(epoch int64) int64 {
		for {
			earlier, ok := joined[epoch]
			if !ok {
				return epoch
			}
			epoch = earlier
		}
	}
	for _, c := range continued {
		last, took := needed[participant{c.process, c.to}]
		if a, b := first(c.from), first(c.to); took && last >= c.checkpoint && a != b {
			joined[max(a, b)] = min(a, b)
		}
	}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			s.Epoch = first(s.Epoch)
		}
	}
}
