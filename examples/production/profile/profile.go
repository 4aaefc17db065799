// Package profile runs Larkspur as it would run in production, on one computer or on a Team of them.
//
// Every host, recorder, worker, proxy and store is a machine of its own: a set of namespaces, linked to its cluster's
// router. Nodes are started as the runbook says, and not by "reprise up", so any release can be run, or none.
// It needs root, and nothing of the fleet outlives the process that started it, but for its folder:
//
//	config.yaml, keys/   what the command line reads
//	scratch.yaml         the stores, for --scratch; backup/ has the database's base backup and WAL
//	logs/NAME.out, .err  each node's output, over all its lives
//	data/NAME/           the disks of agents, recorders, workers and the database
package profile

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// patience bounds the wait for a node to become ready.
const patience = 3 * time.Minute

// Options say what fleet to start.
type Options struct {
	Dir             string // it must not exist yet
	Programs        Programs
	Build           Build // with Stock, there are no agents, recorders or workers
	Processes       int
	Hosts           int    // if 0, one for five processes
	Groups          int    // of three recorders, in each cluster; if 0, one
	Workers         int    // in each cluster, if the release has them
	WorkerCores     int    // of each; if 0, all of its computer's
	WorkerData      string // a folder for the workers' data; if empty, Dir has it
	Team            *Team  // if nil, this computer runs it all
	Servers         int    // how many of the team's members have the caches and the recorders
	WorkerMembers   int    // how many of its last members have the workers, and nothing else; if 0, those with hosts have them
	CheckpointEvery time.Duration
	ProbeEvery      time.Duration // how often each process asks one of its callees for its health; if 0, never
	Compute         float64       // scales the handlers' work; at 1, each process that computes averages 0.2 of a core
	Traffic         float64       // scales the customers' requests; if 0, they are Larkspur's usual
	Serial          bool          // turns offload off
	Shapes          bool          // adds wide requests, a hot process and large heaps
	Wide            bool          // adds only the wide requests
	Sidecars        bool          // every call passes a proxy, or source NAT if it uses TLS
	Log             func(format string, args ...any)
}

// AddFlags declares the flags that size a fleet.
func (o *Options) AddFlags(flags *flag.FlagSet) {
	flags.IntVar(&o.Processes, "processes", 30, "the fleet's size, from 12 to 2400")
	flags.IntVar(&o.Hosts, "hosts", 0, "how many hosts (default: one for five processes)")
	flags.IntVar(&o.Groups, "groups", 1, "how many groups of three recorders each cluster has")
	flags.IntVar(&o.Workers, "workers", 1, "how many workers each cluster has")
	flags.IntVar(&o.WorkerCores, "worker-cores", 0, "how many tasks each worker runs at once (default: one for each core of its computer)")
	flags.StringVar(&o.WorkerData, "worker-data", "", "a `folder` for the workers' data, so that they take no room from the hosts' caches (default: the fleet's)")
	flags.DurationVar(&o.CheckpointEvery, "checkpoint-every", time.Minute, "the length of an epoch")
	flags.DurationVar(&o.ProbeEvery, "probe-every", time.Second, "how often each process asks one of its callees for its health, from a timer; 0 for never")
	flags.Float64Var(&o.Traffic, "traffic", 1, "scales the customers' requests, so that a fleet of many processes fits on few cores")
	flags.BoolVar(&o.Serial, "serial", false, "turn offload off in the fleet's config")
	// These two make the fleet harder. Use them to find limits. They are off so that figures can be compared with earlier
	// releases'. See journal/production-profile.md.
	flags.BoolVar(&o.Shapes, "shapes", false, "add requests that fan out to 100 processes, a process with 20,000 messages a second, and heaps of 500 MB")
	flags.BoolVar(&o.Sidecars, "sidecars", false, "pass every call through a proxy")
	flags.Float64Var(&o.Compute, "compute", 1, "scales the work of the handlers that compute: at 1, a fifth of the processes average 0.2 of a core, with bursts of up to 4")
}

// A Fleet is this computer's part of a running profile.
type Fleet struct {
	Options
	Engineer
	layout              layout
	network             network
	engineer, customers *machine
	postgres            string // the folder of its programs
	hasInventories      bool   // 0.7 has none
	supervisors         sync.WaitGroup

	mu       sync.Mutex
	machines []*machine
	nodes    []*Node
	losses   []Loss
}

// Start returns once every service listens. If it fails, nothing is left running.
func Start(ctx context.Context, o Options) (f *Fleet, err error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("the production profile needs root, to make its machines and their network")
	}
	if o.Groups < 0 || o.Groups > maxGroups {
		return nil, fmt.Errorf("a cluster has from 1 to %d groups of recorders, not %d", maxGroups, o.Groups)
	}
	if o.Workers < 0 || o.Workers > maxWorkers {
		return nil, fmt.Errorf("a cluster has from 0 to %d workers, not %d", maxWorkers, o.Workers)
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if strings.HasPrefix(o.Dir, "/dev/shm/") {
		return nil, errors.New("each machine has its own /dev/shm, so choose a folder elsewhere")
	}
	if err := os.Mkdir(o.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("the fleet needs a new folder: %w", err)
	}
	o.Hosts = cmp.Or(o.Hosts, max(len(Clusters), o.Processes/5))
	o.Groups, o.Team = cmp.Or(o.Groups, 1), cmp.Or(o.Team, new(Team))
	f = &Fleet{Options: o}
	f.Engineer = Engineer{Program: o.Programs.Reprise(), Config: f.path("config.yaml"), Scratch: f.path("scratch.yaml")}
	f.hasInventories = o.Build != Stock && f.Has(ctx, "agent", "--inventory")
	if o.Build == Stock || !describes(ctx, f.Program, "worker", "--cluster") {
		f.Workers = 0
	}
	f.Team.logs.Store(new(f.path("logs")))
	if err := errors.Join(os.Mkdir(f.path("logs"), 0o755), os.Mkdir(f.path("data"), 0o755), f.install(o.Build)); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{f.layOut, f.startNetwork, f.startServers, f.awaitTeam, f.namePeers, f.startWorkers, f.startHosts, f.awaitTeam} {
		if err := step(ctx); err != nil {
			f.Stop()
			return nil, err
		}
	}
	return f, nil
}

func (f *Fleet) awaitTeam(ctx context.Context) error {
	_, err := Gather(ctx, f.Team, true)
	return err
}

// Stop powers every machine off at once.
func (f *Fleet) Stop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.machines {
		f.supervisors.Go(m.powerOff)
	}
	f.supervisors.Wait()
	f.network.wan.close()
}

func (f *Fleet) path(parts ...string) string {
	return filepath.Join(f.Dir, filepath.Join(parts...))
}

// Load is larkspur-load with some more flags, on the customers' machine.
func (f *Fleet) Load(ctx context.Context, flags ...string) *exec.Cmd {
	args := slices.Concat(f.customers.within(), []string{f.Programs.path("larkspur-load"), "-topology", f.path("topology.yaml")}, flags)
	return harness.Command(ctx, args[0], args[1:]...)
}

// Nodes lists the nodes of a kind by name, with those of vanished hosts.
func (f *Fleet) Nodes(kind Kind) []*Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	nodes := slices.DeleteFunc(slices.Clone(f.nodes), func(n *Node) bool { return n.Kind != kind })
	slices.SortStableFunc(nodes, func(a, b *Node) int { return strings.Compare(a.Name, b.Name) })
	return nodes
}

func (f *Fleet) addMachine() (*machine, error) {
	m, err := newMachine()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.machines = append(f.machines, m)
	return m, err
}

func (f *Fleet) bootMachine(name string, a netip.Addr) (*machine, error) {
	m, err := f.addMachine()
	if err != nil {
		return nil, err
	}
	if err := f.network.plug(m, a, clusterOf(a), "default"); err != nil {
		return nil, err
	}
	return m, m.boot(name)
}

func (f *Fleet) run(n *Node) {
	n.Stdout, n.Stderr = f.path("logs", n.Name+".out"), f.path("logs", n.Name+".err")
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes = append(f.nodes, n)
	f.supervisors.Go(n.supervise)
}

// await waits until the named node is ready.
func (f *Fleet) await(ctx context.Context, name string, ready func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !ready() {
		if err := harness.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)); err != nil {
			said, _ := os.ReadFile(f.path("logs", name+".err")) // it may have said nothing
			return fmt.Errorf("%s is not ready: %w; its stderr ends:\n%s", name, err, said[max(0, len(said)-2000):])
		}
	}
	return nil
}

func (f *Fleet) startNetwork(ctx context.Context) (err error) {
	f.network.wan.team, f.network.wan.owners = f.Team, f.layout.owners
	for _, link := range f.layout.Links {
		a, b := slices.Index(Clusters[:], link.Between[0]), slices.Index(Clusters[:], link.Between[1])
		f.network.wan.delay[a][b], f.network.wan.delay[b][a] = link.Delay, link.Delay
	}
	if f.customers, err = f.addMachine(); err != nil {
		return err
	}
	for cluster := range Clusters {
		router, err := f.addMachine()
		if err != nil {
			return err
		}
		if err := f.network.route(cluster, router); err != nil {
			return err
		}
		if err := f.network.plug(f.customers, customersOf(f.Team.Me), cluster, addressIn(cluster, 0).String()+"/16"); err != nil {
			return err
		}
	}
	if err := f.network.wan.start(ctx); err != nil {
		return err
	}
	if f.engineer, err = f.addMachine(); err != nil {
		return err
	}
	f.Within = f.engineer.within()
	return f.network.plug(f.engineer, memberAddress(0, engineerNet, f.Team.Me), 0, "default")
}

// startServers starts all that the hosts rely on.
func (f *Fleet) startServers(ctx context.Context) error {
	f.Log("starting the proxies, the stores and any recorders")
	group, ctx := errgroup.WithContext(ctx)
	if f.owns(database.Addr()) {
		group.Go(func() error { return f.startDatabase(ctx) })
	}
	group.Go(func() error { return f.startRecorders(ctx) })
	for cluster := range Clusters {
		if f.owns(cacheOf(cluster).Addr()) {
			group.Go(func() error { return f.startCache(ctx, cluster) })
		}
		group.Go(func() error { return f.startProxy(ctx, cluster) })
	}
	return group.Wait()
}
