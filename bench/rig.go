package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

const larkspurSource = "examples/larkspur"

// A rig is the binaries under test, and a folder to work in.
type rig struct {
	dir  string
	keep bool

	reprise, loader, generator string
	stock, traced              string
	recorded                   [2]string // two versions, to deploy in turn
}

func newRig(keep bool) (*rig, error) {
	dir, err := os.MkdirTemp("", "reprise-bench-")
	if err != nil {
		return nil, err
	}
	log.Print("working in ", dir)
	in := func(name string) string { return filepath.Join(dir, name) }
	return &rig{
		dir: dir, keep: keep,
		reprise: in("reprise"), loader: in("larkspur-load"), generator: in("larkspur-topology"),
		stock: in("larkspur"), traced: in("larkspur-otel"), recorded: [2]string{in("larkspur-v1"), in("larkspur-v2")},
	}, nil
}

func (r *rig) build(ctx context.Context) error {
	if _, err := os.Stat(larkspurSource); err != nil {
		return errors.New("run this from the repository's root, or give it -programs")
	}
	err := harness.Build(ctx,
		[]string{larkspurSource, "go", "build", "-o", r.dir, "./cmd/..."},
		[]string{larkspurSource + "/otel", "go", "build", "-o", r.traced, "."})
	return errors.Join(err, r.buildReprise(ctx, "."))
}

// buildReprise builds the version whose source is in a folder, and with that today's Larkspur.
func (r *rig) buildReprise(ctx context.Context, source string) error {
	err := harness.Build(ctx,
		[]string{source, "go", "build", "-o", r.reprise, "./cmd/reprise"},
		[]string{larkspurSource, r.reprise, "build", "-o", r.recorded[0], "./cmd/larkspur"},
		[]string{larkspurSource, r.reprise, "build", "-o", r.recorded[1], "-ldflags", "-X main.version=v2", "./cmd/larkspur"})
	if err != nil {
		return err
	}
	return profile.Programs(r.dir).Build(ctx, ".")
}

// programsBenchmark measures nothing. It leaves every program in a folder, this one included, for
// a machine that has no Go, or to run an old version's programs under a new benchmark.
func programsBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	dir := flags.String("o", "bin/programs", "the `folder` to fill")
	source := flags.String("from", "", "take Reprise from the checkout in this `folder`; the workload is still this one's")
	return func(ctx context.Context, r *rig, _ *figures) error {
		if *source != "" {
			if err := r.buildReprise(ctx, *source); err != nil {
				return err
			}
		}
		if err := harness.Build(ctx, []string{".", "go", "build", "-o", filepath.Join(r.dir, "bench"), "./bench"}); err != nil {
			return err
		}
		programs, err := os.ReadDir(r.dir)
		if err != nil {
			return err
		}
		for _, p := range programs {
			_ = os.Remove(filepath.Join(*dir, p.Name())) // if that fails, so will the copy
		}
		return os.CopyFS(*dir, os.DirFS(r.dir))
	}
}

// remove deletes a file or folder, unless everything is to be kept.
func (r *rig) remove(path string) {
	if r.keep {
		return
	}
	if err := os.RemoveAll(path); err != nil {
		log.Print(err)
	}
}

// ask runs a command of Reprise's, and decodes its JSON into answer unless that is nil.
func (r *rig) ask(ctx context.Context, answer any, args ...string) (harness.Result, error) {
	res, err := harness.Execute(harness.Command(ctx, r.reprise, append(args, "--json")...))
	if err == nil && answer != nil {
		err = json.Unmarshal(res.Stdout, answer)
	}
	return res, err
}

// askList runs a command of Reprise's that prints a list.
func askList[T any](ctx context.Context, r *rig, args ...string) (list []T, res harness.Result, err error) {
	res, err = r.ask(ctx, nil, args...)
	if err == nil {
		list, err = harness.List[T](res.Stdout)
	}
	return list, res, err
}

// totals are what "reprise check" counts in a window.
type totals struct {
	Deliveries      int     `json:"deliveries"`
	TagBytes        float64 `json:"tag_bytes"`
	LogBytes        float64 `json:"log_bytes"`
	PayloadBytes    float64 `json:"payload_bytes"`
	CheckpointBytes float64 `json:"checkpoint_bytes"`
}

// A traffic is the load generator's report.
type traffic struct {
	Requests       int
	Errors         int
	Latency        latency           `json:"latency_ms"`
	DoubleBookings []json.RawMessage `json:"double_bookings"`
	NearMisses     []json.RawMessage `json:"near_misses"`
}

type latency struct{ P50, P99, P999, Max float64 }

// load sends fresh traffic. It fails if any answer is wrong, or if there were no answers.
func (r *rig) load(ctx context.Context, length time.Duration, args ...string) (t traffic, err error) {
	res, err := harness.Execute(harness.Command(ctx, r.loader, append(args, "-for", length.String())...))
	if err == nil {
		err = json.Unmarshal(res.Stdout, &t)
	}
	if err == nil && t.Errors == t.Requests {
		err = fmt.Errorf("none of %d requests was answered", t.Requests)
	}
	return t, err
}

// loopback is an address that nothing else on the machine is likely to be using.
func loopback() string {
	return fmt.Sprintf("127.%d.%d.1", 32+rand.IntN(64), rand.IntN(256))
}
