package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

// A productionBench measures the main job on the production profile. It knows Reprise only by its command
// line, so it measures any release from 0.5 on. Every answer is checked against the services' own logs.
type productionBench struct {
	rig     *rig
	figures *figures
	options profile.Options
	calm    time.Duration // of load with no faults, which stock Go gets too
	storm   profile.Run
	window  time.Duration
	stories int
	cores   string

	fleet *profile.Fleet
	wrong []error // each is a wrong answer; they fail the benchmark once it has its figures
}

func productionBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	b := productionBench{storm: profile.Run{Faults: true}}
	b.options.AddFlags(flags)
	flags.DurationVar(&b.calm, "calm", time.Minute, "how long to compare latency and CPU with stock Go, before any fault; use whole epochs")
	flags.DurationVar(&b.storm.Length, "for", profile.Cycle, "how long to record under faults")
	flags.DurationVar(&b.window, "window", 20*time.Minute, "pull and replay that time in windows of this length")
	flags.Uint64Var(&b.storm.Seed, "seed", 1, "chooses the shipments, the bursts and the faults' victims")
	flags.IntVar(&b.stories, "stories", 3, "how many double bookings to ask about")
	flags.StringVar(&b.cores, "cores", "", "the engineer's `cores`, as taskset lists them (default: all)")
	return func(ctx context.Context, r *rig, f *figures) error {
		if b.calm <= 0 || b.storm.Length <= 0 || b.window <= 0 {
			return errors.New("-calm, -for and -window must be above 0")
		}
		b.rig, b.figures = r, f
		b.options.Programs, b.options.Log = profile.Programs(r.dir), log.Printf
		err := b.run(ctx)
		f.add("wrong answers", float64(len(b.wrong)))
		return errors.Join(append(b.wrong, err)...)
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

	from, stored := time.Now(), b.onDisk(profile.Recorder)
	seen, err := b.fleet.Drive(ctx, b.storm)
	if err != nil {
		return err
	}
	var customers traffic
	if err := json.Unmarshal(seen.Customers, &customers); err != nil {
		return err
	}
	b.figures.add("unanswered under faults, %", 100*float64(customers.Errors)/float64(customers.Requests))
	run := span{from, from.Add(b.storm.Length)}
	if err := b.awaitVerdict(ctx, run); err != nil {
		return err
	}
	b.figures.add("recorders' disks, kB a process-second", (b.onDisk(profile.Recorder)-stored)/1e3/run.length().Seconds()/float64(b.fleet.Processes))
	b.figures.add("agents' disks at the end, MB a process", b.onDisk(profile.Agent)/1e6/float64(b.fleet.Processes))
	truth, err := readLogs(b.fleet.Nodes(profile.Service))
	if err != nil {
		return err
	}
	gaps, err := b.replayAll(ctx, run, truth)
	if err != nil {
		return err
	}
	b.addLevels(run, gaps)
	b.addHistories(run, truth)
	return b.timeWaits(ctx, run, truth, gaps)
}

func (b *productionBench) start(ctx context.Context, build profile.Build) (err error) {
	o := b.options
	o.Build, o.Dir = build, filepath.Join(b.rig.dir, "fleet-"+string(build))
	b.fleet, err = profile.Start(ctx, o)
	return err
}

func (b *productionBench) wrongAnswer(format string, args ...any) {
	err := fmt.Errorf("WRONG: "+format, args...)
	log.Print(err)
	b.wrong = append(b.wrong, err)
}

// ask runs a command as the engineer. It decodes the JSON into answer, unless that is nil.
func (b *productionBench) ask(ctx context.Context, answer any, args ...string) (harness.Result, error) {
	cmd := b.fleet.Reprise(ctx, append(args, "--json")...)
	if b.cores != "" {
		pinned := harness.Command(ctx, "taskset", append([]string{"--cpu-list", b.cores}, cmd.Args...)...)
		cmd, pinned.Env = pinned, cmd.Env
	}
	res, err := harness.Execute(cmd)
	log.Printf("reprise %s took %.1f s, and exited %d", args[0], res.Wall.Seconds(), res.Code)
	if err == nil && answer != nil {
		err = json.Unmarshal(res.Stdout, answer)
	}
	return res, err
}

// A calm is what a fleet did with no faults.
type calm struct {
	traffic
	burstP99 []float64                // of each burst, in ms
	micros   map[profile.Kind]float64 // of CPU, for each request
}

func (b *productionBench) measureCalm(ctx context.Context) (c calm, err error) {
	// A fleet must not see a seed twice, so these two differ from the storm's.
	if _, err := b.fleet.Drive(ctx, profile.Run{Length: warmUp, Seed: b.storm.Seed + 1}); err != nil {
		return c, err
	}
	before := b.cpu()
	seen, err := b.fleet.Drive(ctx, profile.Run{Length: b.calm, Seed: b.storm.Seed + 2})
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(seen.Customers, &c.traffic); err != nil {
		return c, err
	}
	if c.Errors == c.Requests {
		return c, fmt.Errorf("none of %d requests was answered", c.Requests)
	}
	c.micros = map[profile.Kind]float64{}
	for kind, used := range b.cpu() {
		c.micros[kind] = microsEach(used-before[kind], c.Requests)
	}
	for _, report := range seen.Bursts {
		var burst traffic
		if err := json.Unmarshal(report, &burst); err != nil {
			return c, err
		}
		c.burstP99, c.Errors = append(c.burstP99, burst.Latency.P99), c.Errors+burst.Errors
	}
	return c, nil
}

func (b *productionBench) cpu() map[profile.Kind]time.Duration {
	used := map[profile.Kind]time.Duration{}
	for _, kind := range []profile.Kind{profile.Service, profile.Agent, profile.Recorder} {
		for _, n := range b.fleet.Nodes(kind) {
			used[kind] += n.CPU()
		}
	}
	return used
}

func (b *productionBench) compare(stock, recorded calm) {
	added := func(name string, stock, recorded float64) *figure {
		b.figures.add("stock "+name, stock)
		return b.figures.add("added "+name, recorded-stock)
	}
	added("p50, ms", stock.Latency.P50, recorded.Latency.P50)
	added("p99, ms", stock.Latency.P99, recorded.Latency.P99)
	if stock.burstP99 != nil {
		added("p99 of the worst burst, ms", slices.Max(stock.burstP99), slices.Max(recorded.burstP99)).AtMost = 2
	}
	added("unanswered requests", float64(stock.Errors), float64(recorded.Errors))
	added("services' CPU, µs a request", stock.micros[profile.Service], recorded.micros[profile.Service])
	b.figures.add("agents' CPU, µs a request", recorded.micros[profile.Agent])
	b.figures.add("recorders' CPU, µs a request", recorded.micros[profile.Recorder])
}

// onDisk is the bytes in the data folders of a kind of node.
func (b *productionBench) onDisk(kind profile.Kind) (size float64) {
	for _, n := range b.fleet.Nodes(kind) {
		// Files, and the folders of lost hosts, may go at any time. What has gone takes no space.
		_ = fs.WalkDir(os.DirFS(b.fleet.Dir), "data/"+n.Name, func(_ string, e fs.DirEntry, err error) error {
			if err != nil {
				return nil
			}
			if info, err := e.Info(); err == nil {
				size += 512 * float64(info.Sys().(*syscall.Stat_t).Blocks)
			}
			return nil
		})
	}
	return size
}
