package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/window"
)

func faultCommand(a *app) *cobra.Command {
	cmd := family("fault", "Inject faults into the live fleet; each firing is an event, and replays", "fault apply FILE, fault list or fault clear")
	cmd.AddCommand(&cobra.Command{
		Use:   "apply FILE",
		Short: "Put a file's faults in force, and wait until the hosts have them",
		Example: `  faults:
    - {kind: delay, from: booking-us-1, to: "ledger-*", by: 200ms, probability: 0.1, for: 30s}
    - {kind: partition, between: [us, eu], for: 30s}
    - {kind: crash, process: ledger-eu-1}`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			faults, err := fault.Load(args[0])
			if err != nil {
				return err
			}
			return a.withController(func(c *inject.Controller) error {
				orders, reach, err := c.Apply(cmd.Context(), faults)
				if err != nil {
					return err
				}
				if err := a.printFaults(inject.Listing{Orders: orders, Findings: reach.Findings}, reach.Unreached); err != nil {
					return err
				}
				return a.checkFaultReach(orders, reach)
			})
		},
	}, &cobra.Command{
		Use:   "list",
		Short: "List the faults that are in force",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withController(func(c *inject.Controller) error {
				listing, err := c.List(cmd.Context())
				if err != nil {
					return err
				}
				a.printUnheard(listing.Doubt, "faults")
				return a.printFaults(listing, nil)
			})
		},
	}, &cobra.Command{
		Use:   "clear",
		Short: "End every fault now, and list those that were in force",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withController(func(c *inject.Controller) error {
				orders, reach, err := c.Clear(cmd.Context())
				if err != nil {
					return err
				}
				return errors.Join(a.printFaults(inject.Listing{Orders: orders, Findings: reach.Findings}, reach.Unreached), a.checkFaultReach(nil, reach))
			})
		},
	})
	return cmd
}

func (a *app) withController(run func(*inject.Controller) error) error {
	cfg, err := config.Load(a.config)
	if err != nil {
		return err
	}
	c, err := inject.Open(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	return run(c)
}

// checkFaultReach says where a change of plan did not take, and fails if that was everywhere.
func (a *app) checkFaultReach(orders []fault.Order, reach *inject.Reach) error {
	if len(reach.Unreached) > 0 {
		fmt.Fprintf(a.stderr, "Not confirmed by %s, which may yet hear of it. Whatever is in force there expires by itself.\n", strings.Join(reach.Unreached, ", "))
	}
	if len(reach.Disabled) > 0 {
		fmt.Fprintf(a.stderr, "Faults are off on %s; to allow them, set faults: true in the agent's config.\n", strings.Join(reach.Disabled, ", "))
	}
	if reach.Hosts == 0 && len(reach.Unreached)+len(reach.Disabled) > 0 {
		return errors.New("no host confirmed it")
	}
	for _, o := range orders {
		if reach.Aimed[o.ID] == 0 {
			fmt.Fprintf(a.stderr, "Fault %x (%v) names no process that is running on those hosts which confirmed it.\n", o.ID, o.Fault)
		} else if reach.Senders[o.ID] == 0 {
			fmt.Fprintf(a.stderr, "Fault %x (%v) names no process as its sender that is running on those hosts which confirmed it; a peer that is not recorded is named outside.\n", o.ID, o.Fault)
		}
	}
	return nil
}

type faultReport struct {
	ID        string    `json:"id"`
	Kind      string    `json:"kind"`
	Fault     string    `json:"fault"`
	Applied   time.Time `json:"applied"`
	Expires   time.Time `json:"expires"`
	Unreached []string  `json:"unreached,omitempty"`
	StillOn   []string  `json:"still_on,omitempty"` // if it was cleared
	fault.Finding
}

func (a *app) printFaults(l inject.Listing, unreached []string) error {
	if len(l.Orders) == 0 {
		return nil
	}
	return printList(a, "ID\tEXPIRES\tFAULT", l.Orders, func(o fault.Order) (string, any) {
		r := faultReport{ID: fmt.Sprintf("%x", o.ID), Kind: o.Kind, Fault: o.String(), Applied: window.Time(o.Applied), Expires: window.Time(o.Expires())}
		r.Unreached, r.StillOn, r.Finding = slices.Concat(unreached, l.Lacking[o.ID]), l.Remaining[o.ID], l.Findings[o.ID]
		line := fmt.Sprintf("%s\t%s\t%s", r.ID, showTime(o.Expires()), r.Fault) + showLacking(l.Lacking[o.ID])
		if len(r.StillOn) > 0 {
			line += "; cleared, but STILL in force on " + printable(showSome(r.StillOn)) + ", which has not confirmed that"
		}
		if r.Failed != "" {
			line += "; FAILED, since it spares some connections: " + printable(r.Failed)
		}
		if r.Unknown != "" {
			line += "; whether it reaches all that it names is UNKNOWN: " + printable(r.Unknown)
		}
		return line, r
	})
}

// showLacking continues the line of an order that the recorders no longer spread.
func showLacking(hosts []string) string {
	if len(hosts) == 0 {
		return ""
	}
	return "; NOT on " + printable(showSome(hosts)) + ", unless it is given again"
}

func (a *app) printUnheard(d inject.Doubt, what string) {
	if len(d.Unheard) > 0 {
		fmt.Fprintf(a.stderr, "The recorders have not heard from %s since they started. Other %s may be in force there.\n", printable(showSome(d.Unheard)), what)
	}
	if len(d.Behind) > 0 {
		fmt.Fprintf(a.stderr, "The latest %s have not reached %s. Earlier ones are in force there.\n", what, printable(showSome(d.Behind)))
	}
}
