package check

import (
	"reprise.dev/reprise/internal/window"
)

// A matcher finds the other ends of what one process took in during a slice.
type matcher struct {
	*checker
	counts *Counts
	reread map[*window.Segment][]write // the writes of the part that each sender's log was last read again for
}

func (c *checker) match(sc *scan) error {
	m := matcher{checker: c, counts: &sc.counts, reread: map[*window.Segment][]write{}}
	for i := range sc.reads {
		if err := m.read(sc.process.Segment(sc.reads[i].seq), &sc.reads[i]); err != nil {
			return err
		}
	}
	sc.reads = sc.reads[:0]
	return nil
}

func (m *matcher) read(s *window.Segment, r *read) error {
	sender := m.window.Process(r.peer)
	var from *window.Segment
	if sender != nil {
		from = sender.Segment(r.sent)
	}
	switch {
	case sender != nil && m.window.BeyondCut(sender, r.sent) && r.kept:
		return wrong(s, r.seq, "its write, %v, is after the window's end", sender.Event(r.sent))
	case r.kept && (from == nil || m.window.InPart() && !m.held[from.Epoch]):
		return nil
	case sender == nil:
		return wrong(s, r.seq, "it has no payload, and its sender, process %v, is not in the window", r.peer)
	case from == nil:
		return wrong(s, r.seq, "it has no payload, and its write, %v, is not in the window", sender.Event(r.sent))
	case from.Epoch != s.Epoch && !r.kept:
		return wrong(s, r.seq, "it has no payload, though it is in epoch %d and its write, %v, in epoch %d",
			s.Epoch, sender.Event(r.sent), from.Epoch)
	}
	w, found, err := m.write(from, r.sent)
	switch {
	case err != nil:
		return err
	case r.rpc && (!found || !w.rpc):
		return wrong(s, r.seq, "it is a delivery of %v, which is not a send", sender.Event(r.sent))
	case !found || w.rpc != r.rpc:
		return wrong(s, r.seq, "it is a read of %v, which is not a write", sender.Event(r.sent))
	case r.offset > w.size || r.size > w.size-r.offset:
		return wrong(s, r.seq, "it reads %d bytes from offset %d of %v, which wrote only %d", r.size, r.offset, sender.Event(r.sent), w.size)
	}
	return m.pair(s, r.moment, w.moment, sender, r.delivery)
}

// write finds a write among those that are remembered, or else in the log.
func (m *matcher) write(s *window.Segment, seq uint64) (w write, found bool, err error) {
	if sc := m.byID[s.Process.ID]; sc != nil { // otherwise the sender has no segment in the epochs that are checked
		if w, found = sc.write(seq); found {
			return w, true, nil
		}
	}
	if w, found = findWrite(m.reread[s], seq); found {
		return w, true, nil
	}
	contents, err := m.window.Contents(s)
	if err != nil {
		return w, false, err
	}
	i := contents.Holding(seq)
	var writes []write
	c := m.window.Read(s, contents.Logs[i:min(i+1, len(contents.Logs))], seq)
	for c.Next() {
		if isWrite(&c.Record) {
			writes = append(writes, writeOf(&c.Record))
		}
	}
	m.reread[s] = writes
	w, found = findWrite(writes, seq)
	return w, found, c.Err()
}

// pair checks that an event is stamped after its cause, and counts it if it is a delivery.
func (m *matcher) pair(s *window.Segment, effect, cause moment, sender *window.Process, delivery bool) error {
	if effect.time <= cause.time {
		return wrong(s, effect.seq, "it is not stamped after its cause, %v, but %d µs before", sender.Event(cause.seq), cause.time-effect.time)
	}
	if delivery {
		m.counts.Paired++
		if effect.wall < cause.wall {
			m.counts.Inversions++
		}
	}
	return nil
}
