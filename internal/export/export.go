// Package export writes what a window's processes said in the formats of other tools.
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

	"reprise.dev/reprise/internal/export/mask"
	"reprise.dev/reprise/internal/inspect"
)

// Options say what to export.
type Options struct {
	inspect.Transcript
	Format   string
	About    string   // if set, only what holds this text, or is in the trace with this id
	Mask     []string // the names of fields to hide
	NoBodies bool
	Overrun  Overrun // the error of an earlier attempt, if it was one
}

// A line is one event on its way out.
type line struct {
	*inspect.Line
	body, metadata string // masked
	wanted         bool
}

// An encoder writes one format. It hears the lines that are not wanted too, which may complete one that is.
type encoder interface {
	add(line) error
	finish() error
}

// A source is what every format says of where its contents came from.
type source struct {
	window, caveat string // the caveat is empty if the window is all that happened
	about          string
}

var formats = map[string]func(io.Writer, source) encoder{"otlp": newOTLP, "parquet": newParquet, "perfetto": newPerfetto}

// Formats lists those that can be written.
func Formats() []string { return slices.Sorted(maps.Keys(formats)) }

// Write replays a window into w, and returns how many events were wanted. If it fails, what it
// has written must be thrown away: it may be from a replay that later diverged.
func Write(ctx context.Context, w io.Writer, in *inspect.Inspector, o Options) (events int, err error) {
	if formats[o.Format] == nil {
		return 0, fmt.Errorf("%q is not a format: the formats are %s", o.Format, strings.Join(Formats(), ", "))
	}
	out := bufio.NewWriterSize(w, 1<<20)
	e := formats[o.Format](out, source{window: in.Hash.String(), caveat: caveat(in), about: o.About})
	hide := newMasker(mask.New(o.Mask), e.add)
	hide.overrun = o.Overrun
	o.EarlierOutput = len(o.Mask) > 0
	holds := func(*inspect.Event) bool { return true }
	if o.About != "" {
		if holds, err = about(ctx, in, &o); err != nil {
			return 0, err
		}
	}
	err = in.Transcribe(ctx, o.Transcript, func(l *inspect.Line) error {
		next := line{Line: l, wanted: holds(&l.Event)}
		if next.wanted = next.wanted && !l.Earlier; next.wanted {
			events++
		}
		if l.Unconfirmed {
			l.Detail = "its process was killed or stopped just then, so this may never have been written"
		}
		if l.Body != nil && !o.NoBodies {
			next.body, next.metadata = *l.Body, l.Metadata
		}
		return hide.add(next)
	})
	if err == nil {
		err = hide.finish()
	}
	if err == nil {
		err = e.finish()
	}
	if err == nil {
		err = out.Flush()
	}
	return events, err
}

// about searches as `reprise find --decoded` does, in a replay of its own. It leaves o the second half of the progress.
func about(ctx context.Context, in *inspect.Inspector, o *Options) (func(*inspect.Event) bool, error) {
	q := inspect.Search{Text: o.About, Processes: o.Processes, From: cmp.Or(o.From, in.From), To: cmp.Or(o.To, in.To), Decoded: true}
	q.Unsearched, o.Unsearched = o.Unsearched, nil
	if progress := o.Progress; progress != nil {
		q.Progress = func(done, total uint64) { progress(done, 2*total) }
		o.Progress = func(done, total uint64) { progress(total+done, 2*total) }
	}
	return in.Holding(ctx, q)
}

func caveat(in *inspect.Inspector) string {
	var caveats []string
	if in.Derived != "" {
		caveats = append(caveats, "a rerun, not what happened: "+in.Derived)
	}
	if len(in.Absent) > 0 {
		caveats = append(caveats, "partial: it lacks "+strings.Join(in.Absent, ", "))
	}
	return strings.Join(caveats, "; ")
}

func method(l *inspect.Line) string {
	if l.Method == nil {
		return ""
	}
	return *l.Method
}

// order is "uncertain" for an event that may be stamped before one of its causes.
func order(l *inspect.Line) string {
	if l.OrderUncertain {
		return "uncertain"
	}
	return ""
}

// title names an event in a viewer.
func title(l *inspect.Line) string {
	return strings.TrimSpace(string(l.Kind) + " " + method(l))
}

// trace takes apart a W3C traceparent. Both are empty unless it is well formed.
func trace(l *inspect.Line) (id, parent string) {
	parts := strings.Split(l.Traceparent, "-")
	if len(parts) < 4 || len(parts[1]) != 32 || len(parts[2]) != 16 || strings.Trim(parts[1]+parts[2], "0123456789abcdef") != "" {
		return "", ""
	}
	return parts[1], parts[2]
}
