package cli

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/threads"
)

// A node holds the flags that the long-running commands share.
type node struct {
	dir      string
	wallSkew time.Duration
	level    slog.Level
	metrics  string
	page     *metrics.Page // while it runs, if it has one
}

func (n *node) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.dir, "data-dir", "", "`folder` for its data; a file named 'ready' appears there once it is")
	// This lets nodes on one machine have different wall clocks. It is off because it only makes a real node's
	// clock wrong, and has no gain to measure there. The stand-in sets it. See journal/clock-sync.md.
	cmd.Flags().DurationVar(&n.wallSkew, "wall-skew", 0, "pretend that the wall clock is wrong by this much (for the stand-in)")
	n.addLogFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("data-dir"))
}

func (n *node) addLogFlags(cmd *cobra.Command) {
	cmd.Flags().TextVar(&n.level, "log-level", slog.LevelInfo, "the least `level` that is logged: debug, info, warn or error")
	// This feeds the alerts and the probes of health. It is off because it opens a port that needs no key. Set it
	// wherever something scrapes the node. Its gain and cost were not measured. See journal/operations.md.
	cmd.Flags().StringVar(&n.metrics, "metrics", "", "serve /metrics, /healthz and /readyz at this `address`")
}

// log is JSON under --json.
func (n *node) log(a *app) *slog.Logger {
	if a.json {
		return slog.New(slog.NewJSONHandler(a.stderr, &slog.HandlerOptions{Level: n.level}))
	}
	return slog.New(slog.NewTextHandler(a.stderr, &slog.HandlerOptions{Level: n.level}))
}

// listen opens the page of metrics, if one was asked for.
func (n *node) listen() (err error) {
	if n.metrics != "" {
		n.page, err = metrics.Listen(n.metrics)
	}
	return err
}

// run gives body a log, and a way to say that it is ready. The file that says so holds the
// address of its metrics.
func (n *node) run(a *app, kind, name string, body func(log *slog.Logger, ready func()) error) (err error) {
	log, readyFile := n.log(a).With(kind, name), filepath.Join(n.dir, "ready")
	if err := os.RemoveAll(readyFile); err != nil {
		return err
	}
	defer os.Remove(readyFile)
	if err := n.listen(); err != nil {
		return err
	}
	defer n.page.Close()
	defer profileOnSignal(n.dir, log)()
	return body(log, func() {
		if err := keepPrivate(n.dir); err != nil {
			log.Error("other users may be able to read or lock the data folder; make it private", "error", err)
		}
		n.page.Ready()
		if err := os.WriteFile(readyFile, []byte(n.page.Address()), 0o644); err != nil {
			log.Error("cannot say that it is ready", "error", err)
		}
	})
}

// yieldToServices lowers the node's priority. One that may not still runs.
func yieldToServices(log *slog.Logger) {
	if err := threads.Yield(); err != nil {
		log.Warn("it will compete with services for the CPU", "error", err)
	}
}

// keepPrivate closes to other users those parts of a data folder that Pebble's file system creates readable
// by all. Whoever can read a lock file can lock it, and so keep the node from starting again.
func keepPrivate(dir string) (err error) {
	for name, mode := range map[string]os.FileMode{"lock": 0o600, "index": 0o700} {
		if failure := os.Chmod(filepath.Join(dir, name), mode); !errors.Is(failure, os.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
