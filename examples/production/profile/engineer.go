package profile

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"

	"reprise.dev/reprise/test/harness"
)

// An Engineer asks about a fleet from a machine in its first cluster.
// It works in any process of this computer, for as long as the fleet is up.
type Engineer struct {
	Within  []string // the start of a command that runs the rest on that machine
	Program string   // the path of reprise
	Config  string   // that of the fleet's config
	Scratch string   // that of the file that describes the stores to a rerun; only the team's first member has it
}

// Reprise is a command of Reprise's, on the engineer's machine.
func (e Engineer) Reprise(ctx context.Context, args ...string) *exec.Cmd {
	args = slices.Concat(e.Within, []string{e.Program}, args)
	cmd := harness.Command(ctx, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "REPRISE_CONFIG="+e.Config)
	return cmd
}

// Has reports whether this release of Reprise has a command whose help holds some text, such as a flag.
func (e Engineer) Has(ctx context.Context, command, text string) bool {
	return describes(ctx, e.Program, command, text)
}

func describes(ctx context.Context, program, command, text string) bool {
	help, err := harness.Execute(harness.Command(ctx, program, command, "--help"))
	return err == nil && strings.Contains(string(help.Stdout), "reprise "+command) && strings.Contains(string(help.Stdout), text)
}
