package rerun

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A store's other clients may be a hundred busy processes, whose logs are gigabytes and whose statements near a story are
// megabytes. So each host's are read by a task beside its recorders, with no ordering. A plan names no frame for a
// part of a log that kept all its reads, so the task replays a process that has one, or that uses TLS.
// Only one that needs its senders is left to the command.
// Invariant: a process's statements depend only on its own log, its frames and its checkpoint.

// Statements are some scratch.Clients, encoded.
type Statements []byte

// EncodeStatements returns those of some clients.
func EncodeStatements(clients []*scratch.Client) (Statements, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(clients)
	return s2.EncodeBetter(nil, b.Bytes()), err
}

// Clients decodes them.
func (s Statements) Clients() (clients []*scratch.Client, _ error) {
	plain, err := s2.Decode(nil, s)
	if err != nil {
		return nil, err
	}
	return clients, gob.NewDecoder(bytes.NewReader(plain)).Decode(&clients)
}

type statementsOrder struct {
	Excerpt []byte
	Span    scratch.Span
}

type statementsResult struct {
	Statements Statements
	Unread     []format.ProcessID // those that need their senders
}

var statementsTask = task.Define("rerun.statements", func(ctx context.Context, env *task.Env, order statementsOrder) (r statementsResult, _ error) {
	var w *window.Window
	err := fetchExcerpt(ctx, env, order, func(plan *window.Manifest, source window.Source, frames window.FrameSource) error {
		dir, err := env.Dir()
		if err == nil {
			w, _, err = window.WriteExcerpt(ctx, dir, plan, source, frames)
		}
		return err
	})
	if err != nil {
		return r, err
	}
	var all []*scratch.Client
	var x *replay.Excerpt
	for _, p := range w.Processes {
		clients, err := scratch.ReadClients(ctx, excerptReader{}, w, []*window.Process{p}, order.Span)
		if errors.Is(err, errNotInFrames) && x == nil { // only now is a binary worth its loading
			if err := fetchExcerpt(ctx, env, order, func(plan *window.Manifest, source window.Source, frames window.FrameSource) (err error) {
				x, err = replay.FetchExcerpt(ctx, env, plan, source, frames)
				return err
			}); err != nil {
				return r, err
			}
		}
		needsSenders := func(id window.SegmentID) bool { return id.Process == p.ID }
		if errors.Is(err, errNotInFrames) && x.Process(p.ID) != nil && !slices.ContainsFunc(x.Uncached, needsSenders) {
			clients, err = scratch.ReadClients(ctx, excerptReader{x: x, progress: env.Progress}, x.Window, []*window.Process{x.Process(p.ID)}, order.Span)
		}
		if errors.Is(err, errNotInFrames) {
			r.Unread = append(r.Unread, p.ID)
		} else if err != nil {
			return r, err
		}
		all = append(all, clients...)
	}
	r.Statements, err = EncodeStatements(all)
	return r, err
})

// fetchExcerpt gives a function the plan of an order, and where to get it.
func fetchExcerpt(ctx context.Context, env *task.Env, order statementsOrder, fetch func(*window.Manifest, window.Source, window.FrameSource) error) error {
	plan, err := window.ParseExcerpt(order.Excerpt)
	if err != nil {
		return err
	}
	return env.Fetching(ctx, func() error {
		fleet, err := env.Fleet()
		if err != nil {
			return err
		}
		source, err := fleet.SourceOf(ctx, plan, func(chunks, of int, _ int64) { env.Progress(uint64(chunks), uint64(2*of)) })
		if err != nil {
			return err
		}
		return fetch(plan, source, fleet.Frames())
	})
}

var errNotInFrames = errors.New("the frames lack some statements")

// An excerptReader is a scratch.Reader that replays only if it has an excerpt to do that with.
type excerptReader struct {
	*Memo
	x        *replay.Excerpt
	progress func(done, total uint64)
}

func (r excerptReader) LearnRequests(ctx context.Context, w *window.Window, lives []*baseline.Life, until int64) error {
	return learnRequests(w, lives, until, func(o replay.Options) error { return r.Observe(ctx, w, o) })
}

func (r excerptReader) Observe(ctx context.Context, _ *window.Window, o replay.Options) error {
	if r.x == nil {
		return errNotInFrames
	}
	o.Progress = func(done, total uint64) { r.progress(total+done, 2*total) }
	err := r.x.Observe(ctx, o)
	if err != nil && ctx.Err() == nil { // the command's own replay says why, if it fails too
		return errNotInFrames
	}
	return err
}

// DealStatements reads those of some exact segments of a plan. It returns them by host, and the processes that only a replay can read.
func DealStatements(ctx context.Context, d *task.Dealer, plan *window.Manifest, segments []*window.Segment, span scratch.Span, progress func(done, total uint64)) (all []Statements, unread []format.ProcessID, err error) {
	var hosts [][]*window.Segment
	for _, s := range shortened(segments, span.Until) {
		i := slices.IndexFunc(hosts, func(of []*window.Segment) bool { return of[0].Process.Host == s.Process.Host })
		if i < 0 {
			i, hosts = len(hosts), append(hosts, nil)
		}
		hosts[i] = append(hosts[i], s)
	}
	var tasks []task.Task[statementsOrder]
	for _, of := range hosts {
		t := task.Task[statementsOrder]{Args: statementsOrder{Span: span}, Name: "the statements of " + of[0].Process.Host, Cluster: of[0].Process.Cluster}
		if t.Args.Excerpt, err = plan.Excerpt(of, nil); err != nil {
			return nil, nil, err
		}
		for _, s := range of {
			t.Weight += s.Events()
		}
		tasks = append(tasks, t)
	}
	all = make([]Statements, len(tasks))
	err = statementsTask.Run(ctx, d, tasks, task.Hooks[statementsResult]{Progress: progress, Done: func(i int, r statementsResult, _ string) error {
		all[i], unread = r.Statements, append(unread, r.Unread...)
		return nil
	}})
	return all, unread, err
}

// shortened returns copies of some segments that end with the first part which reaches well beyond a time.
func shortened(segments []*window.Segment, until int64) (copies []*window.Segment) {
	const answers = 2_000_000 // µs, for those to the last requests
	for i, s := range segments {
		c := *s
		if c.Next = nil; i > 0 && segments[i-1].Next == s {
			copies[i-1].Next = &c
		}
		isLast := i+1 == len(segments) || segments[i+1].Process != s.Process
		if n := slices.IndexFunc(s.Logs, func(part window.Part) bool { return part.To > until+answers }); n >= 0 && isLast && s.Logs[n].Last >= s.Checkpoint {
			c.Logs, c.Last, c.To = s.Logs[:n+1], s.Logs[n].Last, s.Logs[n].To
		}
		copies = append(copies, &c)
	}
	return copies
}
