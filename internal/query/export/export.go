// Package export writes a window's events in the formats of other tools.
//
// An export leaves the machine, so it holds nothing that a service wrote unless the caller asks for
// it. Encoders see only an event, and policy.event is the one place that fills one in.
package export

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/replay"
)

// Options say what to export.
type Options struct {
	inspect.Transcript
	Format string
	About  string   // if set, only what holds this text, or is in the trace with this id
	Show   []string // the fields whose values are copied
	Raw    bool     // copy everything that the services wrote
}

// A Report says what was exported.
type Report struct {
	Events int `json:"events"`
	// Requests counts the lines of an OTLP file, each of which is one request to a collector.
	Requests int `json:"requests,omitempty"`
	// Unmatched lists the fields of Options.Show for which no exported event had a value.
	Unmatched []string `json:"unmatched,omitempty"`
	// Unsearched names what the search for Options.About did not cover.
	Unsearched []string `json:"unsearched,omitempty"`
}

// An encoder writes one format. It is also given the events that are not wanted, which may complete one that is.
type encoder interface {
	add(*event) error
	finish(*Report) error
}

// A source is what every format says of where its contents came from.
type source struct {
	window, caveat string // the caveat is empty if the window is all that happened
	about          string
	forest         *forest // for OTLP
}

var formats = map[string]func(io.Writer, source) encoder{"otlp": newOTLP, "parquet": newParquet, "perfetto": newPerfetto}

// Formats lists those that can be written.
func Formats() []string { return slices.Sorted(maps.Keys(formats)) }

// Write replays a window into w. If it fails, what it has written must be thrown away: it may be
// from a replay that later diverged.
func Write(ctx context.Context, w io.Writer, in *inspect.Inspector, o Options) (report Report, err error) {
	if formats[o.Format] == nil {
		return report, fmt.Errorf("%q is not a format: the formats are %s", o.Format, strings.Join(Formats(), ", "))
	}
	o.NoProtobuf, o.NoFlows = !o.Raw && len(o.Show) == 0, o.Format == "otlp"
	holds := func(*inspect.Event) bool { return true }
	tracer := trace.New(in)
	if o.About != "" {
		var coverage inspect.Coverage
		if holds, coverage, err = about(ctx, in, &o); err != nil {
			return report, err
		}
		report.Unsearched = coverage.List()
	}
	forest := new(forest)
	out := bufio.NewWriterSize(w, 1<<20)
	encoder := formats[o.Format](out, source{window: in.Hash.String(), caveat: caveat(in, o.Raw), about: o.About, forest: forest})
	switch {
	case o.Format != "otlp":
	case o.About != "": // the traces say which other messages are wanted
		if err := forest.traceHolding(ctx, tracer, o, holds); err != nil {
			return report, err
		}
	default:
		o.Replay = func(ctx context.Context, _ *inspect.Inspector, o replay.Options) error { return tracer.Load(ctx, o) }
		encoder = &tracingFirst{encoder: encoder, trace: func(ids []format.EventID) error { return forest.trace(ctx, tracer, ids) }}
	}
	policy := newPolicy(o.Show, o.Raw)
	err = in.Transcribe(ctx, o.Transcript, func(l *inspect.Line) error {
		e := policy.event(l, holds(&l.Event) && hasPlace(o, l.Kind) || l.Kind != inspect.More && forest.holds(l.ID))
		if e.wanted {
			report.Events++
		}
		return encoder.add(e)
	})
	if err != nil {
		return report, err
	}
	report.Unmatched = policy.unmatched()
	if err := encoder.finish(&report); err != nil {
		return report, err
	}
	return report, out.Flush()
}

// hasPlace reports whether a format takes events of a kind. In OTLP an event that is no message says
// nothing, unless there is a trace for it to join.
func hasPlace(o Options, kind inspect.Kind) bool {
	return o.Format != "otlp" || o.About != "" || kind == inspect.Send || kind == inspect.Deliver || kind == inspect.More
}

// about searches as `reprise find --decoded` does, in a replay of its own. It leaves o the second half of the progress.
func about(ctx context.Context, in *inspect.Inspector, o *Options) (func(*inspect.Event) bool, inspect.Coverage, error) {
	q := inspect.Search{Text: o.About, Processes: o.Processes, From: cmp.Or(o.From, in.From), To: cmp.Or(o.To, in.To), Decoded: true}
	if progress := o.Progress; progress != nil {
		q.Progress = func(done, total uint64) { progress(done, 2*total) }
		o.Progress = func(done, total uint64) { progress(total+done, 2*total) }
	}
	return in.Holding(ctx, q)
}

func caveat(in *inspect.Inspector, raw bool) string {
	var caveats []string
	switch {
	case in.Derived != "" && raw:
		caveats = append(caveats, "a rerun, not what happened: "+in.Derived)
	case in.Derived != "": // the description of the change may quote a request's path
		caveats = append(caveats, "a rerun, not what happened")
	}
	if len(in.Absent) > 0 {
		caveats = append(caveats, "partial: it lacks "+strings.Join(in.Absent, ", "))
	}
	var incomplete []string
	for _, gap := range in.Missing {
		incomplete = append(incomplete, cmp.Or(gap.Process, gap.Host))
	}
	if len(incomplete) > 0 {
		slices.Sort(incomplete)
		caveats = append(caveats, "partial: it has gaps in "+strings.Join(slices.Compact(incomplete), ", "))
	}
	return strings.Join(caveats, "; ")
}
