// Command bench measures Reprise on Larkspur. Run it from the repository's root:
//
//	go run ./bench production   the main job, on the production profile: what is recorded, at what cost, and the engineer's waits
//	go run ./bench production-audit
//	                            its questions alone, of a fleet that is kept up, as on many computers; see docs/full-scale.md
//	go run ./bench calm         the production profile with no faults: its latency beside two runs of stock Go; it needs root
//	go run ./bench service      one service, recorded and replayed, beside stock Go
//	go run ./bench latency      what recording adds to one hop, beside hogs, fsync, large heaps and failing recorders
//	go run ./bench checkpoints  how long they stop a service, by the size of its heap
//	go run ./bench outgrow      a service that is given more than one core can do, and then less
//	go run ./bench computing    what recording adds to handlers that compute, and to etcd at half its capacity
//	go run ./bench capacity     the share of its throughput that an HTTP or gRPC service keeps, flat out
//	go run ./bench step         an HTTP service flat out, after a step in load, with handlers that compute, and in a burst of connections
//	go run ./bench call         the CPU time of an HTTP call between two exact processes
//	go run ./bench one-core     what recording adds on a host of one core, with a large heap and a small neighbour
//	go run ./bench full-core    a host of one core that its stock build nearly fills
//	go run ./bench fleet        three clusters at several sizes, beside a stock fleet
//	go run ./bench faults       the share of windows that seal and replay exactly, while things fail
//	go run ./bench replay       a window's replay, against what it cost live
//	go run ./bench workers      the same on 2 to 16 cores of workers, with stored results, and while workers fail
//	go run ./bench cost         the CPU of agents and recorders on the production profile, idle and busy
//	go run ./bench message-cost the same for each message of plain Larkspur, and the whole beside OpenTelemetry
//	go run ./bench hosts        how the seal's lag and the cost of recording grow with the number of hosts
//	go run ./bench groups       how much a cluster can store, by its groups of recorders; the hosts are synthetic
//	go run ./bench status       the recorders' CPU and the wait for `status`, under 1,000 synthetic hosts
//	go run ./bench history      from an id to its history and a state, on the production profile; it needs root
//	go run ./bench wait         how long an engineer waits for a history, a pull, a check and the rest
//	go run ./bench overload     what a rerun of a fleet with too few cores changes by itself
//	go run ./bench ui           the page of `reprise ui` on a window of 2,400 processes, in Chromium
//	go run ./bench programs     build everything into a folder, for another machine
//
// Each builds what it needs, prints progress to stderr, and prints its figures last. A missed
// target is a figure like any other; a wrong answer is an error. Later versions are compared with
// earlier ones through these commands, so their defaults and their figures' names do not change:
//
//	git worktree add ../baseline baseline
//	go run ./bench programs -from ../baseline -o bin/baseline
//	go run ./bench latency -runs 1 -against bin/baseline
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A benchmark declares its flags, and returns what runs it.
type benchmark func(*flag.FlagSet) func(context.Context, *rig, *figures) error

var benchmarks = map[string]benchmark{
	"alone":            aloneBenchmark,
	"call":             callBenchmark,
	"calm":             calmBenchmark,
	"capacity":         capacityBenchmark,
	"checkpoints":      checkpointsBenchmark,
	"computing":        computingBenchmark,
	"cost":             costBenchmark,
	"faults":           faultsBenchmark,
	"fleet":            fleetBenchmark,
	"groups":           groupsBenchmark,
	"history":          historyBenchmark,
	"hosts":            hostsBenchmark,
	"latency":          latencyBenchmark,
	"message-cost":     messageCostBenchmark,
	"one-core":         oneCoreBenchmark,
	"outgrow":          outgrowBenchmark,
	"overload":         overloadBenchmark,
	"production":       productionBenchmark,
	"production-audit": auditBenchmark,
	"programs":         programsBenchmark,
	"replay":           replayBenchmark,
	"service":          serviceBenchmark,
	"full-core":        fullCoreBenchmark,
	"step":             stepBenchmark,
	"status":           statusBenchmark,
	"ui":               uiBenchmark,
	"workers":          workersBenchmark,
	"wait":             waitBenchmark,
}

func main() {
	log.SetFlags(log.Ltime)
	if len(os.Args) < 2 || benchmarks[os.Args[1]] == nil {
		log.Fatalf("usage: go run ./bench %s [-help] [flags]", strings.Join(slices.Sorted(maps.Keys(benchmarks)), "|"))
	}
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

// An invocation is what the command line asks for.
type invocation struct {
	asJSON, keep      bool
	programs, against string
	turns             int
	measure           func(context.Context, *rig, *figures) error
}

func parse(name string, args []string) (in invocation) {
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	// JSON is for programs to read, and is off because the usual reader is a person. It has no gain to measure,
	// and no journal entry.
	flags.BoolVar(&in.asJSON, "json", false, "print the figures as JSON")
	// Use this to look into a run afterwards. It is off because recordings fill the disk. It has no gain to
	// measure, and no journal entry.
	flags.BoolVar(&in.keep, "keep", false, "keep the logs and recordings, in $TMPDIR")
	flags.StringVar(&in.programs, "programs", "", "build nothing, and use the `folder` that 'bench programs' filled")
	flags.StringVar(&in.against, "against", "", "take turns with the programs in this `folder`, whose figures are marked with its name")
	flags.IntVar(&in.turns, "turns", 3, "with -against, how many times each runs the whole benchmark")
	in.measure = benchmarks[name](flags)
	_ = flags.Parse(args) // it exits on an error
	return in
}

func run(name string, args []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	in := parse(name, args)
	var ours, theirs figures
	if in.against == "" {
		err = in.run(ctx, in.programs, &ours)
	}
	// A turn that fails is reported, and does not keep the others from being measured. Each begins
	// from the command line again, since a benchmark keeps what it learns beside its flags.
	for turn := 1; in.against != "" && turn <= in.turns && ctx.Err() == nil; turn++ {
		log.Printf("turn %d of %d", turn, in.turns)
		if failed := parse(name, args).run(ctx, in.against, &theirs); failed != nil {
			err = errors.Join(err, fmt.Errorf("turn %d of %s: %w", turn, in.against, failed))
		}
		if failed := parse(name, args).run(ctx, in.programs, &ours); failed != nil {
			err = errors.Join(err, fmt.Errorf("turn %d: %w", turn, failed))
		}
	}
	ours.include(filepath.Base(in.against), theirs)
	if in.asJSON {
		return errors.Join(err, ours.writeJSON(os.Stdout))
	}
	return errors.Join(err, ours.writeTable(os.Stdout))
}

// run measures the programs in a folder, or if none is named those that it builds.
func (in invocation) run(ctx context.Context, programs string, f *figures) error {
	r, err := newRig(in.keep)
	if err != nil {
		return err
	}
	defer r.remove(r.dir)
	if programs != "" {
		err = os.CopyFS(r.dir, os.DirFS(programs))
	} else {
		err = r.build(ctx)
	}
	if err != nil {
		return err
	}
	return f.addStolen(func() error { return in.measure(ctx, r, f) })
}
