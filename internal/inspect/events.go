package inspect

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/causal"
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
	q.To = cmp.Or(q.To, in.To)
	wanted := func(k Kind) bool { return len(q.Kinds) == 0 || slices.Contains(q.Kinds, k) }

	var texts map[causal.ID]string
	if wanted(Output) && !q.NoText {
		if texts, err = in.texts(ctx, processes, q); err != nil {
			return err
		}
	}
	scan := Scan{Window: in.Window, Processes: processes, Keep: func(_ *window.Segment, r *abi.Record) bool { return wanted(KindOf(r)) }}
	for s, r := range scan.Records(q.From, q.To) {
		e := in.Describe(s, r)
		if text, ok := texts[e.Stamp().ID]; ok {
			e.Text = &text
		}
		if err := cmp.Or(each(e), ctx.Err()); err != nil {
			return err
		}
	}
	return scan.Err
}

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

// texts replays the segments that have outputs, and returns what each output wrote.
func (in *Inspector) texts(ctx context.Context, processes []*window.Process, q Query) (map[causal.ID]string, error) {
	isWanted := func(r *abi.Record) bool { return r.Kind == abi.Output && q.From <= r.Time && r.Time <= q.To }
	speaks := map[*window.Segment]bool{}
	for _, p := range processes {
		for _, s := range p.Segments {
			if s.To < q.From || s.From > q.To {
				continue
			}
			c := in.Records(s)
			for c.Next() {
				if isWanted(&c.Record) {
					speaks[s] = true
					break
				}
			}
			if c.Err() != nil {
				return nil, c.Err()
			}
		}
	}
	if len(speaks) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	texts := map[causal.ID]string{}
	_, err := replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return speaks[s] },
		Progress: q.Progress,
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			if isWanted(r) {
				mu.Lock()
				defer mu.Unlock()
				texts[stamp(s, r).ID] = string(bytes)
			}
			return nil
		},
	})
	return texts, err
}
