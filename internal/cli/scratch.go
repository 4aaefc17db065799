package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

func scratchFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "scratch", "", "query sandboxed copies of the stores that this `file` lists, and take its word for the proxies")
}

// openScratch reads the file of --scratch. With no file, the set is nil, which is an empty one.
func openScratch(path string) (*scratch.Set, error) {
	if path == "" {
		return nil, nil
	}
	return scratch.Load(path)
}

func (a *app) printScratch(uses []simkernel.ScratchUse) {
	for _, use := range uses {
		if use.Used {
			fmt.Fprintf(a.stdout, "A scratch copy answered for %s.\n", use.Address)
		} else {
			fmt.Fprintf(a.stdout, "NO SCRATCH COPY answered for %s: %s.\n", use.Address, printable(use.Why))
		}
	}
}
