package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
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
	err := buildEach(ctx,
		[]string{larkspurSource, "go", "build", "-o", r.dir, "./cmd/..."},
		[]string{larkspurSource + "/otel", "go", "build", "-o", r.traced, "."})
	return errors.Join(err, r.buildReprise(ctx, "."))
}

// buildReprise builds the version whose source is in a folder, and with that today's Larkspur.
func (r *rig) buildReprise(ctx context.Context, source string) error {
	return buildEach(ctx,
		[]string{source, "go", "build", "-o", r.reprise, "./cmd/reprise"},
		[]string{larkspurSource, r.reprise, "build", "-o", r.recorded[0], "./cmd/larkspur"},
		[]string{larkspurSource, r.reprise, "build", "-o", r.recorded[1], "-ldflags", "-X main.version=v2", "./cmd/larkspur"})
}

// buildEach takes steps in turn. Each is a folder, and then a command to run there.
func buildEach(ctx context.Context, steps ...[]string) error {
	for _, step := range steps {
		cmd := command(ctx, step[1], step[2:]...)
		cmd.Dir, cmd.Env = step[0], append(os.Environ(), "CGO_ENABLED=0")
		if _, err := execute(cmd); err != nil {
			return err
		}
	}
	return nil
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
		if err := buildEach(ctx, []string{".", "go", "build", "-o", filepath.Join(r.dir, "bench"), "./bench"}); err != nil {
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

// command is a program that is asked to stop when ctx ends, so that it can clean up.
func command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute
	return cmd
}

// A result is what a command printed, and what it and its children cost.
type result struct {
	stdout    []byte
	wall, cpu time.Duration
	memory    float64 // the most bytes that any one of them held
}

func execute(cmd *exec.Cmd) (result, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	start := time.Now()
	if err := cmd.Run(); err != nil {
		said := strings.TrimSpace(stdout.String() + "\n" + stderr.String())
		const most = 2000
		if len(said) > most {
			said = said[:most/2] + " ... " + said[len(said)-most/2:]
		}
		return result{}, fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Path), cmd.Args[1], err, said)
	}
	state := cmd.ProcessState
	return result{stdout.Bytes(), time.Since(start), state.UserTime() + state.SystemTime(), 1024 * float64(state.SysUsage().(*syscall.Rusage).Maxrss)}, nil
}

// ask runs a command of Reprise's, and decodes its JSON into answer unless that is nil.
func (r *rig) ask(ctx context.Context, answer any, args ...string) (result, error) {
	res, err := execute(command(ctx, r.reprise, append(args, "--json")...))
	if err == nil && answer != nil {
		err = json.Unmarshal(res.stdout, answer)
	}
	return res, err
}

// askList runs a command of Reprise's that prints a list.
func askList[T any](ctx context.Context, r *rig, args ...string) (list []T, res result, err error) {
	res, err = r.ask(ctx, nil, args...)
	for line := range bytes.Lines(res.stdout) {
		list = append(list, *new(T))
		err = errors.Join(err, json.Unmarshal(line, &list[len(list)-1]))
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
	res, err := execute(command(ctx, r.loader, append(args, "-for", length.String())...))
	if err == nil {
		err = json.Unmarshal(res.stdout, &t)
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

// sleepUntil returns early, with an error, if ctx ends.
func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
