package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// startSmallHost is startHost for a host whose services and agent have only some cores, given as for taskset. Its recorders have the benchmark's.
func (r *rig) startSmallHost(ctx context.Context, cores, address string, settings object, processes ...object) (*loneDesk, error) {
	topology := object{
		"machines": []object{{"name": "host", "address": loopback()}, {"name": "store", "address": loopback()}},
		"clusters": []object{{"name": "us", "recorders": 3, "machines": []string{"store"}}},
		"hosts":    []object{{"name": "us-1", "cluster": "us", "machine": "host"}},
	}
	maps.Copy(topology, settings)
	h, err := r.planHost(address, topology, processes)
	if err != nil {
		return h, err
	}
	h.store = &fleet{rig: r, home: filepath.Join(h.home, "store")}
	keys := filepath.Join(h.home, "keys")
	if _, err := harness.Execute(harness.Command(ctx, r.reprise, "keys", keys)); err != nil {
		return h, err
	}
	var starting errgroup.Group
	for _, up := range [][]string{
		{r.reprise, "up", "--machine", "store", "--dir", h.store.standin()},
		{"taskset", "-c", cores, r.reprise, "up", "--machine", "host", "--dir", h.standin()},
	} {
		starting.Go(func() error {
			_, err := harness.Execute(harness.Command(ctx, up[0], append(up[1:], "--keys", keys, h.topology())...))
			return err
		})
	}
	if err := starting.Wait(); err != nil {
		return h, err
	}
	return h, h.awaitServices(ctx)
}

// fullCoreBenchmark sends a host of one core nearly as much as its stock build can take.
func fullCoreBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b computingBench
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	core := flags.String("core", "0", coreUsage)
	share := flags.Float64("share", 0.9, "the load, as a share of the stock build's capacity")
	flags.DurationVar(&b.phase, "phase", 15*time.Second, "the length of each of the two phases: as the load begins, and as it goes on")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		b.rig = r
		start := func(ctx context.Context, recorded bool) (*loneDesk, error) {
			ip := loopback()
			echo, unbuilt := r.echoProcess(ctx, ip, "1", recorded)
			d, err := r.startSmallHost(ctx, *core, ip+":7000", nil, echo)
			return d, errors.Join(unbuilt, err)
		}
		load := workload{"one core", b.atShare(f, &server{name: "echo", start: start, dial: dialEcho}, *share)}
		for i := 0; i < *runs && err == nil; i++ {
			err = b.compare(ctx, f, load)
		}
		return err
	}
}

const coreUsage = "the host's core; run the benchmark itself on others, with taskset"

// oneCoreBenchmark gives one core to a desk with a large heap, a small neighbour and their agent.
func oneCoreBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	core := flags.String("core", "0", coreUsage)
	length := flags.Duration("for", 30*time.Second, "the length of a run, which holds three epochs")
	return func(ctx context.Context, r *rig, f *figures) error {
		for range *runs {
			stock, err := r.shareOneCore(ctx, f, *core, *length, false)
			if err != nil {
				return err
			}
			recorded, err := r.shareOneCore(ctx, f, *core, *length, true)
			if err != nil {
				return err
			}
			for i, name := range []string{"300 MB", "its neighbour"} {
				f.add(name+": stock p99, ms", stock[i].Latency.P99)
				f.add(name+": added at p99, ms", recorded[i].Latency.P99-stock[i].Latency.P99).AtMost = 2
				f.add(name+": longest, ms", recorded[i].Latency.Max)
				f.add(name+": more failed than stock", float64(recorded[i].Errors-stock[i].Errors))
			}
		}
		return nil
	}
}

func (r *rig) shareOneCore(ctx context.Context, f *figures, core string, length time.Duration, recorded bool) ([]traffic, error) {
	addresses := []string{loopback() + ":7000", loopback() + ":7000"}
	h, err := r.startSmallHost(ctx, core, addresses[0], object{"checkpoint_every": (length / 3).String()},
		r.deskProcess("large", addresses[0], recorded, "-heap", "300"), r.deskProcess("small", addresses[1], recorded))
	defer h.stop()
	if err == nil {
		_, err = r.callDesks(ctx, addresses, warmUp, 200)
	}
	if err != nil {
		return nil, err
	}
	seen, err := r.callDesks(ctx, addresses, length, 200)
	if err != nil || !recorded {
		return seen, err
	}
	vitals, err := vitalsOf(h.services[0].Pid)
	f.add("300 MB: checkpoints taken", float64(vitals.Checkpoints))
	return seen, err
}

// callDesks sends the same load to each of several desks at once.
func (r *rig) callDesks(ctx context.Context, addresses []string, length time.Duration, rate int) ([]traffic, error) {
	seen := make([]traffic, len(addresses))
	var callers errgroup.Group
	for i, address := range addresses {
		callers.Go(func() (err error) {
			if err = awaitListener(ctx, address); err == nil {
				seen[i], err = r.load(ctx, length, "-desk", address, "-rate", fmt.Sprint(rate))
			}
			return err
		})
	}
	return seen, callers.Wait()
}
