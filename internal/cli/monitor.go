package cli

import (
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/monitor"
	"reprise.dev/reprise/internal/store/catalog"
)

func monitorCommand(a *app) *cobra.Command {
	var n node
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "monitor --metrics ADDRESS",
		Short: "Show Prometheus how far the fleet is sealed, who holds it back, and its holes",
		Long: `Monitor keeps asking what status and windows ask, and serves the answers as metrics. Run one or two
for a fleet. It needs a client's certificate, but leave out data.identity: it reads nothing recorded.`,
		Args: cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if every <= 0 {
				return misuse("--every must be more than 0")
			}
			page, err := metrics.Listen(n.metrics)
			if err != nil {
				return err
			}
			defer page.Close()
			log := n.log(a)
			log.Info("ready", "metrics", page.Address())
			monitor.Run(cmd.Context(), c, every, page, log)
			return nil
		}),
	}
	n.addLogFlags(cmd)
	cmd.Flags().DurationVar(&every, "every", 15*time.Second, "how often to look")
	cobra.CheckErr(cmd.MarkFlagRequired("metrics"))
	return cmd
}
