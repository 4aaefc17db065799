package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster"
	"reprise.dev/reprise/internal/store/catalog"
)

func upCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	var o devcluster.Options
	cmd := &cobra.Command{
		Use:   "up TOPOLOGY --dir D",
		Short: "Start a stand-in fleet, and return once it is recording",
		Long: `Start every recorder, agent and service of a topology as a process of its own, with the
topology's delays between clusters. Any that exits is started again after a second.
Other commands find the fleet through D/config.yaml.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.Topology = args[0]
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			if err := dir.Up(cmd.Context(), o, a.stderr); err != nil {
				return err
			}
			path, err := filepath.Abs(dir.Config())
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(map[string]string{"config": path})
			}
			fmt.Fprintf(a.stdout, "export REPRISE_CONFIG=%s\n", forShell(path))
			return nil
		},
	}
	cmd.Flags().StringVar(&o.Machine, "machine", "", "run only this `machine`'s part of the topology")
	cmd.Flags().StringVar(&o.Keys, "keys", "", "use the keys in this `folder`, made by 'reprise keys'")
	return dirFlag(cmd, &dir)
}

func superviseCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	return dirFlag(&cobra.Command{
		Use:    "supervise --dir D",
		Short:  "Keep a stand-in's nodes running; 'up' starts this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return dir.Supervise(cmd.Context(), awaitSeal, a.stderr)
		},
	}, &dir)
}

// awaitSeal waits for the evidence of all that has happened so far.
func awaitSeal(ctx context.Context, cfg *config.Config) error {
	c, err := catalog.Open(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Settle(ctx)
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// forShell quotes a word, if a shell would not take it as it is.
func forShell(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
