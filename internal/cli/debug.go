package cli

import (
	"context"
	"fmt"
	"net"
	"os/signal"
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
				if at := &state.Event.Event; err == nil && lacksLater(in.Window, at.Segment) {
					fmt.Fprintf(a.stderr, "%s followed its recording exactly, as far as that has been fetched. Leave out --offline for the rest.\n", at.Process)
				} else if err == nil {
					fmt.Fprintf(a.stderr, "The window has no more of %s. It followed its recording exactly.\n", state.Event.Process)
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

// lacksLater reports whether a lazy window has yet to fetch what follows on the segments that a process runs through from one.
func lacksLater(w *window.Window, s *window.Segment) bool {
	for s.Next != nil {
		s = s.Next
	}
	return w.IsLazy() && !w.Holds(s)
}

func (a *app) announceDebugger(address net.Addr) {
	if a.json {
		_ = a.printJSON(map[string]string{"address": address.String()}) // nobody is listening, if that fails
		return
	}
	fmt.Fprintf(a.stdout, "Delve is at %v. Attach an editor to it in remote mode, or run 'dlv connect %[1]v'.\n", address)
}
