package cli

import (
	"context"
	"fmt"
	"io"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/fleetsearch"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

func (a *app) tracing() trace.Fetcher {
	f := trace.Fetcher{Progress: a.replayProgress()}
	if !a.offline {
		f.AllLogs = a.everyLog
		f.Source, f.ExtendImageless = a.logsOf, a.extendImageless
		f.Extend = func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
			return a.extend(ctx, lazy, name, func(m *window.Manifest, c *catalog.Catalog) {
				m.Choose(a.toReplay(lazy, m, c, wanted))
			})
		}
	}
	if a.env != nil {
		spread := sync.OnceValue(func() *fleetsearch.Spread { // it begins no search, and so has nothing to close
			return fleetsearch.NewSpread(context.Background(), a.env.Fleetwide(), inspect.Search{Progress: f.Progress})
		})
		f.Elsewhere = func(lazy *window.Window) trace.Elsewhere { return spread().For(lazy) }
	}
	return f
}

// logsOf returns the source of a lazy window's plan. It calls the fleet only once it is used.
func (a *app) logsOf(lazy *window.Window, plan *window.Manifest) window.Source {
	return func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) (err error) {
		c := a.searching
		if c == nil {
			if c, err = a.catalogOf(lazy); err != nil {
				return cannotFetch(lazy, err)
			}
			defer c.Close()
		}
		source, err := c.SourceOf(ctx, plan, func(int, int, int64) {})
		if err == nil {
			err = source(ctx, names, put)
		}
		return cannotFetch(lazy, err)
	}
}

func segmentID(s *window.Segment) causal.ID {
	return causal.ID{Process: uint64(s.Process.ID), Seq: s.First}
}

func printTraces(w io.Writer, traces []*trace.Trace) {
	const most = 20
	for _, t := range traces[:min(len(traces), most)] {
		fmt.Fprintln(w)
		printTrace(w, t)
	}
	if len(traces) > most {
		fmt.Fprintf(w, "\n%d more traces are left out; --json has them.\n", len(traces)-most)
	}
	if printLimit(w, traces...); len(traces) > 0 {
		fmt.Fprintln(w)
	}
}
