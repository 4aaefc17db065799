package cli

import (
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/cobra"
)

var rewriteReference = flag.Bool("rewrite-reference", false, "write docs/commands.md again")

const (
	referencePath = "../../docs/commands.md"
	regenerate    = "go test ./internal/cli -run Reference -rewrite-reference"
)

func TestReferenceIsCurrent(t *testing.T) {
	t.Setenv("REPRISE_CONFIG", "") // these would show as defaults
	t.Setenv("REPRISE_SERVER", "")
	want := reference((&app{stdout: io.Discard, stderr: io.Discard}).root())
	if *rewriteReference {
		if err := os.WriteFile(referencePath, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	got, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(string(got), want); diff != "" {
		t.Errorf("docs/commands.md is stale; run %s\n%s", regenerate, diff)
	}
}

// reference is the help of every command, as one page.
func reference(root *cobra.Command) string {
	var page, sections strings.Builder
	fmt.Fprintf(&page, "# Commands\n\n<!-- Made from the commands' own help by: %s -->\n\n| Command | What it does |\n|---|---|\n", regenerate)
	var describe func(parent *cobra.Command)
	describe = func(parent *cobra.Command) {
		for _, c := range parent.Commands() {
			if c.Hidden {
				continue
			}
			if !c.HasSubCommands() || strings.HasPrefix(c.Short, "List") { // other groups only print their help
				name := strings.TrimPrefix(c.CommandPath(), "reprise ")
				fmt.Fprintf(&page, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), c.Short)
				fmt.Fprintf(&sections, "\n## %s\n\n%s.\n\n```\n%s %s\n", name, c.Short, parent.CommandPath(), c.Use)
				for _, part := range []string{c.Long, c.Example, c.NonInheritedFlags().FlagUsages()} {
					if part != "" {
						fmt.Fprintf(&sections, "\n%s\n", strings.TrimRight(part, "\n"))
					}
				}
				sections.WriteString("```\n")
			}
			describe(c)
		}
	}
	describe(root)
	fmt.Fprintf(&page, "\nAnswers go to standard output, and progress to standard error. Every command takes these flags:\n\n```\n%s```\n",
		root.PersistentFlags().FlagUsages())
	page.WriteString("\n| Exit code | Meaning |\n|---|---|\n")
	for code, meaning := range []string{
		exitDone: "done", exitError: "an error", exitUsage: "a mistake in the command line", exitUnsealed: "refused, since the window is not sealed",
		exitDiverged: "a replay diverged", exitDamaged: "the window is damaged, or not in causal order",
		exitUndecided: "`test` cannot tell",
	} {
		fmt.Fprintf(&page, "| %d | %s |\n", code, meaning)
	}
	return page.String() + sections.String()
}
