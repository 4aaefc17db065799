package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// settle is how long after the last fault has ended a window may still be open.
const settle = time.Minute

var links = [][2]string{{"us", "eu"}, {"us", "ap"}, {"eu", "ap"}}

// A faultsBench runs a fleet under the schedule, then tries every window of the run.
type faultsBench struct {
	*fleet
	windows, epochs int
	epoch           time.Duration
	injectEvery     time.Duration
	share           float64
	seed            uint64
	deploys         int
	undoing         sync.WaitGroup
}

func faultsBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b faultsBench
	processes := flags.Int("processes", 120, "the fleet's size")
	flags.IntVar(&b.windows, "windows", 200, "how many disjoint windows to run for")
	flags.IntVar(&b.epochs, "epochs", 2, "epochs in a window")
	flags.DurationVar(&b.epoch, "checkpoint-every", 5*time.Second, "the length of an epoch")
	flags.Float64Var(&b.share, "load", 1, "the `share` of 75 messages a second to send for each process")
	flags.Uint64Var(&b.seed, "seed", publishedSeed, "the schedule's seed; only the default gives the published figure")
	flags.DurationVar(&b.injectEvery, "inject-every", 0, "besides the schedule, apply a live fault at least this often")
	largeHeaps := flags.String("large-heaps", "0", "how many processes have a large heap")
	heap := flags.String("heap", "256", "the size of a large heap, in `megabytes`")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		options := []string{"-checkpoint-every", b.epoch.String(), "-large-heaps", *largeHeaps, "-heap", *heap}
		if b.fleet, err = r.newFleet(ctx, r.recorded[0], *processes, options...); err != nil {
			return err
		}
		defer b.down()
		if err := b.up(ctx); err != nil {
			return err
		}
		start := time.Now()
		if err := b.live(ctx, f, start); err != nil {
			return err
		}
		return b.judge(ctx, f, start)
	}
}

func (b *faultsBench) window() time.Duration { return time.Duration(b.epochs) * b.epoch }

// live sends load and follows the schedule, and returns once every fault has ended.
func (b *faultsBench) live(ctx context.Context, f *figures, start time.Time) error {
	length := time.Duration(b.windows) * b.window()
	strikes := schedule(b.seed, length)
	var seen traffic
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		seen, err = b.drive(ctx, length, b.share)
		return err
	})
	if b.injectEvery > 0 {
		group.Go(func() error {
			applied, err := b.inject(ctx, b.seed, b.injectEvery, start.Add(length))
			f.add("injected faults", float64(applied))
			return err
		})
	}
	group.Go(func() error {
		defer b.undoing.Wait()
		for _, s := range strikes {
			if err := harness.SleepUntil(ctx, start.Add(s.at)); err != nil {
				return err
			}
			if err := b.strike(ctx, s); err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	f.add("strikes", float64(len(strikes)))
	f.add("requests", float64(seen.Requests))
	f.add("unanswered requests", float64(seen.Errors))
	f.add("double bookings", float64(len(seen.DoubleBookings)))
	return nil
}

func (b *faultsBench) strike(ctx context.Context, s strike) error {
	undo := func(restore func()) {
		b.undoing.Go(func() {
			_ = harness.SleepUntil(ctx, time.Now().Add(s.length)) // if interrupted, restore at once
			restore()
		})
	}
	if s.action == cut {
		link := links[s.pick%len(links)]
		log.Printf("%v: %s-%s", s, link[0], link[1])
		undo(func() {}) // it heals by itself
		_, err := b.ask(ctx, nil, "link", "cut", link[0], link[1], "--for", s.length.String(), "--dir", b.standin())
		return err
	}

	target, err := b.target(ctx, s)
	if err != nil {
		return err
	}
	log.Printf("%v: %s", s, target.Name)
	process, err := os.FindProcess(target.Pid)
	if err != nil {
		return err
	}
	switch s.action {
	case pause:
		undo(func() { _ = process.Signal(syscall.SIGCONT) }) // it may have been killed since
		err = process.Signal(syscall.SIGSTOP)
	case deploy:
		b.deploys++
		if err = b.install(b.recorded[b.deploys%2]); err == nil {
			err = process.Signal(syscall.SIGTERM)
		}
	case lose:
		if err = process.Signal(syscall.SIGSTOP); err == nil {
			lost := filepath.Join(b.home, "lost-"+target.Name)
			err = errors.Join(os.Rename(target.DataDir, lost), os.Mkdir(target.DataDir, 0o700), process.Kill())
			b.undoing.Go(func() { b.remove(lost) })
		}
	default:
		err = process.Kill()
	}
	if errors.Is(err, os.ErrProcessDone) {
		return nil // an earlier strike has only just taken effect
	}
	return err
}

// target finds a strike's node, waiting for it to come back if it is down.
func (b *faultsBench) target(ctx context.Context, s strike) (node, error) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		nodes, err := b.nodes(ctx, s.kind)
		if err != nil {
			return node{}, err
		}
		n := nodes[s.pick%len(nodes)]
		if n.Running {
			return n, nil
		}
		if time.Now().After(deadline) {
			return n, fmt.Errorf("%s does not stay up", n.Name)
		}
	}
}

// judge pulls, checks and replays each window, once. Every window counts.
func (b *faultsBench) judge(ctx context.Context, f *figures, start time.Time) error {
	services, err := b.nodes(ctx, "service")
	if err != nil {
		return err
	}
	// Wait for the seal to pass the end of the run. If it does not, the last windows will fail.
	end := start.Add(time.Duration(b.windows) * b.window())
	for deadline := time.Now().Add(settle); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(time.Second) {
		if lag, err := b.sealLag(ctx); err == nil && lag < time.Since(end).Seconds()-1 {
			break
		}
	}

	outcomes := make([]error, b.windows)
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/4))
	for i := range outcomes {
		group.Go(func() error {
			from := start.Add(time.Duration(i) * b.window())
			outcomes[i] = b.try(ctx, filepath.Join(b.home, fmt.Sprint("window-", i)), from, services)
			if outcomes[i] != nil {
				log.Printf("window %d, from %v: %v", i, from.Sub(start), outcomes[i])
			} else {
				log.Printf("window %d is exact", i)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}

	count := map[string]float64{}
	for _, err := range outcomes {
		count[outcome(err)]++
	}
	f.add("windows", float64(b.windows))
	for _, name := range []string{"unsealed", "diverged", "damaged", "failed otherwise", "exact"} {
		f.add("windows "+name, count[name])
	}
	f.add("share that seal and replay exactly, %", 100*count["exact"]/float64(b.windows)).AtLeast = 99
	return nil
}

func (b *faultsBench) try(ctx context.Context, window string, from time.Time, services []node) error {
	if _, _, err := b.pull(ctx, from, from.Add(b.window()), 0, window); err != nil {
		return err
	}
	if _, err := b.ask(ctx, nil, "check", window); err != nil {
		return err
	}
	if _, err := b.replay(ctx, window, services); err != nil {
		return err
	}
	return os.RemoveAll(window) // even with -keep, only those that failed are worth their space
}

// outcome names what became of a window, by the exit code of the command that failed.
func outcome(err error) string {
	if err == nil {
		return "exact"
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if name, ok := map[int]string{3: "unsealed", 4: "diverged", 5: "damaged"}[exit.ExitCode()]; ok {
			return name
		}
	}
	return "failed otherwise"
}
