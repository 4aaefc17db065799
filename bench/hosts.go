package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A hostsBench measures fleets with a host for each process, so that what grows with hosts stands out.
type hostsBench struct {
	*rig
	length time.Duration
	share  float64
}

func hostsBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b hostsBench
	sizes := flags.String("hosts", "10,100", "the fleets' sizes; each host takes about 70 MB and 4% of a core, so for 1,000 see production -team")
	runs := flags.Int("runs", 1, "how many times to run each")
	flags.DurationVar(&b.length, "for", 70*time.Second, "how long to measure; the seal costs most to find just after an epoch of 60 s has ended")
	flags.Float64Var(&b.share, "load", 0.1, "the `share` of 75 messages a second to send for each process")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for range *runs {
			for size := range strings.SplitSeq(*sizes, ",") {
				hosts, err := strconv.Atoi(size)
				if err != nil {
					return err
				}
				log.Printf("%d hosts", hosts)
				if err := b.run(ctx, f, hosts); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (b *hostsBench) run(ctx context.Context, f *figures, hosts int) error {
	const fewestProcesses = 12
	fl, err := b.newFleet(ctx, b.recorded[0], max(hosts, fewestProcesses), "-hosts", strconv.Itoa(hosts))
	if err != nil {
		return err
	}
	defer b.remove(fl.home)
	defer fl.down()
	prefix, began := fmt.Sprintf("%d: ", hosts), time.Now()
	if err := fl.up(ctx); err != nil {
		return err
	}
	// Every agent begins by storing the binary, which is no part of what is measured.
	if _, _, err := fl.pull(ctx, time.Now(), time.Now().Add(time.Second), 3*time.Minute, filepath.Join(fl.home, "first")); err != nil {
		return err
	}
	f.add(prefix+"from nothing to a first window, s", time.Since(began).Seconds())

	from := time.Now()
	var parts errgroup.Group
	parts.Go(func() error { return fl.meter(ctx, f, prefix, from.Add(b.length)) })
	finish := sampleEvery(ctx, 2*time.Second, func() (float64, error) { return fl.sealLag(ctx) })
	seen, err := fl.drive(ctx, b.length, b.share)
	lags, lagErr := finish()
	if err := errors.Join(err, lagErr, parts.Wait()); err != nil {
		return err
	}
	f.add(prefix+"unanswered requests", float64(seen.Errors))
	f.add(prefix+"seal lag, median, s", median(lags))
	f.add(prefix+"seal lag, max, s", slices.Max(lags)).AtMost = 10

	// A seal is worth its speed only if its window replays.
	services, err := fl.nodes(ctx, "service")
	if err != nil {
		return err
	}
	window := filepath.Join(fl.home, "window")
	pull, _, err := fl.pull(ctx, from, from.Add(b.length), time.Minute, window)
	if err != nil {
		return err
	}
	f.add(prefix+"pull, s", pull.Wall.Seconds())
	fl.down()
	_, err = fl.replay(ctx, window, services)
	return err
}
