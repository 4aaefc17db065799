package promises

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Witnesses are sent to the messages level and back during a mild storm, and some of their calls pass
// through a proxy. That may cost their memory, but no line or message, and no other witness's exactness.
func TestStormAtTheMessagesLevel(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded, f.withProxies()...), f.watchPartial(f.watch())
	f.order("messages", "us-1b")
	storm{fleet: f, client: c, modes: []string{"messages", "auto"}}.blow()
	f.order("auto", "*")
	spans := f.awaitSealing()
	for _, s := range spans {
		if i := slices.IndexFunc(s.Holes, func(h hole) bool { return h.Level != "messages" }); i >= 0 {
			t.Errorf("NOT SEALED: nothing was lost, yet there is %v: %v", s, s.Holes[i])
		}
	}
	f.auditAll(spans, w, c)
	if f.counted("lines at the messages level") == 0 {
		t.Error("NO FAULT: no line was recorded at the messages level")
	}
}

// Here recording is also turned off, and logs are lost.
func TestHarshStormAtEveryLevel(t *testing.T) {
	onlyIfLong(t, "the other storms have each of its faults but one")
	f := up(t, recorded, object{"ring_size": "2MiB", "fence_after": "5s"})
	c, w := f.load(recorded, f.withProxies()...), f.watchPartial(f.watch())
	checkHistories := f.watchHistories(c)
	time.Sleep(epoch)
	storm{fleet: f, client: c, harsh: true, modes: []string{"messages", "auto", "off"}}.blow()
	f.order("auto", "*")
	spans := f.awaitSealing()
	w.stop()
	checkHistories()
	f.auditAll(spans, w, c)
}

// order sets the mode of some witnesses, and repeats that until every host has confirmed it.
func (f *fleet) order(mode, witnesses string) {
	f.note("set mode", mode, witnesses)
	var o outcome
	if !within(healing, func() bool { o = f.ask("mode", "set", mode, "--service", witnesses); return o.code == 0 }) {
		f.Fatalf("NO HEALING: %v", o)
	}
}

// modeFaults are orders that may reach only some hosts, since others are down.
func (s storm) modeFaults() deck {
	faults := deck{}
	for _, mode := range s.modes {
		faults["set mode "+mode] = func(_ *rand.Rand, n node, d time.Duration) {
			s.ask("mode", "set", mode, "--service", n.Name)
			if mode == "off" {
				time.Sleep(d)
				s.ask("mode", "set", "auto", "--service", n.Name)
			}
		}
	}
	return faults
}
