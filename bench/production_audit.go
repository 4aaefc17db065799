package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/harness"
)

// A recording is what an audit must know of a fleet that is still up.
type recording struct {
	Engineer profile.Engineer
	Logs     string // this computer's folder of them
	Team     []netip.AddrPort
	Me       int // this computer's place in it
	Workers  int // in each cluster
	Epoch    time.Duration
	Run      span
	Services []*instance // those of one name are in the order in which they ran
	Losses   []profile.Loss
}

// An instance is a service's node on one host.
type instance struct {
	Name, Host  string
	ClockOffset time.Duration
	Lives       []profile.Life
	Member      int // of the team
}

// An audit asks about a recording as an engineer would. Every answer is checked against the services' own logs.
type audit struct {
	recording
	rig                *rig
	figures            *figures
	window, offBy      time.Duration
	stories, histories int
	wide               int
	seed               uint64
	cores              string
	limit              time.Duration
	progress           bool
	choice             storyChoice
	subject            string // begins each line of the log, if several stories are asked about

	// Wrong answers and failed commands fail the benchmark, once it has its figures.
	wrong, failed []error
}

func (a *audit) declare(flags *flag.FlagSet) {
	flags.DurationVar(&a.window, "window", 20*time.Minute, "pull and replay the time under faults in windows of this length")
	flags.Uint64Var(&a.seed, "seed", 1, "chooses the shipments, the bursts, the faults' victims and the -histories")
	flags.IntVar(&a.stories, "stories", 3, "how many double bookings to ask about")
	a.choice.declare(flags)
	flags.IntVar(&a.histories, "histories", 0, "how many requests, drawn at random, to ask only the history of")
	flags.IntVar(&a.wide, "wide", 0, "how many wide requests to ask the history of, in a fleet with -shapes")
	flags.DurationVar(&a.offBy, "off-by", 0, "how much too early the engineer guesses the time of each (default: a quarter of an epoch)")
	flags.DurationVar(&a.limit, "limit", time.Hour, "how long a command may take before it is stopped")
	flags.BoolVar(&a.progress, "progress", false, "log what each command says on stderr, as it says it")
	flags.StringVar(&a.cores, "cores", "", "the engineer's `cores`, as taskset lists them (default: all)")
}

// auditBenchmark makes one step of the audit of a fleet that "bench production -hold" keeps up.
func auditBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var a audit
	a.declare(flags)
	file := flags.String("recording", "", "the `file` that 'bench production -hold' wrote on this computer")
	step := flags.String("step", "", "replay and then compare, on any computers; levels, on one that has what those wrote; or waits, on the team's first")
	results := flags.String("results", ".", "the `folder` that replay writes to, and levels reads")
	part := window.Share{Index: 1, Of: 1}
	flags.Var(&part, "part", "replay only every Nth window, from the Ith")
	return func(ctx context.Context, r *rig, f *figures) error {
		path := filepath.Join(*results, fmt.Sprintf("part-%d-of-%d.replayed", part.Index, part.Of))
		run := map[string]func() error{
			"replay":  func() error { return a.replayInto(ctx, part, path) },
			"compare": func() error { return a.compareIn(path) },
			"levels":  func() error { return a.addLevelsFrom(*results) },
			"waits":   func() error { return a.timeWaits(ctx, nil) },
		}[*step]
		if run == nil || a.window <= 0 {
			return errors.New("-step is replay, compare, levels or waits, and -window must be above 0")
		}
		if err := readJSON(*file, &a.recording); err != nil {
			return err
		}
		a.rig, a.figures, a.Engineer.Program = r, f, r.reprise
		if *step != "replay" {
			if err := a.fetchLogs(ctx); err != nil {
				return err
			}
		}
		return a.conclude(run())
	}
}

func (a *audit) auditAll(ctx context.Context) error {
	windows, err := a.replayAll(ctx, window.Share{Index: 1, Of: 1}, func([]auditedWindow) error { return nil })
	if err != nil {
		return err
	}
	if err := a.compareAll(windows); err != nil {
		return err
	}
	lacking, err := a.addLevels(windows)
	if err != nil {
		return err
	}
	return a.timeWaits(ctx, lacking)
}

func (a *audit) replayInto(ctx context.Context, part window.Share, path string) error {
	_, err := a.replayAll(ctx, part, func(windows []auditedWindow) error { return writeJSON(path, windows) })
	return err
}

func (a *audit) compareAll(windows []auditedWindow) (err error) {
	for i := range windows {
		err = errors.Join(err, a.compareOutput(&windows[i]))
	}
	return err
}

func (a *audit) compareIn(path string) error {
	var windows []auditedWindow
	if err := readJSON(path, &windows); err != nil {
		return err
	}
	if err := a.compareAll(windows); err != nil {
		return err
	}
	return writeJSON(path, windows)
}

func (a *audit) addLevelsFrom(results string) error {
	paths, err := filepath.Glob(filepath.Join(results, "*.replayed"))
	if err != nil {
		return err
	}
	var windows []auditedWindow
	for _, path := range paths {
		var part []auditedWindow
		if err := readJSON(path, &part); err != nil {
			return err
		}
		windows = append(windows, part...)
	}
	for _, w := range windows {
		for _, wrong := range w.Wrong {
			a.wrong = append(a.wrong, errors.New(wrong))
		}
	}
	_, err = a.addLevels(windows)
	return err
}

func (a *audit) conclude(err error) error {
	a.figures.add("wrong answers", float64(len(a.wrong)))
	return errors.Join(slices.Concat(a.wrong, a.failed, []error{err})...)
}

func (a *audit) wrongAnswer(format string, args ...any) {
	err := fmt.Errorf("WRONG: "+format, args...)
	log.Print(err)
	a.wrong = append(a.wrong, err)
}

func (a *audit) fail(err error) {
	err = fmt.Errorf("FAILED: %w", err)
	log.Print(err)
	a.failed = append(a.failed, err)
}

var errStopped = errors.New("it was stopped")

// ask runs a command as the engineer. It decodes the JSON into answer, unless that is nil.
func (a *audit) ask(ctx context.Context, answer any, args ...string) (harness.Result, error) {
	return a.askWatching(ctx, nil, answer, args...)
}

// askWatching is ask, and copies the command's stderr to a writer as it comes, unless that is nil.
func (a *audit) askWatching(ctx context.Context, stderr io.Writer, answer any, args ...string) (harness.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.limit, time.Hour))
	defer cancel()
	if stderr == nil && a.progress {
		stderr = logWriter(a.subject + args[0])
	}
	cmd := a.Engineer.Reprise(ctx, append(args, "--json")...)
	if a.cores != "" {
		pinned := harness.Command(ctx, "taskset", append([]string{"--cpu-list", a.cores}, cmd.Args...)...)
		cmd, pinned.Env = pinned, cmd.Env
	}
	cmd.Stderr = stderr
	res, err := harness.Execute(cmd)
	if ctx.Err() == context.DeadlineExceeded {
		err = fmt.Errorf("%w after %v: %w", errStopped, a.limit, err)
	}
	log.Printf("%sreprise %s took %.1f s and %.1f s of CPU, and exited %d", a.subject, args[0], res.Wall.Seconds(), res.CPU.Seconds(), res.Code)
	if err == nil && answer != nil {
		err = json.Unmarshal(res.Stdout, answer)
	}
	return res, err
}

// A logWriter logs the start of each line that a command writes, under its name.
type logWriter string

func (name logWriter) Write(text []byte) (int, error) {
	for line := range strings.Lines(string(text)) {
		log.Printf("  %s: %.300s", name, strings.TrimSpace(line))
	}
	return len(text), nil
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
