package cli

import (
	"os"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/instrument"
)

// toolFlag marks the runs of `reprise build` that the go command starts, one for each tool.
const toolFlag = "--as-toolexec"

func buildCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "build [go build flags] [packages]",
		Short: "Build a service as go build does, ready to be recorded",
		Long: `Build takes the flags and packages of go build, and adds the shim to the binary. The service's
source and go.mod are not touched. Without REPRISE_HOST, the binary runs as stock Go on all cores.

Exact recording needs Go 1.26 or 1.27, linux/amd64 and a static binary. A program that uses cgo or the dynamic loader,
or is built with another Go from 1.24 on or for linux/arm64, gets a library-only build, and build says so. That is recorded
at the messages level. With -level=exact such a build fails instead, and with -level=messages every program gets one.
It refuses -race.`,
		Example:               "  reprise build -o bin/ ./cmd/...",
		DisableFlagParsing:    true,
		DisableFlagsInUseLine: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				switch args[0] {
				case toolFlag:
					return instrument.RunTool(args[1:])
				case "-h", "-help", "--help":
					return cmd.Help()
				}
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			tool := []string{self, cmd.Name(), toolFlag}
			return instrument.Builder{Tool: tool, Env: os.Environ(), Stdout: a.stdout, Stderr: a.stderr}.Build(cmd.Context(), args)
		},
	}
}
