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
	"github.com/spf13/pflag"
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

// reference is one page with the usage and the flags of every command. Their longer help is left to `reprise help`.
func reference(root *cobra.Command) string {
	var page strings.Builder
	fmt.Fprintf(&page, "# Commands\n\n<!-- Made from the commands' own help by: %s -->\n\n", regenerate)
	fmt.Fprintf(&page, "`reprise help COMMAND` says more of each. Answers go to standard output, and progress to standard error. Every command takes these flags:\n\n```\n%s```\n",
		root.PersistentFlags().FlagUsages())
	page.WriteString("\n| Exit code | Meaning |\n|---|---|\n")
	for code, meaning := range []string{
		exitDone: "done", exitError: "an error", exitUsage: "a mistake in the command line", exitUnsealed: "refused, since the window is not sealed",
		exitDiverged: "a replay diverged", exitDamaged: "the window is damaged, or not in causal order",
		exitUndecided: "`test` cannot tell",
	} {
		fmt.Fprintf(&page, "| %d | %s |\n", code, meaning)
	}
	described := map[string]string{} // for each flag and its meaning, the first command that has it
	group := ""
	for _, c := range runnable(root) {
		if c.GroupID != "" && c.GroupID != group {
			group = c.GroupID
			fmt.Fprintf(&page, "\n## %s\n", group)
		}
		fmt.Fprintf(&page, "\n`%s %s`  \n%s.%s\n", c.Parent().CommandPath(), c.Use, c.Short, flagsOf(c, described))
	}
	return page.String()
}

// runnable lists the commands that do more than print their help, in the order of help.
func runnable(parent *cobra.Command) (all []*cobra.Command) {
	for _, c := range parent.Commands() {
		if c.Hidden {
			continue
		}
		if !c.HasSubCommands() || strings.HasPrefix(c.Short, "List") {
			all = append(all, c)
		}
		all = append(all, runnable(c)...)
	}
	return all
}

// flagsOf describes the flags of c that no earlier command has, and refers to the earlier command for the others.
func flagsOf(c *cobra.Command, described map[string]string) string {
	var text strings.Builder
	var earlier []string
	repeated, own := map[string][]string{}, pflag.NewFlagSet("", pflag.ContinueOnError)
	c.NonInheritedFlags().VisitAll(func(f *pflag.Flag) {
		key := fmt.Sprint(f.Name, " ", f.Usage, " ", f.DefValue)
		switch first := described[key]; {
		case f.Hidden:
		case first == "":
			described[key] = strings.TrimPrefix(c.CommandPath(), "reprise ")
			own.AddFlag(f)
		default:
			if repeated[first] == nil {
				earlier = append(earlier, first)
			}
			repeated[first] = append(repeated[first], "`--"+f.Name+"`")
		}
	})
	for _, first := range earlier {
		fmt.Fprintf(&text, " As for `%s`: %s.", first, strings.Join(repeated[first], ", "))
	}
	if own.HasFlags() {
		fmt.Fprintf(&text, "\n\n```\n%s```", own.FlagUsages())
	}
	return text.String()
}
