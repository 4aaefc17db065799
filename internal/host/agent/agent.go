// Package agent is the node that runs on every host. It tells the host's services the fleet's
// time, and carries what they record to the cluster's recorders.
//
//	rings and images -> collector -> sink -> spool -> three lanes -> a quorum of recorders
//
// Each arrow may stall without harm to the one before, until the spool and then the rings are
// full; then services make holes, and carry on. Nothing is freed until the next step has it
// safe, so the agent may be killed at any instant.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/beat"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/cache"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/threads"
)

// farewell is how long an agent that is told to stop goes on shipping. What is left then stays
// in the spool for the next one.
const farewell = 10 * time.Second

// Options describe one agent.
type Options struct {
	Config        *config.Config
	Host, Cluster string
	Dir           string   // for the spool and the payload cache
	Scanner       []string // as in cache.Options
	HostDir       string
	ServiceUsers  []uint32 // as in a hostdir.Config
	PrivateDir    string   // as a hostdir.Config's Private
	Inventory     inventory.Source
	AwaitsCensus  bool     // its platform posts an inventory.Census
	Platform      Platform // or nil
	Log           *slog.Logger
	Metrics       *metrics.Page
	Priority      *threads.Priority // or nil
	// Ready, if not nil, is called once the host's services can be recorded.
	Ready func()

	// Only the stand-in sets these.
	WallSkew time.Duration
	Links    string // the path of a links file

	// Only a simulation sets these, in place of the machine's disk and its monotonic clock in µs.
	FS        vfs.FS
	Monotonic func() int64
	Kernel    uint64 // identifies that clock
	Hardware  string // and the machine
}

type agent struct {
	Options
	fleet      *client.Fleet
	cluster    *client.Cluster // the group that it ships to
	clock      *fleettime.Clock
	board      *board.Board
	modes      heardModes
	newBoard   signal       // raised when a recorder shows another board than before
	spool      *spool.Spool // that group's
	shippers   []*shipper   // one for each spool, oldest first
	sink       *sink
	shipLog    *shipLog
	renamed    renaming
	cache      *cache.Cache // nil if there is none
	failureLog failureLog
	headroom   headroom

	cachedFrames func([]format.Upload, func(format.Upload, []byte) bool) // the cache's Frames, or nil

	incarnation  uint64   // as in a summary
	predecessors []uint64 // as in a roster.Applicant, until a join succeeds
	streams      recentUntagged

	pageClock atomic.Pointer[pageClock]
	opened    chan struct{} // closed once there is a pageClock
	announced chan struct{} // closed once a health report has followed that

	inherited  int64              // the last promise of an earlier boot, until it has been compared with the fleet's time
	distrusted int64              // that promise, if it was far ahead
	lost       string             // the reason for a loss of data, to be set on the next summary that is shipped
	doubting   time.Time          // since when a majority has lacked a chunk that was shipped
	flushNow   chan chan struct{} // as in a collect.Config
	chunksLost chan struct{}      // tells the collector that what it stored before cannot be relied on

	shipped      atomic.Int64 // the Time of the last summary that this run has shipped
	oldSpools    atomic.Int32 // how many of other groups are left
	spoolDamaged atomic.Bool  // some chunk may have left the spool without being shipped
}

// Run runs an agent until ctx ends or its disk fails.
func Run(ctx context.Context, o Options) error {
	for {
		life, move := context.WithCancelCause(ctx)
		err := runOnce(life, o, move)
		move(nil)
		if err != nil || ctx.Err() != nil || !errors.Is(context.Cause(life), errMoving) {
			return err
		}
	}
}

// runOnce runs an agent that ships to one group.
func runOnce(ctx context.Context, o Options, move context.CancelCauseFunc) (err error) {
	if _, _, err := o.Config.Cluster(o.Cluster); err != nil {
		return err
	}
	fleet, err := client.DialAgent(o.Config, o.Host, o.Cluster)
	if err != nil {
		return err
	}
	defer fleet.Close()
	o.FS = cmp.Or(o.FS, vfs.Default)
	a := &agent{Options: o, fleet: fleet, failureLog: failureLog{log: o.Log}, chunksLost: make(chan struct{}, 1), opened: make(chan struct{}), announced: make(chan struct{})}
	a.flushNow = make(chan chan struct{})
	if err := pack.MakeFolder(a.FS, o.Dir); err != nil {
		return err
	}
	lock, err := a.FS.Lock(filepath.Join(o.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("%s is in use; is another agent running there? %w", o.Dir, err)
	}
	defer lock.Close()
	if a.incarnation, err = hostdir.Incarnation(o.HostDir); err != nil {
		return err
	}
	if err := a.openSpool(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.spool.Close()) }()
	a.shipLog = openShipLog(o.HostDir, a.incarnation, a.sink.last())
	a.sink.shipLog = a.shipLog
	if o.Config.Network == nil { // a simulation's machines share this one's kernel
		release, err := hostdir.HoldIncarnation(a.incarnation)
		if err != nil {
			return err
		}
		defer release()
	}
	if a.cache = a.newCache(); a.cache != nil {
		a.cachedFrames = a.cache.Frames
	}
	defer o.Metrics.Show(a.figures)()

	a.clock = a.newClock()
	a.board = board.New(a.clock.Now)
	defer a.startCache(ctx)()

	// These outlast ctx, to see the last flush off. None of them waits for the roster.
	defer together(ctx,
		a.clock.Run, a.watchBoard, a.report,
		a.shipAll, func(ctx context.Context) { a.awaitMove(ctx, move) },
	)()
	if joined, ok := a.enrol(ctx); ok {
		return a.record(ctx, joined)
	}
	return nil
}

func (a *agent) newClock() *fleettime.Clock {
	clock := fleettime.Config{WallSkew: a.WallSkew, File: filepath.Join(a.Dir, "clock"), Monotonic: a.Monotonic}
	if clock.Name, clock.Kernel = a.Host, a.Kernel; a.Monotonic == nil {
		clock.Kernel = hostdir.KernelClock(a.Config.Keys)
	}
	if last := a.sink.last(); last != nil && last.Incarnation == a.incarnation {
		clock.RanTo = last.Time
	}
	for i, r := range a.cluster.Recorders {
		clock.Sources = append(clock.Sources, func(ctx context.Context) (fleettime.Reading, error) { return r.CompareClock(ctx, a.clock.Claim(i)) })
	}
	return fleettime.New(clock)
}

// together starts tasks, which run until stop is called, even if ctx ends first.
func together(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (a *agent) openSpool(ctx context.Context) error {
	hashKey, err := a.Config.Keys.HashKey()
	if err != nil {
		return err
	}
	latest, err := a.openSpools(ctx)
	if err != nil {
		return err
	}
	a.sink = &sink{spool: a.spool, cluster: a.cluster, hashKey: hashKey, log: a.Log, seen: tally{holes: map[string]int64{}}}
	if a.lost = a.owed(); latest == nil {
		return nil
	}
	last, err := format.ParseSummary(latest.Summary)
	if err != nil {
		return err
	}
	if last.Host != a.Host || last.Cluster != a.Cluster {
		return fmt.Errorf("%s is the data folder of host %s in cluster %s; give this agent one of its own", a.Dir, last.Host, last.Cluster)
	}
	// What was spooled under one key is refused under another, so the two are never mixed.
	if a.cluster.Verify(&api.Item{Label: latest}) != nil {
		return fmt.Errorf("%s was written with another fleet.key; put that key back, or give this agent a new data folder if the host has changed fleets", a.Dir)
	}
	a.sink.latest = last
	a.sink.noteAwaited(a.readPeers())
	if last.Incarnation != a.incarnation {
		a.inherited = last.Time
	}
	return a.loadRenaming()
}

// record runs the host folder until ctx ends.
func (a *agent) record(ctx context.Context, joined int64) error {
	dir, err := a.openHostDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	a.updatePage(dir)
	a.shipped.Store(a.clock.Now())
	close(a.opened)
	translator, followTranslations := a.watchTranslations()
	defer together(ctx,
		followTranslations,
		func(ctx context.Context) { a.Priority.Follow(ctx, a.behind, a.Log) },
		func(ctx context.Context) { a.stayOnRoster(ctx, dir) },
		func(ctx context.Context) { a.watchCores(ctx, dir) },
		func(ctx context.Context) { a.watchHeadroom(ctx, dir) },
		func(ctx context.Context) { every(ctx, config.LinksPoll, func() { a.updatePage(dir) }) },
		func(ctx context.Context) { a.spreadListeners(ctx, dir) },
		func(ctx context.Context) { a.spreadFaults(ctx, dir) },
		func(ctx context.Context) { a.passOnModes(ctx, dir) },
		func(ctx context.Context) { a.updateTenants(ctx, dir) },
	)()

	ready := sync.OnceFunc(func() {
		a.awaitAnnouncement()
		a.Log.Info("ready", "host_dir", a.HostDir)
		if a.Ready != nil {
			a.Ready()
		}
	})
	var untagged func(collect.Untagged, uint32, collect.Sighting)
	if a.Config.Faults {
		untagged = a.streams.note
	}
	var frames collect.Cache
	if a.cache != nil {
		frames = a.cache
	}
	for ; ctx.Err() == nil; joined = 0 {
		c, err := collect.New(dir, a.sink, collect.Config{
			Host: a.Host, Cluster: a.Cluster, Incarnation: a.incarnation,
			Every: a.Config.CutEvery, Last: a.sink.last(), Joined: joined, Heard: a.clock.Heard, Retain: a.spool.Retain,
			Clocks: a.clock.Report, Monotonic: a.clock.Monotonic, Untagged: untagged, Addresses: a.allAddresses, Translator: translator, Cache: frames,
			Inventory: a.countedInventory(dir), FlushNow: a.flushNow,
		})
		if err != nil {
			return err
		}
		ready()
		if err := errors.Join(a.collect(ctx, c), c.Close()); err != nil {
			return err
		}
	}
	return nil
}

// collect runs a collector until ctx ends, or until it must be replaced by one that will store
// its binaries and pieces afresh.
func (a *agent) collect(ctx context.Context, c *collect.Collector) error {
	running, replace := context.WithCancel(ctx)
	defer replace()
	go func() {
		select {
		case <-a.chunksLost:
			replace()
		case <-running.Done():
		}
	}()
	for running.Err() == nil {
		// A run that lasts a while without an error has put the last one behind it.
		mended := time.AfterFunc(3*a.Config.CutEvery, func() { a.failureLog.note("collecting", nil) })
		err := c.Run(running)
		mended.Stop()
		if errors.Is(err, hostdir.ErrDeleted) {
			return err
		}
		if errors.Is(err, pack.ErrSync) {
			return fmt.Errorf("%w; start the agent again, on another disk if this recurs", err)
		}
		a.failureLog.note("collecting", err)
		client.Pause(running)
	}
	if cause := context.Cause(ctx); ctx.Err() == nil || errors.Is(cause, config.ErrReloading) || errors.Is(cause, errMoving) {
		return nil // the next collector takes over at once
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
	defer cancel()
	_, err := c.Drain(ctx)
	if err == nil {
		err = c.Farewell(ctx)
	}
	if err := errors.Join(err, a.spool.AwaitEmpty(ctx)); err != nil {
		_, unshipped := a.spoolSize()
		a.Log.Warn("stopping with work left for the next start", "unshipped_bytes", unshipped, "error", err)
	}
	return nil
}

func (a *agent) openHostDir() (*hostdir.Dir, error) {
	secret, err := a.Config.Keys.Secret()
	if err != nil {
		return nil, err
	}
	_, place, err := a.Config.Cluster(a.Cluster)
	if err != nil {
		return nil, err
	}
	var clusters []string
	for _, c := range a.Config.Clusters {
		clusters = append(clusters, c.Name)
	}
	return hostdir.Open(a.HostDir, hostdir.Config{
		Name: a.Host, Secret: secret, Cluster: uint64(place), Clusters: clusters, ClockOffset: a.clock.Offset(),
		Epoch: a.Config.CheckpointEvery, Stagger: a.Config.Stagger(), MaxAhead: fleettime.MaxAhead,
		RingSize: uint64(a.Config.RingSize), Spread: timeToSpread(a.Config), OutgrowAfter: a.Config.OutgrowAfter, Offload: offloadSetting(a.Config),
		Monotonic: a.Monotonic, Successors: true, ServiceUsers: a.ServiceUsers, Caches: a.cache != nil, Private: a.PrivateDir,
		Allocates: a.Monotonic == nil, // a simulation has no services, and cannot wait on a real socket
		FirstPort: uint64(a.Config.CompanionPorts.First), LastPort: uint64(a.Config.CompanionPorts.Last), NoHeaderTo: a.Config.NoHeaderTo,
	})
}

// every calls f at intervals until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	for beat.Next(ctx, interval) {
		f()
	}
}
