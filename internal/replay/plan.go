package replay

import (
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A goal is a segment, and the last of its events that must be replayed.
type goal struct {
	segment *window.Segment
	through uint64
	// wanted holds, in order, the number of the write that each unkept read of it names. So a
	// write's bytes are held for just as long as some reader has yet to take them.
	wanted []uint64
}

// plan adds to goals the past that they depend on: whatever must run to regenerate the bytes
// that they read, and so on. The segments of an epoch need only each other, so it usually adds
// nothing to those; but a segment that runs on past a lost image may belong to two epochs.
func plan(ctx context.Context, w *window.Window, goals []*goal) ([]*goal, error) {
	type scan struct {
		*goal
		records *window.Cursor
		next    uint64 // the first event not yet scanned
		queued  bool
	}
	scans := map[*window.Segment]*scan{}
	var queue []*scan
	for _, g := range goals {
		scans[g.segment] = &scan{goal: g, next: g.segment.First, queued: true}
		queue = append(queue, scans[g.segment])
	}
	for ; len(queue) > 0 && ctx.Err() == nil; queue = queue[1:] {
		s := queue[0]
		if s.records == nil {
			s.records = w.Records(s.segment)
		}
		for s.next <= s.through && s.records.Next() {
			r := &s.records.Record
			if s.next = r.Seq + 1; !needsWrite(r) {
				continue
			}
			from := writer(w, r)
			if from == nil {
				return nil, missingSend(s.segment, r, "which is not in the window")
			}
			sender := scans[from]
			if sender == nil {
				sender = &scan{goal: &goal{segment: from}, next: from.First}
				scans[from], goals = sender, append(goals, sender.goal)
			}
			sender.wanted = append(sender.wanted, r.Sent)
			sender.through = max(sender.through, r.Sent)
			if !sender.queued && sender.next <= sender.through {
				sender.queued, queue = true, append(queue, sender)
			}
		}
		if err := s.records.Err(); err != nil {
			return nil, err
		}
		if s.queued = false; s.next > s.segment.Last {
			s.records = nil
		}
	}
	for _, g := range goals {
		slices.Sort(g.wanted)
	}
	return goals, ctx.Err()
}

// writer returns the segment that holds the write which a read names, or nil.
func writer(w *window.Window, read *abi.Record) *window.Segment {
	if p := w.Process(format.ProcessID(read.Peer)); p != nil {
		return p.Segment(read.Sent)
	}
	return nil
}

func missingSend(s *window.Segment, read *abi.Record, why string) error {
	return &window.Damaged{
		What: s.Process.Event(read.Seq).String(),
		Why:  fmt.Sprintf("it reads the bytes of event %d of process %v, %s", read.Sent, format.ProcessID(read.Peer), why),
	}
}
