package cli

import (
	"context"
	"fmt"
	"io"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

func (a *app) tracing() trace.Fetcher {
	f := trace.Fetcher{Progress: a.replayProgress()}
	if !a.offline {
		f.AllLogs = a.allLogs
		f.Extend = func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
			return a.extend(ctx, lazy, name, func(m *window.Manifest, c *catalog.Catalog) {
				m.Choose(window.Choice{Segments: wanted, Frames: c.Frames()})
			})
		}
	}
	return f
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
	if len(traces) > 0 {
		fmt.Fprintln(w)
	}
}
