package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/store/roster/etcd/etcdtest"
)

// A fault strikes under the world's lock, lasts until a time, and says what it struck.
type fault struct {
	name   string
	strike func(w *world, dice dice, until time.Time) (victim string)
}

// These may cost time, and nothing else.
var mildFaults = []fault{
	{"kill a process", func(w *world, dice dice, _ time.Time) string {
		if len(w.living) == 0 {
			return "none"
		}
		p := pick(dice, w.living...)
		p.stop()
		return p.name
	}},
	{"kill an agent", at(anyHost, kill)},
	{"kill a recorder", at(anyRecorder, kill)},
	{"stop an agent", at(anyHost, stop)},
	{"pause an agent", at(anyHost, pause)},
	{"pause a recorder", at(anyRecorder, pause)},
	{"cut a recorder's power", at(anyRecorder, (*node).cutPower)},
	{"cut the power of all of a cluster's recorders", at(anyRecorder, func(n *node, dice dice, until time.Time) {
		n.group().blackOut(dice, func() time.Time { return until.Add(-dice.upTo(time.Until(until) + 1)) })
	})},
	{"empty a recorder's disk", at(unluckyRecorder, empty)},
	{"roll a recorder's disk back", at(unluckyRecorder, rollBack)},
	{"flip bits on a recorder's disk", at(unluckyRecorder, flipBits)},
	{"leave a host's latest chunks on one silent recorder", hideChunks},
	{"flip bits in a recorder's index", at(unluckyRecorder, func(n *node, dice dice, until time.Time) {
		kill(n, dice, until)
		n.flipBitsIn(dice, "/index/")
	})},
	{"fill a recorder's disk", at(anyRecorder, fill)},
	{"fill an agent's disk", at(anyHost, fill)},
	{"cut a link", func(w *world, dice dice, until time.Time) string {
		from, to := pick(dice, anyHost, anyRecorder)(w, dice), anyRecorder(w, dice)
		if dice.chance(0.5) {
			from, to = to, from
		}
		w.cuts[[2]*node{from, to}] = until
		return from.name + " to " + to.name
	}},
	{"split the network", func(w *world, dice dice, until time.Time) string {
		byCluster, names := len(w.clusters) > 1 && dice.chance(0.5), slices.Sorted(maps.Keys(w.nodes))
		side := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return byCluster && w.nodes[name].cluster == w.clusters[0] || !byCluster && dice.chance(0.6)
		})
		for _, a := range side {
			for _, b := range names {
				if !slices.Contains(side, b) {
					w.cuts[[2]*node{w.nodes[a], w.nodes[b]}], w.cuts[[2]*node{w.nodes[b], w.nodes[a]}] = until, until
				}
			}
		}
		return strings.Join(side, " ")
	}},
	{"lose messages", func(w *world, dice dice, until time.Time) string {
		w.loss, w.lossEnds = pick(dice, 0.05, 0.3), until
		return fmt.Sprint(w.loss)
	}},
}

// These destroy the only copy of something, as do the holes and lost images of a harsh world's processes.
var harshFaults = []fault{
	{"cut a host's power", at(anyHost, (*node).cutPower)},
	{"empty an agent's disk", at(anyHost, empty)},
	{"roll an agent's disk back", at(anyHost, rollBack)},
	{"flip bits on an agent's disk", at(anyHost, flipBits)},
	{"scribble on a ring", func(w *world, dice dice, until time.Time) string {
		if len(w.living) == 0 {
			return "none"
		}
		p := pick(dice, w.living...)
		p.scribble()
		time.AfterFunc(time.Until(until), p.stop) // only its death ends such a hole
		return p.name
	}},
	{"replace a host", at(anyHost, func(n *node, dice dice, until time.Time) {
		n.cutPower(dice, until)
		empty(n, dice, until)
	})},
}

// rage strikes until the storm is over. Each seed has only some kinds of fault, since all of them
// together would hide each other: a fleet that is always down never gets far enough to be wrong.
func (w *world) rage() {
	dice, kinds := w.dice("storm"), mildFaults
	if w.quiet || w.astray != nil && dice.chance(0.5) {
		return
	}
	if w.harsh {
		kinds = slices.Concat(kinds, harshFaults)
	}
	var chosen []fault
	for range 2 + dice.IntN(8) {
		chosen = append(chosen, pick(dice, kinds...))
	}
	if w.inventoried() {
		chosen = append(chosen, platformFaults...)
	}
	gap := pick(dice, time.Second, 3*time.Second, 6*time.Second)
	for sleep(w.ctx, min(dice.upTo(gap), time.Until(w.calm()))) && w.stormy() {
		f, until, own := pick(dice, chosen...), w.healing(dice.while()), w.dice("fault", fmt.Sprint(dice.Uint64()))
		w.locked(func() {
			w.tell("FAULT %s: %s, until %.3f", f.name, f.strike(w, own, until), until.Sub(w.began).Seconds())
			w.counts[f.name]++
		})
	}
}

// at makes a fault that strikes one node: at once, or just as it takes some step.
func at(choose func(*world, dice) *node, harm func(*node, dice, time.Time)) func(*world, dice, time.Time) string {
	return func(w *world, dice dice, until time.Time) string {
		n, steps := choose(w, dice), dice.IntN(40)-10
		if steps <= 0 || !n.running() {
			harm(n, dice, until)
			return n.name
		}
		lasts := time.Until(until)
		n.life.steps, n.life.doom = steps, func() {
			w.tell("FAULT strikes %s", n.name)
			harm(n, dice, w.healing(lasts))
		}
		return fmt.Sprintf("%s in %d steps", n.name, steps)
	}
}

// hideChunks takes three faults in the right order, which chance seldom deals. One recorder is full,
// so the other two hold the latest chunks. Then one of those is emptied, and the last dies for a
// while: a majority says that the chunks are not there, and yet they are not lost.
func hideChunks(w *world, dice dice, until time.Time) string {
	host := anyHost(w, dice)
	emptied := host.group().unlucky
	others := slices.DeleteFunc(slices.Clone(host.group().recorders), func(r *node) bool { return r == emptied })
	if !host.running() {
		return "none"
	}
	fill(others[0], dice, until)
	host.life.steps, host.life.doom = 1+dice.IntN(20), func() {
		w.tell("FAULT empties %s and kills %s", emptied.name, others[1].name)
		fill(others[0], dice, time.Now())
		empty(emptied, dice, time.Now())
		kill(others[1], dice, w.healing(5*time.Second))
	}
	return host.name
}

func anyHost(w *world, dice dice) *node { return pick(dice, w.hosts...).node }

func anyRecorder(w *world, dice dice) *node {
	return pick(dice, pick(dice, w.groups...).recorders...)
}

func unluckyRecorder(w *world, dice dice) *node { return pick(dice, w.groups...).unlucky }

func kill(n *node, dice dice, until time.Time) { n.kill(dice, 100, until) }

// stop is a request to stop, as on a deploy.
func stop(n *node, _ dice, _ time.Time) {
	if n.life != nil {
		n.life.stop()
	}
}

// pause holds every message to and from the node. Its timers run on.
func pause(n *node, _ dice, until time.Time) { n.pausedUntil = until }

func fill(n *node, _ dice, until time.Time) { n.fullUntil = until }

func empty(n *node, dice dice, until time.Time) {
	kill(n, dice, until)
	n.disk = vfs.NewCrashableMem()
}

// rollBack takes a snapshot, and restores it when the fault's time is up.
func rollBack(n *node, dice dice, until time.Time) {
	snapshot, w := n.disk.CrashClone(vfs.CrashCloneCfg{}), n.world
	time.AfterFunc(time.Until(until)-time.Millisecond, func() {
		w.locked(func() {
			w.tell("FAULT restores the snapshot of %s", n.name)
			kill(n, dice, w.healing(dice.while()))
			n.disk = snapshot
		})
	})
}

// flipBits spoils the node's packs behind its back. Recent items, which matter most, get more than their share.
func flipBits(n *node, dice dice, _ time.Time) { n.flipBitsIn(dice, "/packs/", "/spool/") }

func (n *node) flipBitsIn(dice dice, folders ...string) {
	for _, folder := range folders {
		folder = n.dir() + folder
		names, _ := n.disk.List(folder) // it may have no such folder
		slices.Sort(names)
		for i := 0; i < 4 && len(names) > 0; i++ {
			if err := flipBit(n.disk, folder+pick(dice, names[len(names)-1], pick(dice, names...)), dice); err != nil {
				n.world.t.Error(err)
			}
		}
	}
}

func flipBit(disk *vfs.MemFS, path string, dice dice) error {
	info, err := disk.Stat(path)
	if err != nil || info.Size() == 0 {
		return nil // it has just been made, or removed
	}
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b, offset := make([]byte, 1), info.Size()-1-dice.Int64N(pick(dice, info.Size(), min(info.Size(), 4096)))
	_, readErr := f.ReadAt(b, offset)
	b[0] ^= 1 << dice.IntN(8)
	_, err = f.WriteAt(b, offset)
	return errors.Join(readErr, err, f.Sync(), f.Close())
}

// blackOut cuts the power of every recorder at one instant. Their etcd may not survive it.
func (c *group) blackOut(dice dice, until func() time.Time) {
	for _, r := range c.recorders {
		r.cutPower(dice, until())
	}
	if dice.chance(0.5) {
		c.etcd = etcdtest.Register{}
	}
}
