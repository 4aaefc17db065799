package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/window"
)

func modeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mode",
		Short: "List the orders that record less of some services",
		Args:  cobra.NoArgs,
		RunE: a.withSwitch(func(cmd *cobra.Command, s *inject.Switch) error {
			listing, err := s.List(cmd.Context())
			if err != nil {
				return err
			}
			a.printUnheard(listing.Doubt, "modes")
			for _, o := range s.Dormant(cmd.Context(), listing) {
				fmt.Fprintf(a.stderr, "The order %s, of %s, is NOT in force: the recorders may have been restored since, and no host confirms it. Give it again if it should stand.\n",
					printable(o.String()), showTime(o.Given))
			}
			return a.printModes(listing.Orders.InForce(), nil, listing.Lacking)
		}),
	}
	cmd.AddCommand(modeSetCommand(a))
	return cmd
}

func modeSetCommand(a *app) *cobra.Command {
	var o mode.Order
	cmd := &cobra.Command{
		Use:   "set auto|serial|messages|off",
		Short: "Record less of a service, a host or the fleet, with no restart",
		Long: `Record less of a service, a host or the fleet, with no restart.

With messages a process takes all cores, and logs its messages but not its memory. With off it takes all cores,
and logs nothing. With auto it is exact whenever its load allows. With serial it also offloads no goroutine, so it
replays even if it has data races. An order lasts until a later one names the same process, and applies to processes
that start later. One with --binary, as the monitor gives, is undone only by another with the same --binary.`,
		Example: `  reprise mode set messages --service pricing
  reprise mode set off --host 'eu-*'
  reprise mode set auto`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
			return errors.Join(o.Mode.UnmarshalText([]byte(args[0])), o.Check())
		}),
		RunE: a.withSwitch(func(cmd *cobra.Command, s *inject.Switch) error {
			reach, err := s.Set(cmd.Context(), &o)
			if err != nil {
				return err
			}
			return errors.Join(a.printModes(mode.Orders{o}, reach, nil), a.checkModeReach(reach))
		}),
	}
	cmd.Flags().StringVar(&o.Service, "service", mode.Any, "only the processes whose service or own name matches this `glob`")
	cmd.Flags().StringVar(&o.Host, "host", mode.Any, "only the hosts that match this `glob`")
	cmd.Flags().StringVar(&o.Binary, "binary", "", "only the processes that run the binary with this `hash`")
	return cmd
}

func (a *app) withSwitch(run func(*cobra.Command, *inject.Switch) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.Load(a.config)
		if err != nil {
			return err
		}
		s, err := inject.OpenSwitch(cfg)
		if err != nil {
			return err
		}
		defer s.Close()
		return run(cmd, s)
	}
}

// checkModeReach fails unless the order is known to have reached every process that it names, and some.
func (a *app) checkModeReach(reach *inject.ModeReach) error {
	switch {
	case len(reach.Unreached) > 0:
		return fmt.Errorf("the order stands, but %s did not confirm it; a host that is cut off takes it up once it is back", strings.Join(reach.Unreached, ", "))
	case reach.Old > 0:
		return fmt.Errorf("the order stands, but %d of its processes were built before 0.6 and cannot obey; build them again", reach.Old)
	case reach.Processes == 0:
		fmt.Fprintln(a.stderr, "The order stands, but it names no process that is running.")
	}
	return nil
}

type modeReport struct {
	Service   string    `json:"service"`
	Host      string    `json:"host"`
	Binary    string    `json:"binary,omitempty"`
	Mode      mode.Mode `json:"mode"`
	Given     time.Time `json:"given"`
	Processes *int      `json:"processes,omitempty"`
	Unreached []string  `json:"unreached,omitempty"`
}

func (a *app) printModes(orders mode.Orders, reach *inject.ModeReach, lacking map[mode.Order][]string) error {
	return printList(a, "GIVEN\tSERVICE\tHOST\tMODE\tBINARY", orders, func(o mode.Order) (string, any) {
		r := modeReport{Service: o.Service, Host: o.Host, Binary: o.Binary, Mode: o.Mode, Given: window.Time(o.Given), Unreached: lacking[o]}
		if reach != nil {
			r.Processes, r.Unreached = &reach.Processes, reach.Unreached
		}
		return fmt.Sprintf("%s\t%s\t%s\t%v\t%s", showTime(o.Given), printable(o.Service), printable(o.Host), o.Mode, cmp.Or(o.Binary, mode.Any)) + showLacking(lacking[o]), r
	})
}
