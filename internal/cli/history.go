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
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

func historyCommand(a *app) *cobra.Command {
	var (
		q      historyQuestion
		around time.Time
		dir    string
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
If the fleet has workers, one of them does all that, and keeps the processes; W then only names them.
Given a window, it widens within that.

Time that is not sealed as a whole is pulled as with "reprise pull --partial". The answer then lists
what the window lacks, and says if that is of a process in the story. If nothing is found, and
something is lacking, it exits 3.

What no cache holds is replayed too, if that is little or with --thorough. Otherwise a silent host's
processes are replayed where the story's messages name them, and the answer lists what was not searched.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			q.Text, q.Around = args[len(args)-1], around.UnixMicro()
			switch cold := len(args) == 1; {
			case q.Text == "":
				return errNoText
			case cold != (dir != ""), cold && around.IsZero():
				return misuse("give either a window, or --around and a folder to pull into with -o")
			case cold:
				return a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
					if err := a.checkTimes(cmd, c, around, time.Time{}, time.Time{}); err != nil {
						return err
					}
					if delegated, err := a.delegateHistory(cmd.Context(), c, q, dir); delegated || err != nil {
						return err
					}
					return a.coldHistory(cmd.Context(), c, q, dir, new(*window.Window))
				})(cmd, args)
			}
			return a.inPart(nil, a.whole, searchesAll, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
				search, hunt, tracing := a.hunt(q)
				if around.IsZero() {
					h, err := in.History(cmd.Context(), search)
					return a.tellHistory(cmd.Context(), tracing, h, err)
				}
				hunt.Reach = in.Around(hunt.Around)
				h, err := inspect.Trace(cmd.Context(), search, hunt)
				return a.tellHistory(cmd.Context(), tracing, h, err)
			})(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.Var((*instant)(&around), "around", "roughly when it happened")
	declareFleetTime(cmd)
	flags.DurationVar(&q.Within, "within", 10*time.Minute, "how far from that to look, at most")
	flags.DurationVar(&q.Gap, "gap", 5*time.Second, "how long TEXT must be absent, at each end of the time that is fetched and replayed")
	flags.BoolVar(&q.Thorough, "thorough", false, "replay all that no cache holds, as far as --within, however much that is")
	decodedFlag(cmd, &q.Decoded)
	flags.StringVarP(&dir, "output", "o", "", "the `folder` to pull into")
	return cmd
}

// A historyQuestion is what the command line asks.
type historyQuestion struct {
	Text              string
	Around            int64
	Within, Gap       time.Duration
	Decoded, Thorough bool
}

// hunt returns the search for a question, but for its Reach, and a Fetcher that hears its replays.
func (a *app) hunt(q historyQuestion) (inspect.Search, inspect.Hunt, trace.Fetcher) {
	search := inspect.Search{Text: q.Text, Decoded: q.Decoded, Progress: a.replayProgress(), Remember: true}
	hunt := inspect.Hunt{Around: q.Around, Within: q.Within, Gap: q.Gap, SpareEvents: threshold.Of.SpareEvents}
	if q.Thorough {
		hunt.SpareEvents = math.MaxUint64
	}
	hunt.Searched = func(from, to int64, found int) {
		fmt.Fprintf(a.stderr, "searched %s to %s: %d events\n", showTime(from), showTime(to), found)
	}
	a.searchApart(&search)
	tracing := a.tracing().Sharing(&search)
	return search, hunt, tracing
}

// coldHistory tells a history that begins with no window, and leaves one in a folder. It sets lazy to that.
func (a *app) coldHistory(ctx context.Context, c *catalog.Catalog, q historyQuestion, dir string, lazy **window.Window) error {
	return c.DespiteLosses(func() error { return a.searchFleet(ctx, c, q, dir, lazy) })
}

// searchFleet is one attempt at a coldHistory.
func (a *app) searchFleet(ctx context.Context, c *catalog.Catalog, q historyQuestion, dir string, lazy **window.Window) error {
	a.searching = c
	doing, done := a.steps(ctx)
	defer done()
	search, hunt, tracing := a.hunt(q)
	request := a.telling(catalog.Request{Wait: usualWait, Dir: dir, Choice: window.Choice{KeepPlan: a.env != nil}}) // a stub needs one
	cold := fleetsearch.Search{Search: search, Hunt: hunt, Request: request, Thorough: q.Thorough, Found: a.printSightings, Written: a.rememberConfig, Doing: doing}
	cold.Rebuild = func(plan *window.Manifest) window.Rebuild { return a.rebuildOf(nil, plan) }
	if a.env != nil {
		cold.Spread = fleetsearch.NewSpread(ctx, a.env.Fleetwide(), search)
		defer cold.Spread.Close()
		tracing.Elsewhere = func(lazy *window.Window) trace.Elsewhere { return cold.Spread.For(lazy) }
		cold.Meanwhile = tracing.Prepare
	}
	h, err := cold.Run(ctx, c)
	if err != nil {
		return refused(err)
	}
	if *lazy = h.Window; cold.Spread != nil {
		cold.Spread.LeaveIn(h.Window)
	}
	doing("tracing the story's requests")
	return a.tellHistory(ctx, tracing, h, nil)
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

var errNotFoundInPart = errors.New("but it may be in what could not")

// notFoundInPart is the refusal of a search that found nothing, and could not look everywhere.
func notFoundInPart(h *inspect.History) error {
	var text strings.Builder
	printLacks(&text, lacksOf(h))
	printLeftOut(&text, h)
	err := fmt.Errorf("nothing that could be searched from %s to %s holds %q, %w.\n%s",
		showTime(h.From.UnixMicro()), showTime(h.To.UnixMicro()), h.Text, errNotFoundInPart, strings.TrimSpace(text.String()))
	return &exit{code: exitUnsealed, err: err, report: h}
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
