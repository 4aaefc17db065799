package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// A checkpointBench measures what checkpoints cost a desk under load, and whether they keep coming.
type checkpointBench struct {
	*rig
	rate          int
	length, epoch time.Duration
}

func checkpointsBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b checkpointBench
	runs := flags.Int("runs", 3, "how many times to run")
	heap := flags.Int("heap", 256, "`megabytes` of live heap to add to the desk")
	flags.IntVar(&b.rate, "rate", 1000, "RPCs a second")
	flags.DurationVar(&b.length, "for", time.Minute, "the length of each run")
	flags.DurationVar(&b.epoch, "checkpoint-every", 15*time.Second, "the length of an epoch")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for i := range *runs {
			log.Printf("run %d of %d", i+1, *runs)
			if err := b.round(ctx, f, *heap); err != nil {
				return err
			}
		}
		return nil
	}
}

func (b *checkpointBench) round(ctx context.Context, f *figures, heap int) error {
	d, err := b.startDesk(ctx, true, map[string]any{"checkpoint_every": b.epoch.String()}, "-heap", strconv.Itoa(heap))
	defer d.stop()
	if err != nil {
		return err
	}
	from, pid := time.Now(), d.services[0].Pid
	before, err := vitalsOf(pid)
	if err != nil {
		return err
	}
	var stops []float64
	latest, last := before, from
	finish := sampleEvery(ctx, 20*time.Millisecond, func() (runUp float64, _ error) {
		v, err := vitalsOf(pid)
		stopped := v.Stalls[abi.ByCheckpoint] != latest.Stalls[abi.ByCheckpoint]
		if stopped {
			stops = append(stops, float64(v.Stalls[abi.ByCheckpoint].Last)/1e6)
		}
		if v.Checkpoints > latest.Checkpoints || stopped && v.Checkpoints == 0 { // the baseline's every stop was one
			last = time.Now()
		}
		latest = v
		return time.Since(last).Seconds(), err
	})
	var seen traffic
	cpu, err := cpuDuring(func() (err error) {
		seen, err = d.call(ctx, b.length, b.rate)
		return err
	}, []int{pid})
	runUps, failed := finish()
	switch {
	case err != nil:
		return err
	case failed != nil:
		return failed
	case seen.Errors > 0:
		return fmt.Errorf("%d of %d RPCs got no answer", seen.Errors, seen.Requests)
	case len(stops) == 0:
		return fmt.Errorf("the desk took no checkpoint: %v", latest.Delayed)
	}

	stalls := latest.Stalls
	f.add("stall under load, median, ms", median(stops))
	f.add("stall under load, max, ms", slices.Max(stops)).AtMost = 2
	f.add("stall in all its life, max, ms", float64(stalls[abi.ByCheckpoint].Longest)/1e6).AtMost = 2
	f.add("run-up, max, s", slices.Max(runUps))
	if latest.Checkpoints > 0 { // the baseline counts none of these
		f.add("checkpoints", float64(latest.Checkpoints))
		f.add("stops for them", float64(stalls[abi.ByCheckpoint].Count))
		f.add("times that one was put off", float64(latest.Delays))
		f.add("starting a copier, max, ms", float64(stalls[abi.ByCopier].Longest)/1e6).AtMost = 2
		f.add("image being copied, max, MB", float64(latest.Image)/1e6)
		for cause, s := range stalls {
			f.add(fmt.Sprintf("stalls over 2 ms under load, by a %v", abi.StallCause(cause)), float64(s.Over-before.Stalls[cause].Over))
		}
		longest, _ := latest.Longest()
		f.add("stall of any cause in all its life, max, ms", float64(longest)/1e6).AtMost = 2
	}
	f.add("CPU, us/RPC", microsEach(cpu[0], seen.Requests))
	f.addLatency("", seen.Latency)
	exact, err := d.exact(ctx, from, from.Add(b.length))
	f.add("sealed and replayed", exact).AtLeast = 1
	return err
}
