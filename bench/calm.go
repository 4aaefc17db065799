package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"path/filepath"
	"time"

	"reprise.dev/reprise/examples/production/profile"
)

// calmBenchmark sends the same requests to the production profile three times: stock, recorded, and stock again.
// The two stock runs show how much of a difference is chance. Run it under taskset to make the CPU short.
func calmBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var o profile.Options
	o.AddFlags(flags)
	length := flags.Duration("for", time.Minute, "how long each run is; use whole epochs")
	seed := flags.Uint64("seed", 1, "chooses the requests")
	return func(ctx context.Context, r *rig, f *figures) error {
		o.Programs, o.Log = profile.Programs(r.dir), log.Printf
		for _, run := range []struct {
			name  string
			build profile.Build
		}{{"stock", profile.Stock}, {"recorded", profile.V1}, {"stock again", profile.Stock}} {
			o.Build, o.Dir = run.build, filepath.Join(r.dir, "fleet")
			err := measureCalm(ctx, f, run.name+": ", o, profile.Run{Length: *length, Seed: *seed})
			if r.remove(o.Dir); err != nil {
				return err
			}
		}
		return nil
	}
}

func measureCalm(ctx context.Context, f *figures, prefix string, o profile.Options, run profile.Run) error {
	fleet, err := profile.Start(ctx, o)
	if err != nil {
		return err
	}
	defer fleet.Stop()
	if _, err := fleet.Drive(ctx, profile.Run{Length: warmUp, Seed: run.Seed + 1}); err != nil {
		return err
	}
	var recorded []int
	for _, n := range fleet.Nodes(profile.Service) {
		if o.Build != profile.Stock {
			recorded = append(recorded, n.Pid())
		}
	}
	finish := watchLevels(ctx, 100*time.Millisecond, recorded)
	reports, err := fleet.Drive(ctx, run)
	levels, failed := finish()
	var seen traffic
	if err := errors.Join(err, failed, json.Unmarshal(reports.Customers, &seen)); err != nil {
		return err
	}
	f.addLatency(prefix, seen.Latency)
	f.add(prefix+"unanswered, %", 100*float64(seen.Errors)/float64(seen.Requests))
	if recorded != nil {
		f.addLevels(prefix, levels)
	}
	return nil
}
