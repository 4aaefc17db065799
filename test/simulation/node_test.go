package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/publisher"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/roster/etcd/etcdtest"
)

// A node is a machine, and the agent or recorder that is kept running on it.
type node struct {
	world   *world
	name    string
	cluster *cluster
	role    config.Role
	run     func(*life) error

	skew  time.Duration // of its wall clock
	drift int64         // of its monotonic clock, in parts per million

	keys        config.Keys      // if not the fleet's
	listed      []config.Cluster // likewise
	retired     bool             // its program is not started again
	boot        int
	disk        *vfs.MemFS
	life        *life // the latest
	downUntil   time.Time
	pausedUntil time.Time
	fullUntil   time.Time
}

// A life is one run of a node's program.
//
// Goroutines cannot be killed. So a life that is dead has only lost its hold on the world: its calls
// fail, and the node goes on with a copy of the disk. The next life begins when it has wound down.
type life struct {
	*node
	ctx  context.Context
	stop context.CancelFunc
	boot int
	fs   vfs.FS

	calls   http.Handler    // a recorder's, while it listens
	serving context.Context // ends when it stops listening
	dead    bool
	// After so many more steps, doom strikes. A step is a write or a sync of a pack, or either end of a call.
	steps int
	doom  func()
}

func (w *world) newNode(name string, c *cluster, role config.Role) *node {
	dice := w.dice("clocks", name)
	w.nodes[name] = &node{
		world: w, name: name, cluster: c, role: role, disk: vfs.NewCrashableMem(),
		skew: dice.upTo(400*time.Millisecond) - 200*time.Millisecond, drift: dice.Int64N(200) - 100,
		downUntil: w.began.Add(dice.upTo(200 * time.Millisecond)),
	}
	return w.nodes[name]
}

func (w *world) newRecorder(name string, c *cluster) *node {
	n := w.newNode(name, c, config.RoleRecorder)
	n.run = func(l *life) error {
		cfg, log := l.config(), l.log()
		return recorder.Run(l.ctx, recorder.Options{
			Config: cfg, Name: name, Dir: n.dir(), WallSkew: n.skew, Log: log,
			FS: l.fs, Monotonic: n.clock(l.boot), Kernel: n.kernel(l.boot), Etcd: etcdtest.KV(l.reachEtcd),
			Listen: func(ctx context.Context, calls http.Handler) error {
				w.locked(func() { l.calls, l.serving = calls, ctx })
				<-ctx.Done()
				w.locked(func() { l.calls = nil })
				return nil
			},
			Judge: catalog.Judge,
			Serve: func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
				var sealing sync.WaitGroup
				defer sealing.Wait()
				if w.sharded() && w.seed%2 == 0 { // as in a large fleet
					sealer := &catalog.Sealer{Fleet: fleet, Settings: cfg.Recording, Name: name, Log: log}
					sealing.Go(func() { sealer.Run(ctx) })
				}
				publisher.Run(ctx, fleet, cluster, place, cfg.Recording, log, func(int64, string) {}) // its hosts have no caches
			},
		})
	}
	return n
}

// A host is a node with an agent, and processes.
type host struct {
	*node
	opened   int       // one more than the last boot in which an agent made the host folder
	drained  bool      // no service is started
	platform *platform // nil unless the world is inventoried
}

func (w *world) newHost(name string, c *cluster) *host {
	h := &host{node: w.newNode(name, c, config.RoleAgent)}
	source := h.newInventory()
	h.run = func(l *life) error {
		return agent.Run(l.ctx, agent.Options{
			Config: l.config(), Host: name, Cluster: c.name, Dir: h.dir(), HostDir: h.folder(l.boot), WallSkew: h.skew, Log: l.log(),
			FS: l.fs, Monotonic: h.clock(l.boot), Kernel: h.kernel(l.boot), Hardware: name, Inventory: source,
			Ready: func() { w.locked(func() { h.opened = l.boot + 1 }) },
		})
	}
	return h
}

// dir is the node's data folder. The file that keeps its clock is the only one there that is real.
func (n *node) dir() string { return filepath.Join(n.world.folder, n.name) }

// folder is the host folder of one boot, since a restart of the machine empties it.
func (h *host) folder(boot int) string { return fmt.Sprint(h.dir(), ".", boot) }

// clock returns the monotonic clock of one boot, which is unlike that of any other.
func (n *node) clock(boot int) func() int64 {
	base := 1 + n.world.dice("uptime", n.name, strconv.Itoa(boot)).Int64N(1e12)
	return func() int64 {
		passed := time.Since(n.world.began).Microseconds()
		return base + passed + passed*n.drift/1e6 + n.strayed().Microseconds()
	}
}

// supervise starts the node's program whenever it is not running and may be, until the world ends.
func (n *node) supervise() {
	w := n.world
	for booted := -1; ; {
		var l *life
		var wait time.Duration
		w.locked(func() {
			if wait = time.Until(n.downUntil); n.retired {
				wait = time.Second
			} else if wait <= 0 {
				l = n.newLife()
			}
		})
		if !sleep(w.ctx, wait) {
			return
		} else if l == nil {
			continue
		}
		if l.boot != booted { // the kernel's boot id is the real one, and would not say so
			booted = l.boot
			if err := errors.Join(os.RemoveAll(n.dir()), os.Mkdir(n.dir(), 0o700)); err != nil {
				w.t.Error(err)
			}
		}
		err := n.run(l)
		w.locked(func() {
			if !l.dead && w.ctx.Err() == nil {
				w.tell("%s stopped: %v", n.name, err)
				n.kill(w.dice("stopped"), 100, time.Now().Add(500*time.Millisecond))
			}
		})
		l.stop()
	}
}

func (n *node) newLife() *life {
	l := &life{node: n, boot: n.boot}
	l.ctx, l.stop = context.WithCancel(n.world.ctx)
	l.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(l.touchDisk))
	n.life = l
	return l
}

func (l *life) config() *config.Config {
	c := l.world.config
	c.Network, c.Keys = l, cmp.Or(l.keys, c.Keys)
	l.world.locked(func() {
		if l.listed != nil {
			c.Clusters = l.listed
		}
	})
	return &c
}

func (l *life) log() *slog.Logger {
	return slog.New(slog.NewTextHandler(l.world, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("node", l.name)
		}
		return a
	}}))
}

// step counts down to the life's doom, and reports whether it still lives.
func (l *life) step() (alive bool) {
	l.world.locked(func() {
		if l.steps--; l.steps == 0 && !l.dead && l.world.stormy() {
			l.doom()
		}
		alive = !l.dead
	})
	return alive
}

var (
	errDead = errors.New("the program is dead")
	errFull = errors.New("no space left on device")
)

// touchDisk comes before each operation on the disk. The index is spared, since Pebble ends the
// whole program when it fails to write.
func (l *life) touchDisk(op errorfs.Op) (err error) {
	// Pebble tries a failed compaction again at once, and would keep the thread from whoever is to close it.
	if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
		runtime.Gosched()
	}
	writes, syncs := op.Kind == errorfs.OpFileWriteAt, op.Kind == errorfs.OpFileSyncData
	if !strings.HasSuffix(op.Path, ".pack") || !writes && !syncs {
		return nil
	}
	// This is what keeps a dead agent from freeing what it has committed only to its old disk.
	if !l.step() && syncs {
		return errDead
	}
	l.world.locked(func() {
		if writes && !l.dead && time.Now().Before(l.fullUntil) {
			err = errFull
		}
	})
	return err
}

// The methods below are called under the world's lock.

func (n *node) running() bool {
	return n.life != nil && !n.life.dead && !time.Now().Before(n.pausedUntil)
}

// kill ends the node's program. Its disk keeps a percentage of what was not synced.
func (n *node) kill(dice dice, kept int, until time.Time) {
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: dice.Rand})
	if until.After(n.downUntil) {
		n.downUntil = until
	}
	l := n.life
	if l == nil || l.dead {
		return
	}
	l.dead = true
	if n.role == config.RoleRecorder {
		l.stop()
	} else { // it mostly stops by itself, at its next sync, and sooner than it would if it were told to
		time.AfterFunc(n.world.config.CutEvery+100*time.Millisecond, l.stop)
	}
}

// cutPower restarts the machine, and so kills its processes too.
func (n *node) cutPower(dice dice, until time.Time) {
	n.kill(dice, pick(dice, 0, 0, 50), until)
	n.boot++
	for _, p := range n.world.living {
		if p.host.node == n {
			p.stop()
		}
	}
}
