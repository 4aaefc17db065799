package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

// costBenchmark measures the CPU of agents and recorders on the production profile, with no load and then with it.
// What a host adds to its recorders is the difference between two runs with different -hosts.
func costBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	o := profile.Options{Build: profile.V1, Log: log.Printf}
	o.AddFlags(flags)
	idle := flags.Duration("idle", time.Minute, "how long to measure with no load, if at all; use whole epochs")
	busy := flags.Duration("busy", time.Minute, "and how long with load")
	return func(ctx context.Context, r *rig, f *figures) error {
		o.Programs, o.Dir = profile.Programs(r.dir), filepath.Join(r.dir, "fleet")
		fleet, err := profile.Start(ctx, o)
		if err != nil {
			return err
		}
		defer fleet.Stop()
		if _, err := fleet.Drive(ctx, profile.Run{Length: warmUp, Seed: 1}); err != nil {
			return err
		}
		if err := awaitSeal(ctx, fleet); err != nil { // so that the binaries have been stored
			return err
		}
		if *idle > 0 {
			log.Print("measuring with no load")
			agents, recorders, err := costDuring(fleet, func() error { return harness.SleepUntil(ctx, time.Now().Add(*idle)) })
			if err != nil {
				return err
			}
			f.add("idle: an agent, % of a core", 100*agents.Seconds()/idle.Seconds()/float64(len(fleet.Nodes(profile.Agent)))).AtMost = 0.3
			f.add("idle: all recorders, % of a core", 100*recorders.Seconds()/idle.Seconds())
		}
		if *busy > 0 {
			log.Print("measuring with load")
			var seen traffic
			agents, recorders, err := costDuring(fleet, func() error {
				reports, err := fleet.Drive(ctx, profile.Run{Length: *busy, Seed: 2})
				if err != nil {
					return err
				}
				return json.Unmarshal(reports.Customers, &seen)
			})
			if err != nil {
				return err
			}
			f.add("unanswered requests", float64(seen.Errors))
			f.add("agents' CPU, µs a request", microsEach(agents, seen.Requests))
			f.add("recorders' CPU, µs a request", microsEach(recorders, seen.Requests))
		}
		log.Print("waiting for the seal")
		return awaitSeal(ctx, fleet)
	}
}

func costDuring(fleet *profile.Fleet, work func() error) (agents, recorders time.Duration, err error) {
	used := func(kind profile.Kind) (sum time.Duration) {
		for _, n := range fleet.Nodes(kind) {
			sum += n.CPU()
		}
		return sum
	}
	agents, recorders = used(profile.Agent), used(profile.Recorder)
	err = work()
	return used(profile.Agent) - agents, used(profile.Recorder) - recorders, err
}

// awaitSeal returns once the present is sealed.
func awaitSeal(ctx context.Context, fleet *profile.Fleet) error {
	for present := time.Now(); ; {
		var status fleetStatus
		res, err := harness.Execute(fleet.Reprise(ctx, "status", "--json"))
		if json.Unmarshal(res.Stdout, &status) == nil && status.SealedThrough.After(present) {
			return nil
		}
		if time.Since(present) > 2*time.Minute {
			return errors.Join(fmt.Errorf("the fleet does not seal: %.1000s", res.Stdout), err)
		}
		if err := harness.SleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
	}
}
