package window

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A message can be on its way for longer than two slices overlap, as across a cut link. If no tag came with it, its slice
// cannot link it. That slice names the sender, and the logs of just those processes are paired again from further back.
//
// Invariant: this adds only links whose causes precede all that the slice read of their senders. So it changes no stamp.

// LongestFlight is the longest time between the two ends of a message that are linked with no tag, in µs, unless its reader was paused.
const LongestFlight = 180_000_000

// linkLate adds to each slice the links of the messages that were sent before its logs begin.
func (p *pairer) linkLate(ctx context.Context, m *Manifest, f findings) (findings, error) {
	peers := map[socket]format.ProcessID{}
	for _, process := range m.Processes {
		for _, pair := range f.pairs(process.ID) {
			peers[socket{process.ID, pair.Conn}] = format.ProcessID(pair.Peer)
		}
	}
	// Most were sent just before the logs begin, and one more segment of each sender is enough.
	last := slices.Clone(f)
	for _, back := range []int64{m.choice.Seams.Offset, LongestFlight} {
		late, err := p.each(ctx, len(f), func(i int) *OrderTask {
			if i == 0 || last[i].OrderTask == nil {
				return nil
			}
			return m.lateTask(f[i].slice, last[i], peers, back)
		})
		if err != nil {
			return nil, err
		}
		for i := range f {
			f[i].addLinks(late[i], m)
		}
		last = late
	}
	return f, nil
}

// lateTask returns the task that looks so much further back for what another left unlinked in a slice, or nil if nothing is.
func (m *Manifest) lateTask(s slice, other paired, peers map[socket]format.ProcessID, back int64) *OrderTask {
	involved, isUnread, until := map[format.ProcessID]bool{}, other.unread(m), s.after
	for id, o := range other.byID {
		note := func(sender format.ProcessID, taken int64) {
			if isUnread(sender, 0) && (!other.onlyLinks || other.byID[sender] != nil) { // the slice has linked the rest
				involved[id], involved[sender], until = true, true, max(until, taken)
			}
		}
		for sender, taken := range o.Late {
			note(format.ProcessID(sender), taken)
		}
		for _, end := range o.Ends {
			if end.Unlinked != 0 {
				note(peers[socket{id, end.Conn}], end.Unlinked)
			}
		}
	}
	if len(involved) == 0 {
		return nil
	}
	// A task owns the parts that end within it, so it goes on until the one with the last of those events has.
	through := until
	for _, process := range m.Processes {
		for _, segment := range process.Segments {
			if i := segment.Reaching(until); involved[process.ID] && i < len(segment.Logs) && segment.Logs[i].From <= until {
				through = max(through, segment.Logs[i].To)
			}
		}
	}
	since := m.logsSince(s) - back
	t := m.taskOf(slice{s.after, min(through, s.through)}, func(s *Segment) bool { return involved[s.Process.ID] && s.To >= since })
	t.onlyLinks = true
	return t
}

// unread returns a test for a process's event, or for any if that is 0: the window has it, and the task's logs begin after it.
func (t *OrderTask) unread(m *Manifest) func(format.ProcessID, uint64) bool {
	begins, firsts := map[format.ProcessID]uint64{}, map[format.ProcessID]uint64{}
	for _, p := range m.Processes {
		begins[p.ID] = p.Segments[0].First
	}
	for _, l := range t.logs {
		firsts[l.ID] = l.Segments[0].First
	}
	return func(id format.ProcessID, seq uint64) bool {
		begin, inWindow := begins[id]
		first, read := firsts[id]
		return inWindow && (!read || max(seq, begin) < first)
	}
}

// addLinks takes those of a lateTask's result that a slice could not have found.
func (p paired) addLinks(late paired, m *Manifest) {
	if late.OrderTask == nil {
		return
	}
	isUnread := p.unread(m)
	for id, o := range late.byID {
		more := slices.DeleteFunc(decodeLinks(o.Links), func(l Link) bool { return !isUnread(format.ProcessID(l.Peer), l.Sent) })
		if own := p.byID[id]; own != nil && len(more) > 0 {
			added := *own // its Ordering may be used again
			added.Links = encodeLinks(withLinks(decodeLinks(own.Links), more))
			p.byID[id] = &added
		}
	}
}

// withLinks returns some links in order, with those of others whose events have none that names a peer.
func withLinks(links, others []Link) []Link {
	all := slices.Concat(links, others)
	namesNone := func(l Link) uint64 { return 1 - min(l.Peer, 1) }
	slices.SortStableFunc(all, func(a, b Link) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(namesNone(a), namesNone(b)))
	})
	return slices.CompactFunc(all, func(a, b Link) bool { return a.Seq == b.Seq })
}
