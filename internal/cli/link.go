package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/inject"
)

func linkCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	var change devcluster.LinkChange
	cmd := &cobra.Command{
		Use:   "link cut|heal A B --dir D",
		Short: "Cut or heal the link between two of a stand-in's clusters",
		Long: `While a link is cut, streams across it wait and datagrams are lost. That holds for
recorded services and for Reprise's own traffic; the command line sits in the first cluster.
If the services have traffic that a cut cannot hold, the rest is cut, and the command names that traffic and exits 1.
A heal names such traffic too. It may have begun during the cut, and the link's delay spares it as well.`,
		Args: cobra.MatchAll(cobra.ExactArgs(3), func(_ *cobra.Command, args []string) error {
			if args[0] != "cut" && args[0] != "heal" {
				return fmt.Errorf("say cut or heal, not %q", args[0])
			}
			if change.For < 0 || change.For > 0 && args[0] == "heal" {
				return fmt.Errorf("only a cut can last --for a while, and not for %v", change.For)
			}
			return nil
		}),
		RunE: func(cmd *cobra.Command, args []string) error {
			change.Cut, change.From, change.To = args[0] == "cut", args[1], args[2]
			links, err := dir.ChangeLink(change)
			if err != nil {
				return err
			}
			nodes, err := dir.Nodes()
			for _, l := range links {
				_, l.Cut = links.Between(l.From, l.To, time.Now())
				report := linkReport{Link: l, Spares: unheldReceivers(l, nodes), Finding: predictCut(cmd.Context(), dir, l)}
				err = errors.Join(err, a.printLink(report), report.failure())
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

type linkReport struct {
	config.Link
	Spares []string `json:"spares,omitempty"` // the receivers whose input it cannot hold
	fault.Finding
}

func unheldReceivers(l config.Link, nodes []devcluster.Node) (names []string) {
	for _, n := range nodes {
		if n.Kind == devcluster.Agent && n.Cluster == l.To {
			names = append(names, hostdir.UnheldProcesses(n.HostDir)...)
		}
	}
	slices.Sort(names)
	return names
}

// predictCut judges a cut as the partition that it is to the services: each receiver holds what a tag says has crossed it.
func predictCut(ctx context.Context, dir devcluster.Dir, l config.Link) fault.Finding {
	patience := 2 * time.Second // the recorders may be down on purpose
	if !l.Cut {
		patience /= 4
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	unknown := func(err error) fault.Finding {
		return fault.Finding{Unknown: "the hosts' reports of their traffic cannot be read: " + err.Error()}
	}
	cfg, err := config.Load(dir.Config())
	if err != nil {
		return unknown(err)
	}
	c, err := inject.Open(cfg)
	if err != nil {
		return unknown(err)
	}
	defer c.Close()
	finding, err := c.Spares(ctx, l.From, l.To)
	if err != nil {
		return unknown(err)
	}
	return finding
}

func (r linkReport) failure() error {
	if !r.Cut || len(r.Spares) == 0 && r.Failed == "" {
		return nil
	}
	return fmt.Errorf("the cut from %s to %s is in force, but spares some traffic", r.From, r.To)
}

func (a *app) printLink(report linkReport) error {
	l := report.Link
	if a.json {
		return a.printJSON(report)
	}
	state := l.Delay.String()
	if l.Cut {
		state = "cut"
	}
	if !l.Cut && (len(report.Spares) > 0 || report.Failed != "" || report.Unknown != "") {
		state += "; a cut or a delay holds here"
	}
	if len(report.Spares) > 0 {
		state += ", but NOT for the sockets that block, or that are polled in a way that cannot be held, of " + printable(strings.Join(report.Spares, ", "))
	} else if report.Failed != "" {
		state += ", but NOT for all traffic: " + printable(report.Failed)
	} else if report.Unknown != "" {
		state += "; whether for all traffic is UNKNOWN: " + printable(report.Unknown)
	}
	_, err := fmt.Fprintf(a.stdout, "%s -> %s  %s\n", l.From, l.To, state)
	return err
}
