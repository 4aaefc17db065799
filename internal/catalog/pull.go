package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

const (
	// poll is how often a span that is awaited is judged again.
	poll = 500 * time.Millisecond
	// fetchPatience is how long a chunk is asked for, beyond the request's own wait, while its
	// recorders do not answer. One that is restarting is back well within it.
	fetchPatience = 15 * time.Second
)

// A Request asks for a window.
type Request struct {
	// Span chooses the window's times, given the fleet's time now. A start before the recording
	// began is moved up to that.
	Span func(now int64) (from, to int64)
	// Wait is how long a span that is open, or partial, may take to be sealed.
	Wait time.Duration
	// AcceptAbsent names the fenced hosts that the window may lack.
	AcceptAbsent []string
	Dir          string

	// Waiting is told of the span each time that it is found wanting, and waited for.
	Waiting func(seal.Span)
	// Fetched is told, from any goroutine, how many chunks have come, of how many, and their size.
	Fetched func(chunks, of int, bytes int64)
}

// A Refusal is the error for a span that is not sealed.
type Refusal struct {
	seal.Span
	// Nearest is the sealed spans within it, and the closest on each side.
	Nearest []seal.Span
}

func (r *Refusal) Error() string { return fmt.Sprintf("the span is %v, not sealed", r.State) }

// Pull writes a sealed window, and returns its manifest and its size. If it fails, the folder is
// as it was.
func (c *Catalog) Pull(ctx context.Context, r Request) (*window.Manifest, int64, error) {
	if err := window.Replaceable(r.Dir); err != nil {
		return nil, 0, err
	}
	v, verdict, span, err := c.await(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	summaries, closure := verdict.Summaries(), verdict.Closure(span.From, span.To)
	m := window.Plan(summaries, window.Span{From: span.From, To: span.To, Sealed: true, Absent: span.Absent, Holds: closure.Holds})
	// Planning walks the logs in its own way, and so is a second opinion.
	if err := m.Whole(); err != nil {
		return nil, 0, err
	}
	if len(m.Processes) == 0 {
		return nil, 0, errors.New("no process was being recorded then; `reprise windows` shows what there is")
	}

	dir, err := filepath.Abs(r.Dir)
	if err != nil {
		return nil, 0, err
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
		return nil, 0, err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(dir), "."+filepath.Base(dir)+".pulling-")
	if err != nil {
		return nil, 0, err
	}
	defer os.RemoveAll(scratch)
	purpose := fmt.Sprintf("from %s to %s", window.Time(m.From).Format(time.RFC3339Nano), window.Time(m.To).Format(time.RFC3339Nano))
	size, err := window.Write(client.WithPurpose(ctx, purpose), scratch, m, c.fetcher(v, r, summaries, len(m.Chunks())))
	if err != nil {
		return nil, 0, err
	}
	if err := window.Replaceable(dir); err != nil {
		return nil, 0, err
	}
	return m, size, errors.Join(os.RemoveAll(dir), os.Rename(scratch, dir))
}

// await returns once the span is sealed, or lacks only the hosts that are accepted as absent.
func (c *Catalog) await(ctx context.Context, r Request) (*view, *seal.Verdict, seal.Span, error) {
	deadline := time.Now().Add(r.Wait)
	var from, to int64
	for {
		v, err := c.look(ctx)
		if err != nil {
			if client.Pause(ctx); ctx.Err() == nil && time.Now().Before(deadline) {
				continue
			}
			return nil, nil, seal.Span{}, err
		}
		if to == 0 {
			from, to = r.Span(v.now)
		}
		if err := v.checkKept(from, to); err != nil {
			return nil, nil, seal.Span{}, err
		}
		verdict, err := c.judge(ctx, v, max(from, min(v.began, to)), to)
		if err != nil {
			return nil, nil, seal.Span{}, err
		}
		span := verdict.Span(max(from, min(v.began, to)), to)
		accepted := !slices.ContainsFunc(span.Absent, func(host string) bool { return !slices.Contains(r.AcceptAbsent, host) })
		switch {
		case span.State == seal.Sealed && to < v.began:
			return nil, nil, span, fmt.Errorf("nothing was recorded then: the recording begins at %s", window.Time(v.began).Format(time.RFC3339Nano))
		case span.State <= seal.Partial && accepted:
			c.storeSeals(ctx, v, span)
			return v, verdict, span, nil
		case span.State == seal.Broken || time.Until(deadline).Microseconds() <= max(0, to-v.now):
			return nil, nil, span, c.refuse(ctx, v, span)
		}
		r.Waiting(span)
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			return nil, nil, span, ctx.Err()
		}
	}
}

func (c *Catalog) refuse(ctx context.Context, v *view, span seal.Span) error {
	reach := (3*c.settings.CheckpointEvery + time.Minute).Microseconds()
	around, err := c.spans(ctx, v, min(span.From, v.now)-reach, min(span.To+reach, v.now))
	if err != nil {
		return err
	}
	r := &Refusal{Span: span}
	for _, s := range around {
		if s.State != seal.Sealed {
			continue
		}
		if s.From < span.From {
			r.Nearest = nil
		}
		if r.Nearest = append(r.Nearest, s); s.To > span.To {
			break
		}
	}
	return r
}

// fetcher returns a function that fetches a chunk from a cluster whose summaries name it, or from its archive.
func (c *Catalog) fetcher(v *view, r Request, summaries []*format.Summary, total int) func(context.Context, format.Hash) ([]byte, error) {
	homes := map[format.Hash][]source{}
	for i, cluster := range c.fleet.Clusters { // the nearest is first, for the binaries that all of them hold
		sources := c.sources(v, i)
		for _, s := range summaries {
			if s.Cluster != cluster.Name {
				continue
			}
			for _, name := range s.Chunks() {
				if !slices.Contains(homes[name], sources[0]) {
					homes[name] = append(homes[name], sources...)
				}
			}
		}
	}
	var chunks, bytes atomic.Int64
	return func(ctx context.Context, name format.Hash) ([]byte, error) {
		for deadline := time.Now().Add(r.Wait + fetchPatience); ; client.Pause(ctx) {
			var failures error
			for _, home := range homes[name] {
				chunk, err := home.Get(ctx, name)
				if err == nil {
					r.Fetched(int(chunks.Add(1)), total, bytes.Add(int64(len(chunk))))
					return chunk, nil
				}
				failures = errors.Join(failures, err)
			}
			if errors.Is(failures, client.ErrAbsent) || ctx.Err() != nil || time.Now().After(deadline) {
				return nil, fmt.Errorf("fetching a sealed chunk: %w", failures)
			}
		}
	}
}
