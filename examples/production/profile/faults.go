package profile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

const (
	// noticeAfter is how long the platform takes to notice that a host has vanished.
	noticeAfter = 10 * time.Second
	cutLength   = 30 * time.Second
	// A host vanishes in every window of 20 minutes, or in every Cycle of a shorter run.
	longWindow = 20 * time.Minute
)

// Cycle is the time in which every kind of fault has come and gone.
const Cycle = 2 * time.Minute

// A Loss is a host that vanished.
type Loss struct {
	Host string
	At   time.Time
}

// Losses lists the hosts that have vanished.
func (f *Fleet) Losses() []Loss {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.losses)
}

// faults deals the profile's faults for some time, and returns once the last has ended. The same seed gives the same faults.
// Every member of a team deals all of them, and each takes effect on the member that has its victim.
func (f *Fleet) faults(ctx context.Context, run Run) error {
	loseHostEvery := Cycle
	if run.Length >= longWindow {
		loseHostEvery = longWindow
	}
	start, deploys := time.Now(), 0
	processes, hosts := f.layout.Processes, f.layout.hostsOf(run.LoseHostOf)
	if len(hosts) == 0 {
		return fmt.Errorf("no host runs %q", run.LoseHostOf)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, fault := range []struct {
		first, every time.Duration
		deal         func(pick int) error
	}{
		{5 * time.Second, 15 * time.Second, func(pick int) error { f.Crash(processes[pick%len(processes)].Name); return nil }},
		{10 * time.Second, Cycle / 2, func(pick int) error {
			deploys++
			return f.Deploy(ctx, processes[pick%len(processes)].Service, f.release(deploys))
		}},
		{15 * time.Second, Cycle, func(pick int) error { f.LoseRecorder(pick); return nil }},
		{25 * time.Second, loseHostEvery, func(pick int) error { return f.LoseHost(ctx, hosts[pick%len(hosts)].Name) }},
		{55 * time.Second, Cycle, func(pick int) error { return f.Cut(ctx, pick%len(Clusters), (pick+1)%len(Clusters), cutLength) }},
	} {
		random := rand.New(rand.NewPCG(run.Seed, uint64(i)))
		group.Go(func() error {
			for at := fault.first; at < run.Length; at += fault.every {
				if err := harness.SleepUntil(ctx, start.Add(at)); err != nil {
					return err
				}
				if err := fault.deal(int(random.Int32())); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// release is the build of the nth deploy.
func (f *Fleet) release(n int) Build {
	if f.Build == V1 && n%2 == 1 {
		return V2
	}
	return f.Build
}

// install makes a build the one that every process runs from its next start.
func (f *Fleet) install(b Build) error {
	if err := os.Symlink(f.Programs.Path(b), f.path("larkspur.next")); err != nil {
		return err
	}
	return os.Rename(f.path("larkspur.next"), f.path("larkspur"))
}

func (f *Fleet) signal(process string, signal syscall.Signal) {
	for _, n := range f.Nodes(Service) {
		if n.Name == process {
			n.Signal(signal)
		}
	}
}

// Crash kills a process.
func (f *Fleet) Crash(process string) {
	f.Log("%s crashes", process)
	f.signal(process, syscall.SIGKILL)
}

// Deploy restarts a service's processes on a build, one after another, over ten seconds.
func (f *Fleet) Deploy(ctx context.Context, service string, b Build) error {
	f.Log("%s is deployed as %s", service, b)
	if err := f.install(b); err != nil {
		return err
	}
	instances := slices.DeleteFunc(slices.Clone(f.layout.Processes), func(p *process) bool { return p.Service != service })
	for _, p := range instances {
		f.signal(p.Name, syscall.SIGTERM)
		if err := harness.SleepUntil(ctx, time.Now().Add(10*time.Second/time.Duration(len(instances)))); err != nil {
			return err
		}
	}
	return nil
}

// LoseRecorder kills one of the recorders, if there are any. It comes back with an empty disk.
func (f *Fleet) LoseRecorder(pick int) {
	recorders, own := f.recorders(), f.Nodes(Recorder)
	slices.SortFunc(recorders, func(a, b recorder) int { return strings.Compare(a.name, b.name) })
	i := slices.IndexFunc(own, func(n *Node) bool { return n.Name == recorders[pick%len(recorders)].name })
	if i < 0 {
		return
	}
	n := own[i]
	f.Log("%s is lost, with its disk", n.Name)
	n.mu.Lock()
	n.afterExit = func() error { return os.RemoveAll(f.path("data", n.Name)) }
	n.mu.Unlock()
	n.Signal(syscall.SIGKILL)
}

// Cut drops every packet between two clusters for some time, and returns once the link is healed.
func (f *Fleet) Cut(ctx context.Context, a, b int, length time.Duration) error {
	f.Log("%s and %s are cut off from each other for %v", Clusters[a], Clusters[b], length)
	f.network.wan.setCut(a, b, true)
	defer f.network.wan.setCut(a, b, false)
	return harness.SleepUntil(ctx, time.Now().Add(length))
}

// LoseHost makes a host vanish without warning, with its memory and its disk. The platform then removes it from
// the roster, and starts its services on a new machine at the same address. LoseHost returns once they listen.
func (f *Fleet) LoseHost(ctx context.Context, name string) error {
	i := slices.IndexFunc(f.layout.Hosts, func(h *host) bool { return h.Name == name })
	if i < 0 {
		return fmt.Errorf("the fleet has no host %q", name)
	}
	h := f.layout.Hosts[i]
	name, noticed := h.currentName(), time.Now().Add(noticeAfter)
	if f.owns(h.Address) {
		if err := f.vanish(h); err != nil {
			return err
		}
	}
	if err := harness.SleepUntil(ctx, noticed); err != nil {
		return err
	}
	h.replaced++
	var group errgroup.Group
	if f.Team.Me == 0 { // a platform's controller does not share its cores with services
		group.Go(func() error { return f.removeHost(ctx, name) })
	}
	if f.owns(h.Address) {
		group.Go(func() error { return f.startHost(ctx, h) })
	}
	return group.Wait()
}

// vanish stops a host's processes first, so that they do not run on while the link goes. They die last, so that no peer is told.
func (f *Fleet) vanish(h *host) error {
	name := h.currentName()
	f.Log("host %s vanishes", name)
	for _, n := range slices.Concat(f.Nodes(Service), f.Nodes(Agent)) {
		if n.Host == name {
			n.Signal(syscall.SIGSTOP)
		}
	}
	f.mu.Lock()
	f.losses = append(f.losses, Loss{name, time.Now()})
	f.mu.Unlock()
	if err := f.network.unplug(h.Address); err != nil {
		return err
	}
	h.machine.powerOff()
	return os.RemoveAll(f.path("data", "agent-"+name))
}

// removeHost asks until it succeeds, as a platform would: the removal is refused until the host has been silent for some time.
func (f *Fleet) removeHost(ctx context.Context, name string) error {
	if f.Build == Stock {
		return nil
	}
	args := []string{"hosts", "remove", name}
	if !f.Has(ctx, "peers", "add") {
		args = append(args, "--release-addresses") // up to 0.5, a removed host kept its address
	}
	var refusal error
	err := f.await(ctx, "agent-"+name, func() bool {
		_, refusal = harness.Execute(f.Reprise(ctx, args...))
		return refusal == nil
	})
	if err != nil {
		return refusal
	}
	f.Log("host %s is removed", name)
	return nil
}
