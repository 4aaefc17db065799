package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"slices"
	"time"
)

// An outgrowBench gives a desk more work than one core can do, and then takes it away again.
type outgrowBench struct {
	*rig
	rate     int
	scrutiny string
}

func outgrowBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b outgrowBench
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	flags.IntVar(&b.rate, "rate", 1000, "RPCs a second in the rush; there are a tenth as many before and after")
	flags.StringVar(&b.scrutiny, "scrutiny", "30", "how much the desk computes for each, in units of about 50 µs")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for i := range *runs {
			log.Printf("run %d of %d", i+1, *runs)
			for _, build := range []string{"stock", "held to one core", "recorded"} {
				if err := b.rush(ctx, f, build); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (b *outgrowBench) rush(ctx context.Context, f *figures, build string) error {
	const phase, look = 10 * time.Second, 50 * time.Millisecond
	settings := map[string]any{"checkpoint_every": "5s"}
	if build == "held to one core" {
		settings["outgrow_after"] = "0s"
	}
	d, err := b.startDesk(ctx, build != "stock", settings, "-scrutiny", b.scrutiny)
	defer d.stop()
	if err != nil {
		return err
	}
	if _, err := d.call(ctx, warmUp, b.rate/10); err != nil {
		return err
	}
	// send also tells how long it was until the process had left its core, or was exact again.
	send := func(name string, length time.Duration, rate int, spreads bool) (seconds float64, err error) {
		finish := sampleEvery(ctx, look, func() (float64, error) {
			if ring, err := ringOf(d.services[0].Pid); err == nil && ring.Exact() != spreads {
				return 1, nil
			}
			return 0, nil
		})
		seen, err := d.call(ctx, length, rate)
		samples, failed := finish()
		f.addLatency(build+", "+name+": ", seen.Latency)
		f.add(build+", "+name+": unanswered", float64(seen.Errors))
		return float64(slices.Index(append(samples, 1), 1)+1) * look.Seconds(), errors.Join(err, failed)
	}
	spread, err := send("the rush begins", phase, b.rate, true)
	if err != nil || build == "held to one core" {
		return err
	}
	if _, err := send("it goes on", phase, b.rate, true); err != nil || build == "stock" {
		return err
	}
	gathered, err := send("it is over", 2*phase, b.rate/10, false)
	if err != nil {
		return err
	}
	f.add("until it takes all cores, s", spread)
	f.add("until it records again, s", gathered)
	exact, err := d.exact(ctx, time.Now().Add(-7*time.Second), time.Now())
	f.add("what follows is sealed and replayed", exact).AtLeast = 1
	return err
}
