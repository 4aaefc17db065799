package fleetsearch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// This is a worker's side of a Spread: one replay of some segments, which a search and a tracer both hear.

// An order is the arguments of that task.
type order struct {
	Excerpt []byte
	// Goals has the segments to hear, by process.
	Goals  [][]window.SegmentID
	Supply window.Supply

	Text     string // or "" if only a tracer listens
	Decoded  bool
	From, To int64
	Most     int // as in a Search
	Traced   traced
	// Describers has the binary whose types serve each goal's build, if the search needs types.
	Describers map[string]window.Process
	// ImagesAt is as in replay.Options. The images are sent back.
	ImagesAt map[window.SegmentID][]int64
}

// traced says of which processes an answer has what a tracer needs. That is most of its size.
type traced int

const (
	tracesAll   traced = iota
	tracesFound        // those in which the text is
	tracesNone
)

// An outcome is its result. It has either Uncached or an answer for each process.
type outcome struct {
	Uncached []window.SegmentID
	Answers  []answer
}

// An answer is what came of one process's replay.
type answer struct {
	Finds      inspect.Finds
	Heard      map[window.SegmentID][]byte // see trace.Listen
	Remembered []replay.Remembered
}

// largestRemembered bounds what is sent of a segment for later questions. A large heap is fetched once it is asked about.
const largestRemembered = 12 << 20

var hearTask = task.Define("fleetsearch.hear", func(ctx context.Context, env *task.Env, o order) (r outcome, _ error) {
	plan, err := window.ParseExcerpt(o.Excerpt)
	if err != nil {
		return r, err
	}
	plan.Take(o.Supply)
	var x *replay.Excerpt
	err = env.Fetching(ctx, func() error {
		fleet, source, err := sourceOf(ctx, env, plan)
		if err == nil {
			x, err = replay.FetchExcerpt(ctx, env, plan, source, fleet.Frames())
		}
		return err
	})
	if err != nil {
		return r, err
	}
	if r.Uncached = x.Uncached; len(r.Uncached) > 0 {
		return r, nil
	}
	r.Answers, err = o.hear(ctx, env, x)
	return r, err
})

func sourceOf(ctx context.Context, env *task.Env, plan *window.Manifest) (task.Fleet, window.Source, error) {
	fleet, err := env.Fleet()
	if err != nil {
		return nil, nil, err
	}
	source, err := fleet.SourceOf(ctx, plan, func(chunks, of int, _ int64) { env.Progress(uint64(chunks), uint64(4*of)) })
	return fleet, source, err
}

func (o *order) hear(ctx context.Context, env *task.Env, x *replay.Excerpt) ([]answer, error) {
	held := x.SegmentsByID()
	var goals []*window.Segment
	for _, id := range slices.Concat(o.Goals...) {
		if held[id] != nil { // the cut may have left nothing of it
			goals = append(goals, held[id])
		}
	}
	var heard func(*window.Segment) []byte
	run := func(ctx context.Context, _ *inspect.Inspector, options replay.Options) error {
		options.Only = func(s *window.Segment) bool { return slices.Contains(goals, s) }
		options.Progress = func(done, total uint64) { env.Progress(total+3*done, 4*total) }
		options.Remember, options.ImagesAt = len(o.ImagesAt) > 0, func(s *window.Segment) []int64 { return o.ImagesAt[s.ID()] }
		if o.Traced != tracesNone {
			options, heard = trace.Listen(options, goals)
		}
		return x.Observe(ctx, options)
	}
	var finds map[format.ProcessID]inspect.Finds
	var err error
	if o.Text == "" {
		err = run(ctx, nil, replay.Options{})
	} else {
		search := inspect.Search{Text: o.Text, Decoded: o.Decoded, From: o.From, To: o.To, Most: o.Most, Replay: run}
		finds, err = inspect.FindApart(ctx, x.Window, search, goals, func(p *window.Process) ([]byte, error) { return o.describerOf(ctx, env, x, p) })
	}
	if errors.Is(err, inspect.ErrCrowded) {
		return nil, crowded(o.Most)
	} else if err != nil {
		return nil, err
	}
	answers := make([]answer, len(o.Goals))
	for i, ids := range o.Goals {
		a, process := &answers[i], ids[0].Process
		a.Finds, a.Heard = finds[process], map[window.SegmentID][]byte{}
		for _, s := range goals {
			if s.Process.ID != process || o.Traced == tracesNone || o.Traced == tracesFound && len(a.Finds.Found) == 0 {
				continue
			}
			a.Heard[s.ID()] = heard(s)
			if r := replay.RememberedOf(x.Window, s, largestRemembered); r != nil {
				a.Remembered = append(a.Remembered, *r)
			}
		}
	}
	return answers, nil
}

func (o *order) describerOf(ctx context.Context, env *task.Env, x *replay.Excerpt, p *window.Process) ([]byte, error) {
	describer, known := o.Describers[p.Binary]
	if !known {
		return nil, nil
	}
	return task.Keep(ctx, env, fmt.Sprint("executable ", describer.Executable), func(string) ([]byte, int64, error) {
		describer.Segments = []*window.Segment{{From: x.From}}
		_, source, err := sourceOf(ctx, env, &window.Manifest{From: x.From, To: x.To, Processes: []*window.Process{&describer}})
		if err != nil {
			return nil, 0, err
		}
		executable, _, err := window.FetchExecutable(ctx, &describer, source)
		if err != nil {
			return nil, 0, err
		}
		binary, err := io.ReadAll(executable)
		return binary, int64(len(binary)), err
	})
}
