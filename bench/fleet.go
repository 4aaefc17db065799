package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/devcluster/topology"
	"reprise.dev/reprise/test/harness"
)

const (
	// warmUp is long enough for most connections to be made before anything is measured.
	warmUp = 3 * time.Second
	// stragglers is left at the epoch's end for the last rival orders, which come seconds late.
	stragglers = 5 * time.Second
	// stockLength is enough for a fleet that has no epochs.
	stockLength = 30 * time.Second
	// storageBudget is 30 GB for a window of 216 million messages.
	storageBudget = 30e9 / 216e6
)

// A fleetBench measures three clusters in which nothing fails.
type fleetBench struct {
	*rig
	runs     int
	share    float64
	epoch    time.Duration
	epochs   int
	simulate bool
	compare  bool     // with stock fleets
	options  []string // for the topology
}

func fleetBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b fleetBench
	sizes := flags.String("processes", "12,120", "the fleets' sizes")
	flags.IntVar(&b.runs, "runs", 3, "how many times to alternate stock and recorded fleets of each size")
	flags.Float64Var(&b.share, "load", 1, "the `share` of 75 messages a second to send for each process")
	flags.DurationVar(&b.epoch, "checkpoint-every", 30*time.Second, "the length of an epoch")
	flags.IntVar(&b.epochs, "epochs", 1, "how many whole epochs are measured; checkpoints share most of their bytes, so sizes need several")
	flags.BoolVar(&b.compare, "stock", true, "run stock and OpenTelemetry fleets too, on all cores and on one thread a process")
	for name, usage := range map[string]string{
		"hosts":       "how many hosts",
		"large-heaps": "how many processes have a large heap",
		"heap":        "the size of a large heap, in MB",
	} {
		flags.Func(name, usage, func(value string) error {
			b.options = append(b.options, "-"+name, value)
			return nil
		})
	}
	flags.BoolVar(&b.simulate, "simulate", true, "give the recorded fleet long links and skewed clocks; the stock one never has them")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for size := range strings.SplitSeq(*sizes, ",") {
			processes, err := strconv.Atoi(size)
			if err != nil {
				return err
			}
			for i := range b.runs {
				log.Printf("%d processes, run %d of %d", processes, i+1, b.runs)
				if err := b.run(ctx, f, processes); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

// run measures the stock fleets, and then a recorded one. A recorded process keeps to one thread,
// which itself saves CPU when it has little to do, so the second stock fleet does too.
func (b *fleetBench) run(ctx context.Context, f *figures, processes int) (err error) {
	var stock, oneThread, traced, tracedOneThread float64
	if b.compare {
		if stock, err = b.plainFleet(ctx, f, processes, build{name: "stock", binary: b.stock}); err != nil {
			return err
		}
		if oneThread, err = b.plainFleet(ctx, f, processes, build{name: "stock on one thread", binary: b.stock, env: []string{"GOMAXPROCS=1"}}); err != nil {
			return err
		}
		if traced, err = b.tracedFleet(ctx, f, processes, "OpenTelemetry"); err != nil {
			return err
		}
		if tracedOneThread, err = b.tracedFleet(ctx, f, processes, "OpenTelemetry on one thread", "GOMAXPROCS=1"); err != nil {
			return err
		}
	}
	recorded, err := b.recordedFleet(ctx, f, processes)
	if err == nil && b.compare {
		f.add(fmt.Sprintf("%d: all CPU / stock", processes), recorded/stock).AtMost = 1.10
		f.add(fmt.Sprintf("%d: all CPU / stock on one thread", processes), recorded/oneThread)
		f.add(fmt.Sprintf("%d: all CPU / OpenTelemetry", processes), recorded/traced).AtMost = 1
		f.add(fmt.Sprintf("%d: all CPU / OpenTelemetry on one thread", processes), recorded/tracedOneThread)
	}
	return err
}

// A build is one way to run the services without recording them.
type build struct {
	name, binary string
	env          []string
	helpers      []int // other processes whose CPU counts
}

// plainFleet runs stock Go with no agents or recorders, and returns its CPU for each request in µs.
func (b *fleetBench) plainFleet(ctx context.Context, f *figures, processes int, as build) (float64, error) {
	fl, err := b.newFleet(ctx, as.binary, processes, b.options...)
	if err != nil {
		return 0, err
	}
	defer b.remove(fl.home)
	t, err := topology.Load(fl.topology(), "")
	if err != nil {
		return 0, err
	}
	pids := as.helpers
	for _, p := range t.Processes {
		cmd := harness.Command(ctx, p.Command[0], p.Command[1:]...)
		cmd.Env = append(os.Environ(), as.env...)
		if err := cmd.Start(); err != nil {
			return 0, err
		}
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
		pids = append(pids, cmd.Process.Pid)
	}
	if _, err := fl.drive(ctx, warmUp, b.share); err != nil {
		return 0, err
	}
	seen, cpu, err := b.measure(ctx, fl, min(b.length(), stockLength), pids)
	if err != nil {
		return 0, err
	}
	prefix := fmt.Sprintf("%d: %s: ", processes, as.name)
	f.add(prefix+"CPU, us/request", cpu[0])
	f.add(prefix+"unanswered requests", float64(seen.Errors))
	if !b.simulate {
		f.addLatency(prefix, seen.Latency)
	}
	return cpu[0], nil
}

func (b *fleetBench) length() time.Duration { return time.Duration(b.epochs) * b.epoch }

// measure sends load, and returns each group's CPU for each request in µs.
func (b *fleetBench) measure(ctx context.Context, fl *fleet, length time.Duration, groups ...[]int) (seen traffic, each []float64, err error) {
	cpu, err := cpuDuring(func() (err error) {
		seen, err = fl.drive(ctx, length-stragglers, b.share)
		return err
	}, groups...)
	for _, used := range cpu {
		each = append(each, microsEach(used, seen.Requests))
	}
	return seen, each, err
}

// recordedFleet returns the CPU of services, agents and recorders together for each request, in µs.
func (b *fleetBench) recordedFleet(ctx context.Context, f *figures, processes int) (float64, error) {
	options := append([]string{"-checkpoint-every", b.epoch.String(), fmt.Sprint("-simulate=", b.simulate)}, b.options...)
	fl, err := b.newFleet(ctx, b.recorded[0], processes, options...)
	if err != nil {
		return 0, err
	}
	defer b.remove(fl.home)
	defer fl.down()
	if err := fl.up(ctx); err != nil {
		return 0, err
	}
	services, err := fl.nodes(ctx, "service")
	if err != nil {
		return 0, err
	}
	groups := make([][]int, 3)
	for i, kind := range []string{"service", "agent", "recorder"} {
		nodes, err := fl.nodes(ctx, kind)
		if err != nil {
			return 0, err
		}
		groups[i] = pidsOf(nodes)
	}

	start, err := fl.warmUntilEpoch(ctx, b.epoch, b.share)
	if err != nil {
		return 0, err
	}
	finish := sampleEvery(ctx, time.Second, func() (float64, error) { return fl.sealLag(ctx) })
	finishMemory := sampleEvery(ctx, 50*time.Millisecond, func() (most float64, _ error) {
		for _, pid := range groups[1] {
			most = max(most, privateMemory(pid))
		}
		return most, nil
	})
	seen, cpu, err := b.measure(ctx, fl, b.length(), groups...)
	lags, lagErr := finish()
	memory, memoryErr := finishMemory()
	if err := errors.Join(err, lagErr, memoryErr); err != nil {
		return 0, err
	}
	var pauses []float64
	for _, pid := range groups[0] {
		pause, err := lastPause(pid)
		if err != nil {
			return 0, err
		}
		pauses = append(pauses, pause)
	}
	prefix := fmt.Sprintf("%d: ", processes)
	f.add(prefix+"unanswered requests", float64(seen.Errors))
	f.add(prefix+"double bookings", float64(len(seen.DoubleBookings)))
	if !b.simulate {
		f.addLatency(prefix, seen.Latency)
	}
	f.add(prefix+"services' CPU, us/request", cpu[0])
	f.add(prefix+"agents' CPU, us/request", cpu[1])
	f.add(prefix+"recorders' CPU, us/request", cpu[2])
	f.add(prefix+"processes an agent", float64(processes)/float64(len(groups[1])))
	f.add(prefix+"an agent's own memory, peak, MB", slices.Max(memory)).AtMost = 128
	f.add(prefix+"checkpoint pause, median, ms", median(pauses))
	f.add(prefix+"checkpoint pause, max, ms", slices.Max(pauses))
	f.add(prefix+"seal lag, median, s", median(lags))
	f.add(prefix+"seal lag, max, s", slices.Max(lags)).AtMost = 10
	return cpu[0] + cpu[1] + cpu[2], b.offline(ctx, f, fl, start, services, cpu[0]*float64(seen.Requests)/1e6)
}

// offline pulls the epochs that begin at start, stops the fleet, and checks and replays the window.
func (b *fleetBench) offline(ctx context.Context, f *figures, fl *fleet, start time.Time, services []node, liveCPU float64) error {
	// A window that began within the stagger would need all of the epoch before as its run-up.
	from, to := start.Add(b.epoch/4), start.Add(b.length()-2*time.Second)
	window := filepath.Join(fl.home, "window")
	pull, size, err := fl.pull(ctx, from, to, time.Minute, window)
	if err != nil {
		return err
	}
	fl.down()
	var t totals
	check, err := b.ask(ctx, &t, "check", window)
	if err != nil {
		return err
	}
	state, err := b.firstState(ctx, window, services[0].Name, start.Add(b.epoch))
	if err != nil {
		return err
	}
	replay, err := fl.replay(ctx, window, services)
	if err != nil {
		return err
	}
	prefix, messages := fmt.Sprintf("%d: ", fl.processes), float64(t.Deliveries)
	f.add(prefix+"messages in the window", messages)
	f.add(prefix+"tags, B/message", t.TagBytes/messages).AtMost = 16
	f.add(prefix+"log, B/message", t.LogBytes/messages).AtMost = 32
	f.add(prefix+"payloads, B/message", t.PayloadBytes/messages)
	f.add(prefix+"checkpoints, B/message", t.CheckpointBytes/messages)
	f.add(prefix+"all three, B/message", (t.LogBytes+t.PayloadBytes+t.CheckpointBytes)/messages).AtMost = storageBudget
	f.add(prefix+"window, MB", size/1e6)
	f.add(prefix+"pull, s", pull.Wall.Seconds())
	f.add(prefix+"check, s", check.Wall.Seconds())
	f.add(prefix+"first state late in an epoch, s", state.Wall.Seconds())
	f.add(prefix+"replay, s", replay.Wall.Seconds())
	f.add(prefix+"replay CPU / live", replay.CPU.Seconds()/liveCPU).AtMost = 0.25
	return nil
}

// firstState asks for the state of a process at its last delivery before a time. Just before an
// epoch ends, that is the longest wait that the epoch's length can cause.
func (b *fleetBench) firstState(ctx context.Context, window, process string, before time.Time) (harness.Result, error) {
	events, res, err := askList[struct {
		ID   string
		Time time.Time
	}](ctx, b.rig, "events", window, "--process", process, "--kind", "deliver")
	if err != nil {
		return res, err
	}
	var last string
	for _, event := range events {
		if event.Time.Before(before) {
			last = event.ID
		}
	}
	return b.ask(ctx, nil, "state", window, last)
}
