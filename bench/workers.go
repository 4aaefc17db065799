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
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/test/harness"
)

// coresPerWorker is small, so that the larger pools have many workers.
const coresPerWorker = 2

// A workersBench records one window, and replays it on pools of workers of several sizes.
type workersBench struct {
	*fleet
	opened      string
	windowBytes float64
	pulled      replayed
}

// A dealtReplay is the answer of "reprise replay" on workers.
type dealtReplay struct {
	replayed
	Seconds    float64
	CPUSeconds float64 `json:"cpu_seconds"`
	Tasks      struct {
		Workers []struct{ Worker string }
	}
	clientBytes float64
	wall        time.Duration
}

func workersBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	processes := flags.Int("processes", 60, "the fleet's size")
	epoch := flags.Duration("checkpoint-every", 30*time.Second, "the length of an epoch")
	epochs := flags.Int("epochs", 2, "the window's length, in epochs")
	sizes := flags.String("cores", "2,4,8,16", "the pools' sizes, which are pinned to the machine's last cores")
	runs := flags.Int("runs", 3, "how many times to replay it on each pool")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		var cores []int
		for size := range strings.SplitSeq(*sizes, ",") {
			n, err := strconv.Atoi(size)
			if err != nil || n <= 0 || n%coresPerWorker != 0 || n > len(allowedCores()) {
				return fmt.Errorf("-cores takes multiples of %d up to %d, and not %q", coresPerWorker, len(allowedCores()), size)
			}
			cores = append(cores, n)
		}
		b := &workersBench{opened: filepath.Join(r.dir, "opened")}
		if b.fleet, err = r.newFleet(ctx, r.recorded[0], *processes, "-checkpoint-every", epoch.String(), "-simulate=false"); err != nil {
			return err
		}
		defer b.remove(b.home)
		defer b.down()
		if err := b.record(ctx, *epoch, *epochs); err != nil {
			return err
		}
		for range *runs {
			if err := b.measure(ctx, f, cores); err != nil {
				return err
			}
		}
		return nil
	}
}

// record leaves the fleet up and idle, with a window opened, and that window's verdict from a pull.
func (b *workersBench) record(ctx context.Context, epoch time.Duration, epochs int) error {
	if err := b.up(ctx); err != nil {
		return err
	}
	length := time.Duration(epochs) * epoch
	log.Printf("recording %d processes for %v", b.processes, length)
	start, err := b.warmUntilEpoch(ctx, epoch, 1)
	if err != nil {
		return err
	}
	if _, err := b.drive(ctx, length-stragglers, 1); err != nil {
		return err
	}
	from, to, pulled := start.Add(epoch/4), start.Add(length-2*time.Second), filepath.Join(b.dir, "pulled")
	defer b.remove(pulled)
	if _, b.windowBytes, err = b.pull(ctx, from, to, 2*time.Minute, pulled); err != nil {
		return err
	}
	if _, err := b.ask(ctx, &b.pulled, "replay", pulled); err != nil {
		return err
	}
	_, err = b.ask(ctx, nil, "open", "--config", b.config(), "-o", b.opened, "--from", from.Format(time.RFC3339Nano), "--to", to.Format(time.RFC3339Nano))
	return err
}

func (b *workersBench) measure(ctx context.Context, f *figures, sizes []int) error {
	var coreSeconds float64 // of the first pool
	for _, cores := range sizes {
		err := b.withWorkers(ctx, cores, func(workers []*exec.Cmd) error {
			cold, err := b.replayCold(ctx)
			if err != nil {
				return err
			}
			name := fmt.Sprintf("%d cores: ", cores)
			if coreSeconds == 0 {
				coreSeconds = cold.Seconds * float64(cores)
			}
			f.add(name+"replay, s", cold.Seconds)
			f.add(name+"the whole command, s", cold.wall.Seconds())
			f.add(name+"share of linear", coreSeconds/(cold.Seconds*float64(cores))).AtLeast = 0.85
			f.add(name+"CPU, s", cold.CPUSeconds)
			f.add(name+"CPU outside the services' code", 1-cold.ServiceSeconds/cold.CPUSeconds).AtMost = 0.2
			if cores == sizes[len(sizes)-1] {
				f.add("bytes read by the command / the window's", cold.clientBytes/b.windowBytes).AtMost = 0.01
				return b.measureAgain(ctx, f, name, workers)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureAgain replays with the results stored, and then without them while workers fail.
func (b *workersBench) measureAgain(ctx context.Context, f *figures, name string, workers []*exec.Cmd) error {
	stored, err := b.replayOpened(ctx)
	if err != nil {
		return err
	}
	f.add(name+"the next engineer's replay, s", stored.Seconds)
	if len(workers) < 3 {
		return nil
	}
	defer time.AfterFunc(time.Second, func() {
		_, _ = workers[0].Process.Signal(syscall.SIGKILL), workers[1].Process.Signal(syscall.SIGSTOP) // they are ours, and not yet waited for
	}).Stop()
	failing, err := b.replayCold(ctx)
	f.add(name+"replay with a worker killed and one paused, s", failing.Seconds)
	return err
}

// replayCold first removes the stored results, and what earlier commands left beside the window.
func (b *workersBench) replayCold(ctx context.Context) (dealtReplay, error) {
	recorders, err := b.nodes(ctx, "recorder")
	for _, r := range recorders {
		err = errors.Join(err, os.RemoveAll(filepath.Join(r.DataDir, "results")))
	}
	if err := errors.Join(err, os.RemoveAll(filepath.Join(b.opened, "cache"))); err != nil {
		return dealtReplay{}, err
	}
	return b.replayOpened(ctx)
}

func (b *workersBench) replayOpened(ctx context.Context) (r dealtReplay, err error) {
	before := bytesRead()
	res, err := b.ask(ctx, &r, "replay", b.opened, "--config", b.config())
	if err != nil {
		return r, err
	}
	log.Printf("replayed in %.1f s, of the command's %.1f s\n%s", r.Seconds, res.Wall.Seconds(), res.Stderr)
	r.clientBytes, r.wall = bytesRead()-before, res.Wall
	if len(r.Tasks.Workers) == 0 || !slices.Equal(r.Processes, b.pulled.Processes) {
		return r, fmt.Errorf("the replay on %d workers does not say what the pulled window's said", len(r.Tasks.Workers))
	}
	return r, nil
}

// allowedCores lists those that this program may use.
func allowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // without it there are none
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// bytesRead counts what this program and the children that it has waited for have read, from files and sockets.
func bytesRead() float64 {
	self, _ := procfs.Self() // without /proc nothing here works
	counts, _ := self.IO()
	return float64(counts.RChar)
}

// withWorkers starts a pool for as long as use runs. All are in the first cluster, since one machine has no regions.
func (b *workersBench) withWorkers(ctx context.Context, cores int, use func([]*exec.Cmd) error) error {
	var workers []*exec.Cmd
	defer func() {
		for _, w := range workers {
			_, _ = w.Process.Kill(), w.Wait() // it may have been killed already
		}
	}()
	allowed := allowedCores()
	for own := range slices.Chunk(allowed[len(allowed)-cores:], coresPerWorker) {
		name := fmt.Sprint("worker-", own[0])
		dir := filepath.Join(b.home, name)
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		w := harness.Command(ctx, "taskset", "-c", fmt.Sprintf("%d,%d", own[0], own[1]), b.reprise, "worker", "--config", b.config(), "--cluster", "us", "--name", name, "--data-dir", dir)
		if err := w.Start(); err != nil {
			return err
		}
		workers = append(workers, w)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, "ready")); err == nil {
				break
			} else if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("%s is not ready", name)
			}
		}
	}
	return use(workers)
}
