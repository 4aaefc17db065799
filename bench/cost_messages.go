package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// messagesPerProcess is Larkspur's usual load, in messages a second.
const messagesPerProcess = 75

// messageCostBenchmark measures plain Larkspur recorded, and at the same time traced by OpenTelemetry, so that
// both fleets meet the same machine.
func messageCostBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	b := fleetBench{share: 1, epochs: 1, epoch: time.Minute}
	processes := flags.Int("processes", 120, "the fleet's size")
	length := flags.Duration("for", time.Minute, "how long to measure; an epoch is a minute")
	settings := flags.String("set", "", "a line to add to the topology, such as 'cache_size: 0'")
	flags.BoolVar(&b.compare, "traced", true, "run the traced fleet")
	// This measures the lag in place of the CPU, which asking for it would inflate. See journal/node-costs.md.
	kill := flags.Bool("kill", false, "kill a recorder of each cluster a third of the way through, and measure the seal's lag")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		fl, err := r.newFleet(ctx, r.recorded[0], *processes, fmt.Sprint("-simulate=", *kill))
		if err != nil {
			return err
		}
		defer r.remove(fl.home)
		text, err := os.ReadFile(fl.topology())
		if err = errors.Join(err, os.WriteFile(fl.topology(), fmt.Appendln(text, *settings), 0o600)); err != nil {
			return err
		}
		defer fl.down()
		if err := fl.up(ctx); err != nil {
			return err
		}
		if _, err := fl.drive(ctx, 2*warmUp, 1); err != nil {
			return err
		}
		if *kill {
			return fl.lagAcrossKills(ctx, f, *length)
		}
		return b.compareCost(ctx, f, fl, *length)
	}
}

func (b *fleetBench) compareCost(ctx context.Context, f *figures, fl *fleet, length time.Duration) error {
	var groups [][]int
	kinds := []string{"service", "agent", "recorder"}
	for _, kind := range kinds {
		nodes, err := fl.nodes(ctx, kind)
		if err != nil {
			return err
		}
		groups = append(groups, pidsOf(nodes))
	}
	var tracing errgroup.Group
	var traced float64
	if b.compare {
		tracing.Go(func() (err error) {
			traced, err = b.tracedFleet(ctx, f, fl.processes, "OpenTelemetry")
			return err
		})
	}
	seen, cpu, err := b.measure(ctx, fl, length+stragglers, groups...)
	lag, lagErr := fl.sealLag(ctx)
	if err := errors.Join(err, lagErr, tracing.Wait()); err != nil {
		return err
	}
	f.add("unanswered requests", float64(seen.Errors))
	f.add("seal lag at the end, s", lag).AtMost = 10
	messagesEach := messagesPerProcess * float64(fl.processes) * length.Seconds() / float64(seen.Requests)
	for i, kind := range kinds {
		f.add(kind+"s, µs a message", cpu[i]/messagesEach)
	}
	if b.compare {
		f.add("all CPU / OpenTelemetry", (cpu[0]+cpu[1]+cpu[2])/traced).AtMost = 0.5
	}
	return nil
}

// lagAcrossKills kills the first recorder of each cluster, under load. Each is started again a second later.
func (f *fleet) lagAcrossKills(ctx context.Context, figs *figures, length time.Duration) error {
	recorders, err := f.nodes(ctx, "recorder")
	if err != nil {
		return err
	}
	var killing errgroup.Group
	for _, victim := range slices.CompactFunc(recorders, func(a, b node) bool { return a.Cluster == b.Cluster }) {
		killing.Go(func() error {
			if err := harness.SleepUntil(ctx, time.Now().Add(length/3)); err != nil {
				return err
			}
			return syscall.Kill(victim.Pid, syscall.SIGKILL)
		})
	}
	finish := sampleEvery(ctx, 200*time.Millisecond, func() (float64, error) { return f.sealLag(ctx) })
	_, err = f.drive(ctx, length, 1)
	lags, lagErr := finish()
	if err := errors.Join(err, lagErr, killing.Wait()); err != nil {
		return err
	}
	figs.addLags(lags)
	return nil
}

func (fs *figures) addLags(lags []float64) {
	slices.Sort(lags)
	fs.add("seal lag, samples", float64(len(lags)))
	fs.add("seal lag, median, s", median(lags))
	fs.add("seal lag, p99, s", lags[len(lags)*99/100]).AtMost = 5
}
