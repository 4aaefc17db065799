package simulation

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster/etcd/etcdtest"
)

const (
	epoch = 3 * time.Second
	// Faults strike for this long, from the very start, and all have healed by its end.
	storm = 20 * time.Second
	// resumeWithin is the promise: a minute from healing, and an epoch more to get past a hole.
	resumeWithin = time.Minute + epoch
)

// A world is the fleet of one seed. It lives in a synctest bubble.
type world struct {
	t      *testing.T
	seed   uint64
	config config.Config
	folder string // for host folders and windows, which are real files
	began  time.Time

	// A harsh world loses data for good, and so has holes. Any other must seal all of its time.
	harsh bool
	storm time.Duration

	astray *straying // nil in most worlds
	nudge  *straying // likewise: one that is too small to make a hole
	change *change   // likewise
	quiet  bool      // no fault strikes beside the change

	deferred map[int64][]deferredEvent // by the end of the window that left them out

	clusters []*cluster
	groups   []*group // of all clusters, the main ones first
	hosts    []*host
	nodes    map[string]*node
	operator *node

	ctx   context.Context // ends with the world
	tasks sync.WaitGroup

	// mu guards all that changes in the world and its parts. Nobody sleeps while holding it.
	mu           sync.Mutex
	absence      absence                // the one hole that a harmless change may leave
	astrayCutOff bool                   // the host that is astray can reach no recorder
	cuts         map[[2]*node]time.Time // until when nothing passes from one node to another
	loss         float64                // the share of messages that are lost, until lossEnds
	lossEnds     time.Time
	processes    map[format.ProcessID]*process // all that ever lived
	living       []*process
	rumours      map[event]event // for each read from the outside peer, the write that led to it
	story        strings.Builder
	counts       map[string]int // how often each thing of note has happened
}

// A cluster is its main group.
type cluster struct{ group }

// A group is three recorders.
type group struct {
	name      string
	recorders []*node
	// Only this recorder's disk is ever harmed, so whatever was on two disks is left on one.
	unlucky *node
	etcd    etcdtest.Register // only a main group uses it
}

func newWorld(ctx context.Context, t *testing.T, seed uint64, keys config.Keys) *world {
	folder, err := os.MkdirTemp("/dev/shm", fmt.Sprintf("reprise-simulation-%07d-", os.Getpid()))
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	w := &world{
		t: t, seed: seed, folder: folder, began: time.Now(), storm: storm, ctx: ctx,
		nodes: map[string]*node{}, cuts: map[[2]*node]time.Time{}, processes: map[format.ProcessID]*process{}, counts: map[string]int{},
		rumours: map[event]event{},
	}
	dice := w.dice("world")
	w.harsh = dice.chance(0.6)
	w.config = config.Config{Recording: config.DefaultRecording(), Keys: keys}
	w.config.CheckpointEvery = epoch
	w.config.RingSize = 2 * config.MiB
	w.config.FenceAfter = pick(dice, 4*time.Second, 2*time.Minute)
	// A small spool fills, and finishes a pack every few items.
	w.config.SpoolSize = pick(dice, 16<<10, config.GiB)

	clusters := pick(dice, 1, 1, 1, 2)
	if w.change = changeOf(seed); w.change != nil {
		clusters = max(clusters, w.change.clusters)
	}
	for _, name := range []string{"us", "eu", "ap"}[:clusters] {
		c := &cluster{group: group{name: name}}
		listed := config.Cluster{Name: name, Recorders: w.addGroup(&c.group, c, dice)}
		w.clusters, w.config.Clusters = append(w.clusters, c), append(w.config.Clusters, listed)
	}
	for i := range max(clusters, pick(dice, 2, 3)) {
		c := w.clusters[i%len(w.clusters)]
		h := w.newHost(fmt.Sprint(c.name, "-h", i+1), c)
		if i > 0 && dice.chance(0.4) { // it joins a fleet that is already sealing
			h.downUntil = w.began.Add(dice.upTo(storm))
		}
		w.hosts = append(w.hosts, h)
	}
	if wild := w.dice("wild clock"); wild.chance(0.2) {
		pick(wild, anyHost, anyRecorder)(w, wild).skew = pick(wild, -time.Hour, time.Hour)
	}
	if w.change != nil {
		w.planChange()
	} else if seed >= firstAstray && (!w.measured() || seed%2 == 1) {
		w.goAstray()
	} else if w.measured() && seed%4 == 2 {
		w.goSlightlyAstray()
	}
	w.operator = w.newNode("operator", w.clusters[0], config.RoleClient)
	if w.sharded() {
		w.planGroups()
	}
	return w
}

// addGroup gives a group its recorders, and returns them as a config lists them.
func (w *world) addGroup(g *group, c *cluster, dice dice) (listed []config.Recorder) {
	for i := range 3 {
		r := w.newRecorder(fmt.Sprint(g.name, "-r", i+1), c)
		g.recorders, listed = append(g.recorders, r), append(listed, config.Recorder{Name: r.name, Address: r.name + ":1"})
	}
	g.unlucky, w.groups = pick(dice, g.recorders...), append(w.groups, g)
	return listed
}

// start sets every node going, until the world ends.
func (w *world) start() {
	for _, g := range w.groups {
		for _, r := range g.recorders {
			w.tasks.Go(r.supervise)
		}
	}
	for _, h := range w.hosts {
		w.tasks.Go(h.supervise)
		for i := range 2 {
			w.tasks.Go(func() { h.keepRunning(fmt.Sprint(h.name, "-p", i+1)) })
		}
	}
}

// calm is when the last fault has healed.
func (w *world) calm() time.Time { return w.began.Add(w.storm) }

// whole reports whether nothing is destroyed in this world, so that all of its time must be sealed.
func (w *world) whole() bool {
	return !w.harsh && w.astray == nil && (w.change == nil || w.change.harmless && w.quiet)
}

func (w *world) stormy() bool { return time.Now().Before(w.calm()) }

// healing returns when a fault that begins now is over.
func (w *world) healing(lasts time.Duration) time.Time {
	return time.Now().Add(min(lasts, time.Until(w.calm())))
}

// locked runs f under the world's lock.
func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// tell adds a line to the story, which is shown if the seed fails. The caller holds the lock.
func (w *world) tell(format string, args ...any) {
	fmt.Fprintf(&w.story, "%10.6f %s\n", time.Since(w.began).Seconds(), strings.TrimSpace(fmt.Sprintf(format, args...)))
}

// Write takes the nodes' logs into the story.
func (w *world) Write(line []byte) (int, error) {
	w.locked(func() {
		w.tell("    %s", line)
		if strings.Contains(string(line), "moving to another group") {
			w.counts["hosts moved to another group"]++
		}
	})
	return len(line), nil
}

// show gives a time of the fleet's as the story would, but for the skew of the clocks.
func (w *world) show(t int64) string { return fmt.Sprintf("%.6f", float64(t-w.began.UnixMicro())/1e6) }

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// dice are one stream of chance.
type dice struct{ *rand.Rand }

// dice returns the stream that the seed gives to a purpose. No two goroutines share one, so the
// order in which they happen to run does not change what they draw.
func (w *world) dice(purpose ...string) dice {
	h := fnv.New64a()
	_, _ = h.Write([]byte(strings.Join(purpose, " "))) // a hash never fails
	return dice{rand.New(rand.NewPCG(w.seed, h.Sum64()))}
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) upTo(limit time.Duration) time.Duration { return time.Duration(d.Int64N(int64(limit))) }

// while is how long a fault lasts: a blink, or about an epoch, or long enough to be fenced.
func (d dice) while() time.Duration {
	return d.upTo(pick(d, 300*time.Millisecond, epoch, epoch, 12*time.Second))
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
