package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/report"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/web"
)

func uiCommand(a *app) *cobra.Command {
	var (
		o    web.Options
		find string
	)
	cmd := &cobra.Command{
		Use:   "ui [WINDOW...]",
		Short: "Serve a page on which to search a window, look inside its processes, and rerun it",
		Long: `Ui serves a page to this machine only, and prints its address, with a token that it needs.
It runs until Ctrl-C. From another machine, reach it with ssh -L.

With a config, the page also shows the fleet's recording, and can pull windows from it.`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.Windows = args
			if a.config != "" {
				if o.Config, err = config.Load(a.config); err != nil {
					return err
				}
			} else if len(args) == 0 {
				return misuse("name a window, or give --config to see a fleet's recording; `make demo` makes a window to try")
			}
			for i, dir := range args {
				w, err := a.openWhole(cmd.Context(), dir)
				if err != nil {
					return err
				}
				o.Windows[i] = w.Dir()
			}
			o.Scratch = func() (*scratch.Set, error) { return openScratch(o.ScratchFile) }
			o.Commands = pageCommands{*a, o.ScratchFile}
			server, err := web.Listen(o)
			if err != nil {
				return err
			}
			view := url.Values{}
			if find != "" {
				view.Set("q", find)
			}
			if a.json {
				err = a.printJSON(map[string]string{"url": server.URL(view)})
			} else {
				_, err = fmt.Fprintf(a.stdout, "Open %s\nPress Ctrl-C when you are done.\n", server.URL(view))
			}
			// A terminal that closes must not leave pulled windows behind.
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			return errors.Join(err, server.Serve(ctx))
		},
	}
	cmd.Flags().IntVar(&o.Port, "port", 0, "listen on this `port` of 127.0.0.1 (default: any that is free)")
	cmd.Flags().StringVar(&find, "find", "", "open at the history of this `text`")
	cmd.Flags().StringVar(&o.Keep, "keep", "", "keep the windows that are pulled or rerun in this `folder` (default: they are removed at the end)")
	scratchFlag(cmd, &o.ScratchFile)
	return cmd
}

// pageCommands implements web.Commands. Each call has its own copy of the app, whose progress goes to the page.
type pageCommands struct {
	app
	scratch string
}

func (c pageCommands) Explain(ctx context.Context, in *inspect.Inspector, symptom, about string, progress io.Writer) (*web.Explained, error) {
	c.stdout, c.stderr = progress, progress
	var r report.Report
	err := c.addCauses(ctx, &r, in, &reportFlags{rerunFlags: rerunFlags{symptom: symptom, about: about, scratch: c.scratch}})
	return &web.Explained{Explanation: r.Explanation, Pattern: symptom, Proofs: r.Proofs}, err
}

func (c pageCommands) Report(ctx context.Context, in *inspect.Inspector, x *web.Explained, about string, show []string, progress io.Writer) (string, error) {
	c.stdout, c.stderr = progress, progress
	r := &report.Report{Explanation: x.Explanation, Symptom: x.Pattern, Proofs: x.Proofs}
	if err := c.addStory(ctx, r, in, &reportFlags{rerunFlags: rerunFlags{about: about}, shown: export.Options{Show: show}}); err != nil {
		return "", err
	}
	var html strings.Builder
	err := r.Write(&html)
	return html.String(), err
}
