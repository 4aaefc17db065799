package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/investigate"
	"reprise.dev/reprise/internal/team/server"
)

func serveCommand(a *app) *cobra.Command {
	var (
		n        node
		o        server.Options
		settings string
	)
	cmd := &cobra.Command{
		Use:   "serve --listen ADDRESS [--settings FILE]",
		Short: "Hold the fleet's keys, and serve a team's page, API and MCP tools",
		Long: `Serve answers engineers and their agents, so that no laptop needs a key. It keeps each investigation at an address
that lasts, with its answers and notes, and pins its time.

The settings name an OpenID Connect provider, a certificate, and the rights of each group: read, bodies, pull and inject.
Without a provider it listens only on loopback, and answers only the user who runs it. See docs/server.md.

Notes cannot be made again, so back up --data-dir, apart from its folder "windows".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.AtOnce < 1 {
				return misuse("--at-once must be at least 1")
			}
			if o.Settings, err = server.LoadSettings(settings); err != nil {
				return err
			}
			fleet := investigate.FleetAt(a.config)
			if err := cmp.Or(fleet.Check(), checkScratch(o.Scratch)); err != nil {
				return err
			}
			if o.Dir, err = filepath.Abs(cmp.Or(o.Dir, filepath.Join(filepath.Dir(a.config), "server"))); err != nil {
				return err
			}
			o.Fleet, o.Run, o.Log, o.Owner, o.Version = fleet, a.itself(), n.log(a), ownUser(access.All), version
			if err := n.listen(); err != nil {
				return err
			}
			defer n.page.Close()
			s, err := server.Listen(o)
			if err != nil {
				return err
			}
			n.page.Ready()
			if a.json {
				err = a.printJSON(map[string]string{"url": s.URL()})
			} else {
				_, err = fmt.Fprintf(a.stdout, "The page is at %s/, and MCP at %[1]s/mcp.\n", s.URL())
			}
			return errors.Join(err, s.Serve(cmd.Context()))
		},
	}
	n.addLogFlags(cmd)
	cmd.Flags().StringVar(&o.Listen, "listen", "", "the `address` to listen at")
	cmd.Flags().StringVar(&settings, "settings", "", "the `file` with the provider, the certificate, the groups and the tokens")
	cmd.Flags().StringVar(&o.Dir, "data-dir", "", "the `folder` for investigations, notes and the audit log (default: server, beside the config)")
	cmd.Flags().IntVar(&o.AtOnce, "at-once", investigate.UsuallyAtOnce, "work on at most `N` questions at a time; others wait")
	scratchFlag(cmd, &o.Scratch)
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	return cmd
}
