package check

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/window"
)

// A join checks what some segments took in against what their senders gave out. It reads no log, and goes a sender at a time.
type join struct {
	window *window.Window
	// endsOf returns any segment's, or nil if that is in another part of the window. It is called from several goroutines.
	endsOf func(*window.Segment) (*ends, error)
	// asRecorded says that the window is not ordered, so the tag of a read that keeps its payload may yet be overridden, or its stamp raised.
	asRecorded bool
}

// A taking is the reads that one segment has of one sender.
type taking struct {
	reader *window.Segment
	reads  []byte
}

// run returns the counts that depend on both ends of a message.
func (j join) run(ctx context.Context, readers []*window.Segment) (total Counts, _ error) {
	bySender := map[format.ProcessID][]taking{}
	for _, s := range readers {
		e, err := j.endsOf(s)
		if err != nil {
			return total, err
		}
		for sender, reads := range e.Taken {
			bySender[sender] = append(bySender[sender], taking{s, reads})
		}
	}
	var matchers []*matcher
	for _, id := range slices.Sorted(maps.Keys(bySender)) {
		matchers = append(matchers, &matcher{join: j, id: id, sender: j.window.Process(id)})
	}
	err := parallel.Each(ctx, matchers, func(m *matcher) error { return m.match(bySender[m.id]) })
	for _, m := range matchers {
		total.add(m.counts)
	}
	return total, err
}

// A matcher finds the other ends of what was taken from one sender.
type matcher struct {
	join
	id     format.ProcessID
	sender *window.Process // or nil
	counts Counts
	logs   map[*window.Segment]*senderLog
	err    error // why some segment's ends could not be had
}

// A senderLog is one segment's given ends, of which each part is decoded when it is first needed.
type senderLog struct {
	window.Contents // only where each part ends
	given           []given
	writes          [][]write
	sends           []map[links.Name]links.Send
}

func (m *matcher) match(all []taking) error {
	m.logs = map[*window.Segment]*senderLog{}
	defer func() { m.logs = nil }()
	var r read
	for _, t := range all {
		for reads := (list{b: t.reads}); len(reads.b) > 0; {
			reads.getRead(&r)
			err := m.read(t.reader, &r)
			if err != nil && m.asRecorded && r.kept {
				m.counts.Unsettled, err = m.counts.Unsettled+1, nil
			}
			if m.err != nil || err != nil {
				return cmp.Or(m.err, err)
			}
		}
	}
	return nil
}

func (m *matcher) logOf(s *window.Segment) *senderLog {
	if log := m.logs[s]; log != nil {
		return log
	}
	log := new(senderLog)
	e, err := m.endsOf(s)
	if m.err = cmp.Or(m.err, err); e != nil {
		log.given, log.writes, log.sends = e.Given, make([][]write, len(e.Given)), make([]map[links.Name]links.Send, len(e.Given))
		log.Logs = make([]window.Part, len(e.Given))
		for i, part := range e.Given {
			log.Logs[i].Last, log.Logs[i].To = part.Last, part.To
		}
	}
	m.logs[s] = log
	return log
}

func (l *senderLog) write(seq uint64) (write, bool) {
	part := l.Holding(seq)
	if part == len(l.given) {
		return write{}, false
	}
	if l.writes[part] == nil {
		for writes := (list{b: l.given[part].Writes}); len(writes.b) > 0; {
			l.writes[part] = append(l.writes[part], writes.getWrite())
		}
	}
	i, found := slices.BinarySearchFunc(l.writes[part], seq, func(w write, seq uint64) int { return cmp.Compare(w.seq, seq) })
	if !found {
		return write{}, false
	}
	return l.writes[part][i], true
}

func (m *matcher) findSend(name links.Name, from, to int64) (links.Send, bool) {
	for s, part := range links.Between(m.sender, from, to, func(s *window.Segment) window.Contents { return m.logOf(s).Contents }) {
		l := m.logOf(s)
		if l.sends[part] == nil {
			const leastSend = 10
			l.sends[part] = make(map[links.Name]links.Send, len(l.given[part].Sends)/leastSend)
			for sends := (list{b: l.given[part].Sends}); len(sends.b) > 0; {
				send := sends.getSend()
				if _, known := l.sends[part][send.Name]; !known {
					l.sends[part][send.Name] = send
				}
			}
		}
		if send, found := l.sends[part][name]; found {
			return send, true
		}
	}
	return links.Send{}, false
}

// resolve finds the send of a delivery that is sought.
func (m *matcher) resolve(r *read) (found bool) {
	if m.sender != nil {
		var link links.Link
		link, found = links.Sought{Sender: m.id, Time: r.time, Tagged: r.tagged, Names: r.names}.Resolve(m.findSend)
		r.sent = link.Seq
	}
	if !found && r.returns {
		m.counts.Inputs++
	}
	return found
}

func (m *matcher) read(s *window.Segment, r *read) error {
	if len(r.names) > 0 && !m.resolve(r) {
		return nil
	}
	sender := m.sender
	var from *window.Segment
	if sender != nil {
		from = sender.Segment(r.sent)
	}
	switch {
	case sender != nil && from == nil && m.window.BeyondCut(sender, r.sent) && r.kept:
		return wrong(s, r.seq, "its write, %v, is after the window's end", sender.Event(r.sent))
	case r.kept && (from == nil || m.window.InPart() && m.logOf(from).given == nil):
		return nil
	case sender == nil:
		return wrong(s, r.seq, "it has no payload, and its sender, process %v, is not in the window", m.id)
	case from == nil:
		return wrong(s, r.seq, "it has no payload, and its write, %v, is not in the window", sender.Event(r.sent))
	case from.Epoch != s.Epoch && !r.kept:
		return wrong(s, r.seq, "it has no payload, though it is in epoch %d and its write, %v, in epoch %d",
			s.Epoch, sender.Event(r.sent), from.Epoch)
	}
	switch w, found := m.logOf(from).write(r.sent); {
	case r.rpc && (!found || !w.rpc):
		return wrong(s, r.seq, "it is a delivery of %v, which is not a send", sender.Event(r.sent))
	case !found || w.rpc != r.rpc:
		return wrong(s, r.seq, "it is a read of %v, which is not a write", sender.Event(r.sent))
	case r.offset > w.size || r.size > w.size-r.offset:
		return wrong(s, r.seq, "it reads %d bytes from offset %d of %v, which wrote only %d", r.size, r.offset, sender.Event(r.sent), w.size)
	case r.time <= w.time:
		return wrong(s, r.seq, "it is not stamped after its cause, %v, but %d µs before", sender.Event(w.seq), w.time-r.time)
	case r.delivery:
		m.counts.Paired++
		if r.wall < w.wall {
			m.counts.Inversions++
		}
	}
	return nil
}
