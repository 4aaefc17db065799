// Package recordertest runs real recorders, with real disks, inside a test. They have real sockets and a real
// etcd too, unless the test runs under InVirtualTime.
package recordertest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/retention"
)

// A Fleet is the recorders of some clusters. Those of cluster "us" are us-1, us-2 and us-3.
type Fleet struct {
	Config *config.Config
	Path   string // of the config file
	// Monotonic may hold a clock for a recorder to use, from when it is next started.
	Monotonic map[string]func() int64
	// WallClock, if not nil, is every recorder's.
	WallClock func() time.Time
	// FS may hold a file system for it in the same way.
	FS map[string]vfs.FS
	// These are given to each recorder as it starts; see recorder.Options.
	WallSkew    time.Duration
	Judge       func(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error
	Archived    func(ctx context.Context, cluster *client.Cluster, settings config.Recording) (retention.Archived, error)
	OpenArchive func(cluster *client.Cluster, settings config.Recording) (retention.Archive, error)
	Serve       func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) // may be nil
	// Prepare, if not nil, may change one recorder's options.
	Prepare func(*recorder.Options)
	// SweepEvery, if not 0, spaces the sweeps. With the default cut_every there are otherwise none, so that a test
	// whose summaries name chunks that it never stored gets the same answers however slowly it runs.
	SweepEvery time.Duration

	t       testing.TB
	running map[string]*node
	network *network // nil in real time
}

const patience = 2 * time.Minute

type node struct {
	stop        context.CancelFunc
	ready, done chan struct{}
}

// New describes a fleet with three recorders in each cluster, and starts none of them.
func New(t testing.TB, clusters ...string) *Fleet {
	t.Helper()
	dir := t.TempDir()
	c := &config.Config{Recording: config.DefaultRecording(), Keys: config.Keys(filepath.Join(dir, "keys"))}
	// The test has a loopback address to itself, so no port can be taken while its owner is down.
	ip, port := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)), 17400
	for _, name := range clusters {
		cluster := config.Cluster{Name: name}
		for i := range 3 {
			port++
			cluster.Recorders = append(cluster.Recorders, config.Recorder{Name: fmt.Sprintf("%s-%d", name, i+1), Address: fmt.Sprintf("%s:%d", ip, port)})
		}
		c.Clusters = append(c.Clusters, cluster)
	}
	f := &Fleet{Config: c, Path: filepath.Join(dir, "config.yaml"), t: t, running: map[string]*node{}}
	must.Do(f.t, c.Keys.Generate())
	must.Do(f.t, c.Save(f.Path))
	if n, ok := networks.Load(t); ok {
		f.network = n.(*network)
		c.Network = caller{f.network, string(config.RoleClient)}
	}
	t.Cleanup(f.StopAll)
	return f
}

// Start returns a new fleet, once all its recorders are ready.
func Start(t testing.TB, clusters ...string) *Fleet {
	t.Helper()
	f := New(t, clusters...)
	f.StartAll()
	if f.network == nil {
		f.awaitMembers()
	}
	return f
}

// awaitMembers waits until every recorder is a working member of etcd. One may have been ready in a founding that was then given up.
func (f *Fleet) awaitMembers() {
	f.t.Helper()
	fleet := f.Dial(config.RoleRecorder)
	defer fleet.Close()
	isOut := func(r *client.Recorder) bool {
		health, _ := r.Health(f.t.Context(), &api.HealthRequest{}) // no answer reads as no member
		return health.GetEtcd() != api.EtcdState_ETCD_STATE_SERVING
	}
	for _, cluster := range fleet.Clusters {
		for start := time.Now(); slices.ContainsFunc(cluster.Recorders, isOut); time.Sleep(20 * time.Millisecond) {
			if time.Since(start) > patience {
				f.t.Fatalf("a recorder of %s is no member of its etcd", cluster.Name)
			}
		}
	}
}

// StartAll starts every recorder, and returns once all are ready.
func (f *Fleet) StartAll() {
	f.t.Helper()
	for _, cluster := range f.Config.Clusters {
		for _, g := range cluster.AllGroups() {
			for _, r := range g.Recorders {
				f.Start(r.Name)
			}
		}
	}
	f.AwaitReady()
}

// StopAll stops every recorder that is running.
func (f *Fleet) StopAll() {
	for name := range f.running {
		f.Stop(name)
	}
}

// Dir is a recorder's data folder.
func (f *Fleet) Dir(name string) string { return filepath.Join(filepath.Dir(f.Path), name) }

// Start starts a recorder, and does not wait for it.
func (f *Fleet) Start(name string) {
	ctx, stop := context.WithCancel(context.Background())
	n := &node{stop, make(chan struct{}), make(chan struct{})}
	f.running[name] = n
	cfg, monotonic, fsys := f.As(string(config.RoleRecorder)), f.Monotonic[name], f.FS[name]
	sweepEvery := f.SweepEvery
	if sweepEvery == 0 && f.Config.CutEvery == config.DefaultRecording().CutEvery {
		sweepEvery = 24 * time.Hour
	}
	go func() {
		defer close(n.done)
		log := slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("recorder", name)
		o := recorder.Options{Config: cfg, Name: name, Dir: f.Dir(name), RunDir: f.Dir("run"), Log: log, Monotonic: monotonic, FS: fsys, Judge: f.Judge, Archived: f.Archived, SweepEvery: sweepEvery}
		o.OpenArchive, o.WallSkew, o.WallClock = f.OpenArchive, f.WallSkew, f.WallClock
		ready := sync.OnceFunc(func() { close(n.ready) })
		o.VMClock, o.Serve = f.Dir(name+".vmclock"), func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
			if ready(); f.Serve != nil {
				f.Serve(ctx, fleet, cluster, place)
			}
		}
		if f.network != nil {
			f.network.attach(&o)
		}
		if f.Prepare != nil {
			f.Prepare(&o)
		}
		if err := recorder.Run(ctx, o); err != nil {
			f.t.Errorf("recorder %s: %v", name, err)
		}
	}()
}

// AwaitReady waits for every recorder that was started to have been ready.
func (f *Fleet) AwaitReady() {
	f.t.Helper()
	for name, n := range f.running {
		select {
		case <-n.ready:
		case <-n.done:
			f.t.Fatalf("recorder %s stopped", name)
		case <-time.After(patience):
			f.t.Fatalf("recorder %s is not ready", name)
		}
	}
}

// Stop stops a recorder, and waits for it.
func (f *Fleet) Stop(name string) {
	n := f.running[name]
	delete(f.running, name)
	n.stop()
	<-n.done
}

// Dial returns a client in the given role. An agent is that of the host named "host".
func (f *Fleet) Dial(role config.Role) *client.Fleet {
	f.t.Helper()
	if role == config.RoleAgent {
		return f.dialled(client.DialAgent(f.As(config.Agent("host")), "host", f.Config.Home()))
	}
	return f.dialled(client.Dial(f.As(string(role)), role, f.Config.Home()))
}

func (f *Fleet) dialled(fleet *client.Fleet, err error) *client.Fleet {
	f.t.Helper()
	must.Do(f.t, err)
	f.t.Cleanup(fleet.Close)
	return fleet
}

// DialPrivileged returns a client that may do all but inject faults: it has a recorder's certificate
// and a client's keys.
func (f *Fleet) DialPrivileged() *client.Fleet {
	f.t.Helper()
	insider, keys := *f, f.t.TempDir()
	insider.Config = new(*f.Config)
	insider.Config.Keys = config.Keys(keys)
	must.Do(f.t, os.CopyFS(keys, os.DirFS(string(f.Config.Keys))))
	for _, file := range []string{".crt", ".key"} {
		must.Do(f.t, os.Rename(filepath.Join(keys, "recorder"+file), filepath.Join(keys, "client"+file)))
	}
	return f.dialled(client.Dial(insider.As(string(config.RoleRecorder)), config.RoleClient, f.Config.Home()))
}

// NewSmall is New with one recorder in each cluster, for tests that need no quorum.
func NewSmall(t testing.TB, clusters ...string) *Fleet {
	t.Helper()
	f := New(t, clusters...)
	for i := range f.Config.Clusters {
		f.Config.Clusters[i].Recorders = f.Config.Clusters[i].Recorders[:1]
	}
	must.Do(t, f.Config.Save(f.Path))
	return f
}

// AddGroup lists another group in the first cluster, with one recorder of the group's own name. It starts nothing.
func (f *Fleet) AddGroup(name string) {
	f.t.Helper()
	cluster := &f.Config.Clusters[0]
	ip, _, _ := strings.Cut(cluster.Recorders[0].Address, ":")
	only := config.Recorder{Name: name, Address: fmt.Sprint(ip, ":", 17500+len(cluster.Groups))}
	cluster.Groups = append(cluster.Groups, config.Group{Name: name, Recorders: []config.Recorder{only}})
	must.Do(f.t, f.Config.Save(f.Path))
}
