// Command bench measures Reprise on Larkspur. Run it from the repository's root:
//
//	go run ./bench service    one service, recorded and replayed, beside stock Go
//	go run ./bench latency    what recording adds to one hop, beside hogs, fsync, large heaps and failing recorders
//	go run ./bench outgrow    a service that is given more than one core can do, and then less
//	go run ./bench fleet      three clusters at several sizes, beside a stock fleet
//	go run ./bench faults     the share of windows that seal and replay exactly, while things fail
//	go run ./bench replay     a window's replay, against what it cost live
//	go run ./bench hosts      how the seal's lag and the cost of recording grow with the number of hosts
//	go run ./bench wait       how long an engineer waits for a history, a pull, a check and the rest
//	go run ./bench ui         the page of `reprise ui` on a window of 2,400 processes, in Chromium
//	go run ./bench scale-record, scale-replay, scale-wait, scale-report
//	                          the whole fleet on real machines; docs/full-scale.md says how
//	go run ./bench programs   build everything into a folder, for another machine
//
// Each builds what it needs, prints progress to stderr, and prints its figures last. A missed
// target is a figure like any other; a wrong answer is an error. Later versions are compared with
// earlier ones through these commands, so their defaults and their figures' names do not change.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
)

// A benchmark declares its flags, and returns what runs it.
type benchmark func(*flag.FlagSet) func(context.Context, *rig, *figures) error

var benchmarks = map[string]benchmark{
	"checkpoints":  checkpointsBenchmark,
	"faults":       faultsBenchmark,
	"fleet":        fleetBenchmark,
	"hosts":        hostsBenchmark,
	"latency":      latencyBenchmark,
	"outgrow":      outgrowBenchmark,
	"programs":     programsBenchmark,
	"replay":       replayBenchmark,
	"scale-record": scaleRecordBenchmark,
	"scale-replay": scaleReplayBenchmark,
	"scale-report": scaleReportBenchmark,
	"scale-wait":   scaleWaitBenchmark,
	"service":      serviceBenchmark,
	"ui":           uiBenchmark,
	"wait":         waitBenchmark,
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

func run(name string, args []string) error {
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	asJSON := flags.Bool("json", false, "print the figures as JSON")
	keep := flags.Bool("keep", false, "keep the logs and recordings, in $TMPDIR")
	programs := flags.String("programs", "", "build nothing, and use the `folder` that 'bench programs' filled")
	measure := benchmarks[name](flags)
	_ = flags.Parse(args) // it exits on an error

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	r, err := newRig(*keep)
	if err != nil {
		return err
	}
	defer r.remove(r.dir)
	if *programs != "" {
		err = os.CopyFS(r.dir, os.DirFS(*programs))
	} else {
		err = r.build(ctx)
	}
	if err != nil {
		return err
	}
	var f figures
	err = measure(ctx, r, &f)
	if *asJSON {
		return errors.Join(err, f.writeJSON(os.Stdout))
	}
	return errors.Join(err, f.writeTable(os.Stdout))
}
