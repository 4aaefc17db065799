package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/debug"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/window"
)

func debugCommand(a *app) *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "debug WINDOW EVENT",
		Short: "Run Delve on a replayed process, from an event on",
		Long: `Debug replays a process to an event, and hands it to Delve just as that event has happened. Set
breakpoints, step through the source and read variables: the process gets its recorded inputs however
long you take, and is checked against the recording as it goes. Its output appears as it is written.

Delve only goes forward. To go back, find the event with 'reprise step', and debug from there.
With --listen, an editor attaches instead, over DAP; so can 'dlv connect'. See docs/debugging.md.`,
		Args: cobra.ExactArgs(2),
		RunE: a.atEvent(func(cmd *cobra.Command, in *inspect.Inspector, stepper *inspect.Stepper, state *inspect.State) error {
			target, err := stepper.Target(func(text []byte) { _, _ = a.stderr.Write(text) })
			if err != nil {
				return err
			}
			follow := target.Follow
			target.Follow = func(ctx context.Context) error {
				err := follow(ctx)
				if err == nil {
					fmt.Fprintln(a.stderr, whyItEnded(in.Window, state.Event.Segment))
				} else if ctx.Err() == nil {
					fmt.Fprintln(a.stderr, err)
				}
				return err
			}
			a.label(in.Manifest)
			printMessage(a.stderr, state.Event, "")
			if state.Doubt != "" {
				fmt.Fprintln(a.stderr, state.Doubt)
			}
			if listen != "" {
				return debug.Serve(cmd.Context(), target, listen, a.announceDebugger)
			}
			fmt.Fprintln(a.stderr, "Try 'stack' to see where this is, or 'break FUNCTION' and then 'continue'.")
			signal.Reset(syscall.SIGTERM) // and an interrupt is Delve's, which pauses the process
			return debug.Terminal(context.WithoutCancel(cmd.Context()), target)
		}),
	}
	cmd.Flags().StringVar(&listen, "listen", "", "serve DAP on this loopback `address`, such as 127.0.0.1:2345, in place of the terminal")
	return cmd
}

// whyItEnded says why a process that has been followed exactly from a segment goes no further.
func whyItEnded(w *window.Window, s *window.Segment) string {
	const exactly = "It followed its recording exactly."
	for s.Next != nil {
		s = s.Next
	}
	p := s.Process
	if w.IsLazy() {
		plan, err := w.SharedPlan()
		if err != nil || !w.Holds(s) {
			return fmt.Sprintf("No more of %s has been fetched, as with --offline. %s", p.Name, exactly)
		}
		p = cmp.Or(plan.SegmentsByID()[s.ID()], s).Process
	}
	later := slices.DeleteFunc(slices.Clone(p.Segments), func(other *window.Segment) bool { return other.First <= s.First })
	if len(later) == 0 {
		return fmt.Sprintf("The window has no more of %s. %s", p.Name, exactly)
	}
	why := "a gap in its recording begins"
	if !later[0].IsExact() && later[0].First == s.Last+1 {
		why = "it goes on at the messages level"
	}
	text := fmt.Sprintf("%s cannot be followed past %v, where %s. %s", p.Name, p.Event(s.Last), why, exactly)
	if i := slices.IndexFunc(later, (*window.Segment).IsExact); i >= 0 {
		text += fmt.Sprintf(" To go on, debug it from %v, where it is exact again.", p.Event(min(later[i].Checkpoint+1, later[i].Last)))
	}
	return text
}

func (a *app) announceDebugger(address net.Addr) {
	if a.json {
		_ = a.printJSON(map[string]string{"address": address.String()}) // nobody is listening, if that fails
		return
	}
	fmt.Fprintf(a.stdout, "Delve is at %v. Attach an editor to it in remote mode, or run 'dlv connect %[1]v'.\n", address)
}
