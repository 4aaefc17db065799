package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/fleetsearch"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

func historyCommand(a *app) *cobra.Command {
	var (
		q      inspect.Search
		hunt   = inspect.Hunt{SpareEvents: inspect.SpareEvents}
		r      = catalog.Request{Wait: usualWait}
		around time.Time
	)
	cmd := &cobra.Command{
		Use:   "history (TEXT --around T -o W | WINDOW TEXT [--around T])",
		Short: "Tell what became of something, given its id and roughly when",
		Long: `History lists the messages and outputs that hold TEXT, with all other messages of the requests
that those belong to, in the order of "reprise events". It then shows each request as "reprise trace" does.
It comes from a verified replay.

With -o it begins with no window. The hosts search their payload caches, as far as --within from T. Only the
processes in which they find TEXT are fetched and replayed, with any that a host could not search.
W is left as a lazy window, from --gap before the first hit to --gap after the last: it
holds those processes, and other commands fetch more into it when they need to.
Given a window, it widens within that.

Time that is not sealed as a whole is pulled as with "reprise pull --partial". The answer then lists
what the window lacks, and says if that is of a process in the story. If nothing is found, and
something is lacking, it exits 3.

Beyond a silence of --gap, what no cache holds is replayed only if that is little. Otherwise the
answer names the time that was not searched.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			q.Text, q.Progress, q.Remember, hunt.Around = args[len(args)-1], a.replayProgress(), true, around.UnixMicro()
			tracing := a.tracing().Sharing(&q)
			hunt.Searched = func(from, to int64, found int) {
				fmt.Fprintf(a.stderr, "searched %s to %s: %d events\n", showTime(from), showTime(to), found)
			}
			switch cold := len(args) == 1; {
			case q.Text == "":
				return errNoText
			case cold != (r.Dir != ""), cold && around.IsZero():
				return misuse("give either a window, or --around and a folder to pull into with -o")
			case cold:
				return a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
					if err := a.checkTimes(cmd, c, around, time.Time{}, time.Time{}); err != nil {
						return err
					}
					wider := &catalog.Widening{Request: a.telling(r), Around: hunt.Around, Within: hunt.Within, Gap: hunt.Gap, SpareEvents: hunt.SpareEvents}
					if !q.Decoded { // hosts do not know the types of messages
						wider.Text = q.Text
					}
					hunt.Reach = a.widening(cmd.Context(), c, wider)
					h, err := inspect.Trace(cmd.Context(), q, hunt)
					return a.tellHistory(cmd.Context(), tracing, h, err)
				})(cmd, args)
			}
			return a.withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
				if around.IsZero() {
					h, err := in.History(cmd.Context(), q)
					return a.tellHistory(cmd.Context(), tracing, h, err)
				}
				hunt.Reach = in.Around(hunt.Around)
				h, err := inspect.Trace(cmd.Context(), q, hunt)
				return a.tellHistory(cmd.Context(), tracing, h, err)
			})(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.Var((*instant)(&around), "around", "roughly when it happened")
	declareFleetTime(cmd)
	flags.DurationVar(&hunt.Within, "within", 10*time.Minute, "how far from that to look, at most")
	flags.DurationVar(&hunt.Gap, "gap", 5*time.Second, "how long TEXT must be absent, at each end of the time that is fetched and replayed")
	decodedFlag(cmd, &q.Decoded)
	flags.StringSlice("accept-absent", nil, "")
	_ = flags.MarkDeprecated("accept-absent", "a history does without any host that is absent, and says so") // the flag exists
	flags.StringVarP(&r.Dir, "output", "o", "", "the `folder` to pull into")
	return cmd
}

// widening is a Hunt's Reach into the recording.
func (a *app) widening(ctx context.Context, c *catalog.Catalog, wider *catalog.Widening) func(earlier, later int) (inspect.Stretch, error) {
	return func(earlier, later int) (inspect.Stretch, error) {
		stretch, err := fleetsearch.Widen(ctx, c, wider, earlier, later)
		if err != nil {
			return stretch, refused(err)
		}
		return stretch, a.rememberConfig(stretch.In.Window)
	}
}

// lacksOf returns the labels of the window that a history came from.
func lacksOf(h *inspect.History) *window.Manifest {
	return &window.Manifest{Derived: h.Derived, Absent: h.Absent, Missing: h.Missing}
}

// notFoundInPart is the refusal of a search that found nothing, and could not look everywhere.
func notFoundInPart(h *inspect.History) error {
	var text strings.Builder
	fmt.Fprintf(&text, "nothing that could be searched from %s to %s holds %q, but it may be in what could not.\n", showTime(h.From.UnixMicro()), showTime(h.To.UnixMicro()), h.Text)
	printLacks(&text, lacksOf(h))
	printLeftOut(&text, h)
	return &exit{code: exitUnsealed, err: errors.New(strings.TrimSpace(text.String())), report: h}
}

func (a *app) tellHistory(ctx context.Context, tracing trace.Fetcher, h *inspect.History, err error) error {
	if err != nil {
		return err
	}
	traced, err := tracing.Story(ctx, h)
	if err != nil {
		return err
	}
	if len(h.Events) == 0 && lacksOf(h).Partial() {
		return notFoundInPart(h)
	}
	if h.Window.IsLazy() && !a.offline {
		if err := scope.ExtentOf(h.Text, h.Events, traced.Traces).NoteIn(h.Window); err != nil {
			return err
		}
	}
	if a.label(lacksOf(h)); a.json {
		return a.printJSON(traced)
	}
	out := bufio.NewWriter(a.stdout)
	holding := 0
	var note orderNote
	defer note.print(a)
	for _, m := range h.Events {
		note.see(&m.Event)
		if printMessage(out, m, h.Text); !m.Linking {
			holding++
		}
	}
	printTraces(out, traced.Traces)
	searched := "All from %s to %s was searched, and %s verified by replay.\n"
	if !lacksOf(h).Complete() {
		searched = "What the window has from %s to %s was searched, and %s verified by replay. It is partial.\n"
	}
	fmt.Fprintf(out, "%d events hold %q, and %d more link them.\n", holding, h.Text, len(h.Events)-holding)
	fmt.Fprintf(out, searched, showTime(h.From.UnixMicro()), showTime(h.To.UnixMicro()), showCount(h.Replayed, "process was", "processes were"))
	printLeftOut(out, h)
	return out.Flush()
}

func printLeftOut(out io.Writer, h *inspect.History) {
	printUnsearched(out, h.Unsearched)
	if len(h.Unscanned) > 0 {
		fmt.Fprintln(out, "These hosts were searched by replay, which is slower:", printable(showSome(h.Unscanned)))
	}
	for _, why := range h.Unfinished {
		fmt.Fprintln(out, "There may be more", why)
	}
}
