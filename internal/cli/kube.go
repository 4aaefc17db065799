package cli

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/controller"
	"reprise.dev/reprise/internal/platform/kube/enrolment"
	kubenode "reprise.dev/reprise/internal/platform/kube/node"
)

func kubeCommand(a *app) *cobra.Command {
	cmd := family("kube", "The programs that the Helm chart runs", "agent, controller, keys, replay or trust")
	cmd.Hidden = true
	cmd.AddCommand(kubeAgentCommand(a), kubeControllerCommand(a), kubeKeysCommand(a), kubeReplayCommand(a), kubeTrustCommand())
	return cmd
}

func addGenerationFlags(cmd *cobra.Command, g *enrolment.Generations) {
	cmd.Flags().IntVar(&g.Trusted, "trusted", 1, "the latest `generation` of certificates that is trusted")
	cmd.Flags().IntVar(&g.Used, "used", 1, "the `generation` of certificates that is used")
}

func kubeKeysCommand(a *app) *cobra.Command {
	var secrets enrolment.Secrets
	var generations enrolment.Generations
	cmd := &cobra.Command{
		Use:   "keys --namespace NAME",
		Short: "Check the config, make the fleet's keys unless they exist, and make a Secret for each of their holders",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if _, err := config.Load(a.config); err != nil {
				return err
			}
			if secrets.API, err = api.InCluster(); err != nil {
				return err
			}
			return errors.Join(secrets.Update(cmd.Context(), generations), secrets.UpdateServing(cmd.Context()))
		},
	}
	addGenerationFlags(cmd, &generations)
	cmd.Flags().BoolVar(&secrets.Copied, "copied", false, "the keys come from the fleet's first cluster, so make none")
	cmd.Flags().StringVar(&secrets.Namespace, "namespace", "reprise", "the `name` of Reprise's namespace")
	return cmd
}

func kubeTrustCommand() *cobra.Command {
	var secrets enrolment.Secrets
	cmd := &cobra.Command{
		Use:   "trust --namespace NAME",
		Short: "Put the controller's certificate in the chart's webhooks",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if secrets.API, err = api.InCluster(); err != nil {
				return err
			}
			return secrets.TrustWebhooks(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&secrets.Namespace, "namespace", "reprise", "the `name` of Reprise's namespace")
	return cmd
}

func kubeControllerCommand(a *app) *cobra.Command {
	var n node
	var o controller.Options
	cmd := &cobra.Command{
		Use:   "controller --namespace NAME --cluster NAME --tls FOLDER",
		Short: "Admit labelled pods, enrol nodes, and keep the roster in step with the cluster",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.API, err = api.InCluster(); err != nil {
				return err
			}
			o.Log, o.ConfigFile = n.log(a), a.config
			o.FollowConfig = func(ctx context.Context, body func(context.Context, *config.Config) error) error {
				return a.followConfig(ctx, o.Log, reloadPolicy{}, body)
			}
			return controller.Run(cmd.Context(), o)
		},
	}
	addGenerationFlags(cmd, &o.Generations)
	cmd.Flags().StringVar(&o.Namespace, "namespace", "reprise", "the `name` of Reprise's namespace")
	cmd.Flags().StringVar(&o.Cluster, "cluster", "", "the `name` of this cluster in the config")
	cmd.Flags().StringVar(&o.Address, "listen", ":7404", "the `address` at which it serves")
	cmd.Flags().StringVar(&o.TLS, "tls", "", "the `folder` with its tls.crt and tls.key")
	cmd.Flags().Int64Var(&o.Policy.Group, "group", 7400, "the `id` of the agents' group")
	cmd.Flags().IntVar(&o.Workers.Min, "min-workers", 0, "keep at least `N` workers")
	cmd.Flags().IntVar(&o.Workers.Max, "max-workers", 0, "start at most `N` workers")
	cmd.Flags().DurationVar(&o.Workers.Idle, "worker-idle", 15*time.Minute, "how long a worker stays once it is not needed")
	// See admission.Policy for why this is off.
	cmd.Flags().BoolVar(&o.Policy.AllowRoot, "allow-root", false, "also record containers that may run as root")
	return cmd
}

func kubeAgentCommand(a *app) *cobra.Command {
	var n node
	var applicant enrolment.Applicant
	var controllerURL, authority, token, profiles string
	o := agent.Options{HostDir: kube.HostDir, AwaitsCensus: true}
	cmd := &cobra.Command{
		Use:   "agent --node NAME --cluster NAME --controller URL",
		Short: "Enrol a node, and be its agent",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := kubenode.InstallSeccompProfile(profiles); err != nil {
				return err
			}
			server, err := api.InCluster()
			if err != nil {
				return err
			}
			if applicant.Controller, err = api.NewClient(controllerURL, authority, token); err != nil {
				return err
			}
			o.Dir = n.dir
			if err := watchNode(cmd.Context(), &o, server, n.log(a)); err != nil {
				return err
			}
			return a.serveHost(cmd.Context(), &n, o, func(ctx context.Context, o agent.Options) error {
				applicant.Node, applicant.Keys, applicant.Log = o.Host, o.Config.Keys, o.Log
				applicant.Latest = filepath.Join(filepath.Dir(a.config), "generations.json")
				return applicant.Run(ctx, func(ctx context.Context) error { return runAgent(ctx, o) })
			})
		},
	}
	n.addFlags(cmd)
	addGenerationFlags(cmd, &applicant.Generations)
	cmd.Flags().StringVar(&o.Host, "node", "", "the node's `name`")
	cmd.Flags().StringVar(&o.Cluster, "cluster", "", "the `name` of its cluster in the config")
	cmd.Flags().StringVar(&o.PrivateDir, "pods-dir", "", "the `folder` that holds each pod's private folder")
	cmd.Flags().StringVar(&profiles, "seccomp-dir", "", "the `folder` for Reprise's seccomp profile")
	cmd.Flags().StringVar(&controllerURL, "controller", "", "the controller's `URL`")
	cmd.Flags().StringVar(&authority, "controller-ca", "", "the `file` with the controller's authority")
	cmd.Flags().StringVar(&token, "token", "", "the `file` with the token that it enrols with")
	return cmd
}
