package threads

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/beat"
)

// A tenth of a core is too little for an agent on a host with no idle time: it falls minutes behind, and its rings fill.
//
// Invariant: an agent regains weight only while it is behind and waits for a core, and never has more than it began
// with, or than a service's cgroup has. It stays in the batch class, so it never takes a core as it wakes.

// steps are the weights that an agent goes through, as nice values above its first, and as weights of its cgroup.
var steps = [...]struct {
	behind time.Duration
	nice   int32
	weight int
}{{0, niceness, 0}, {2 * time.Second, niceness / 2, 33}, {5 * time.Second, 0, 100}}

const (
	// starvedShare is for how much of a period some thread must have waited for a core.
	starvedShare = 0.25
	// settledPeriods is how many in a row must have been calm before a step is given up.
	settledPeriods = 20
)

// A Priority is that of an agent. It is for one goroutine at a time.
type Priority struct {
	attr    unix.SchedAttr // as it began
	regains bool           // it may lower its nice value again
	cgroup  *cgroupWeight  // nil unless it may set that
	floor   floor
}

// YieldWithFloor is Yield for an agent. One that could never regain its weight gives up only the first step of it.
func YieldWithFloor() (*Priority, error) {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return nil, fmt.Errorf("reading the process's priority: %w", err)
	}
	p := &Priority{attr: *attr, regains: mayRegain(*attr), cgroup: ownCgroupWeight("/")}
	return p, p.take(0)
}

// mayRegain tries it on a thread that then ends.
func mayRegain(attr unix.SchedAttr) bool {
	may := make(chan bool)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the main thread never ends, and is kept meanwhile from the next goroutine
			defer runtime.UnlockOSThread()
			may <- mayRegain(attr)
			return
		}
		lower := attr
		lower.Nice = min(attr.Nice+1, 19)
		may <- unix.SchedSetAttr(0, &lower, 0) == nil && unix.SchedSetAttr(0, &attr, 0) == nil
	}()
	return <-may
}

func (p *Priority) take(step int) error {
	nice := steps[step].nice
	if !p.regains {
		nice = steps[1].nice
	}
	return errors.Join(yield(&p.attr, nice), p.cgroup.set(steps[step].weight))
}

// Follow keeps the priority in step with how far the agent is behind, until ctx ends. P may be nil.
func (p *Priority) Follow(ctx context.Context, behind func() time.Duration, log *slog.Logger) {
	if p == nil || !p.regains && p.cgroup == nil {
		return
	}
	var waits waitMeter
	for beat.Next(ctx, period) {
		lag, step, starved := behind(), p.floor.step, false
		if lag < steps[1].behind {
			waits = waitMeter{} // so that an agent which keeps up reads no files
		} else {
			starved = waits.share() > starvedShare
		}
		if p.floor.observe(lag, starved); p.floor.step == step {
			continue
		}
		if err := p.take(p.floor.step); err != nil {
			log.Warn("cannot change the agent's priority", "error", err)
		} else {
			log.Info("changed the agent's share of a busy CPU", "step", p.floor.step, "of", len(steps)-1, "behind", lag.Round(time.Millisecond))
		}
	}
}

// A floor rises at once, and falls slowly.
type floor struct {
	step int
	calm int // periods in a row
}

func (f *floor) observe(behind time.Duration, starved bool) {
	wanted := 0
	for starved && wanted+1 < len(steps) && behind >= steps[wanted+1].behind {
		wanted++
	}
	if f.calm++; wanted > 0 {
		f.step, f.calm = max(f.step, wanted), 0
	} else if f.calm >= settledPeriods {
		f.step, f.calm = max(f.step-1, 0), 0
	}
}

// A waitMeter measures for how long the process's threads are ready to run, and have no core.
type waitMeter struct {
	at     time.Time
	waited time.Duration
}

// share returns that time since the last call, as a share of it. Where the kernel does not count it, that is 1.
func (m *waitMeter) share() float64 {
	files, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is sound
	var total time.Duration
	for _, file := range files {
		var ran, waited time.Duration
		text, _ := os.ReadFile(file) // its thread may have ended
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		total += waited
	}
	before := *m
	switch m.at, m.waited = time.Now(), total; {
	case total == 0:
		return 1
	case before.at.IsZero():
		return 0
	}
	return float64(total-before.waited) / float64(m.at.Sub(before.at))
}

// A cgroupWeight is the cpu.weight of a cgroup that has only this process. A nice value counts only within a cgroup.
type cgroupWeight struct {
	path  string
	least int // as the operator set it
}

// ownCgroupWeight returns nil unless the process is alone in its cgroup, and may write that file. Root is where /proc and /sys are.
func ownCgroupWeight(root string) *cgroupWeight {
	read := func(path ...string) string {
		text, _ := os.ReadFile(filepath.Join(path...)) // what cannot be read does not match
		return strings.TrimSpace(string(text))
	}
	name, unified := strings.CutPrefix(read(root, "proc/self/cgroup"), "0::")
	folder := filepath.Join(root, "sys/fs/cgroup", name)
	w := &cgroupWeight{path: filepath.Join(folder, "cpu.weight")}
	w.least, _ = strconv.Atoi(read(w.path))
	if !unified || w.least == 0 || read(folder, "cgroup.procs") != strconv.Itoa(os.Getpid()) || unix.Access(w.path, unix.W_OK) != nil {
		return nil
	}
	return w
}

func (w *cgroupWeight) set(weight int) error {
	if w == nil {
		return nil
	}
	return os.WriteFile(w.path, []byte(strconv.Itoa(max(weight, w.least))), 0o644)
}
