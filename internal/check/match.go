package check

import (
	"sort"

	"reprise.dev/reprise/internal/window"
)

// A matcher finds the other ends of one segment's messages.
type matcher struct {
	checker *checker
	segment *window.Segment
	counts  Counts
	seen    map[*window.Segment]*scan // so that the checker's lock is not taken for every message
}

func (m *matcher) scan(s *window.Segment) (*scan, error) {
	if m.seen[s] == nil {
		found, err := m.checker.scan(s)
		if err != nil {
			return nil, err
		}
		m.seen[s] = found
	}
	return m.seen[s], nil
}

func (m *matcher) read(r read) error {
	sender := m.checker.window.Process(r.peer)
	var from *window.Segment
	if sender != nil {
		from = sender.Segment(r.sent)
	}
	switch {
	case from == nil && r.kept:
		return nil
	case sender == nil:
		return wrong(m.segment, r.seq, "it has no payload, and its sender, process %v, is not in the window", r.peer)
	case from == nil:
		return wrong(m.segment, r.seq, "it has no payload, and its write, %v, is not in the window", sender.Event(r.sent))
	case from.Epoch != m.segment.Epoch && !r.kept:
		return wrong(m.segment, r.seq, "it has no payload, though it is in epoch %d and its write, %v, in epoch %d",
			m.segment.Epoch, sender.Event(r.sent), from.Epoch)
	}
	theirs, err := m.scan(from)
	if err != nil {
		return err
	}
	w, found := theirs.write(r.sent)
	switch {
	case !found:
		return wrong(m.segment, r.seq, "it is a read of %v, which is not a write", sender.Event(r.sent))
	case r.offset > w.size || r.size > w.size-r.offset:
		return wrong(m.segment, r.seq, "it reads %d bytes from offset %d of %v, which wrote only %d", r.size, r.offset, sender.Event(r.sent), w.size)
	}
	return m.pair(r.moment, w.moment, sender, r.delivery)
}

// deliver pairs an RPC with its send. That is usually in the segment that the sender was in at the
// time, or else in one of the few before.
func (m *matcher) deliver(d delivery) error {
	const lookBack = 3
	sender := m.checker.window.Process(d.peer)
	if sender == nil {
		return nil
	}
	begun := sort.Search(len(sender.Segments), func(i int) bool { return sender.Segments[i].From > d.time })
	for i := begun - 1; i >= max(0, begun-lookBack); i-- {
		theirs, err := m.scan(sender.Segments[i])
		if err != nil {
			return err
		}
		if send, found := theirs.sends[d.message]; found {
			return m.pair(d.moment, send, sender, true)
		}
	}
	return nil
}

// pair checks that an event is stamped after its cause, and counts it if it is a delivery.
func (m *matcher) pair(effect, cause moment, sender *window.Process, delivery bool) error {
	if effect.time <= cause.time {
		return wrong(m.segment, effect.seq, "it is not stamped after its cause, %v, but %d µs before", sender.Event(cause.seq), cause.time-effect.time)
	}
	if delivery {
		m.counts.Paired++
		if effect.wall < cause.wall {
			m.counts.Inversions++
		}
	}
	return nil
}
