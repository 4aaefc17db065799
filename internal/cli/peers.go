package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// peersSpan is how far back `peers` looks by default.
const peersSpan = 5 * time.Minute

func peersCommand(a *app) *cobra.Command {
	var last time.Duration
	cmd := &cobra.Command{
		Use:   "peers",
		Short: "List the peers that are not recorded",
		Long: `List the peers that are not recorded.

These are the addresses with which services exchanged bytes that had no tags. One is outside if it is public, is on
an enrolled host, or has been named. It is inside if a recorded process may have the other end of all its traffic, as
behind a route. Any other is unknown, and keeps the time of its traffic from being sealed, since it may be a service
whose host has not enrolled.`,
		Args: cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			peers, err := c.Peers(cmd.Context(), last)
			if err != nil {
				return err
			}
			return a.printPeers(peers)
		}),
	}
	cmd.Flags().DurationVar(&last, "last", peersSpan, "list those that had traffic within this `time`")
	cmd.AddCommand(peersAddCommand(a), peersRemoveCommand(a))
	return cmd
}

func peersAddCommand(a *app) *cobra.Command {
	var address format.Endpoint
	var route bool
	cmd := &cobra.Command{
		Use:   "add NAME ADDRESS",
		Short: "Name an address or a range as outside the record, in the past too",
		Long: `Name an address or a range as outside the record, in the past too.

ADDRESS is IP, IP:PORT or a CIDR range. With a port it covers only the connections that services make to
that port, so give a proxy, which also calls them, without one. Several addresses may have one name.

Give --route for an address that leads to recorded services, such as a Service range or a load balancer. Its
traffic is then never called outside: a message that has no link there has the peer unknown.`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) (err error) {
			address, err = format.ParseEndpoint(args[1])
			return err
		}),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			name := cmd.Flags().Arg(0)
			if err := c.NamePeer(cmd.Context(), name, address, route); err != nil {
				return err
			}
			return a.printPeers([]seal.Peer{seal.NamedPeer(address, &format.PeerName{Name: name, Route: route})})
		}),
	}
	cmd.Flags().BoolVar(&route, "route", false, "the address leads to other programs, which may be recorded")
	return cmd
}

func peersRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Withdraw a name from now on; earlier time stays sealed",
		Args:  cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			return c.WithdrawPeerName(cmd.Context(), cmd.Flags().Arg(0))
		}),
	}
}

type peerReport struct {
	Address  format.Endpoint `json:"address"`
	Name     string          `json:"name"`
	State    seal.PeerState  `json:"state"`
	LastSeen time.Time       `json:"last_seen,omitzero"`
}

func (a *app) printPeers(peers []seal.Peer) error {
	return printList(a, "ADDRESS\tNAME\tSTATE\tLAST SEEN", peers, func(p seal.Peer) (string, any) {
		report, seen := peerReport{Address: p.Address, Name: p.Name, State: p.State}, "-"
		if p.Seen != 0 {
			report.LastSeen, seen = window.Time(p.Seen), showTime(p.Seen)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", p.Address, printable(cmp.Or(p.Name, "-")), p.State, seen), report
	})
}

// addressesIn lists the addresses of the peers in one state. It is never nil.
func addressesIn(peers []seal.Peer, state seal.PeerState) []string {
	addresses := []string{}
	for _, p := range peers {
		if p.State == state {
			addresses = append(addresses, p.Address.String())
		}
	}
	return addresses
}
