// Command production starts the production profile, sends it load under faults, and then keeps it up for
// questions until it is interrupted. Run it from the repository's root, as root; README.md describes the fleet.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"reprise.dev/reprise/examples/production/profile"
)

type options struct {
	profile.Options
	profile.Run
	programs, build string
}

func main() {
	log.SetFlags(log.Ltime)
	o := options{Options: profile.Options{Log: log.Printf}}
	o.AddFlags(flag.CommandLine)
	flag.StringVar(&o.Dir, "dir", "bin/fleet", "a new `folder` for the fleet's logs and data")
	flag.StringVar(&o.programs, "bin", "bin", "the `folder` that holds reprise, of any release; the services are built into it")
	flag.StringVar(&o.build, "build", "v1", "which build of the services to run: v1, fixed or stock")
	flag.DurationVar(&o.Length, "for", profile.Cycle, "how long to send load")
	flag.BoolVar(&o.Faults, "faults", true, "deal crashes, deploys, lost recorders, lost hosts and cuts")
	flag.Uint64Var(&o.Seed, "seed", 1, "chooses the shipments, the bursts and the faults' victims")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, o); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) error {
	programs, err := filepath.Abs(o.programs)
	if err != nil {
		return err
	}
	o.Programs = profile.Programs(programs)
	o.Build = map[string]profile.Build{"v1": profile.V1, "fixed": profile.Fixed, "stock": profile.Stock}[o.build]
	if o.Build == "" {
		return fmt.Errorf("-build is v1, fixed or stock, not %q", o.build)
	}
	log.Print("building the services")
	if err := o.Programs.Build(ctx, "."); err != nil {
		return err
	}
	f, err := profile.Start(ctx, o.Options)
	if err != nil {
		return err
	}
	defer f.Stop()
	for name, args := range map[string][]string{"reprise": f.Reprise(ctx).Args, "load": f.Load(ctx).Args} {
		script := fmt.Sprintf("#!/bin/sh\nREPRISE_CONFIG=%s exec %s \"$@\"\n", quote(f.Config), quote(args...))
		if err := os.WriteFile(filepath.Join(f.Dir, name), []byte(script), 0o755); err != nil {
			return err
		}
	}
	log.Printf("the fleet is up: %s/reprise and %[1]s/load run inside its network; sending load for %v", o.Dir, o.Length)
	seen, err := f.Drive(ctx, o.Run)
	if err := errors.Join(err, os.WriteFile(filepath.Join(f.Dir, "report.json"), seen.Customers, 0o644)); err != nil {
		return err
	}
	log.Printf("the load has ended, and %s/report.json lists its double bookings; interrupt this to stop the fleet", o.Dir)
	<-ctx.Done()
	return nil
}

// quote writes words for a shell.
func quote(words ...string) string {
	var quoted []string
	for _, word := range words {
		quoted = append(quoted, "'"+strings.ReplaceAll(word, "'", `'\''`)+"'")
	}
	return strings.Join(quoted, " ")
}
