package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/test/harness"
)

// clockTick is the unit of CPU time in /proc.
const clockTick = 10 * time.Millisecond

// cpuOf is the CPU time that processes have used, with that of their checkpoints' writers.
func cpuOf(pids ...int) (total time.Duration, err error) {
	for _, pid := range pids {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			return 0, fmt.Errorf("a process died while it was being measured: %w", err)
		}
		stat, err := proc.Stat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * clockTick
	}
	return total, nil
}

// cpuDuring is the CPU time that each group of processes uses while work runs.
func cpuDuring(work func() error, groups ...[]int) ([]time.Duration, error) {
	used := make([]time.Duration, len(groups))
	sample := func(sign time.Duration) error {
		for i, pids := range groups {
			cpu, err := cpuOf(pids...)
			if err != nil {
				return err
			}
			used[i] += sign * cpu
		}
		return nil
	}
	if err := sample(-1); err != nil {
		return nil, err
	}
	if err := work(); err != nil {
		return nil, err
	}
	return used, sample(+1)
}

func readPid(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// lastPause is how long a recorded process's latest checkpoint stopped it, in ms.
func lastPause(pid int) (float64, error) {
	vitals, err := vitalsOf(pid)
	return float64(max(vitals.Stalls[abi.ByCheckpoint].Last, vitals.Stalls[abi.ByCopier].Last)) / 1e6, err
}

// baselinePauses is where the baseline's ring has its last fork's pause, and then its longest.
// It has no Vitals.
const baselinePauses = 648

func vitalsOf(pid int) (abi.Vitals, error) {
	ring, err := ringOf(pid)
	if err == nil && ring.Vitals == (abi.Vitals{}) {
		var pauses [2]int64
		err = readRing(pid, baselinePauses, &pauses)
		ring.Stalls[abi.ByCheckpoint] = abi.Stalls{Last: pauses[0], Longest: pauses[1]}
	}
	return ring.Vitals, err
}

// ringOf reads the header of a recorded process's ring.
func ringOf(pid int) (ring abi.Ring, err error) {
	err = readRing(pid, 0, &ring)
	return ring, err
}

func readRing[T any](pid int, offset int64, into *T) error {
	path, err := ringFile(pid)
	if err != nil {
		return err
	}
	return readMemory(path, offset, into)
}

func ringFile(pid int) (string, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return "", err
	}
	maps, err := proc.ProcMaps()
	if err != nil {
		return "", err
	}
	for _, m := range maps {
		if strings.HasSuffix(m.Pathname, ".ring") {
			return fmt.Sprintf("/proc/%d/root%s", pid, m.Pathname), nil // it may have mounts of its own
		}
	}
	return "", fmt.Errorf("process %d is not being recorded", pid)
}

// readMemory reads a value as it lies in memory. Package binary would leave out the padding between its fields.
func readMemory[T any](path string, offset int64, into *T) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(kernel.BytesOf(into), offset)
	return err
}

// shimMemory is what a recorded process holds for its driver, in MB: all that is resident outside
// Go's memory, but for the ring.
func shimMemory(pid int) (float64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
	var total float64
	var ours bool
	for line := range strings.Lines(string(text)) {
		var start, end, kB uint64
		if n, _ := fmt.Sscanf(line, "%x-%x", &start, &end); n == 2 {
			ours = abi.DriverBase <= start && end < abi.DriverBase+1<<45 && !strings.HasSuffix(line, ".ring\n")
		} else if n, _ := fmt.Sscanf(line, "Rss: %d", &kB); n == 1 && ours {
			total += float64(kB) * 1024 / 1e6
		}
	}
	return total, err
}

// pidsOf lists the nodes' process ids.
func pidsOf(nodes []node) (pids []int) {
	for _, n := range nodes {
		pids = append(pids, n.Pid)
	}
	return pids
}

// sampleEvery takes samples in the background until the function that it returns is called.
func sampleEvery(ctx context.Context, period time.Duration, sample func() (float64, error)) (finish func() ([]float64, error)) {
	ctx, stop := context.WithCancel(ctx)
	done := make(chan error, 1)
	var samples []float64
	go func() {
		for next := time.Now().Add(period); harness.SleepUntil(ctx, next) == nil; next = next.Add(period) {
			value, err := sample()
			if err != nil {
				done <- err
				return
			}
			samples = append(samples, value)
		}
		done <- nil
	}()
	return func() ([]float64, error) {
		stop()
		if err := <-done; err != nil || len(samples) > 0 {
			return samples, err
		}
		return nil, fmt.Errorf("the run must last longer than %v", period)
	}
}

// levelShares are of some processes' time. For the rest they were at the messages level.
type levelShares struct{ exact, inHole float64 }

func (fs *figures) addLevels(prefix string, s levelShares) {
	fs.add(prefix+"time exact, %", 100*s.exact)
	fs.add(prefix+"time in a hole, %", 100*s.inHole)
}

// watchLevels samples the rings of some processes until finish is called.
func watchLevels(ctx context.Context, period time.Duration, pids []int) (finish func() (levelShares, error)) {
	var sum levelShares
	paths := make([]string, len(pids)) // reading a process's maps would hold up its page faults, so that is done once
	var err error
	for i := 0; i < len(pids) && err == nil; i++ {
		paths[i], err = ringFile(pids[i])
	}
	stop := sampleEvery(ctx, period, func() (float64, error) {
		for _, path := range paths {
			var ring abi.Ring
			switch err := readMemory(path, 0, &ring); {
			case err != nil:
				return 0, err
			case ring.LostSince != 0:
				sum.inHole++
			case ring.Exact():
				sum.exact++
			}
		}
		return 0, nil
	})
	return func() (levelShares, error) {
		samples, failed := stop()
		all := float64(len(samples) * len(pids))
		return levelShares{sum.exact / all, sum.inHole / all}, cmp.Or(err, failed)
	}
}
