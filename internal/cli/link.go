package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster"
	"reprise.dev/reprise/internal/host/hostdir"
)

func linkCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	var change devcluster.LinkChange
	cmd := &cobra.Command{
		Use:   "link cut|heal A B --dir D",
		Short: "Cut or heal the link between two of a stand-in's clusters",
		Long: `While a link is cut, streams across it wait and datagrams are lost. That holds for
recorded services and for Reprise's own traffic; the command line sits in the first cluster.`,
		Args: cobra.MatchAll(cobra.ExactArgs(3), func(_ *cobra.Command, args []string) error {
			if args[0] != "cut" && args[0] != "heal" {
				return fmt.Errorf("say cut or heal, not %q", args[0])
			}
			if change.For < 0 || change.For > 0 && args[0] == "heal" {
				return fmt.Errorf("only a cut can last --for a while, and not for %v", change.For)
			}
			return nil
		}),
		RunE: func(_ *cobra.Command, args []string) error {
			change.Cut, change.From, change.To = args[0] == "cut", args[1], args[2]
			links, err := dir.ChangeLink(change)
			if err != nil {
				return err
			}
			nodes, err := dir.Nodes()
			for _, l := range links {
				_, l.Cut = links.Between(l.From, l.To, time.Now())
				err = errors.Join(err, a.printLink(l, nodes))
			}
			return err
		},
	}
	// A link that is cut one way shows bugs that a full cut hides. It is off because a link is usually changed as
	// a whole. It has no gain to measure. See journal/hardening.md for such a bug.
	cmd.Flags().BoolVar(&change.OneWay, "one-way", false, "change only the way from A to B")
	cmd.Flags().DurationVar(&change.For, "for", 0, "heal the cut after this long")
	return dirFlag(cmd, &dir)
}

func (a *app) printLink(l config.Link, nodes []devcluster.Node) error {
	report := struct {
		config.Link
		Spares []string `json:"spares,omitempty"` // the receivers whose input it cannot hold
	}{Link: l}
	for _, n := range nodes {
		if n.Kind == devcluster.Agent && n.Cluster == l.To && (l.Cut || l.Delay > 0) {
			report.Spares = append(report.Spares, hostdir.UnheldProcesses(n.HostDir)...)
		}
	}
	slices.Sort(report.Spares)
	if a.json {
		return a.printJSON(report)
	}
	state := l.Delay.String()
	if l.Cut {
		state = "cut"
	}
	if len(report.Spares) > 0 {
		state += ", but NOT for the sockets that block, or that are polled in a way that cannot be held, of " + printable(strings.Join(report.Spares, ", "))
	}
	_, err := fmt.Fprintf(a.stdout, "%s -> %s  %s\n", l.From, l.To, state)
	return err
}
