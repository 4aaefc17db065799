package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// usualWait is how long a span that ends now is waited for, unless --wait says otherwise. It is
// beyond the time that a healthy fleet takes to seal.
const usualWait = 15 * time.Second

func pullCommand(a *app) *cobra.Command {
	return a.withSpanFlags(catalog.Request{}, &cobra.Command{
		Use:   "pull (--from T --to T | --around T | --last D) -o W",
		Short: "Fetch a sealed window, with all that it takes to replay it",
		Long: `Fetch a sealed window, with all that it takes to replay it: logs, checkpoints and binaries.

Times are RFC 3339, in the fleet's time, which is close to the wall clock's. If it is not, a time that may have
been read from a wall clock is refused, with the offset. A span that is not sealed as a whole is refused,
with exit code 3, unless one of these is given:

  --process GLOB   only the matching processes must be sealed. The window has those, and as much of
                   others as a replay of them needs.
  --partial        the window has all that can be replayed, and the logs of processes that were
                   recorded at the messages level. It waits --wait for what is still on its way.

Either way, the window lists its gaps, and outside them every process in it is sealed.

A pull that is interrupted leaves W as it was, and the same command carries on where it stopped.
A window in W is replaced only if the new one covers it, or the recorders still have it, or it is a
rerun. Chunks that W held are not fetched again, so a window is cheap to widen.

To share a replay among N machines, give each the same --from and --to and its own --part I/N.
Such a folder serves only "reprise check" and "reprise replay --part I/N".`,
	})
}

func openCommand(a *app) *cobra.Command {
	return a.withSpanFlags(catalog.Request{Opens: true}, &cobra.Command{
		Use:   "open (--from T --to T | --around T | --last D) -o W",
		Short: "Open a sealed window, and leave its events on the recorders",
		Long: `Open takes the flags of "reprise pull" and refuses the same spans, but fetches no logs, checkpoints or binaries.

Every command works on W, and answers as it does on a pulled window. It fetches what it needs, into W/cache.
So W is of use only while the recorders have its time: "reprise pin" keeps that, and "reprise pull" makes
a window that needs no network.`,
	})
}

// withSpanFlags completes a command that writes a window of some span.
func (a *app) withSpanFlags(r catalog.Request, cmd *cobra.Command) *cobra.Command {
	var (
		from, to, around time.Time
		last, length     time.Duration
	)
	cmd.Args = cobra.NoArgs
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		given := cmd.Flags().Changed
		switch {
		case given("last") && last <= 0, length <= 0:
			return misuse("a window's length must be more than zero")
		case to.Before(from):
			return misuse("--to is before --from")
		case given("part") && !given("to"):
			return misuse("--part needs --from and --to, so that all the parts are of one window")
		case given("last"):
			r.Span = func(now int64) (int64, int64) { return now - last.Microseconds(), now }
		case given("around"):
			at, half := around.UnixMicro(), length.Microseconds()/2
			r.Span = func(now int64) (int64, int64) { return at - half, max(at, min(at+half, now)) }
		default:
			r.Span = func(int64) (int64, int64) { return from.UnixMicro(), to.UnixMicro() }
		}
		if !given("wait") && !given("to") {
			r.Wait = usualWait
		}
		return checkSelection(r.Only)
	}
	cmd.RunE = a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
		if err := a.checkTimes(cmd, c, around, from, to); err != nil {
			return err
		}
		dealer, err := a.dealer(nil)
		if err != nil {
			return err
		}
		r.Dealer = dealer
		m, size, err := c.Pull(cmd.Context(), a.telling(r))
		if err != nil {
			return refused(err)
		}
		if r.Opens {
			w, err := window.OpenAny(r.Dir)
			if err != nil {
				return err
			}
			if err := a.rememberConfig(w); err != nil {
				return err
			}
		}
		return a.printPulled(r, m, size)
	})
	flags := cmd.Flags()
	flags.Var((*instant)(&from), "from", "the window's first instant")
	flags.Var((*instant)(&to), "to", "its last instant")
	flags.Var((*instant)(&around), "around", "its middle")
	declareFleetTime(cmd)
	flags.DurationVar(&length, "length", time.Minute, "its length, with --around")
	flags.DurationVar(&last, "last", 0, "its length, if it is to end now")
	flags.DurationVar(&r.Wait, "wait", 0, fmt.Sprintf("how long to wait for it to be sealed (default %v, or 0s with --to)", usualWait))
	// This gives a partial window where there is no sealed one. It is off because a window must never lack a host
	// unless its reader knows that. Use it when the host will not be back in time. There is no gain in speed or
	// size to measure. See journal/cut.md.
	flags.StringSliceVar(&r.AcceptAbsent, "accept-absent", nil, "a fenced `host` that it may lack; repeat for each")
	flags.StringSliceVar((*[]string)(&r.Only), "process", nil, "fetch only the processes whose names match `GLOB`; repeat for more")
	// This is off for the same reason. Use it when the span is refused and will not be sealed. See journal/verdicts.md.
	flags.BoolVar(&r.Partial, "partial", false, "fetch what there is of a span that is not sealed as a whole")
	// With this each segment replays alone, so a replay holds one process a core and takes 30% less CPU. It is off because
	// the window grows by 2.5 kB a message. Use it if the fleet does not fit in this machine's memory. See journal/lazy-windows.md.
	flags.BoolVar(&r.Reads, "reads", false, "also fetch the reads that hosts have cached, so that each process replays alone")
	flags.StringVarP(&r.Dir, "output", "o", "", "the `folder` to write it to")
	flags.Var(&r.Part, "part", "fetch only the epochs of part `I/N`")
	_ = cmd.MarkFlagRequired("output") // it fails only for a flag that does not exist
	cmd.MarkFlagsRequiredTogether("from", "to")
	cmd.MarkFlagsOneRequired("from", "around", "last")
	cmd.MarkFlagsMutuallyExclusive("from", "around", "last")
	return cmd
}

// telling makes a pull report its progress.
func (a *app) telling(r catalog.Request) catalog.Request {
	say := a.progress()
	r.Waiting = func(s seal.Span) { say("%s", printable(strings.Join(catalog.Report(s).Reasons(1), "; "))) }
	r.Fetched = func(chunks, of int, bytes int64) { say("fetched %d of %d chunks, %s", chunks, of, showBytes(bytes)) }
	r.Ordered = func(onlyLinks bool, percent, tasks int) {
		if onlyLinks {
			say("linking the messages that were long on their way: %d%% of %s", percent, showCount(tasks, "slice", "slices"))
		} else {
			say("ordering: %d%% of %s", percent, showCount(tasks, "slice", "slices"))
		}
	}
	return r
}

func (a *app) printPulled(r catalog.Request, m *window.Manifest, size int64) error {
	state := seal.Sealed
	if !m.Sealed() {
		state = seal.Partial
	}
	if a.json {
		hosts, clusters := []string{}, []string{}
		for _, name := range m.Absent {
			if slices.ContainsFunc(m.Missing, func(g window.Gap) bool { return g.Host == name }) || slices.Contains(r.AcceptAbsent, name) {
				hosts = append(hosts, name)
			} else {
				clusters = append(clusters, name)
			}
		}
		report := map[string]any{
			"from": window.Time(m.From), "to": window.Time(m.To), "state": state, "absent": hosts, "absent_clusters": clusters,
			"missing": append([]window.Gap{}, m.Missing...), "bytes": size, "processes": len(m.Processes), "epochs": len(m.Share(m.Held)),
			"inventories": append([]window.Inventory{}, m.Inventories...),
			"hosts":       append([]string{}, m.Hosts...), "outside_peers": append([]string{}, m.Outside...),
		}
		if r.Opens { // these are known only once the logs are read
			delete(report, "epochs")
			delete(report, "outside_peers")
		}
		if m.InPart() {
			report["part"] = m.Held
		}
		return a.printJSON(report)
	}
	fmt.Fprintf(a.stdout, "%s: a %v window from %s to %s, of %s, in %s\n",
		r.Dir, state, showTime(m.From), showTime(m.To), showCount(len(m.Processes), "process", "processes"), showBytes(size))
	if r.Opens {
		fmt.Fprintf(a.stdout, "Hosts covered: %s. Commands fetch its events as they need them.\n", showSome(m.Hosts))
	} else {
		fmt.Fprintf(a.stdout, "Hosts covered: %s. Outside peers: %s.\n", showSome(m.Hosts), showSome(m.NamedOutside()))
	}
	fmt.Fprintln(a.stdout, window.DescribeInventories(m.Inventories, showSome))
	if m.InPart() && !r.Opens {
		fmt.Fprintf(a.stdout, "This is part %v alone: %d of its %d epochs.\n", m.Held, len(m.Share(m.Held)), len(m.Epochs()))
	}
	printLacks(a.stdout, m)
	return nil
}

// refused says why a span cannot be had, and what can. It leaves any other error as it is.
func refused(err error) error {
	r, ok := errors.AsType[*catalog.Refusal](err)
	if !ok {
		return err
	}
	report := struct {
		catalog.SpanReport
		Nearest []catalog.SpanReport `json:"nearest"`
	}{catalog.Report(r.Span), []catalog.SpanReport{}}

	var text strings.Builder
	fmt.Fprintf(&text, "the span from %s to %s is %v, not sealed:\n  %s\n", showTime(r.From), showTime(r.To), r.State,
		strings.Join(report.Reasons(8), "\n  "))
	for _, err := range r.Unread {
		fmt.Fprintf(&text, "  %v\n", err)
	}
	switch {
	case r.State == seal.Open:
		text.WriteString("Give it time with --wait 60s; `reprise status` shows who is behind. ")
	case len(r.Holes) == 0:
		text.WriteString("To do without them, add --accept-absent " + strings.Join(r.Absent, ",") + ". ")
	}
	text.WriteString("--partial fetches all that can be replayed, and --process some processes alone.")
	if len(r.Nearest) > 0 {
		text.WriteString(" The nearest sealed spans are:")
	}
	for _, s := range r.Nearest {
		report.Nearest = append(report.Nearest, catalog.Report(s))
		fmt.Fprintf(&text, "\n  --from %s --to %s  (%v)", showTime(s.From), showTime(s.To), showLength(s.To-s.From))
	}
	return &exit{code: exitUnsealed, err: errors.New(text.String()), report: report}
}
