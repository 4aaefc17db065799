// Package recorder is the node that stores what agents ship. It holds no key to any of it.
//
// A cluster's recorders have no leader. Each takes whatever it is sent, syncs it, and says so;
// writers count the answers. Each also follows what its peers store and fetches what it lacks,
// which is all the repair that a restart, an emptied disk or a damaged one needs.
package recorder

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster/etcd"
)

// Options describe one recorder.
type Options struct {
	Config   *config.Config
	Name     string
	Address  string // where it listens, if not at its address in the config
	Dir      string
	RunDir   string    // a folder in memory that outlasts the recorder, if there is one; see memory
	Note     *Note     // used in its place, if it is not nil
	Disk     *OpenDisk // if it is not nil, Run leaves the disk open there for the next Run
	VMClock  string    // the path of the machine's VMClock device, which need not exist
	WallSkew time.Duration
	Log      *slog.Logger
	Metrics  *metrics.Page
	// Serve is called once the recorder is ready: it knows the time, and can change the roster.
	// It is given the recorder's group and its place there, and must return when ctx ends.
	Serve func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int)
	// Judge, if not nil, judges the time from through to, and stores what is sealed.
	Judge func(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error
	// CheckUploads, if not nil, asks hosts for the cached frames that some time needs.
	CheckUploads func(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error
	// Archived is nil with no archive. It returns how much of the cluster is in it. Nothing else is deleted.
	Archived func(ctx context.Context, cluster *client.Cluster, settings config.Recording) (retention.Archived, error)
	// OpenArchive is nil with no archive. Whatever is to be deleted is first read back from it.
	OpenArchive func(cluster *client.Cluster, settings config.Recording) (retention.Archive, error)
	// SweepEvery, if not 0, replaces the usual time between sweeps.
	SweepEvery time.Duration

	// Only a simulation sets these, in place of the machine's disk, its monotonic clock in µs, its
	// port, and etcd. Listen passes calls to a handler until ctx ends.
	FS        vfs.FS
	Monotonic func() int64
	Kernel    uint64 // identifies that clock
	WallClock func() time.Time
	Listen    func(ctx context.Context, calls http.Handler) error
	Etcd      clientv3.KV
}

// An OpenDisk keeps a recorder's disk open from one config to the next. Opening it again would scan its latest
// packs, and leave it read-only if another program has filled it.
type OpenDisk struct{ disk *disk.Disk }

// Close must follow the last Run.
func (o *OpenDisk) Close() error {
	if o.disk == nil {
		return nil
	}
	d := o.disk
	o.disk = nil
	return d.Close()
}

type recorder struct {
	Options
	identity     *identity
	fleet        *client.Fleet
	cluster      *client.Cluster    // its group
	peers        []*client.Recorder // the others of that
	disk         *disk.Disk
	archive      retention.Archive // nil if the config has none
	memory       *memory
	clock        *fleettime.Clock
	board        *board.Board
	forRecorders *board.Board // the same, but for the flows, which change too often to pass on
	forHosts     *board.Board // and also but for the receipts that each host would otherwise hear from every other

	member *etcd.Member // nil with the operator's etcd
	kv     func() (clientv3.KV, error)
	// etcdOwner is the fleet's fingerprint, if that etcd is the operator's.
	etcdOwner string
	changes   chan *rosterChange

	seals       sealQueue
	pendingPins sync.Map // has the *api.Label of each pin, from before its check until it is stored
	counting    sync.Mutex
	pinCounts   map[pinner]pinCount // under counting

	pinsChanged chan struct{}             // has a value if the pins should be read again at once
	witnessing  chan struct{}             // has a value while the ledger is renewed, which takes calls
	ledger      atomic.Pointer[api.Label] // nil while the pins cannot be read for sure

	awaitingWitnesses atomic.Bool
	lastChains        lastChains

	notingModes sync.Mutex

	pulls    pulls
	tunnels  tunnels
	workers  tunnels
	demands  demands
	results  results
	caughtUp atomic.Int32 // with how many peers, since it started
	noted    sync.Once    // the config's recorders, on the disk
	repaired atomic.Int64
	followed sync.Map // by peer, a time at which it held nothing that this disk has not fetched or wanted
	agents   sync.Map // by host, the latest *api.AgentHealth

	untrusted atomic.Pointer[string] // why an item of the fleet was refused; only another ca.crt mends that

	listening time.Time // since when agents could report
}

// Run runs a recorder until ctx ends or its disk fails. Running it again heals what can be healed.
func Run(ctx context.Context, o Options) error {
	counter := openGenerationCounter(o.VMClock, o.Log)
	defer counter.close()
	for {
		err := runOnce(ctx, o, counter)
		if errors.Is(err, disk.ErrHasRoom) {
			o.Log.Info("the disk has room again; opening it for writing")
			continue
		}
		if !errors.Is(err, errRestored) {
			return err
		}
		o.Log.Warn("starting afresh, with no say in the roster until it has caught up with its peers", "reason", err)
	}
}

func runOnce(ctx context.Context, o Options, counter generationCounter) (err error) {
	self, group, cluster, err := o.Config.Recorder(o.Name)
	if err != nil {
		return err
	}
	secure, err := o.Config.Keys.ServerTLS()
	if err != nil {
		return err
	}
	fleet, err := client.Dial(o.Config, config.RoleRecorder, cluster.Name)
	if err != nil {
		return err
	}
	defer fleet.Close()

	r := &recorder{Options: o, fleet: fleet, cluster: fleet.Group(group.Name), changes: make(chan *rosterChange, 1024)}
	r.seals.asked = make(chan struct{}, 1)
	r.pinsChanged, r.witnessing = make(chan struct{}, 1), make(chan struct{}, 1)
	r.pinCounts = map[pinner]pinCount{}
	r.pulls.logged, r.pulls.refilledAt = map[audit.Deed]*loggedPull{}, map[string]time.Time{}
	if r.identity, err = newIdentity(o.Config, o.Name, r.cluster); err != nil {
		return err
	}
	open := cmp.Or(o.Disk, new(OpenDisk))
	if open.disk == nil {
		if open.disk, err = disk.Open(cmp.Or(o.FS, vfs.Default), o.Dir, o.Log); err != nil {
			return err
		}
	}
	r.disk = open.disk
	defer func() {
		if o.Disk == nil || r.disk.Err() != nil || errors.Is(err, errRestored) {
			err = errors.Join(err, open.Close())
		}
	}()
	if err := r.claimDisk(); err != nil {
		return err
	}
	r.results.open(filepath.Join(o.Dir, "results"))
	if o.OpenArchive != nil {
		if r.archive, err = o.OpenArchive(r.cluster, o.Config.Recording); err != nil {
			return err
		}
		defer r.archive.Close()
	}
	others := r.meet(fleet)
	if err := r.checkMembers(); err != nil {
		return err
	}
	dormant, err := r.restoreOrders()
	if err != nil {
		return err
	}
	if r.memory, err = openMemory(r.disk, r.current, counter, o); err != nil {
		return err
	}
	r.resumeModes(dormant)
	if err := r.expectWitnesses(); err != nil {
		return err
	}
	switch {
	case r.retiring():
		r.kv = func() (clientv3.KV, error) { return nil, errors.New("it is retiring") }
	case !r.cluster.IsMain(): // it keeps no roster, and so needs no etcd to be ready
		r.kv = func() (clientv3.KV, error) { return nil, nil }
	case o.Etcd != nil:
		r.kv = func() (clientv3.KV, error) { return o.Etcd, nil }
	case len(cluster.Etcd) == 0:
		r.embedEtcd(cluster)
	default:
		if r.etcdOwner, err = o.Config.Keys.Fleet(); err != nil {
			return err
		}
		operators, err := etcd.Connect(cluster.Etcd, secure, o.Config.Revoked)
		if err != nil {
			return err
		}
		defer operators.Close()
		r.kv = func() (clientv3.KV, error) { return operators, nil }
	}
	if r.Listen == nil {
		listener, err := net.Listen("tcp", cmp.Or(o.Address, self.Address))
		if err != nil {
			return err
		}
		r.Listen = func(ctx context.Context, calls http.Handler) error {
			return r.listen(ctx, tls.NewListener(connlimit.New(listener, maxConnections), secure), calls)
		}
	}
	o.Log.Info("listening", "address", self.Address, "disk", r.disk.ID(), "stored_bytes", r.disk.Bytes())
	defer o.Metrics.Show(r.figures)()
	return r.run(ctx, others, dormant)
}

func (r *recorder) run(ctx context.Context, others []*client.Recorder, dormant map[mode.Order]*api.Notice) error {
	r.listening = time.Now()
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	served := make(chan error, 1)
	tasks.Go(func() { served <- r.serve(ctx) })
	tasks.Go(func() { r.clock.Run(ctx) })
	tasks.Go(func() { r.fetchWanted(ctx) })
	tasks.Go(func() { r.scrub(ctx) })
	tasks.Go(func() { r.keepRoster(ctx) })
	tasks.Go(func() { r.sweep(ctx) })
	tasks.Go(func() { r.expireResults(ctx) })
	tasks.Go(func() { r.evaluateSeals(ctx) })
	tasks.Go(func() { r.announcePins(ctx) })
	tasks.Go(func() { r.awakenModes(ctx, dormant) })
	tasks.Go(func() { r.awaitWitnesses(ctx) })
	tasks.Go(func() { r.gatherAudit(ctx) })
	tasks.Go(func() { r.copyPins(ctx) })
	tasks.Go(func() { r.announce(ctx) })
	if r.member != nil {
		tasks.Go(func() { r.member.Run(ctx) })
	}
	if !r.retiring() { // and so it never catches up, and never deletes
		for _, peer := range r.sources() {
			tasks.Go(func() { r.follow(ctx, peer) })
		}
	}
	for _, other := range others {
		tasks.Go(func() { other.WatchBoard(ctx, r.hear) })
	}
	select {
	case err := <-served:
		return err
	case <-r.memory.restored:
		return errRestored
	case <-r.disk.Failed():
		return fmt.Errorf("the disk is out of service; start the recorder again, on a new disk if this recurs: %w", r.disk.Err())
	}
}

// retiring reports whether this recorder is only here to hand over what it holds.
func (r *recorder) retiring() bool { return !slices.Contains(r.cluster.Names(), r.Name) }

// sources returns the recorders that this one copies from.
func (r *recorder) sources() []*client.Recorder { return slices.Concat(r.peers, r.cluster.Retiring) }

// meet sets up what depends on the other recorders, and returns those whose boards it must watch. Only the main groups
// call each other across clusters, and have a say in the fleet's time. Another group follows its main one, as an agent does.
func (r *recorder) meet(fleet *client.Fleet) (others []*client.Recorder) {
	clock := fleettime.Config{Recorder: r.cluster.IsMain(), WallSkew: r.WallSkew, File: filepath.Join(r.Dir, "clock"), Monotonic: r.Monotonic, WallClock: r.WallClock, Log: r.Log}
	if clock.Name, clock.Kernel = "recorder "+r.Name, r.Kernel; r.Monotonic == nil {
		clock.Kernel = hostdir.KernelClock(r.Config.Keys)
	}
	for _, cluster := range fleet.Clusters {
		if len(fleet.Clusters) > 1 {
			clock.Alike = max(clock.Alike, len(cluster.Recorders))
		}
		for _, other := range cluster.Recorders {
			switch {
			case other.Name == r.Name:
			case r.cluster.IsMain() || cluster == r.cluster.Main():
				others, clock.Sources = append(others, other), append(clock.Sources, r.clockSource(other, len(clock.Sources)))
			default: // a main group with no hosts has nobody to store its own exchanges
				clock.Measured = append(clock.Measured, other.ReadClock)
			}
		}
	}
	r.peers = slices.DeleteFunc(slices.Clone(r.cluster.Recorders), func(peer *client.Recorder) bool { return peer.Name == r.Name })
	if r.cluster.IsMain() {
		for _, group := range r.cluster.Groups()[1:] {
			others = append(others, group.Recorders...)
		}
	} else {
		others = append(others, r.peers...)
	}
	clock.Past, _ = rosterHeight(r.disk) // without it, the wall clocks are believed
	r.clock = fleettime.New(clock)
	r.board, r.forRecorders, r.forHosts = board.New(r.clock.Now), board.New(r.clock.Now), board.New(r.clock.Now)
	return others
}

func (r *recorder) embedEtcd(cluster *config.Cluster) {
	c := etcd.Config{Name: r.Name, Cluster: cluster, Keys: r.Config.Keys, Revoked: r.Config.Revoked, Dir: filepath.Join(r.Dir, "etcd"), Whole: r.memory.isWhole, Room: r.disk.HasWorkingRoom, Log: r.Log}
	for _, peer := range r.peers {
		c.Peers = append(c.Peers, peer)
	}
	r.member = etcd.NewMember(c)
	r.kv = r.member.KV
}

// announce calls Serve when it is time.
func (r *recorder) announce(ctx context.Context) {
	for poll := time.Tick(20 * time.Millisecond); ; {
		if _, err := r.kv(); err == nil && r.clock.Now() != 0 && r.memory.isWhole() {
			break
		}
		select {
		case <-poll:
		case <-ctx.Done():
			return
		}
	}
	r.Log.Info("ready")
	r.Serve(ctx, r.fleet, r.cluster, slices.IndexFunc(r.cluster.Recorders, func(c *client.Recorder) bool { return c.Name == r.Name }))
}
