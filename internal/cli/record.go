package cli

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/record"
	"reprise.dev/reprise/internal/shim/abi"
)

func recordCommand(a *app) *cobra.Command {
	var o record.Options
	ringSize := 256 * config.MiB
	cmd := &cobra.Command{
		Use:   "record -o WINDOW [flags] -- COMMAND...",
		Short: "Record one command on this machine, with no recorders",
		Long: `Record runs a command that was built with reprise build, and writes a window of its whole life.
The command has this terminal's input and output, is passed the signals that record receives, and
its exit code is record's own. A window that is there already is never replaced, unless it is a rerun.

Other processes are recorded in the same window if they are started with REPRISE_HOST set to the
--host-dir, once the --pid-file exists. The window ends when the command does.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			child := exec.Command(args[0], args[1:]...)
			child.Stdin, child.Stdout, child.Stderr = cmd.InOrStdin(), a.stdout, a.stderr
			o.RingSize = uint64(ringSize)
			result, err := record.Run(child, o)
			if err != nil {
				return err
			}
			for _, hole := range result.Manifest.Holes {
				fmt.Fprintln(a.stderr, "reprise: the recording has a hole:", hole)
			}
			if gaps := result.Manifest.Missing; len(gaps) > 0 && !o.Messages {
				fmt.Fprintf(a.stderr, "reprise: the recording lacks %v; `reprise check` counts its gaps\n", gaps[0])
			}
			if result.Manifest.Whole() != nil {
				fmt.Fprintln(a.stderr, "reprise: so it will not replay; record again with --until-hole to keep what comes before")
			} else if result.EndedBy != nil {
				fmt.Fprintln(a.stderr, "reprise: the window ends just before a hole:", *result.EndedBy)
			}
			if result.ExitCode != 0 {
				return &exit{code: result.ExitCode, err: fmt.Errorf("%s exited with code %d; its window is in %s", args[0], result.ExitCode, o.Window)}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVarP(&o.Window, "output", "o", "", "the `folder` to write the window to")
	flags.StringVar(&o.Name, "name", "", "the process's `name` (default: that of its binary)")
	flags.DurationVar(&o.CheckpointEvery, "checkpoint-every", time.Minute, "the length of an epoch")
	flags.IntVar(&o.FromCheckpoint, "from-checkpoint", 0, "start the window at the checkpoint with this `number`: 0 is the first, -1 the last")
	// This gives a window that replays from a run that had a hole. It is off because it drops all that followed
	// the hole. Use it when only the start of the run matters. Its gain was not measured, and it has no journal
	// entry of its own; journal/outgrowing.md has one cause of holes.
	flags.BoolVar(&o.UntilHole, "until-hole", false, "end the window just before its first hole, if it has one")
	flags.DurationVar(&o.OutgrowAfter, "outgrow-after", config.DefaultRecording().OutgrowAfter, "take all cores, at the messages level, once traffic has queued this long; 0s for never; if negative, by turns of this length, as a drill")
	// This gives the command all cores from its start. It is off because there is then no state to replay. Use it to
	// trace the messages of a command that needs them. See journal/messages-level.md.
	flags.BoolVar(&o.Messages, "messages", false, "record only messages and output, on all cores")
	// This lets goroutines that compute use other cores. It is off because a data race can then make the replay
	// diverge. Use it for a command that needs the cores. See journal/offload.md.
	flags.Func("offload", "`when` goroutines compute on other cores: never, busy (once they delay requests), or always, as a drill (default: never)", func(text string) error {
		i := slices.Index([]string{abi.NeverOffload: "never", abi.OffloadIfBusy: "busy", abi.AlwaysOffload: "always"}, text)
		if i < 0 {
			return errors.New("give never, busy or always")
		}
		o.Offload = abi.Offload(i)
		return nil
	})
	flags.Var(&ringSize, "ring-size", "the `size` of the events that a process may be ahead of the recording")
	flags.StringVar(&o.HostDir, "host-dir", "", "the host `folder`, for other processes to join (default: a temporary one)")
	flags.StringVar(&o.PidFile, "pid-file", "", "write the command's pid to this `file`")
	_ = cmd.MarkFlagRequired("output") // it fails only for a flag that does not exist
	return cmd
}
