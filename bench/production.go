package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/examples/production/profile"
)

// A productionBench measures the main job on the production profile. It knows Reprise only by its command
// line, so it measures any release from 0.5 on. It records, and then makes an audit of the recording.
type productionBench struct {
	audit
	options     profile.Options
	warmUp      time.Duration
	calm        time.Duration // of load with no faults, which stock Go gets too
	storm       profile.Run
	statusEvery time.Duration
	team, hold  string
	me          int

	fleet *profile.Fleet
}

func productionBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	b := productionBench{storm: profile.Run{Faults: true}}
	b.options.AddFlags(flags)
	b.declare(flags)
	flags.DurationVar(&b.warmUp, "warm-up", warmUp, "how long to send load before anything is measured")
	flags.DurationVar(&b.calm, "calm", time.Minute, "how long to compare latency and CPU with stock Go, before any fault; use whole epochs")
	flags.DurationVar(&b.storm.Length, "for", profile.Cycle, "how long to record under faults")
	flags.DurationVar(&b.statusEvery, "status-every", 0, "how often to ask for the status meanwhile (default: never, since it takes the fleet's cores on one computer)")
	flags.StringVar(&b.hold, "hold", "", "describe the recording in this `file`, and keep the fleet up for production-audit until interrupted")
	flags.StringVar(&b.team, "team", "", "the `addresses` of several computers, with ports and with commas between; each runs this with the same flags but -me")
	flags.IntVar(&b.me, "me", 0, "this computer's place in -team, from 0; the first has the database")
	flags.IntVar(&b.options.Servers, "servers", 1, "how many of the next in -team have the caches and the recorders; the rest have the hosts")
	flags.IntVar(&b.options.WorkerMembers, "worker-computers", 0, "how many of the last in -team have the workers, and no hosts (default: the workers are beside the hosts)")
	flags.StringVar(&b.storm.LoseHostOf, "lose-host-of", "", "let only hosts that run this `service` vanish; with booking, some double bookings pass through them")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		if b.warmUp <= 0 || b.calm <= 0 || b.storm.Length <= 0 || b.window <= 0 {
			return errors.New("-warm-up, -calm, -for and -window must be above 0")
		}
		if b.team != "" {
			if b.hold == "" {
				return errors.New("-team needs -hold")
			}
			if b.options.Team, err = profile.Join(ctx, strings.Split(b.team, ","), b.me); err != nil {
				return err
			}
		}
		b.rig, b.figures, b.storm.Seed = r, f, b.seed
		b.options.Programs, b.options.Log = profile.Programs(r.dir), log.Printf
		return b.conclude(b.run(ctx))
	}
}

func (b *productionBench) run(ctx context.Context) error {
	if err := b.start(ctx, profile.Stock); err != nil {
		return err
	}
	stock, err := b.measureCalm(ctx)
	b.fleet.Stop()
	if err != nil {
		return err
	}
	if err := b.start(ctx, profile.V1); err != nil {
		return err
	}
	defer b.fleet.Stop()
	recorded, err := b.measureCalm(ctx)
	if err != nil {
		return err
	}
	b.compare(stock, recorded)
	if err := b.recordStorm(ctx); err != nil {
		return err
	}
	if b.hold == "" {
		return b.auditAll(ctx)
	}
	if err := errors.Join(writeJSON(b.hold, b.recording), b.figures.writeTable(os.Stderr)); err != nil {
		return err
	}
	log.Printf("the fleet stays up for `bench production-audit -recording %s`; interrupt this to stop it", b.hold)
	<-ctx.Done()
	return nil
}

func (b *productionBench) start(ctx context.Context, build profile.Build) (err error) {
	o := b.options
	o.Build, o.Dir = build, filepath.Join(b.rig.dir, "fleet-"+string(build))
	b.fleet, err = profile.Start(ctx, o)
	return err
}

func (b *productionBench) measureCalm(ctx context.Context) (phase, error) {
	// A fleet must not see a seed twice, so these two differ from the storm's.
	if _, err := b.measure(ctx, profile.Run{Length: b.warmUp, Seed: b.storm.Seed + 1}); err != nil {
		return phase{}, err
	}
	return b.measure(ctx, profile.Run{Length: b.calm, Seed: b.storm.Seed + 2})
}

// recordStorm sends load under faults, and fills in the recording.
func (b *productionBench) recordStorm(ctx context.Context) error {
	f := b.fleet
	b.recording = recording{Engineer: f.Engineer, Logs: filepath.Join(f.Dir, "logs"), Epoch: f.CheckpointEvery, Team: f.Team.Members, Me: b.me, Workers: f.Workers}
	if b.hold != "" { // so that an engineer can ask while the load lasts
		b.Run = span{time.Now(), time.Now().Add(b.storm.Length)}
		if err := errors.Join(b.listServices(ctx), writeJSON(b.hold, b.recording)); err != nil {
			return err
		}
	}
	var watching errgroup.Group
	if b.me == 0 && b.statusEvery > 0 {
		watching.Go(func() error { return b.watchStatus(ctx, time.Now().Add(b.storm.Length)) })
	}
	storm, err := b.measure(ctx, b.storm)
	if failure := watching.Wait(); failure != nil {
		b.fail(failure)
	}
	if err != nil {
		return err
	}
	b.Run = storm.span
	if b.team == "" { // a team's fleet takes minutes to list, and has settled before its audit begins
		if err := b.awaitVerdict(ctx); err != nil {
			return err
		}
	}
	if err := b.addStorm(ctx, storm); err != nil {
		return err
	}
	return b.listServices(ctx)
}

// listServices fills in the whole team's services and lost hosts, so far.
func (b *productionBench) listServices(ctx context.Context) error {
	f := b.fleet
	b.Services, b.Losses = nil, nil
	own := recording{Losses: f.Losses()}
	for _, n := range f.Nodes(profile.Service) {
		own.Services = append(own.Services, &instance{n.Name, n.Host, n.ClockOffset, n.Lives(), b.me})
	}
	all, err := profile.Gather(ctx, f.Team, own)
	for _, part := range all {
		b.Services, b.Losses = append(b.Services, part.Services...), append(b.Losses, part.Losses...)
	}
	return err
}
