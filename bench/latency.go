package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/test/harness"
)

// A scenario is what else goes on while one hop is timed. Checkpoints always do.
type scenario struct {
	name    string
	flags   string // the desk's
	strikes bool   // recorders are killed and frozen
	times   int    // how many lengths it lasts: long enough for the heap to be collected
}

var scenarios = []scenario{
	{name: "plain", times: 1},
	{name: "hog", flags: "-planners 2", times: 1},
	{name: "fsync", flags: "-journal journal", times: 1},
	{name: "recorders", strikes: true, times: 1},
	{name: "256MB", flags: "-heap 256", times: 2},
	{name: "1GB", flags: "-heap 1024", times: 5},
	{name: "all", flags: "-planners 2 -journal journal -heap 256", strikes: true, times: 2},
}

// A latencyBench times one hop to a desk, stock on all cores and recorded by turns.
type latencyBench struct {
	*rig
	rate   int
	length time.Duration
}

func latencyBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b latencyBench
	var all []string
	for _, s := range scenarios {
		all = append(all, s.name)
	}
	names := flags.String("scenarios", strings.Join(all, ","), "which to run")
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	flags.IntVar(&b.rate, "rate", 1000, "RPCs a second")
	flags.DurationVar(&b.length, "for", 24*time.Second, "the length of a run, which holds three epochs; those with large heaps are longer")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for name := range strings.SplitSeq(*names, ",") {
			if !slices.Contains(all, name) {
				return fmt.Errorf("there is no scenario %q; choose among %v", name, all)
			}
			for i := range *runs {
				log.Printf("%s, run %d of %d", name, i+1, *runs)
				if err := b.round(ctx, f, scenarios[slices.Index(all, name)]); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (b *latencyBench) round(ctx context.Context, f *figures, s scenario) error {
	stock, err := b.serve(ctx, f, s, false)
	if err != nil {
		return err
	}
	recorded, err := b.serve(ctx, f, s, true)
	if err != nil {
		return err
	}
	f.addLatency(s.name+": stock ", stock)
	f.addLatency(s.name+": recorded ", recorded)
	f.add(s.name+": added at p99, ms", recorded.P99-stock.P99).AtMost = 2
	f.add(s.name+": added at p99.9, ms", recorded.P999-stock.P999).AtMost = 2
	return nil
}

func (b *latencyBench) serve(ctx context.Context, f *figures, s scenario, recorded bool) (latency, error) {
	length := b.length * time.Duration(s.times)
	d, err := b.startDesk(ctx, recorded, map[string]any{"checkpoint_every": (length / 3).String()}, strings.Fields(s.flags)...)
	defer d.stop()
	if err != nil {
		return latency{}, err
	}
	if _, err := d.call(ctx, warmUp, b.rate); err != nil {
		return latency{}, err
	}
	from, pid := time.Now(), d.services[0].Pid
	var before abi.Vitals
	if recorded {
		if before, err = vitalsOf(pid); err != nil {
			return latency{}, err
		}
	}
	var strikes errgroup.Group
	if s.strikes {
		strikes.Go(func() error { return d.strikeRecorders(ctx, from.Add(length)) })
	}
	seen, err := d.call(ctx, length, b.rate)
	switch struck := strikes.Wait(); {
	case err != nil:
		return latency{}, err
	case seen.Errors > 0:
		return latency{}, fmt.Errorf("%d of %d RPCs got no answer", seen.Errors, seen.Requests)
	case struck != nil || !recorded:
		return seen.Latency, struck
	}

	after, err := vitalsOf(pid)
	if err != nil {
		return latency{}, err
	}
	if after.Checkpoints > 0 { // the baseline counts none of these
		for cause := range abi.StallCauses {
			f.add(fmt.Sprintf("%s: stalls over 2 ms, by a %v", s.name, cause), float64(after.Stalls[cause].Over-before.Stalls[cause].Over))
		}
		f.add(s.name+": checkpoints taken", float64(after.Checkpoints-before.Checkpoints))
	}
	exact, err := d.exact(ctx, from, from.Add(length))
	f.add(s.name+": sealed and replayed", exact).AtLeast = 1
	return seen.Latency, err
}

// strikeRecorders kills one recorder and freezes another, over and over, so that the quorum
// comes and goes.
func (f *fleet) strikeRecorders(ctx context.Context, until time.Time) error {
	const frozen, rest = 3 * time.Second, 2 * time.Second
	for n := 0; time.Until(until) > frozen+rest; n++ {
		recorders, err := f.nodes(ctx, "recorder")
		if err != nil {
			return err
		}
		signal := func(i int, s syscall.Signal) {
			if r := recorders[i%len(recorders)]; r.Running {
				_ = syscall.Kill(r.Pid, s) // it may have just died
			}
		}
		signal(n, syscall.SIGKILL)
		signal(n+1, syscall.SIGSTOP)
		_ = harness.SleepUntil(ctx, time.Now().Add(frozen)) // it must be woken regardless
		signal(n+1, syscall.SIGCONT)
		if err := harness.SleepUntil(ctx, time.Now().Add(rest)); err != nil {
			return err
		}
	}
	return nil
}
