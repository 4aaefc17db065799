package cli

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/team/investigate"
	"reprise.dev/reprise/internal/team/remote"
)

func loginCommand(a *app) *cobra.Command {
	var login remote.Login
	cmd := &cobra.Command{
		Use:   "login URL",
		Short: "Keep a token for a team's server, so that commands need no key",
		Long: `Login reads a token from standard input. The server's page makes one, which ends when its sign-in does.
A program sets REPRISE_TOKEN instead, and REPRISE_CA_FILE if it must.

With --server URL or REPRISE_SERVER, these commands then ask the server: history, trace, state, why, explain, rerun,
pull, fault, investigation and mcp. A window that they write only names an answer there, and the answer's id will do
in its place. A window that pull writes is whole, and commands on it run on this machine.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if login.CAFile != "" {
				if login.CAFile, err = filepath.Abs(login.CAFile); err != nil {
					return err
				}
			}
			if _, err := remote.New(args[0], login); err != nil {
				return err
			}
			fmt.Fprintf(a.stderr, "Open %s, press Token, and paste that here: ", args[0])
			typed := make(chan string, 1)
			go func() {
				line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // a token from a pipe may have no newline
				typed <- strings.TrimSpace(line)
			}()
			select {
			case login.Token = <-typed:
			case <-cmd.Context().Done():
				return cmd.Context().Err()
			}
			client, err := remote.New(args[0], login)
			if err != nil {
				return err
			}
			who, err := client.Ask(cmd.Context(), "whoami", nil, investigate.Manner{})
			if err != nil {
				return err
			}
			if err := client.Save(login); err != nil {
				return err
			}
			return a.printAnswer(who)
		},
	}
	cmd.Flags().StringVar(&login.CAFile, "ca-file", "", "trust the authorities in this `file`, and not the system's")
	return cmd
}
