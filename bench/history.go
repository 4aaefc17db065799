package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

// A historyBench times an engineer's first minute on the production profile: from an id to its history, and then a state.
// It records one epoch under load, and asks once the load has ended. Every history is checked against the services' own logs.
type historyBench struct {
	audit
	options                 profile.Options
	paused, failing, atOnce int
	local                   bool

	fleet   *profile.Fleet
	healthy []float64 // the seconds of each ordinary history
	telling sync.Mutex
}

func historyBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	b := historyBench{options: profile.Options{Wide: true, Build: profile.V1}}
	b.options.AddFlags(flags)
	flags.Uint64Var(&b.seed, "seed", 1, "chooses the shipments, and those that are asked about")
	flags.IntVar(&b.histories, "histories", 3, "how many ordinary requests to ask about")
	flags.IntVar(&b.wide, "wide", 1, "how many requests that fan out to 100 calls")
	flags.IntVar(&b.paused, "paused", 1, "how many ordinary ones with a host paused")
	flags.IntVar(&b.failing, "failing", 0, "how many more with a host paused, a recorder dead and a worker killed")
	flags.IntVar(&b.atOnce, "at-once", 0, "how many to ask about at once, beside a replay of the whole epoch")
	// Use this to see what workers gain. It is off because it doubles the time. See journal/history-on-workers.md.
	flags.BoolVar(&b.local, "local", false, "ask about each request again, with --local")
	flags.DurationVar(&b.offBy, "off-by", 0, "how much too early the engineer guesses the time of each (default: a quarter of an epoch)")
	flags.StringVar(&b.cores, "cores", "", "the engineer's `cores`, as taskset lists them (default: all)")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		b.rig, b.figures = r, f
		b.options.Programs, b.options.Log, b.options.Dir = profile.Programs(r.dir), log.Printf, filepath.Join(r.dir, "fleet")
		if b.fleet, err = profile.Start(ctx, b.options); err != nil {
			return err
		}
		defer b.fleet.Stop()
		return b.conclude(b.run(ctx))
	}
}

func (b *historyBench) run(ctx context.Context) error {
	if err := b.record(ctx); err != nil {
		return err
	}
	truth, err := b.readLogs(span{To: time.Now()})
	if err != nil {
		return err
	}
	var ordinary, wide [][]*liveLine
	sampled := sampledIn(b.Run, truth)
	for _, i := range rand.New(rand.NewPCG(b.seed, 0)).Perm(len(sampled)) {
		if lines := truth.byShipment[sampled[i]]; isWide(lines) {
			wide = append(wide, lines)
		} else if len(lines) > 2 {
			ordinary = append(ordinary, lines)
		}
	}
	if b.histories == 0 && b.failing+b.atOnce > 0 {
		return errors.New("-failing and -at-once are compared with -histories, which must not be 0")
	}
	if len(ordinary) < b.histories+b.paused+b.failing+b.atOnce || len(wide) < b.wide {
		return fmt.Errorf("there were only %d ordinary and %d wide requests to ask about; use longer epochs", len(ordinary), len(wide))
	}
	take := func(n int) (requests [][]*liveLine) {
		requests, ordinary = ordinary[:n], ordinary[n:]
		return requests
	}
	for _, lines := range take(b.histories) {
		b.investigate(ctx, "", lines)
	}
	for _, lines := range wide[:b.wide] {
		b.investigate(ctx, " of a wide request", lines)
	}
	healthy := math.Inf(1)
	if len(b.healthy) > 0 {
		healthy = median(b.healthy)
	}
	paused := take(b.paused)
	if err := b.timeAtOnce(ctx, take(b.atOnce), healthy); err != nil {
		b.fail(err)
	}
	agents := b.fleet.Nodes(profile.Agent)
	agents[len(agents)/2].Signal(syscall.SIGSTOP)
	for _, lines := range paused {
		b.investigate(ctx, " with a host paused", lines)
	}
	if len(b.healthy) > 0 {
		b.timeFailing(ctx, take(b.failing), healthy)
	}
	return ctx.Err()
}

// record sends load through the whole of one epoch, which becomes the Run, and waits until that has been sealed.
func (b *historyBench) record(ctx context.Context) error {
	const lead, checkpoints, sealing = 2 * time.Second, 6 * time.Second, 12 * time.Second
	f, epoch := b.fleet, b.fleet.CheckpointEvery
	from := time.Now().Add(lead).Truncate(epoch).Add(epoch)
	b.recording = recording{Engineer: f.Engineer, Logs: filepath.Join(f.Dir, "logs"), Epoch: epoch, Run: span{from.Add(checkpoints), from.Add(epoch)}}
	if err := harness.SleepUntil(ctx, from.Add(-lead)); err != nil {
		return err
	}
	if _, err := f.Drive(ctx, profile.Run{Length: lead + epoch + checkpoints, Seed: b.seed}); err != nil {
		return err
	}
	for _, n := range f.Nodes(profile.Service) {
		b.Services = append(b.Services, &instance{n.Name, n.Host, n.ClockOffset, n.Lives(), 0})
	}
	return harness.SleepUntil(ctx, b.Run.To.Add(sealing))
}

func (b *historyBench) investigate(ctx context.Context, kind string, lines []*liveLine) {
	ask := func(kind string, flags ...string) {
		window, shipment := filepath.Join(b.rig.dir, "story"), shipmentID.FindString(lines[0].text)
		defer b.rig.remove(window)
		if err := b.timeFirstMinute(ctx, kind, shipment, lines, window, flags); err != nil {
			b.fail(fmt.Errorf("%s: %w", shipment, err))
		}
	}
	if ask(kind); b.local {
		ask(kind+", with --local", "--local")
	}
}

// guessOf returns the time that the engineer gives for a request.
func (b *historyBench) guessOf(lines []*liveLine) string {
	return lines[0].at.Add(-cmp.Or(b.offBy, b.Epoch/4)).Format(time.RFC3339Nano)
}

func (b *historyBench) timeFirstMinute(ctx context.Context, kind, shipment string, lines []*liveLine, window string, flags []string) error {
	var h struct {
		history
		Replayed int `json:"replayed_processes"`
	}
	listed := &firstSight{text: []byte("not yet replayed"), began: time.Now()}
	told, err := b.askWatching(ctx, listed, &h, append([]string{"history", shipment, "--around", b.guessOf(lines), "-o", window}, flags...)...)
	if err != nil {
		return err
	}
	if err := h.check(lines); err != nil {
		b.wrongAnswer("the history of %s %w", shipment, err)
	}
	if kind == "" {
		b.healthy = append(b.healthy, told.Wall.Seconds())
	}
	b.figures.add("first list"+kind+", s", cmp.Or(listed.after, told.Wall).Seconds()).AtMost = 5
	b.figures.add("history"+kind+", s", told.Wall.Seconds()).AtMost = 15
	b.figures.add("history"+kind+", the command's CPU, s", told.CPU.Seconds())
	b.figures.add("history"+kind+", processes", float64(h.Replayed))

	isExact := func(e historyEvent) bool {
		return e.Kind == "deliver" && !slices.ContainsFunc(h.Missing, func(g gap) bool { return g.Process == e.Process })
	}
	first := slices.IndexFunc(h.Events, isExact)
	if first < 0 {
		return errors.New("its history has no delivery to an exact process")
	}
	state, err := b.ask(ctx, nil, "state", window, h.Events[first].ID)
	if err != nil {
		return err
	}
	b.figures.add("history and first state"+kind+", s", (told.Wall + state.Wall).Seconds())
	b.figures.add("first state"+kind+", s", state.Wall.Seconds()).AtMost = 2
	for _, e := range h.Events[first+1:] {
		if e.Process == h.Events[first].Process {
			state, err = b.ask(ctx, nil, "state", window, e.ID)
			b.figures.add("state near that"+kind+", s", state.Wall.Seconds()).AtMost = 0.3
			break
		}
	}
	return err
}

// A firstSight notes when some text is first written to it.
type firstSight struct {
	text  []byte
	began time.Time
	after time.Duration
}

func (f *firstSight) Write(b []byte) (int, error) {
	if f.after == 0 && bytes.Contains(b, f.text) {
		f.after = time.Since(f.began)
	}
	return len(b), nil
}
