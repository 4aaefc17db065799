package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/shim/abi"
)

// In the seeds from this one on, a whole host goes far from the fleet's time, and stays there.
const firstAstray = 1_000_000

// longestHole is that which one tag from the future makes.
const longestHole = abi.LongestWait * fleettime.MaxAhead

// These seeds once showed an effect before its cause: in a run-up from before the horizon, and
// in a partial window, through an absent host that was far behind.
var keptAstray = []int{1070219, 1512437}

func TestAHostGoesAstray(t *testing.T) {
	all := slices.Clone(keptAstray)
	for i := range *astray {
		all = append(all, firstAstray+*first+i)
	}
	runSeeds(t, all)
}

// A straying is how a host's monotonic clock goes wrong. Its agent and its processes all read that.
type straying struct {
	host         *host
	begins, ends time.Time // between these the error grows, evenly
	by           time.Duration
}

// goAstray chooses how the seed's clock goes wrong, and makes the storm long enough for the holes
// that this causes to end while it lasts.
func (w *world) goAstray() {
	dice := w.dice("astray")
	s := &straying{host: w.hosts[0], begins: w.began.Add(6*time.Second + dice.upTo(epoch)), by: 38*time.Second + dice.upTo(6*time.Second)}
	cutOff := true
	switch w.seed % 3 {
	case 0: // it jumps
		s.ends, s.by, cutOff = s.begins, pick(dice, s.by, time.Hour, 10_000*time.Hour), dice.chance(0.7)
	case 1: // it runs fast
		s.ends = s.begins.Add(s.by / 4)
	case 2: // it stands still, as when its machine is suspended
		s.ends, s.by = s.begins.Add(s.by), -s.by
	}
	w.astray, w.harsh, w.storm = s, false, s.ends.Sub(w.began)+longestHole+2*epoch+dice.upTo(3*epoch)
	time.AfterFunc(time.Until(s.begins), func() {
		w.locked(func() {
			w.tell("FAULT puts the clock of %s out by %v, over %v; cut off: %v", s.host.name, s.by, s.ends.Sub(s.begins), cutOff)
			w.astrayCutOff = cutOff
		})
	})
}

// strayed is how far a node's clock has gone wrong by now.
func (n *node) strayed() time.Duration {
	switch s, now := cmp.Or(n.world.astray, n.world.nudge), time.Now(); {
	case s == nil || s.host.node != n || now.Before(s.begins):
		return 0
	case now.Before(s.ends):
		return time.Duration(float64(s.by) * float64(now.Sub(s.begins)) / float64(s.ends.Sub(s.begins)))
	default:
		return s.by
	}
}

// cutUntil says until when nothing passes from one node to another.
func (w *world) cutUntil(from, to *node) time.Time {
	if w.astrayCutOff && (from == w.astray.host.node || to == w.astray.host.node) {
		return w.calm()
	}
	return w.cuts[[2]*node{from, to}]
}

// keptApart reports whether two hosts' processes may not talk now. Those of a host that is astray
// talk with the others only briefly, since more talk would keep their holes open.
func (w *world) keptApart(a, b *host) bool {
	s, now := w.astray, time.Now()
	return s != nil && (a == s.host) != (b == s.host) && now.After(s.begins) && w.stormy() && (now.Before(s.ends) || now.After(s.ends.Add(epoch)))
}

// A truth is what no log says of an event.
type truth struct {
	when  int64 // by a true clock
	after int64 // the latest stamp among its causes, but for those that no window may hold
}

// far reports whether a stamp is too far ahead of the truth for its readers to wait for it.
func (t truth) far(stamp int64) bool { return stamp-t.when > longestHole.Microseconds() }

// misplaced says what is wrong with the stamp of an event that is in a window, if anything is.
func (w *world) misplaced(p *process, r abi.Record) string {
	switch t, known := p.truths[r.Seq]; {
	case known && t.far(r.Time):
		return "is stamped far ahead of when it happened, and so after its effects"
	case known && r.Time <= t.after:
		return fmt.Sprintf("is stamped before one of its causes, at %s", w.show(t.after))
	}
	return ""
}
