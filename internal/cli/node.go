package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
)

// A node holds the flags that the long-running commands share.
type node struct {
	dir      string
	wallSkew time.Duration
	level    slog.Level
}

func (n *node) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.dir, "data-dir", "", "`folder` for its data; a file named 'ready' appears there once it is")
	cmd.Flags().DurationVar(&n.wallSkew, "wall-skew", 0, "pretend that the wall clock is wrong by this much (for the stand-in)")
	cmd.Flags().TextVar(&n.level, "log-level", slog.LevelInfo, "the least `level` that is logged: debug, info, warn or error")
	cobra.CheckErr(cmd.MarkFlagRequired("data-dir"))
}

// run gives body a log, which is JSON under --json, and a way to say that it is ready.
func (n *node) run(a *app, kind, name string, body func(log *slog.Logger, ready func()) error) error {
	var handler slog.Handler = slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: n.level})
	if a.json {
		handler = slog.NewJSONHandler(a.stderr, &slog.HandlerOptions{Level: n.level})
	}
	log := slog.New(handler).With(kind, name)

	readyFile := filepath.Join(n.dir, "ready")
	if err := os.RemoveAll(readyFile); err != nil {
		return err
	}
	defer os.Remove(readyFile)
	return body(log, func() {
		if err := os.WriteFile(readyFile, nil, 0o644); err != nil {
			log.Error("cannot say that it is ready", "error", err)
		}
	})
}
