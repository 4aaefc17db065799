package inspect

import (
	"context"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A History is what became of something: the messages and outputs that hold some text, the other
// ends of those messages, and their requests and replies.
type History struct {
	Text string `json:"text"`
	// Every event from one time through the other was searched, in its host's cache or in a replay, unless it is Missing. So were
	// some around them. Every event that is listed comes from a verified replay, or from the messages level.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Unfinished says, for each end that the text comes close to, why the search went no further. See also Missing.
	Unfinished []string `json:"unfinished,omitempty"`
	// Unscanned names the hosts whose caches could not be searched, and why. Their part was searched by replay, or is Missing.
	Unscanned []string `json:"unscanned,omitempty"`
	// Replayed counts the processes that were searched here, and not only on their hosts.
	Replayed int `json:"replayed_processes"`
	// Unsearched names what was sent in that time and could not be read.
	Unsearched []string `json:"unsearched,omitempty"`
	Derived    string   `json:"derived,omitempty"`
	Absent     []string `json:"absent,omitempty"`
	// Missing lists the window's gaps in that time, and the times of processes that were left unsearched. One at the missing level may hide more of the history, and
	// Unfinished names those that are of a process in it, or of a peer of one of its messages.
	Missing []window.Gap `json:"missing,omitempty"`
	Events  []Message    `json:"events"` // in the stored order

	Window *window.Window `json:"-"` // that has them
}

// History searches all that q chooses.
func (in *Inspector) History(ctx context.Context, q Search) (*History, error) {
	q.tally = new(tally)
	t := trail{Search: q}
	if err := t.extend(ctx, Stretch{In: in}); err != nil {
		return nil, err
	}
	h, err := t.history()
	if err != nil {
		return nil, err
	}
	h.Unfinished = append(t.cutOff(), h.Unfinished...)
	return h, nil
}

// windowEnds is why a search of a window goes no further.
const windowEnds = "the window has no more"

// cutOff names the ends of what was searched that the text comes close to.
func (t *trail) cutOff() (ends []string) {
	if first, _ := t.span(); first == 0 {
		return nil
	}
	for side, name := range [2]string{"earlier", "later"} {
		if t.quiet()[side] < storyMargin {
			ends = append(ends, name+": "+windowEnds)
		}
	}
	return ends
}

// A trail is what has been found so far, perhaps in windows that have since been widened.
type trail struct {
	Search
	in       *Inspector
	searched map[causal.ID][2]int64 // the times that have been searched of each segment, by its last event
	found    []*eventContent
	seams    seams
	from, to int64
	hosts    HostSearch // of the latest stretch
}

// reach changes with every widening that is not past the recording's end. One may bring no new
// segment and only a longer window, where a lost image has joined epochs; or only a longer stretch,
// where none of the chosen processes ran.
func (t *trail) reach() (reach [5]int64) {
	if t.in == nil {
		return reach
	}
	return [5]int64{int64(len(t.searched)), t.in.From, t.in.To, t.from, t.to}
}

// extend searches the segments of a stretch that have not been.
func (t *trail) extend(ctx context.Context, stretch Stretch) error {
	in := stretch.In
	choose, err := in.chooser(t.Processes, t.From, t.To)
	if err != nil {
		return err
	}
	if t.searched == nil {
		t.searched = map[causal.ID][2]int64{}
	}
	held := func(s *window.Segment) bool { return stretch.Holds == nil || stretch.Holds(s) }
	from, to := in.SpanOf(held)
	if stretch.Hosts != nil {
		t.hosts, from, to = *stretch.Hosts, stretch.Hosts.From, stretch.Hosts.To
		t.ImagesAt = t.hosts.Moments
	}
	t.in, t.from, t.to = in, max(from, t.From), min(to, until(t.To))
	if t.Apart != nil { // it is asked for all that has been searched, since a text may lie across two segments
		stretch.Finds = func() ([]*Finds, error) {
			return t.Apart(ctx, t.Search, in.segments(func(s *window.Segment) bool { return held(s) && choose(s) }))
		}
	}
	if stretch.Finds != nil {
		go in.ScanBinaries()
		all, err := stretch.Finds()
		if err != nil {
			return err
		}
		return t.take(all)
	}

	q := t.Search
	if t.hosts.Exactly { // undoing encodings is most of a replay's cost
		q.From, q.To = max(q.From, from-caches.Margin), min(until(q.To), to+caches.Margin)
	}
	fresh := map[*window.Segment]bool{}
	for _, p := range in.Processes {
		for _, s := range p.Segments {
			last := causal.ID{Process: uint64(p.ID), Seq: s.Last}
			times, known := t.searched[last]
			if held(s) && choose(s) && (!known || times[0] > max(s.From, t.from) || times[1] < min(s.To, t.to)) {
				fresh[s], t.searched[last] = true, [2]int64{q.From, until(q.To)}
			}
		}
	}
	if err := t.moveFinds(fresh); err != nil {
		return err
	}
	for s := range fresh {
		if t.hosts.Exactly { // it has a hit, which will have to be shown
			go func() { _, _ = in.schema(s.Process) }() // that reports any error
		}
	}
	f := in.newFinder(q, fresh, &t.seams)
	f.replies = true
	found, err := f.listen(ctx)
	t.found = append(t.found, found...)
	return err
}

// moveFinds puts what has been found in the latest window, whose stamps may differ from an earlier one's.
// It drops the finds of some segments, and those that the window lacks: a wider one may have a shorter run-up.
func (t *trail) moveFinds(dropped map[*window.Segment]bool) error {
	var kept []*eventContent
	for _, u := range t.found {
		p := t.in.Process(u.segment.Process.ID)
		if u.withdrawn || p == nil || p.Segment(u.record.Seq) == nil || dropped[p.Segment(u.record.Seq)] {
			continue
		}
		u.carriers = slices.DeleteFunc(u.carriers, func(part *eventContent) bool { return p.Segment(part.record.Seq) == nil })
		for _, moved := range append([]*eventContent{u}, u.carriers...) {
			if moved.segment.Process == p {
				continue
			}
			e, err := t.in.Event(p.Event(moved.record.Seq))
			if err != nil {
				return err
			}
			moved.segment, moved.record.Time = e.Segment, e.Record.Time
		}
		kept = append(kept, u)
	}
	t.found = kept
	return nil
}

// span returns the times of the first event that holds the text and of the last, or zeros.
func (t *trail) span() (first, last int64) {
	for _, u := range t.found {
		if !u.linking {
			first, last = min(until(first), u.record.Time), max(last, u.record.Time)
		}
	}
	return first, last
}

// quiet returns how long the text is absent at the start of what was searched, and at its end.
func (t *trail) quiet() (quiet [2]int64) {
	first, last := t.span()
	if first == 0 {
		return [2]int64{-1, -1}
	}
	return [2]int64{first - t.from, t.to - last}
}

func (t *trail) history() (*History, error) {
	in := t.in
	if err := t.moveFinds(nil); err != nil { // the seams may have added some from an earlier window
		return nil, err
	}
	all, err := in.messages(inTextOrder(t.found, math.MaxInt64, until(t.To)))
	if err != nil {
		return nil, err
	}
	held := map[format.EventID]bool{}
	for i := range all {
		held[all[i].ID] = true
	}
	// Two steps lead from a request's send to its reply's.
	for step, from := 0, 0; step < 2; step++ {
		var ids []format.EventID
		for _, m := range all[from:] {
			for _, id := range []*format.EventID{m.SentAt, m.DeliveredAt, m.RepliedAt, m.RequestedAt, m.BegunAt} {
				if id != nil && !held[*id] {
					ids, held[*id] = append(ids, *id), true
				}
			}
		}
		linking, err := in.LinkingMessages(ids)
		if err != nil {
			return nil, err
		}
		from = len(all)
		all = append(all, linking...)
	}
	slices.SortFunc(all, func(a, b Message) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	gaps := in.Gaps(t.from, t.to)
	if t.hosts.To != 0 {
		gaps = slices.DeleteFunc(gaps, func(g window.Gap) bool { return g.Cause == window.NotFetched })
	}
	for _, o := range t.hosts.Opaque {
		t.tally.add(parseReason(o.Reason), o.First, o.Count)
	}
	t.seams.nameUnjoined(t.Search)
	replayed := map[uint64]bool{}
	for last := range t.searched {
		replayed[last.Process] = true
	}
	return &History{
		Window: in.Window, Text: t.Text, From: window.Time(t.from), To: window.Time(t.to), Derived: in.Derived, Absent: in.Absent,
		Unscanned: t.hosts.Unscanned, Replayed: len(replayed),
		Missing: append(gaps, t.hosts.Skipped...), Unfinished: append(brokenBy(gaps, all), t.hosts.Unfinished...), Unsearched: t.tally.coverage().List(), Events: append([]Message{}, all...),
	}, err
}

// storyMargin is how near to a history's events a gap of one of its processes must be to count as a break in it, in µs.
const storyMargin = 5_000_000

// brokenBy names the gaps in which a history's own processes, or the peers of its messages, may have had more of it.
// The messages must be in order.
func brokenBy(gaps []window.Gap, story []Message) (breaks []string) {
	involved := map[string]bool{}
	for _, m := range story {
		involved[m.Process], involved[m.Peer] = true, true
	}
	for _, g := range gaps {
		ours := g.Process != "" && involved[g.Process]
		if ours && g.Level == format.LevelMissing && g.Overlaps(story[0].Record.Time-storyMargin, story[len(story)-1].Record.Time+storyMargin) {
			breaks = append(breaks, "in what the window lacks of "+g.String())
		}
	}
	return breaks
}
