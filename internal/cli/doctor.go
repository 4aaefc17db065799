package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/doctor"
	"reprise.dev/reprise/internal/shim/abi"
)

func doctorCommand(a *app) *cobra.Command {
	var hostDir, host string
	cmd := &cobra.Command{
		Use:   "doctor [BINARY...]",
		Short: "Check this host, some binaries and the config, and say what to fix",
		Long: `Doctor checks that this host can record and replay, and that each BINARY can be recorded. With a
config it also tries the keys on every recorder. Run it as the user, and in the container, that will
do the work. It changes nothing, and exits with 1 if anything would not work.`,
		RunE: func(cmd *cobra.Command, binaries []string) error {
			settings, findings := config.DefaultRecording(), []doctor.Finding(nil)
			if a.config != "" {
				cfg, err := config.Load(a.config)
				if err != nil {
					return err
				}
				settings, findings = cfg.Recording, doctor.Fleet(cmd.Context(), cfg, host)
			} else if host != "" {
				return misuse("--host needs the config, which names the keys: pass --config FILE or set REPRISE_CONFIG")
			}
			hostDir = cmp.Or(hostDir, os.Getenv(abi.EnvHost), "/dev/shm/reprise")
			findings = append(doctor.ReadHost(hostDir).Examine(settings), findings...)
			for _, path := range binaries {
				findings = append(findings, doctor.Binary(path)...)
			}
			return a.printFindings(findings)
		},
	}
	cmd.Flags().StringVar(&hostDir, "host-dir", "", "the `folder` that the agent shares with its services (default $REPRISE_HOST, or /dev/shm/reprise)")
	cmd.Flags().StringVar(&host, "host", "", "try the keys of the agent of the host with this `name`, and not a client's")
	return cmd
}

func (a *app) printFindings(findings []doctor.Finding) error {
	failures := 0
	for _, f := range findings {
		if f.Level == doctor.Failure {
			failures++
		}
		if a.json {
			if err := a.printJSON(f); err != nil {
				return err
			}
		} else if fmt.Fprintf(a.stdout, "%-8s %s: %s\n", f.Level, f.Subject, f.Found); f.Fix != "" {
			fmt.Fprintln(a.stdout, "        ", f.Fix)
		}
	}
	if failures > 0 {
		return fmt.Errorf("%d of %d checks failed", failures, len(findings))
	}
	return nil
}
