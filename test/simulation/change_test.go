package simulation

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
)

// In the seeds from this one on, the fleet itself changes, as an operator or an orchestrator would change it.
const firstChange = 2_000_000

// A change takes place in one seed of every len(changes), beside that seed's storm or by itself.
type change struct {
	name     string
	clusters int // at least
	lasts    time.Duration
	// harmless says that by itself it may leave no time broken or partial.
	harmless bool
	make     func(w *world, dice dice)
}

var changes = []change{
	{name: "a host leaves", lasts: 45 * time.Second, harmless: true, make: func(w *world, dice dice) { w.hosts[0].leave(dice) }},
	{name: "a host leaves and returns", lasts: 50 * time.Second, harmless: true, make: leaveAndReturn},
	{name: "a host is destroyed", lasts: 60 * time.Second, make: destroy},
	{name: "a host restarts while it is cut off", lasts: 40 * time.Second, make: restartCutOff},
	{name: "a node is given another fleet's key", lasts: 25 * time.Second, harmless: true, make: giveWrongKey},
	{name: "a cluster restarts cut off, with wrong clocks", clusters: 3, lasts: 160 * time.Second, make: restartClusterWithWrongClocks},
}

// These seeds once showed a bug.
var keptChanges = []int{
	2300021, // a hole for a far tag that was reported before the horizon was missed
	2300436, // a late read from a host that had left took back a seal
	2300492, // a sender in a cluster that could not be read was taken for lost
	2703583, // a host was fenced just as it returned from a farewell
	3701303, // one cluster's wrong wall clocks became the whole fleet's time
	3701627, // a read from a hole that ended before the horizon took back a seal
}

func TestTheFleetChanges(t *testing.T) {
	all := slices.Clone(keptChanges)
	for i := range *changing {
		all = append(all, firstChange+*first+i)
	}
	runSeeds(t, all)
}

// changeOf returns a seed's change, or nil.
func changeOf(seed uint64) *change {
	if seed >= firstSharded {
		return &groupChanges[seed%uint64(len(groupChanges))]
	}
	if seed < firstChange || seed >= firstOutside {
		return nil
	}
	return &changes[seed%uint64(len(changes))]
}

// planChange makes the storm long enough for the change, and decides whether other faults strike too.
func (w *world) planChange() {
	w.storm, w.quiet = w.change.lasts, w.dice("quiet").chance(0.4)
	w.config.FenceAfter = 4 * time.Second
	w.harsh = w.harsh && !w.quiet
}

// makeChange waits until the fleet has been sealing for a while, and changes it.
func (w *world) makeChange() {
	dice := w.dice("change")
	if w.await(6*time.Second + dice.upTo(2*epoch)) {
		w.locked(func() {
			w.tell("CHANGE %s", w.change.name)
			w.counts[w.change.name]++
		})
		w.change.make(w, dice)
	}
}

func (w *world) await(d time.Duration) bool { return sleep(w.ctx, d) }

// leave ends the host's services, and then stops its agent for good.
func (h *host) leave(dice dice) {
	w := h.world
	w.locked(func() {
		h.drained = true
		for _, p := range w.living {
			if p.host == h {
				p.stop()
			}
		}
	})
	w.await(time.Millisecond + dice.upTo(2*time.Second))
	w.locked(func() {
		h.retired = true
		stop(h.node, dice, time.Time{})
	})
}

// An absence is the time between a host's farewell and its restart, while it was still on the roster.
// Its agent cannot say what ran on it meanwhile.
type absence struct {
	host     string
	from, to time.Time
}

// explains reports whether a span is broken by that host alone, and within an epoch of its absence.
func (a absence) explains(s seal.Span) bool {
	within := s.From >= a.from.Add(-epoch).UnixMicro() && s.To <= a.to.Add(epoch).UnixMicro()
	return s.State == seal.Broken && within && !slices.ContainsFunc(s.Holes, func(h seal.Hole) bool { return h.Process.Host != a.host })
}

func leaveAndReturn(w *world, dice dice) {
	h := w.hosts[0]
	h.leave(dice)
	away := 11*time.Second + dice.upTo(20*time.Second) // it returns before it has left the roster, or after
	w.await(away)
	w.locked(func() {
		if dice.chance(0.5) {
			h.cutPower(dice, time.Now())
			if away < 20*time.Second {
				w.absence = absence{h.name, time.Now().Add(-away), time.Now()}
			}
		}
		// Its services start once its agent has.
		h.opened, h.retired, h.drained = 0, false, false
	})
}

func destroy(w *world, dice dice) {
	w.locked(func() {
		h := w.hosts[0]
		h.cutPower(dice, time.Now())
		h.retired = true
	})
}

func restartCutOff(w *world, dice dice) {
	h, heals := w.hosts[0], w.healing(4*time.Second+dice.upTo(20*time.Second))
	w.locked(func() { w.cutOff([]*node{h.node}, heals) })
	w.await(dice.upTo(4 * time.Second))
	w.locked(func() {
		h.cutPower(dice, w.healing(dice.while()))
		h.skew = pick(dice, h.skew, time.Hour, -time.Hour)
	})
}

// giveWrongKey restarts a node with one file from another fleet's keys, and later with its own again.
func giveWrongKey(w *world, dice dice) {
	n := pick(dice, anyHost, anyHost, anyRecorder)(w, dice)
	mixed, file := filepath.Join(w.folder, "mixed-keys"), pick(dice, "fleet.key", "hash.key", "data.recipient")
	other := config.Keys(filepath.Join(w.folder, "other-keys"))
	must(w.t, other.Generate())
	must(w.t, os.CopyFS(mixed, os.DirFS(string(w.config.Keys))))
	wrong, err := os.ReadFile(filepath.Join(string(other), file))
	must(w.t, err)
	must(w.t, os.WriteFile(filepath.Join(mixed, file), wrong, 0o600))
	for _, keys := range []config.Keys{config.Keys(mixed), ""} {
		w.locked(func() {
			w.tell("CHANGE restarts %s; with the wrong %s: %v", n.name, file, keys != "")
			n.keys = keys
			kill(n, dice, time.Now())
		})
		w.await(time.Second + dice.upTo(8*time.Second))
	}
}

func restartClusterWithWrongClocks(w *world, dice dice) {
	var site []*node
	for _, name := range slices.Sorted(maps.Keys(w.nodes)) {
		if n := w.nodes[name]; n.cluster == w.clusters[2] {
			site = append(site, n)
		}
	}
	by, apart := pick(dice, 5*time.Second, 40*time.Second, 110*time.Second, time.Hour, -40*time.Second, -time.Hour), 5*time.Second+dice.upTo(15*time.Second)
	w.locked(func() {
		w.tell("CHANGE puts the clocks of %s out by %v, for %v", w.clusters[2].name, by, apart)
		w.cutOff(site, w.healing(apart))
		for _, n := range site {
			n.cutPower(dice, w.healing(dice.upTo(time.Second)))
			n.skew += by
		}
	})
}

// cutOff lets nothing pass between some nodes and the rest. The caller holds the lock.
func (w *world) cutOff(side []*node, until time.Time) {
	for _, a := range side {
		for _, b := range w.nodes {
			if !slices.Contains(side, b) {
				w.cuts[[2]*node{a, b}], w.cuts[[2]*node{b, a}] = until, until
			}
		}
	}
}
