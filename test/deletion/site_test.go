package deletion

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/publisher"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A site is one cluster with one host.
type site struct {
	*testing.T
	dice      *rand.Rand
	recorders *recordertest.Fleet
	bucket    string // the archive's folder, or ""

	began         time.Time
	recordersLost stoppable // both of their clocks
	hostLost      atomic.Int64
	cutOff        atomic.Bool

	inventory   inventory.Source // or nil
	kernel      uint64           // if it is not 0, the host's clock is measured
	only        seal.Selection   // if it is set, pulls store no seal
	boot        int
	lastProcess format.ProcessID
	stopAgent   func()

	mu    sync.Mutex
	spans []*span
	// calm is even while no fault is under way, and changes as each begins and ends.
	calm      atomic.Int64
	deletions atomic.Int64 // those at which the invariant was checked
}

// A stoppable says how much a clock has lost.
type stoppable struct {
	mu      sync.Mutex
	lost    time.Duration
	stopped time.Time
}

func (c *stoppable) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.stopped.IsZero() {
		return c.stopped.Add(-c.lost)
	}
	return time.Now().Add(-c.lost)
}

func (c *stoppable) set(lost time.Duration, stopped time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lost, c.stopped = lost, stopped
}

func newSite(t *testing.T, seed uint64) *site {
	s := &site{T: t, dice: rand.New(rand.NewPCG(seed, 0)), began: time.Now().Add(-time.Hour), stopAgent: func() {}}
	s.calm.Store(1)
	switch s.recorders = recordertest.NewSmall(t, "us"); seed % 6 / 2 {
	case 1:
		s.recorders = recordertest.New(t, "us")
	case 2:
		s.recorders.AddGroup(groupFor("host"))
	}
	f := s.recorders
	f.Config.KeepFor, f.Config.CheckpointEvery, f.Config.CacheSize, f.SweepEvery = time.Minute, 2*time.Second, 0, 3*time.Second
	f.Judge, f.WallClock, f.Monotonic, f.FS = catalog.Judge, s.recordersLost.now, map[string]func() int64{}, map[string]vfs.FS{}
	if seed%2 == 1 {
		s.bucket = t.TempDir()
		f.Config.Archive, f.Archived, f.OpenArchive = "file://"+s.bucket+"?no_tmp_dir=true&metadata=skip", catalog.Archived, catalog.OpenArchive
	}
	stoodStill := func() int64 { return s.recordersLost.now().Sub(s.began).Microseconds() }
	for _, name := range s.names() {
		f.Monotonic[name], f.FS[name] = stoodStill, watchedFS{vfs.Default, s.checkDeletion}
	}
	f.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
		var copying sync.WaitGroup
		defer copying.Wait()
		copying.Go(func() { catalog.Copy(ctx, cluster, place, f.Config.Recording, s.log()) })
		publisher.Run(ctx, fleet, cluster, place, f.Config.Recording, s.log(), func(int64, string) {})
	}
	t.Cleanup(s.stop)
	return s
}

func (s *site) log() *slog.Logger { return slog.New(slog.NewTextHandler(s.Output(), nil)) }

func (s *site) names() (names []string) {
	for _, group := range s.recorders.Config.Clusters[0].AllGroups() {
		for _, r := range group.Recorders {
			names = append(names, r.Name)
		}
	}
	return names
}

// groupFor names a group that a host prefers to the main one.
func groupFor(host string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("group-", i); config.CompareGroups(host, name, "us") < 0 {
			return name
		}
	}
}

// A watchedFS tells of each pack that has been deleted.
type watchedFS struct {
	vfs.FS
	deleted func()
}

func (w watchedFS) Remove(name string) error {
	err := w.FS.Remove(name)
	if strings.HasSuffix(name, ".pack") {
		w.deleted()
	}
	return err
}

func (s *site) dataDir() string { return s.recorders.Dir("host") }
func (s *site) hostDir() string { return s.recorders.Dir(fmt.Sprint("boot-", s.boot)) }

func (s *site) hostClock() int64 { return time.Since(s.began).Microseconds() - s.hostLost.Load() }

// A link is the host's, on which calls hang while it is cut off.
type link struct {
	http.RoundTripper
	cut *atomic.Bool
}

func (l link) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.cut.Load() {
		client.Sleep(request.Context(), 2*time.Second)
		return nil, errors.New("the call timed out")
	}
	return l.RoundTripper.RoundTrip(request)
}

// startAgent returns once the agent is ready. It is stopped as if it were killed, with no farewell.
func (s *site) startAgent() {
	stop := s.runAgent(agent.Options{Host: "host", Dir: s.dataDir(), HostDir: s.hostDir(), Hardware: "machine", Inventory: s.inventory, Kernel: s.kernel}, &s.cutOff)
	s.stopAgent = func() { stop(config.ErrReloading) }
}

// runAgent completes an agent's options, and returns once it is ready. If it is stopped with no cause, it says farewell.
func (s *site) runAgent(o agent.Options, cutOff *atomic.Bool) (stop func(cause error)) {
	o.Config = s.recorders.As(config.Agent(o.Host))
	o.Config.Network = link{o.Config.Network, cutOff}
	ctx, cancel := context.WithCancelCause(context.Background())
	ready, done := make(chan struct{}), make(chan struct{})
	o.Cluster, o.Log, o.Ready = "us", s.log(), sync.OnceFunc(func() { close(ready) })
	if o.Monotonic == nil {
		o.Monotonic = s.hostClock
	}
	go func() {
		defer close(done)
		if err := agent.Run(ctx, o); err != nil {
			s.Errorf("the agent: %v", err)
		}
	}()
	stop = func(cause error) { cancel(cause); <-done }
	select {
	case <-ready:
	case <-time.After(time.Minute):
		stop(config.ErrReloading)
		s.Fatal("the agent is not ready")
	}
	return stop
}

func (s *site) stop() {
	s.calm.Or(1)
	s.stopAgent()
	s.recorders.StopAll()
}

// snapshot copies some folders, and returns a function that puts them back. Each keeps its inode.
func (s *site) snapshot(folders ...string) (restore func()) {
	copies := make([]string, len(folders))
	for i, folder := range folders {
		copies[i] = s.TempDir()
		must.Do(s, copyFolder(copies[i], folder))
	}
	return func() {
		for i, folder := range folders {
			for _, entry := range must.Get(os.ReadDir(folder)) {
				must.Do(s, os.RemoveAll(filepath.Join(folder, entry.Name())))
			}
			must.Do(s, copyFolder(folder, copies[i]))
		}
	}
}

// copyFolder leaves out sockets and pipes, which an agent makes again.
func copyFolder(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		info, err := d.Info()
		switch {
		case err != nil:
			return err
		case d.IsDir():
			return errors.Join(os.Mkdir(filepath.Join(to, name), 0o700), os.Chmod(filepath.Join(to, name), info.Mode()))
		case !d.Type().IsRegular():
			return nil
		}
		contents, err := os.ReadFile(filepath.Join(from, name))
		return errors.Join(err, os.WriteFile(filepath.Join(to, name), contents, info.Mode()))
	})
}

// with gives a function a catalog of its own.
func (s *site) with(use func(*catalog.Catalog) error) error {
	c := must.Get(catalog.Open(s.recorders.Config))
	defer c.Close()
	return use(c)
}
