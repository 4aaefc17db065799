package threads

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
)

func TestTheFloorRisesWithTheBacklog(t *testing.T) {
	var f floor
	for _, c := range []struct {
		what    string
		periods int
		behind  time.Duration
		starved bool
		want    int
	}{
		{"keeping up on a busy host", 100, time.Second, true, 0},
		{"being cut off on an idle one", 100, time.Hour, false, 0},
		{"a short backlog", 1, 3 * time.Second, true, 1},
		{"a long one", 1, time.Minute, true, 2},
		{"working it off", 100, 3 * time.Second, true, 2},
		{"a short calm", settledPeriods - 1, 0, false, 2},
		{"a long one", settledPeriods + 1, 0, false, 0},
	} {
		for range c.periods {
			f.observe(c.behind, c.starved)
		}
		if f.step != c.want {
			t.Fatalf("after %s it is at step %d, want %d", c.what, f.step, c.want)
		}
	}
}

// The child's threads share one core, and so wait for it.
func TestAStarvedAgentRegainsItsWeight(t *testing.T) {
	const inChild = "REPRISE_TEST_REGAINS"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAStarvedAgentRegainsItsWeight$")
		child.Env = append(os.Environ(), inChild+"=1", "GOMAXPROCS=4")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	before, p := must.Get(unix.SchedGetAttr(0, 0)), must.Get(YieldWithFloor())
	if before.Policy == unix.SCHED_IDLE {
		return
	}
	allHave := func(nice int32) error {
		return Each(func(thread int) error {
			attr, err := unix.SchedGetAttr(thread, 0)
			if err == nil && (attr.Policy != unix.SCHED_BATCH || attr.Nice != min(before.Nice+nice, 19)) {
				return fmt.Errorf("a thread has policy %d and nice value %d", attr.Policy, attr.Nice)
			}
			return err
		})
	}
	if !p.regains {
		must.Do(t, allHave(niceness/2))
		return
	}
	must.Do(t, allHave(niceness))
	var all, one unix.CPUSet
	must.Do(t, unix.SchedGetaffinity(0, &all))
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	must.Do(t, Each(func(thread int) error { return unix.SchedSetaffinity(thread, &one) }))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 2 {
		go func() {
			for runtime.LockOSThread(); ctx.Err() == nil; {
			}
		}()
	}
	go p.Follow(ctx, func() time.Duration { return time.Minute }, slog.New(slog.DiscardHandler))
	must.Eventually(t, "regaining", func() error { return allHave(0) })
}

func TestOnlyACgroupOfItsOwnIsWeighted(t *testing.T) {
	root := t.TempDir()
	write := func(path, text string) {
		must.Do(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		must.Do(t, os.WriteFile(filepath.Join(root, path), []byte(text+"\n"), 0o600))
	}
	const folder = "sys/fs/cgroup/agent.service/"
	write("proc/self/cgroup", "0::/agent.service")
	write(folder+"cpu.weight", "10")
	if write(folder+"cgroup.procs", fmt.Sprint(os.Getpid(), "\n1")); ownCgroupWeight(root) != nil {
		t.Error("it would weight a cgroup that it shares")
	}
	write(folder+"cgroup.procs", fmt.Sprint(os.Getpid()))
	w := ownCgroupWeight(root)
	for _, c := range []struct {
		step int
		want string
	}{{2, "100"}, {0, "10"}} {
		if must.Do(t, w.set(steps[c.step].weight)); string(must.Get(os.ReadFile(filepath.Join(root, folder, "cpu.weight")))) != c.want {
			t.Errorf("at step %d its weight is not %s", c.step, c.want)
		}
	}
}
