package cli

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/catalog"
)

func alertsCommand(a *app) *cobra.Command {
	var (
		n                   node
		address, tokenFile  string
		keepFor, longestFor time.Duration
	)
	cmd := &cobra.Command{
		Use:   "alerts --listen ADDRESS --token-file FILE",
		Short: "Pin the time around each alert that Alertmanager sends",
		Long: `Alerts serves a webhook at http://ADDRESS/alerts. For each alert it pins the time from 15 minutes before
its condition first held until 5 minutes after it fired, with the cached payloads. "reprise ui" lists
those alerts. It needs a client's certificate, and reads nothing recorded.

Alertmanager does not send a rule's "for". Repeat it in an annotation named "for"; an alert with none
is taken to have been pending for --longest-for.

The alerts' pins have a pin_limit of their own. When that is reached, the oldest is removed.

Give Alertmanager the same token, as the webhook's http_config.authorization.credentials_file.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if keepFor <= 0 {
				return misuse("--keep-for must be more than 0")
			}
			if longestFor < 0 {
				return misuse("--longest-for cannot be negative")
			}
			token, err := os.ReadFile(tokenFile)
			if err != nil {
				return err
			}
			token = bytes.TrimSpace(token)
			if len(token) == 0 {
				return fmt.Errorf("%s is empty; put a long random text in it", tokenFile)
			}
			if err := n.listen(); err != nil {
				return err
			}
			defer n.page.Close()
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			r := &alerts.Receiver{Token: string(token), KeepFor: keepFor, LongestFor: longestFor, Log: n.log(a)}
			return a.receiveAlerts(cmd.Context(), r, listener, func() {
				n.page.Ready()
				r.Log.Info("ready", "webhook", fmt.Sprintf("http://%v/alerts", listener.Addr()))
			})
		},
	}
	n.addLogFlags(cmd)
	cmd.Flags().StringVar(&address, "listen", "", "the `address` to listen at")
	cmd.Flags().StringVar(&tokenFile, "token-file", "", "the `file` with the bearer token that Alertmanager must send")
	cmd.Flags().DurationVar(&keepFor, "keep-for", 14*24*time.Hour, "remove an alert's pin after this long")
	cmd.Flags().DurationVar(&longestFor, "longest-for", time.Hour, `the longest "for" of any rule that has no such annotation`)
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	cobra.CheckErr(cmd.MarkFlagRequired("token-file"))
	return cmd
}

// receiveAlerts serves a webhook until ctx ends. Its listener stays open while the config changes.
func (a *app) receiveAlerts(ctx context.Context, r *alerts.Receiver, listener net.Listener, ready func()) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.Serve(ctx, listener) })
	group.Go(func() error {
		return a.followConfig(ctx, r.Log, clientPolicy, func(ctx context.Context, cfg *config.Config) error {
			c, err := catalog.Open(cfg)
			if err != nil {
				return err
			}
			defer c.Close()
			r.Use(ctx, c, cfg.Recording, ready)
			return nil
		})
	})
	return group.Wait()
}
