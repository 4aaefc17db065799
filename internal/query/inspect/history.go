package inspect

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// A History is what became of something: the messages and outputs that hold some text, the other
// ends of those messages, and their requests and replies.
type History struct {
	Text string `json:"text"`
	// Every event from one time through the other was replayed, verified and searched. So were
	// some around them.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Stopped says that the replay was ended at To, so that the memory of its last epoch was not compared.
	Stopped bool `json:"stopped,omitempty"`
	// Unfinished says, for each end that the text comes close to, why the search went no further. See also Missing.
	Unfinished []string `json:"unfinished,omitempty"`
	// Unsearched names what was sent in that time and could not be read.
	Unsearched []string `json:"unsearched,omitempty"`
	Derived    string   `json:"derived,omitempty"`
	Absent     []string `json:"absent,omitempty"`
	// Missing lists the window's gaps in that time. One at the missing level may hide more of the history, and
	// Unfinished names those that are of a process in it, or of a peer of one of its messages.
	Missing []window.Gap `json:"missing,omitempty"`
	Events  []Message    `json:"events"` // in the stored order
}

// History searches all that q chooses.
func (in *Inspector) History(ctx context.Context, q Search) (*History, error) {
	q.tally = new(tally)
	t := trail{Search: q}
	if err := t.extend(ctx, Stretch{In: in}, 0); err != nil {
		return nil, err
	}
	return t.history()
}

// A Stretch is some epochs of a window.
type Stretch struct {
	In    *Inspector
	Holds func(*window.Segment) bool // nil for all
}

// A Hunt says how to look for a history, outwards from the epoch that it is likeliest to be in.
type Hunt struct {
	// Reach returns that epoch, with so many earlier and later ones. If it has to put one window in
	// the place of another, the last must be left as it is by a failure.
	Reach func(earlier, later int) (Stretch, error)
	// Around is the likeliest time. Nothing is looked at that is further from it than Within.
	Around int64
	Within time.Duration
	// Gap is how long the text must have been absent at each end for the history to be over.
	Gap time.Duration
	// Quick stops the replay as soon as that is so, and not at the end of the epoch. Every question and
	// every write up to there has been verified, but no memory is compared and nothing is remembered.
	// An epoch that is wanted only to see that the text has stopped is always replayed so.
	Quick bool
	// Searched, if set, is told of each widening.
	Searched func(from, to int64, found int)
}

// Trace searches a wider and wider stretch, until the text is found and has stopped appearing.
func Trace(ctx context.Context, q Search, h Hunt) (*History, error) {
	const earlier, later = 0, 1
	q.tally = new(tally)
	t := trail{Search: q}
	var epochs [2]int
	var ended [2]string // why a side can be widened no more
	for side := -1; ; {
		before := t.reach()
		stretch, err := h.Reach(epochs[earlier], epochs[later])
		switch {
		case err != nil && (side < 0 || ctx.Err() != nil):
			return nil, err
		case err != nil:
			epochs[side], ended[side] = epochs[side]-1, err.Error()
		default:
			var enough time.Duration
			if h.Quick || side == later && len(t.found) > 0 {
				enough = max(h.Gap, 1)
			}
			if err := t.extend(ctx, stretch, enough); err != nil {
				return nil, err
			}
			if side >= 0 && t.reach() == before {
				ended[side] = "the recording has no more"
			} else if h.Searched != nil {
				h.Searched(t.from, t.to, len(t.found))
			}
		}

		// Of the ends that may hide more, the nearer is widened.
		distance, quiet := [2]int64{h.Around - t.from, t.to - h.Around}, t.quiet()
		var unfinished []string
		side = -1
		for s, name := range [2]string{"earlier", "later"} {
			if ended[s] == "" && distance[s] >= h.Within.Microseconds() {
				ended[s] = "that is as far as was asked"
			}
			switch {
			case quiet[s] >= h.Gap.Microseconds():
			case ended[s] != "":
				unfinished = append(unfinished, name+": "+ended[s])
			case side < 0 || distance[s] < distance[side]:
				side = s
			}
		}
		if side < 0 {
			history, err := t.history()
			if err == nil {
				history.Unfinished = append(unfinished, history.Unfinished...)
			}
			return history, err
		}
		epochs[side]++
	}
}

// A trail is what has been found so far, perhaps in windows that have since been widened.
type trail struct {
	Search
	in       *Inspector
	searched map[causal.ID]bool // segments, by their last events
	found    []*utterance
	seams    seams
	from, to int64
	stopped  int64 // if not 0, a replay was stopped, and had reached this time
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

// extend searches the segments of a stretch that have not been. If enough is not 0, it stops once
// the text has been absent for that long.
func (t *trail) extend(ctx context.Context, stretch Stretch, enough time.Duration) error {
	in := stretch.In
	choose, err := in.chooser(t.Processes, t.From, t.To)
	if err != nil {
		return err
	}
	if t.searched == nil {
		t.searched = map[causal.ID]bool{}
	}
	t.in, t.from, t.to = in, max(in.From, t.From), min(in.To, until(t.To), until(t.stopped))
	fresh, epochs := map[*window.Segment]bool{}, in.Epochs()
	held := func(s *window.Segment) bool { return stretch.Holds == nil || stretch.Holds(s) }
	latest := int64(math.MaxInt64) // the last epoch that has any of the stretch
	for _, e := range epochs {
		if slices.ContainsFunc(e.Segments, held) {
			latest = e.Number
		}
	}
	for _, e := range epochs {
		for _, s := range e.Segments {
			switch last := (causal.ID{Process: uint64(s.Process.ID), Seq: s.Last}); {
			case held(s):
				if choose(s) && !t.searched[last] {
					fresh[s], t.searched[last] = true, true
				}
			case e.Number > latest && s.To >= in.From:
				t.to = min(t.to, s.From-1)
			default:
				t.from = max(t.from, s.To+1)
			}
		}
	}
	f := in.newFinder(t.Search, fresh, &t.seams)
	f.replies = true
	_, f.latest = t.span()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if enough > 0 && t.stopped == 0 {
		go f.stopAfter(ctx, enough, t.to, stop)
	}
	found, err := f.listen(ctx)
	if s, ok := errors.AsType[stopped](context.Cause(ctx)); ok && (errors.Is(err, context.Canceled) || errors.Is(err, s)) {
		t.stopped, t.to, err = int64(s), int64(s), nil
		found = slices.DeleteFunc(found, func(u *utterance) bool { return u.record.Time > t.to })
	}
	t.found = append(t.found, found...)
	return err
}

// stopped is why a replay that had reached a time was ended.
type stopped int64

func (stopped) Error() string { return "the replay had gone far enough" }

// stopAfter stops the replay once the text has been absent for a while, if that is before the end.
func (f *finder) stopAfter(ctx context.Context, gap time.Duration, end int64, stop context.CancelCauseFunc) {
	for poll := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-poll {
		if through, latest := f.reached(); latest != 0 && through >= latest+gap.Microseconds() && through < end {
			stop(stopped(through))
		}
	}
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
	for _, u := range t.found {
		if p := in.Process(u.segment.Process.ID); p == nil {
			u.segment = nil
		} else {
			u.segment = p.Segment(u.record.Seq)
		}
	}
	// A wider window may have a shorter run-up.
	found := slices.DeleteFunc(t.found, func(u *utterance) bool { return u.segment == nil })
	all, err := in.messages(inTextOrder(found, math.MaxInt64, until(t.To)))
	if err != nil {
		return nil, err
	}
	held := map[format.EventID]bool{}
	for i := range all {
		held[all[i].ID] = true
	}
	// Two steps lead from a request's send to its reply's.
	for step, from := 0, 0; step < 2; step++ {
		next := len(all)
		for _, m := range all[from:next] {
			for _, id := range []*format.EventID{m.SentAt, m.DeliveredAt, m.RepliedAt, m.RequestedAt, m.BegunAt} {
				if id != nil && !held[*id] {
					e, err := in.Event(*id)
					if err == nil {
						err = in.MarkOrder(&e)
					}
					if err != nil {
						return nil, err
					}
					all, held[*id] = append(all, Message{Event: e, Linking: true}), true
				}
			}
		}
		if from = next; err == nil {
			err = in.addLinks(all[from:])
		}
	}
	slices.SortFunc(all, func(a, b Message) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	gaps := in.Gaps(t.from, t.to)
	return &History{
		Text: t.Text, From: window.Time(t.from), To: window.Time(t.to), Stopped: t.stopped != 0, Derived: in.Derived, Absent: in.Absent,
		Missing: gaps, Unfinished: brokenBy(gaps, all), Unsearched: t.tally.coverage().List(), Events: append([]Message{}, all...),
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
		// A peer of which the window has nothing goes by its id.
		ours := g.Process != "" && (involved[g.Process] || involved[g.ID.String()])
		if ours && g.Level == format.LevelMissing && g.Overlaps(story[0].Record.Time-storyMargin, story[len(story)-1].Record.Time+storyMargin) {
			breaks = append(breaks, "in what the window lacks of "+g.String())
		}
	}
	return breaks
}

// Around returns a Hunt's Reach within this window.
func (in *Inspector) Around(t int64) func(earlier, later int) (Stretch, error) {
	epochs := in.Epochs()
	// The nearest is the last in which most processes had begun by then.
	nearest := 0
	for i, e := range epochs {
		begun := 0
		for _, s := range e.Segments {
			if s.From <= t {
				begun++
			}
		}
		if 2*begun > len(e.Segments) {
			nearest = i
		}
	}
	return func(earlier, later int) (Stretch, error) {
		if len(epochs) == 0 {
			return Stretch{In: in}, nil
		}
		first, last := epochs[max(nearest-earlier, 0)], epochs[min(nearest+later, len(epochs)-1)]
		// A process that has taken no checkpoint for long is still in an earlier epoch.
		from, to := first.Times()
		overdue := from + (to-from)/2
		return Stretch{In: in, Holds: func(s *window.Segment) bool {
			return s.Epoch <= last.Number && (first.Number <= s.Epoch || s.To >= overdue)
		}}, nil
	}
}
