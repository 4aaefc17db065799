package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
)

func kubeReplayCommand(a *app) *cobra.Command {
	var r catalog.Request
	var from, to time.Time
	var index, parts int
	cmd := &cobra.Command{
		Use:   "replay --from T --to T --index I --parts N",
		Short: "Pull and replay one part of a window, as one pod of an indexed Job",
		Long: `Pull and replay one part of a window, as one pod of an indexed Job.

If it comes to a verdict, even that the replay diverged, it prints only that and exits 0. So the pods' logs are
what "reprise merge" reads.`,
		Args: cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if err := r.Part.Set(fmt.Sprintf("%d/%d", index+1, parts)); err != nil {
				return misuse("--index must be at least 0, and less than --parts")
			}
			r.Dir = filepath.Join(os.TempDir(), "window")
			r.Span = func(int64) (int64, int64) { return from.UnixMicro(), to.UnixMicro() }
			quiet := *a
			quiet.stderr = io.Discard
			if _, _, err := c.Pull(cmd.Context(), quiet.telling(r)); err != nil {
				return refused(err)
			}
			verdict, err := quiet.judge(cmd.Context(), r.Dir, replay.Options{Part: r.Part})
			if err != nil {
				return err
			}
			return a.printJSON(verdict)
		}),
	}
	cmd.Flags().Var((*instant)(&from), "from", "the window's first instant")
	cmd.Flags().Var((*instant)(&to), "to", "its last instant")
	cmd.Flags().IntVar(&index, "index", 0, "this pod's `number`, from 0")
	cmd.Flags().IntVar(&parts, "parts", 1, "the `number` of pods")
	// This is off for the same reason as pull's.
	cmd.Flags().BoolVar(&r.Partial, "partial", false, "replay what there is of a span that is not sealed as a whole")
	return cmd
}
