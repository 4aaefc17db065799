package inspect

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Query chooses events. Its zero value chooses every event of a window, the run-up's included.
type Query struct {
	Kinds     []Kind
	Processes []string // names, or patterns of them as a shell has
	From, To  int64

	// NoText leaves outputs without their text, and the traffic of stores without its methods. Those take a replay to get.
	NoText bool
	// Progress, if set, is told how far that replay has got.
	Progress func(done, total uint64)
}

func (q *Query) wants(k Kind) bool { return len(q.Kinds) == 0 || slices.Contains(q.Kinds, k) }

// Events calls each for the events that q chooses, in the stored order, until it returns an error.
func (in *Inspector) Events(ctx context.Context, q Query, each func(Event) error) error {
	return in.EventBatches(ctx, q, func(batch []Event) error {
		for i := range batch {
			if err := cmp.Or(each(batch[i]), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

// A batch of events is described on all cores. The first are small, since their reader may soon have had enough.
const smallestBatch, largestBatch = 64, 8192

// EventBatches is Events for a reader that can use several cores. A batch is valid only during the call.
func (in *Inspector) EventBatches(ctx context.Context, q Query, each func([]Event) error) error {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return err
	}
	in.willMarkBetween(q.From, q.To)
	if err := in.WillRead(processes, q.From, until(q.To)); err != nil {
		return err
	}
	scan := Scan{Window: in.Window, Processes: processes, Keep: func(_ *window.Segment, r *abi.Record) bool { return q.wants(KindOf(r)) }}
	if slices.Equal(q.Kinds, []Kind{Fault}) {
		scan.Skip = func(p *window.Part, _ bool) bool { return p.Faults == 0 }
	}
	var rounds []round
	if (q.wants(Output) || q.wants(Send) || q.wants(Deliver)) && !q.NoText {
		rounds = in.rounds(among(processes, q.From, q.To), q.Progress)
	}
	texts := map[causal.ID]regenerated{}
	var seams wireSeams
	var finding sync.WaitGroup
	defer finding.Wait()
	var batch []Event
	flush := func() error {
		if len(batch) == 0 {
			return nil
		}
		if len(batch) == largestBatch {
			in.findUncertainAhead(&finding, batch[0].Record.Time, min(in.To, until(q.To)))
		}
		full := batch
		batch = batch[:0]
		if err := in.describeAll(ctx, full, texts); err != nil {
			return err
		}
		return each(full)
	}
	size := smallestBatch
	for s, r := range scan.Records(q.From, until(q.To)) {
		for ; (KindOf(r) == Output || IsRaw(r)) && len(rounds) > 0 && rounds[0].first <= s.Epoch; rounds = rounds[1:] {
			if err := flush(); err != nil {
				return err
			}
			if err := in.addTexts(ctx, texts, &seams, rounds[0], q); err != nil {
				return err
			}
		}
		batch = append(batch, Event{Segment: s, Record: *r})
		if len(batch) == size {
			if err := flush(); err != nil {
				return err
			}
			size = min(2*size, largestBatch)
		}
	}
	return cmp.Or(flush(), scan.Err)
}

// describeAll completes some events that have only a Segment and a Record. It deletes the texts that it uses.
func (in *Inspector) describeAll(ctx context.Context, events []Event, texts map[causal.ID]regenerated) error {
	err := parallel.Each(ctx, slices.Collect(slices.Chunk(events, smallestBatch)), func(some []Event) error {
		for i := range some {
			some[i] = in.Describe(some[i].Segment, &some[i].Record)
			if err := in.MarkOrder(&some[i]); err != nil {
				return err
			}
		}
		return nil
	})
	for i := range events {
		if text, ok := texts[events[i].Stamp().ID]; ok {
			text.addTo(&events[i])
			delete(texts, events[i].Stamp().ID)
		}
	}
	return err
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
