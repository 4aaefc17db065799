package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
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
	// outflows is the same, for the event that each insert of a spliced read names.
	outflows    []uint64
	hasOutflows bool

	firstNeed uint64 // the first of its events that needs another's replay, or 0

	receipts []receipt // those of its writes, in order

	asked bool // it is one of a job's goals, and not only needed by them
	index int  // its place among those
}

// plan adds to the goals that are asked for the past that they depend on: whatever must run to
// regenerate the bytes that they read, and so on. The segments of an epoch need only each other, so
// it usually adds nothing; but a segment that runs on past a lost image may belong to two epochs.
// It returns the goals in groups.
func plan(ctx context.Context, w *window.Window, asked []goal) ([][]goal, error) {
	scans := map[*window.Segment]*scan{}
	var all []*scan
	for i, g := range asked {
		g.asked, g.index = true, i
		scans[g.segment] = &scan{goal: g, next: g.segment.First}
		all = append(all, scans[g.segment])
	}
	for round := slices.Clone(all); len(round) > 0; {
		// A host's processes share their chunks, which are so unpacked once.
		slices.SortStableFunc(round, func(a, b *scan) int { return strings.Compare(a.segment.Process.Host, b.segment.Process.Host) })
		if err := parallel.Each(ctx, round, func(s *scan) error { return s.read(w) }); err != nil {
			return nil, err
		}
		var behind []*scan
		for _, s := range round {
			for _, n := range s.needs {
				sender := scans[n.from]
				if sender == nil {
					sender = &scan{goal: goal{segment: n.from}, next: n.from.First}
					scans[n.from], all = sender, append(all, sender)
				}
				s.join(sender)
				sender.wanted = append(sender.wanted, n.writes...)
				sender.outflows = append(sender.outflows, n.outflows...)
				sender.hasOutflows = len(sender.outflows) > 0
				if sender.through = max(sender.through, slices.Max(append(n.writes, n.outflows...))); !sender.queued && sender.next <= sender.through {
					sender.queued, behind = true, append(behind, sender)
				}
			}
			s.needs = nil
		}
		round = behind
	}
	for _, s := range all {
		for from, receipts := range s.issued {
			if sender := scans[from]; sender != nil {
				sender.receipts = append(sender.receipts, receipts...)
			}
		}
		s.issued = nil
		if next := scans[s.segment.Next]; next != nil { // one process runs both
			s.join(next)
		}
	}
	parallel.For(len(all), func(i int) {
		slices.Sort(all[i].wanted)
		slices.Sort(all[i].outflows)
		slices.SortFunc(all[i].receipts, func(a, b receipt) int { return cmp.Compare(a.write, b.write) })
	})
	return groupsOf(all), ctx.Err()
}

// A scan goes through a goal's log for the reads that need another's writes.
type scan struct {
	goal
	records *window.Cursor
	next    uint64 // the first event not yet scanned
	queued  bool
	needs   []*need // found in this round
	joined  *scan   // another of its group, or nil if it is the leader

	issued map[*window.Segment][]receipt // for its cached reads, by sender
}

// A need is writes of one segment, once for each read.
type need struct {
	from     *window.Segment
	writes   []uint64
	outflows []uint64 // once for each insert
}

func (s *scan) read(w *window.Window) error {
	if s.queued = false; s.records == nil {
		s.records, s.issued = w.Records(s.segment), map[*window.Segment][]receipt{}
	}
	needs := map[*window.Segment]*need{}
	needOf := func(from *window.Segment) *need {
		n := needs[from]
		if n == nil {
			n = &need{from: from}
			needs[from], s.needs = n, append(s.needs, n)
		}
		return n
	}
	for s.next <= s.through && s.records.Next() {
		r := &s.records.Record
		if s.next = r.Seq + 1; !needsWrite(r) {
			continue
		}
		if _, cached := s.records.CachedPayload(); !cached && s.firstNeed == 0 {
			s.firstNeed = r.Seq
		}
		if r.Flags&abi.Spliced != 0 {
			if err := s.needInserts(w, r, needOf); err != nil {
				return err
			}
			continue
		}
		from := writer(w, r)
		if payload, cached := s.records.CachedPayload(); cached {
			if from != nil {
				s.issued[from] = append(s.issued[from], receiptOf(s.segment.Process, r, payload))
			}
			continue
		}
		if from == nil {
			return missingSend(s.segment, r, "which is not in the window")
		} else if !from.IsExact() {
			return missingSend(s.segment, r, "which is at the messages level")
		}
		n := needOf(from)
		n.writes = append(n.writes, r.Sent)
	}
	err := s.records.Err()
	if s.next > s.segment.Last {
		s.records = nil
	}
	return err
}

// needsWrite reports whether an event's payload is not in its log. It comes from a frame, or else from the replay of its sender.
func needsWrite(r *abi.Record) bool {
	return r.Kind == abi.Read && r.Flags&abi.Kept == 0 && r.Result > 0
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
