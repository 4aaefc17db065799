package cli

import "github.com/spf13/cobra"

// These commands have no code of their own: see onServer.
func investigationCommand(*app) *cobra.Command {
	needsServer := func(*cobra.Command, []string) error {
		return misuse("investigations are kept by a server: give --server URL, or set REPRISE_SERVER")
	}
	cmd := family("investigation", "Share a history, its verdicts and notes, on a team's server", "investigation open, show, note, cancel or close")
	open := &cobra.Command{Use: "open", Short: "Open an investigation of a time or an alert, and pin that time", Args: cobra.NoArgs, RunE: needsServer}
	open.Flags().String("around", "", "the `time` of the incident, or at which the alert fired (default: now)")
	open.Flags().String("alert", "", "the `name` of an alert that has been received")
	open.Flags().String("title", "", "its `title`, which every reader sees")
	note := &cobra.Command{Use: "note INVESTIGATION TEXT", Short: "Add a note, which every reader sees", Args: cobra.ExactArgs(2), RunE: needsServer}
	note.Flags().String("event", "", "the `event` that it is about")
	cmd.AddCommand(open, note,
		&cobra.Command{Use: "show [ID]", Short: "Show an investigation or an answer; with no id, list the investigations and the alerts", Args: cobra.MaximumNArgs(1), RunE: needsServer},
		&cobra.Command{Use: "cancel ID", Short: "Stop a question that the server is working on", Args: cobra.ExactArgs(1), RunE: needsServer},
		&cobra.Command{Use: "close INVESTIGATION", Short: "Remove an investigation's pin, and keep its answers and notes", Args: cobra.ExactArgs(1), RunE: needsServer})
	return cmd
}
