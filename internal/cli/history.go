package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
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
		q        inspect.Search
		hunt     = inspect.Hunt{SpareEvents: inspect.SpareEvents}
		r        = catalog.Request{Wait: usualWait}
		around   time.Time
		thorough bool
	)
	cmd := &cobra.Command{
		Use:   "history (TEXT --around T -o W | WINDOW TEXT [--around T])",
		Short: "Tell what became of something, given its id and roughly when",
		Long: `History lists the messages and outputs that hold TEXT, with all other messages of the requests
that those belong to, in the order of "reprise events". It then shows each request as "reprise trace" does.
It comes from a verified replay.

With -o it begins with no window. The hosts search their payload caches, as far as --within from T, and what they
find is shown at once on stderr. Only those processes are fetched and replayed.
W is left as a lazy window of the epochs from --gap before the first hit to --gap after the last: it
holds those processes, and other commands fetch more into it when they need to.
Given a window, it widens within that.

Time that is not sealed as a whole is pulled as with "reprise pull --partial". The answer then lists
what the window lacks, and says if that is of a process in the story. If nothing is found, and
something is lacking, it exits 3.

What no cache holds is replayed too, if that is little or with --thorough. Otherwise a silent host's
processes are replayed where the story's messages name them, and the answer lists what was not searched.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			q.Text, q.Progress, q.Remember, hunt.Around = args[len(args)-1], a.replayProgress(), true, around.UnixMicro()
			tracing := a.tracing().Sharing(&q)
			if thorough {
				hunt.SpareEvents = math.MaxUint64
			}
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
					a.searching = c
					search := fleetsearch.Search{Search: q, Hunt: hunt, Request: a.telling(r), Thorough: thorough, Found: a.printSightings, Written: a.rememberConfig}
					h, err := search.Run(cmd.Context(), c)
					return a.tellHistory(cmd.Context(), tracing, h, refused(err))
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
	flags.BoolVar(&thorough, "thorough", false, "replay all that no cache holds, as far as --within, however much that is")
	decodedFlag(cmd, &q.Decoded)
	flags.StringSlice("accept-absent", nil, "")
	_ = flags.MarkDeprecated("accept-absent", "a history does without any host that is absent, and says so") // the flag exists
	flags.StringVarP(&r.Dir, "output", "o", "", "the `folder` to pull into")
	return cmd
}

// printSightings shows what the hosts have found, while it is being replayed.
func (a *app) printSightings(all []inspect.Sighting) {
	const most = 200
	if len(all) == 0 {
		return
	}
	var out strings.Builder
	fmt.Fprintln(&out, "found in the hosts' caches, not yet replayed; the times are each host's own:")
	for _, s := range all[:min(len(all), most)] {
		fmt.Fprintf(&out, "  %s  %s  %s\n", showTime(s.Time), s.ID, printable(strings.Join(strings.Fields(fmt.Sprint(s.Kind, " ", s.Method, " ", s.Excerpt)), " ")))
	}
	if len(all) > most {
		fmt.Fprintf(&out, "  and %d more\n", len(all)-most)
	}
	fmt.Fprint(a.stderr, out.String())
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
		extent := scope.ExtentOf(h.Text, h.Events, traced.Traces)
		if err := extent.NoteIn(h.Window); err != nil {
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
		fmt.Fprintln(out, "These hosts could not search all of that time:", printable(showSome(h.Unscanned)))
	}
	for _, why := range h.Unfinished {
		fmt.Fprintln(out, "There may be more", why)
	}
}
