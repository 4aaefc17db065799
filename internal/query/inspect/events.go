package inspect

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Query chooses events. Its zero value chooses every event of a window, the run-up's included.
type Query struct {
	Kinds     []Kind
	Processes []string // names, or patterns of them as a shell has
	From, To  int64

	// NoText leaves outputs without their text. That is not stored, and takes a replay to get.
	NoText bool
	// Progress, if set, is told how far that replay has got.
	Progress func(done, total uint64)
}

// Events calls each for the events that q chooses, in the stored order, until it returns an error.
func (in *Inspector) Events(ctx context.Context, q Query, each func(Event) error) error {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return err
	}
	wanted := func(k Kind) bool { return len(q.Kinds) == 0 || slices.Contains(q.Kinds, k) }
	scan := Scan{Window: in.Window, Processes: processes, Keep: func(_ *window.Segment, r *abi.Record) bool { return wanted(KindOf(r)) }}
	if slices.Equal(q.Kinds, []Kind{Fault}) {
		scan.Skip = func(p *window.Part) bool { return p.Faults == 0 }
	}
	var rounds []round
	if wanted(Output) && !q.NoText {
		rounds = in.rounds(among(processes, q.From, q.To), q.Progress)
	}
	texts := map[causal.ID]string{}
	for s, r := range scan.Records(q.From, until(q.To)) {
		e := in.Describe(s, r)
		if err := in.MarkOrder(&e); err != nil {
			return err
		}
		for ; e.Kind == Output && len(rounds) > 0 && rounds[0].first <= s.Epoch; rounds = rounds[1:] {
			if err := in.addTexts(ctx, texts, rounds[0], q); err != nil {
				return err
			}
		}
		if text, ok := texts[e.Stamp().ID]; ok {
			e.Text = &text
			delete(texts, e.Stamp().ID)
		}
		if err := cmp.Or(each(e), ctx.Err()); err != nil {
			return err
		}
	}
	return scan.Err
}

// until returns the end of a query's times, of which zero means none.
func until(to int64) int64 { return cmp.Or(to, math.MaxInt64) }

// Choose returns the processes whose names match any of the patterns, or all if there are none.
func (in *Inspector) Choose(patterns []string) ([]*window.Process, error) {
	if len(patterns) == 0 {
		return in.Processes, nil
	}
	var chosen []*window.Process
	for _, pattern := range patterns {
		found := false
		for _, p := range in.Processes {
			// A malformed pattern matches nothing, and is reported as that.
			if match, _ := path.Match(pattern, p.Name); match || pattern == p.Name || pattern == p.Life() {
				if found = true; !slices.Contains(chosen, p) {
					chosen = append(chosen, p)
				}
			}
		}
		if !found {
			return nil, fmt.Errorf("the window has no process named %q; `reprise events --kind checkpoint` shows those that it has", pattern)
		}
	}
	return chosen, nil
}

// chooser returns a function that tells which segments a query's processes and times touch.
func (in *Inspector) chooser(patterns []string, from, to int64) (func(*window.Segment) bool, error) {
	processes, err := in.Choose(patterns)
	return among(processes, from, to), err
}

func among(processes []*window.Process, from, to int64) func(*window.Segment) bool {
	chosen := map[*window.Process]bool{}
	for _, p := range processes {
		chosen[p] = true
	}
	return func(s *window.Segment) bool { return chosen[s.Process] && s.To >= from && s.From <= until(to) }
}

// A round is the chosen segments of some epochs, which are replayed together. A long window takes
// several, so that answers come as it goes, and are not all held at once.
type round struct {
	segments    map[*window.Segment]bool
	first, last int64 // epochs
	next        int64 // no later round has an event before this
	progress    func(done, total uint64)
}

// roundEvents is enough to keep a machine busy for half a minute or so.
var roundEvents uint64 = 400e6

func (in *Inspector) rounds(choose func(*window.Segment) bool, progress func(done, total uint64)) (rounds []round) {
	var total, begun uint64
	for _, e := range in.Epochs() {
		for _, s := range e.Segments {
			if !choose(s) {
				continue
			}
			if n := len(rounds); n == 0 || total-begun >= roundEvents && rounds[n-1].last != e.Number {
				begun = total
				before := total
				rounds = append(rounds, round{segments: map[*window.Segment]bool{}, first: e.Number, next: math.MaxInt64, progress: func(done, _ uint64) {
					if progress != nil {
						progress(min(before+done, total), total)
					}
				}})
			}
			total += s.Last - s.First + 1
			rounds[len(rounds)-1].segments[s], rounds[len(rounds)-1].last = true, e.Number
			for i := range rounds[:len(rounds)-1] {
				rounds[i].next = min(rounds[i].next, s.From)
			}
		}
	}
	return rounds
}

// addTexts replays those of a round's segments that have outputs, and notes what each output wrote.
func (in *Inspector) addTexts(ctx context.Context, texts map[causal.ID]string, r round, q Query) error {
	isWanted := func(r *abi.Record) bool { return r.Kind == abi.Output && q.From <= r.Time && r.Time <= until(q.To) }
	var mu sync.Mutex
	var failure error
	segments, speaks := slices.Collect(maps.Keys(r.segments)), map[*window.Segment]bool{}
	parallel.For(len(segments), func(i int) {
		c, found := in.Records(segments[i]), false
		for !found && c.Next() {
			found = isWanted(&c.Record)
		}
		mu.Lock()
		defer mu.Unlock()
		if failure = cmp.Or(failure, c.Err()); found {
			speaks[segments[i]] = true
		}
	})
	if failure != nil || len(speaks) == 0 {
		return failure
	}
	_, err := replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return speaks[s] },
		Progress: r.progress,
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			if isWanted(r) {
				mu.Lock()
				defer mu.Unlock()
				texts[stamp(s, r).ID] = string(bytes)
			}
			return nil
		},
	})
	return err
}
