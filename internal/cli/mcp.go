package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"os/user"
	"syscall"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/investigate"
	"reprise.dev/reprise/internal/team/remote"
	"reprise.dev/reprise/internal/team/tools"
)

func mcpCommand(a *app) *cobra.Command {
	var scratch string
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Let a coding agent investigate, by the Model Context Protocol on stdin and stdout",
		Long: `Mcp offers history, trace, state, why, explain and rerun as tools. Each answer has an id, and pages of under 8 kB.
What services wrote is quoted, and marked as data.

With a config, history searches the fleet. A tool's window may also be the folder of one that you have.
No tool disturbs the live fleet, and the answers and their windows are deleted at the end.

With --server, it passes each call to a team's server, with the token of "reprise login". The agent then has your rights there.`,
		Example: `  {"mcpServers": {"reprise": {"command": "reprise", "args": ["mcp", "--config", "fleet/config.yaml"]}}}`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			// A client that stops reading then makes a write fail, and does not end this process before it has deleted its windows.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			remotely, err := a.usesServer(cmd)
			if err != nil {
				return err
			}
			if remotely {
				if scratch != "" {
					return misuse("a server has its own scratch stores, so leave out --scratch")
				}
				client, err := remote.Open(a.server)
				if err != nil {
					return err
				}
				return a.serveMCP(ctx, client.Ask)
			}
			if err := checkScratch(scratch); err != nil {
				return err
			}
			dir, err := os.MkdirTemp("", "reprise-mcp-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			log := slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
			service, err := investigate.Open(investigate.Options{Dir: dir, Run: a.itself(), OwnFiles: true, Scratch: scratch, Log: log})
			if err != nil {
				return err
			}
			return errors.Join(a.serveMCP(ctx, service.For(ownUser(access.Read|access.Bodies))), service.Close())
		},
	}
	scratchFlag(cmd, &scratch)
	return cmd
}

// serveMCP returns when the client has gone, or ctx ends.
func (a *app) serveMCP(ctx context.Context, ask investigate.Asker) error {
	err := tools.NewServer(ask, version).Run(ctx, &mcp.IOTransport{Reader: os.Stdin, Writer: unclosed{a.stdout}})
	if ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}

type unclosed struct{ io.Writer }

func (unclosed) Close() error { return nil }

// itself runs other commands with this one's config.
func (a *app) itself() investigate.Runner {
	flags := []string{"--json", "--config=" + a.config}
	if a.local {
		flags = append(flags, "--local")
	}
	if a.offline {
		flags = append(flags, "--offline")
	}
	return investigate.Itself(flags...)
}

// ownUser is whoever started this process.
func ownUser(rights access.Rights) access.Person {
	p := access.Person{Name: "the local user", Rights: rights}
	if u, err := user.Current(); err == nil {
		p.Name = u.Username
	}
	return p
}

// checkScratch finds a mistake in a file of scratch stores now, and not at the first rerun.
func checkScratch(path string) error {
	stores, err := openScratch(path)
	if err == nil {
		stores.Close()
	}
	return err
}
