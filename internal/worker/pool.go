package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// A pool is one command's links to the fleet's workers. It asks every recorder, again and again, which workers it has, and
// dials those that have no link which answers. So it needs no list of workers, and follows them as they come and go.
// None of these times can change an answer, only where it is computed.

const (
	// lookEvery is how often each recorder is asked, or eagerEvery while a worker of its cluster is awaited.
	lookEvery, eagerEvery = time.Second, 200 * time.Millisecond
	// firstLookTimeout is how long a cluster's recorders have to say whether it has workers.
	firstLookTimeout = 3 * time.Second
	// silentAfter is how long a link may take to connect, or bring nothing, before its tasks go elsewhere. A worker with a task for every core
	// has busySilentAfter: it runs below the services of its machine, and may get no turn to speak for seconds.
	silentAfter, busySilentAfter = 2500 * time.Millisecond, 8 * time.Second
	// slowestDial replaces that while a leading task connects to a worker that had just answered its dealer. Twenty connect to every worker
	// at once, and a worker that is passed over has its hosts' chunks fetched by another.
	slowestDial = 8 * time.Second
	// A cluster whose workers are all gone is awaited for shortGrace if another cluster has some, and otherwise for longGrace,
	// since the work would come to this machine. One whose workers are started on demand is awaited for scalingGrace.
	shortGrace, longGrace, scalingGrace = 3 * time.Second, 15 * time.Second, 3 * time.Minute
	// refusedFor is how long a worker of another release is left alone.
	refusedFor = 15 * time.Second
)

type pool struct {
	Asker
	fleet  *client.Fleet
	secret [32]byte
	dealer *task.Dealer
	id     string
	ticket ticket
	began  time.Time
	ctx    context.Context
	cancel context.CancelFunc
	loops  sync.WaitGroup

	mu       sync.Mutex
	changed  chan struct{}
	links    []*link
	clusters map[string]*site
	anywhere int                  // the tasks that name no cluster
	refused  map[string]time.Time // by worker, when it was found to be of another release
}

// A site is what is known of one cluster's workers.
type site struct {
	*client.Cluster
	answered, failed map[*client.Recorder]bool // in their first look
	hadWorker        time.Time                 // when one last answered
	scaled           bool
	tasks            int
	neededSince      time.Time // when it first had tasks and no worker
}

func newPool(a Asker, fleet *client.Fleet, secret [32]byte, dealer *task.Dealer) *pool {
	p := &pool{
		Asker: a, fleet: fleet, secret: secret, dealer: dealer, id: rand.Text(), ticket: cmp.Or(a.onwardOf, ticket(rand.Text())), began: time.Now(),
		changed: make(chan struct{}), clusters: map[string]*site{}, refused: map[string]time.Time{},
	}
	p.ctx, p.cancel = context.WithCancel(client.WithPurpose(context.Background(), a.Purpose))
	for _, c := range fleet.Clusters {
		p.clusters[c.Name] = &site{Cluster: c, answered: map[*client.Recorder]bool{}, failed: map[*client.Recorder]bool{}}
	}
	for _, s := range p.clusters {
		for _, r := range s.Recorders {
			p.loops.Go(func() { p.watch(s, r) })
		}
	}
	return p
}

func (p *pool) Close() {
	p.cancel()
	p.loops.Wait()
}

// update changes the pool, and wakes those who wait for that.
func (p *pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *pool) Want(cluster string, more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.clusters[cluster]; s != nil {
		s.tasks += more
	} else {
		p.anywhere += more
	}
}

// demandOn counts the tasks that name no cluster as the home cluster's, or as the first's that can start workers. The caller holds mu.
func (p *pool) demandOn(s *site) int {
	i := slices.IndexFunc(p.fleet.Clusters, func(c *client.Cluster) bool { return p.clusters[c.Name].scaled })
	if s.Cluster == p.fleet.Clusters[max(i, 0)] {
		return s.tasks + p.anywhere
	}
	return s.tasks
}

// watch asks one recorder after the workers, until the pool is closed.
func (p *pool) watch(s *site, r *client.Recorder) {
	for pause := time.Duration(0); client.Sleep(p.ctx, pause); {
		p.mu.Lock()
		demand := client.Demand{Job: p.id, Tasks: p.demandOn(s)}
		p.mu.Unlock()
		asking, cancel := context.WithTimeout(p.ctx, client.CallTimeout)
		workers, err := r.Workers(asking, demand)
		cancel()
		p.update(func() {
			s.answered[r], s.failed[r] = s.answered[r] || err == nil, !s.answered[r] && err != nil
			s.scaled = s.scaled || workers.Scaled
			for _, name := range workers.Names {
				p.connect(s, r, name)
			}
			if pause = lookEvery; !p.hasReady(s) && time.Since(s.hadWorker) < longGrace {
				pause = eagerEvery
			}
		})
	}
}

// connect dials a worker, unless it has a link that answers or is about to. The caller holds mu.
func (p *pool) connect(s *site, via *client.Recorder, name string) {
	l := &link{pool: p, name: name, site: s, dialled: time.Now(), doubtful: p.seen[name] == task.Silent}
	if time.Since(p.refused[name]) < refusedFor {
		return
	}
	for _, other := range p.links {
		if other.name != name || other.site != s {
			continue
		}
		if other.state() != task.Silent || time.Since(other.dialled) < silentAfter {
			return
		}
		l.doubtful = true
	}
	p.links = append(p.links, l)
	p.loops.Go(func() {
		err := l.run(p.ctx, via)
		p.update(func() {
			p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == l })
			if other, ok := errors.AsType[otherRelease](err); ok {
				if p.refused[name].IsZero() {
					p.say("Worker %s is of release %s, and this command of %s, so it is not used.", name, string(other), p.Release)
				}
				p.refused[name] = time.Now()
			}
		})
	})
}

func (p *pool) say(format string, args ...any) {
	if p.Say != nil {
		p.Say(fmt.Sprintf(format, args...))
	}
}

// hasReady reports whether a site has a worker that answers, or any site if it is nil. The caller holds mu.
func (p *pool) hasReady(s *site) bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return (s == nil || l.site == s) && l.state() == task.Ready })
}

func (p *pool) View() (view task.View, _ <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, l := range p.links {
		status := task.Status{Worker: l, Name: l.name, Cluster: l.site.Name, State: l.state(), Cores: l.cores, Load: l.load, Memory: l.memory}
		// A worker that was silent for a while may have two links. The later takes its tasks.
		if slices.ContainsFunc(p.links[i+1:], func(m *link) bool { return m.name == l.name && m.site == l.site && m.state() == task.Ready }) {
			status.State = task.Silent
		}
		view.Workers = append(view.Workers, status)
	}
	for _, c := range p.fleet.Clusters {
		if p.isAwaited(p.clusters[c.Name]) {
			view.Awaited = append(view.Awaited, c.Name)
		}
	}
	return view, p.changed
}

// isAwaited reports whether a cluster has no worker that answers, and is likely to have one soon. The caller holds mu.
func (p *pool) isAwaited(s *site) bool {
	if p.hasReady(s) {
		s.neededSince = time.Time{}
		return false
	}
	grace := longGrace
	if p.hasReady(nil) {
		grace = shortGrace
	}
	isDialling := func(l *link) bool {
		return l.site == s && l.heard.IsZero() && !l.doubtful && time.Since(l.dialled) < grace
	}
	if time.Since(s.hadWorker) < grace || slices.ContainsFunc(p.links, isDialling) {
		return true
	}
	if s.scaled && p.demandOn(s) > 0 && !p.hasRefused() && (p.onwardOf == "" || p.seen != nil) {
		if s.neededSince.IsZero() {
			s.neededSince = time.Now()
			p.say("Waiting for cluster %s to start workers; --local does without them.", s.Name)
		}
		return time.Since(s.neededSince) < scalingGrace
	}
	return !s.isKnown() && time.Since(p.began) < firstLookTimeout
}

// hasRefused reports whether a worker was of another release, as those that are started on demand will then be.
func (p *pool) hasRefused() bool { return len(p.refused) > 0 }

// isKnown reports whether enough recorders have answered. One that has just started may not have heard from the workers yet.
func (s *site) isKnown() bool {
	answered, failed := 0, 0
	for _, r := range s.Recorders {
		if s.answered[r] {
			answered++
		} else if s.failed[r] {
			failed++
		}
	}
	return answered >= s.Quorum() || answered+failed == len(s.Recorders)
}
