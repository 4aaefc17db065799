package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A step is a shell command. $CORES in it is the number of cores that it may use.
type step struct{ name, script string }

// A lane is steps that run one after another. Lanes run at the same time.
type lane struct {
	cores coreSet
	steps []step
}

// A coreSet says where a lane runs. Tests of whole fleets run in real time, and a compiler
// beside them would starve their services, so the two kinds of work have separate cores.
type coreSet int

const (
	allCores     coreSet = iota
	fleetCores           // the first half
	computeCores         // the second half
	idleCores            // all, at the lowest priority; for work that has no deadline in real time
)

// minCoresToSplit is the least that are divided. A smaller machine runs one step at a time, on all of them.
const minCoresToSplit = 16

type result struct {
	name string
	took time.Duration
	err  error
}

func (r result) String() string {
	if r.err != nil {
		return fmt.Sprintf("FAIL  %4.0f s  %s: %v", r.took.Seconds(), r.name, r.err)
	}
	return fmt.Sprintf("ok    %4.0f s  %s", r.took.Seconds(), r.name)
}

// only keeps the steps that are named, or all if none is.
func only(lanes []lane, names []string) ([]lane, error) {
	if len(names) == 0 {
		return lanes, nil
	}
	found := 0
	for i := range lanes {
		lanes[i].steps = slices.DeleteFunc(lanes[i].steps, func(s step) bool { return !slices.Contains(names, s.name) })
		found += len(lanes[i].steps)
	}
	if found != len(names) {
		return nil, fmt.Errorf("this tier does not have all of the steps %q", names)
	}
	return lanes, nil
}

// runLanes prints each step's output in one piece, when the step ends.
func runLanes(ctx context.Context, lanes []lane, out io.Writer) ([]result, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	if allowed.Count() < minCoresToSplit {
		var serial lane
		for _, l := range lanes {
			serial.steps = append(serial.steps, l.steps...)
		}
		lanes = []lane{serial}
	}
	var (
		mu      sync.Mutex // guards results and out
		results []result
		running sync.WaitGroup
	)
	errs := make([]error, len(lanes))
	for i, l := range lanes {
		running.Go(func() {
			cores, err := l.cores.enter(allowed)
			if err != nil {
				errs[i] = err
				return
			}
			for _, s := range l.steps {
				r, output := s.run(ctx, cores)
				mu.Lock()
				fmt.Fprintf(out, "== %s\n%s%v\n", s.name, output, r)
				results = append(results, r)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	return results, errors.Join(errs...)
}

// enter confines the calling goroutine's thread, and so the processes that it starts. It returns the number of cores.
func (c coreSet) enter(allowed unix.CPUSet) (int, error) {
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	total, place := allowed.Count(), 0
	for cpu := 0; place < total; cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		if inFirstHalf := place < total/2; c == fleetCores && !inFirstHalf || c == computeCores && inFirstHalf {
			allowed.Clear(cpu)
		}
		place++
	}
	if c == idleCores {
		if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19); err != nil {
			return 0, err
		}
	}
	return allowed.Count(), unix.SchedSetaffinity(0, &allowed)
}

func (s step) run(ctx context.Context, cores int) (result, []byte) {
	// A pipe would stay open in any process that outlives the step.
	log, err := os.CreateTemp("", "reprise-step-")
	if err != nil {
		return result{name: s.name, err: err}, nil
	}
	defer os.Remove(log.Name())
	defer log.Close()
	cmd := exec.CommandContext(ctx, "sh", "-ec", s.script)
	cmd.Env = append(os.Environ(), fmt.Sprint("CORES=", cores))
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	began := time.Now()
	runErr := cmd.Run()
	output, readErr := os.ReadFile(log.Name())
	return result{name: s.name, took: time.Since(began), err: cmp.Or(runErr, readErr)}, output
}
