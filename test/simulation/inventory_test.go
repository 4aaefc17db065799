package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/window"
)

// In the seeds from this one up to firstAstray, a platform lists each host's services. It may report late, and fall silent.
// In a harsh world it also runs lives that leave nothing in the host folder, as a stock build does, or a process whose
// ring is deleted unseen. No window may pass over one of those. Any other world must seal all its time, through every crash.
const firstInventoried = 600_000

func TestSealedTimeHasEveryListedLife(t *testing.T) {
	var all []int
	for i := range *listed {
		all = append(all, firstInventoried+*first+i)
	}
	counts := runSeeds(t, all)
	for _, what := range []string{"unrecorded lives", "silence a platform", "kill a process"} {
		if counts[what] == 0 {
			t.Errorf("no seed had this: %s", what)
		}
	}
}

func (w *world) inventoried() bool { return w.seed >= firstInventoried && w.seed < firstAstray }

// A platform is one host's inventory.Source. The world's lock guards it.
type platform struct {
	world       *world
	lag         time.Duration
	lives       []*listedLife
	heard       time.Time // the latest Through that it has given
	silentUntil time.Time
}

type listedLife struct {
	inventory.Life
	recorded bool
}

var platformFaults = []fault{
	{"silence a platform", func(w *world, dice dice, until time.Time) string {
		h := pick(dice, w.hosts...)
		h.platform.silentUntil = until
		return h.name
	}},
	mildFaults[0], mildFaults[1], // lives must end, and some while no agent runs
}

func (h *host) newInventory() inventory.Source {
	w := h.world
	if !w.inventoried() {
		return inventory.Announced(inventory.Self)
	}
	h.platform = &platform{world: w, lag: pick(w.dice("platform", h.name), 0, 3*time.Second)}
	return h.platform
}

func (p *platform) Name() string { return "simulated" }

func (p *platform) List(since time.Time) inventory.Listing {
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	if time.Now().After(p.silentUntil) {
		p.heard = time.Now().Add(-p.lag)
	}
	listing := inventory.Listing{Through: p.heard}
	for _, l := range p.lives {
		life := l.Life
		if life.End.After(p.heard) {
			life.End = time.Time{}
		}
		if !life.Start.After(p.heard) && (life.End.IsZero() || life.End.After(since)) {
			listing.Lives = append(listing.Lives, life)
		}
	}
	return listing
}

// start lists a life, whose process has an id unless it is not recorded. There may be no platform.
func (p *platform) start(name string, id format.ProcessID) *listedLife {
	life := &listedLife{recorded: id != 0, Life: inventory.Life{Name: name, Start: time.Now(), Holds: func(process inventory.Process) inventory.Match {
		if process.Invocation == id.String() {
			return inventory.SameLife
		}
		return inventory.Other
	}}}
	if p != nil {
		p.lives = append(p.lives, life)
	}
	return life
}

func (l *listedLife) end() { l.End = time.Now() }

// runUnrecorded now and then runs a life of a service that leaves no trace on its host, and reports whether it did.
func (h *host) runUnrecorded(name string, number int) bool {
	w := h.world
	if !w.inventoried() || !w.harsh {
		return false
	}
	dice := w.dice("unrecorded", name, strconv.Itoa(number))
	var life *listedLife
	w.locked(func() {
		if h.opened == h.boot+1 && w.stormy() && dice.chance(0.3) {
			life = h.platform.start(name, 0)
			w.tell("%s runs unrecorded", name)
			w.counts["unrecorded lives"]++
		}
	})
	if life != nil {
		sleep(w.ctx, time.Second+dice.upTo(3*time.Second))
		w.locked(life.end)
	}
	return life != nil
}

// verifyInventories checks that a window names its inventory, and lists a gap for each unrecorded life of its time. The caller holds the lock.
func (w *world) verifyInventories(m *window.Manifest) error {
	if !w.inventoried() {
		return nil
	}
	if len(m.Hosts) > 0 && (len(m.Inventories) != 1 || m.Inventories[0].Name != "simulated") {
		return fmt.Errorf("the window names the inventories %v", m.Inventories)
	}
	const skew = 300_000 // between a host's clock and the true time
	for _, h := range w.hosts {
		for _, life := range h.platform.lives {
			from, to := max(life.Start.UnixMicro()+skew, m.From), min(life.End.UnixMicro()-skew, m.To)
			if life.End.IsZero() {
				to = m.To
			}
			who := format.Process{Name: life.Name, Host: h.name, Cluster: h.cluster.name}
			for at := from; !life.recorded && at <= to; at += skew {
				if !slices.ContainsFunc(m.Gaps(at, at), func(g window.Gap) bool { return g.Of(who) }) {
					return fmt.Errorf("a false seal: at %s a listed life of %s ran unrecorded, and the gaps are %v", w.show(at), life.Name, m.Missing)
				}
				w.counts["instants of unrecorded lives that a gap listed"]++
			}
		}
	}
	return nil
}
