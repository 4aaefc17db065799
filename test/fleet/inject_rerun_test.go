package fleet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// printed is what some processes printed in a rerun.
func (f *fleet) printed(o outcome, names ...string) (lines testimony) {
	for _, name := range names {
		lines = append(lines, testimonyOf(f.read(o.path+".logs/"+name+".out"))...)
	}
	return lines
}

// The witnesses must see in a rerun just what they see when the same fault is live.
func TestEachFaultCanBeTheChange(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	time.Sleep(time.Second)
	var w window
	f.eventually("a recording has no stall that nearly times a call out", func() bool {
		w = f.pull(next(2 * epoch))
		return !f.isStarved(w)
	})
	f.down()

	for _, effect := range effects {
		t.Run(effect.name, func(t *testing.T) {
			t.Parallel()
			f := &fleet{T: t, dir: f.dir}
			change := "--faults=" + f.faultFile(strings.Replace(effect.fault, "}", ", after: 500ms}", 1))
			o := f.rerun(w.path, change)
			if !effect.seen(f.printed(o, "ledger-1", "booking-1")) {
				t.Errorf("the fault does not show in %s.logs", o.path)
			}
			fired := f.firings(o.path, effect.event)
			if effect.name != "slow-disk" && *o.FirstDifference != fired[0].ID { // a slow sync is told of as it ends
				t.Errorf("the first difference is %s, and the first firing %s", *o.FirstDifference, fired[0].ID)
			}
			if mourned := strings.Contains(fmt.Sprint(o.Unanswered), "no restart"); mourned != (effect.name == "crash") || !mourned && len(o.Unanswered) > 0 {
				t.Errorf("unanswered: %v", o.Unanswered)
			}
			if again := f.rerun(w.path, change); f.read(o.path+"/manifest.json") != f.read(again.path+"/manifest.json") {
				t.Error("two reruns differ")
			}
		})
	}
	t.Run("it ends", func(t *testing.T) {
		f := &fleet{T: t, dir: f.dir}
		o := f.rerun(w.path, "--faults", f.faultFile(`{kind: partition, between: [us, eu], for: 2s}`, `{kind: clock, process: ledger-1, by: 1h, for: 2s}`))
		ledger, booking := f.printed(o, "ledger-1"), f.printed(o, "booking-1")
		if !booking.calls(timedOut).overEach(everything) || !allIsWell(slices.Concat(ledger[len(ledger)-100:], booking[len(booking)-50:])) {
			t.Errorf("the faults did not begin, or did not end, in %s.logs", o.path)
		}
	})
	t.Run("one that never fires changes nothing", func(t *testing.T) {
		f := &fleet{T: t, dir: f.dir}
		o := f.rerun(w.path, "--faults", f.faultFile(`{kind: drop, to: "*", probability: 0}`, `{kind: crash, process: "*", probability: 0}`))
		if o.FirstDifference != nil {
			t.Errorf("%s differs", *o.FirstDifference)
		}
	})
	t.Run("a misspelt name is an error", func(t *testing.T) {
		f := &fleet{T: t, dir: f.dir}
		if a := f.exits(1, "rerun", w.path, "-o", f.path("never"), "--faults", f.faultFile(`{kind: crash, process: legder-1}`)); !strings.Contains(a.stderr, "names no process") {
			t.Error(a)
		}
	})
}

const voters = `checkpoint_every: 4s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: a, host: us-1, command: [$VOTER, a, $ALL]}
  - {name: b, host: us-1, command: [$VOTER, b, $ALL]}
  - {name: c, host: us-1, command: [$VOTER, c, $ALL]}
`

// latestLeader is the winner of the last election that the voters speak of.
func latestLeader(lines testimony) (name string, term int) {
	for _, line := range lines.where("leads", "true") {
		if t, _ := strconv.Atoi(line["term"]); t > term {
			name, term = line["name"], t
		}
	}
	return name, term
}

func TestDelayingARaftLeaderCausesAnElection(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	all := strings.ReplaceAll(`"a=$IP:7001", "b=$IP:7002", "c=$IP:7003"`, "$IP", loopback()+".1")
	f.start(strings.NewReplacer("$VOTER", program("voter"), "$ALL", all).Replace(voters))
	live := func() (lines testimony) {
		for _, n := range f.services() {
			lines = append(lines, testimonyOf(f.read(n.Stdout))...)
		}
		return lines
	}
	// A busy machine can cost a leader its place, and the window must be one in which it did not.
	var leader string
	var term int
	var calm span
	f.eventually("a leader keeps its place", func() bool {
		before := len(live())
		if leader, term = latestLeader(live()); leader != "" {
			time.Sleep(2 * blur)
			calm = next(3 * epoch)
			time.Sleep(2 * blur)
		}
		return leader != "" && len(live()) == before
	})
	w := f.pull(calm)
	f.down()

	after := func(by string) (string, int) {
		o := f.rerun(w.path, "--faults", f.faultFile(fmt.Sprintf(`{kind: delay, from: %s, by: %s}`, leader, by)))
		if o.FirstDifference == nil {
			t.Fatalf("a delay of %s changed nothing", by)
		}
		t.Logf("delayed by %s: %v; assumed %v, unanswered %v", by, f.printed(o, "a", "b", "c"), o.Assumed, o.Unanswered)
		return latestLeader(f.printed(o, "a", "b", "c"))
	}
	if name, later := after("5s"); name == leader || later <= term {
		t.Errorf("%s led in term %d, and after a long delay %q leads in term %d", leader, term, name, later)
	}
	if name, later := after("5ms"); later > term {
		t.Errorf("%s led in term %d, and after a short delay %s leads in term %d", leader, term, name, later)
	}
}

func TestADelayDoubleBooksLiveAsInARerun(t *testing.T) {
	t.Parallel()
	const late = `{kind: delay, method: Booking/Announce, by: 600ms, for: 10m}`
	f, w, _, miss, _ := incident(t)
	o := f.rerun(w.path, "--faults", f.faultFile(late))
	arrival := func(path, method, at string) message { return f.arrival(path, miss.Shipment, method, at) }
	notice := arrival(o.path, "/larkspur.Booking/Announce", miss.Rival.DecidedBy)
	if took := notice.Time.Sub(arrival(o.path, "/larkspur.Booking/Book", miss.First.DecidedBy).Time); took < 600*time.Millisecond {
		t.Errorf("in the rerun, the notice of %s came within %v", miss.Shipment, took)
	}
	if !f.doubleBooks(o, miss.Shipment) {
		t.Errorf("%s, missed by %v ms, was not double-booked in the rerun", miss.Shipment, miss.MarginMS)
	}

	f = larkspur(t, 12)
	f.inject(late)
	from := time.Now()
	steady := f.load()
	// The rival comes well after the notice would have, and before the late one. If the machine stalls
	// either order, another pair is sent. One that misses though the notice was not late fails the test below.
	var staged report
	var misses []race
	f.eventually("a rival is confirmed long after the notice left", func() bool {
		staged = f.sendPair("-lag", lag)
		misses = append(misses, staged.NearMisses...)
		if len(staged.DoubleBookings) == 0 {
			return false
		}
		d := staged.DoubleBookings[0]
		var warning testimony
		f.eventually("the notice comes", func() bool {
			warning = testimonyOf(f.read(f.node(d.Rival.DecidedBy).Stdout)).where("shipment", d.Shipment).where("late_by", ".")
			return len(warning) > 0
		})
		return len(warning.atLeast("late_by", 400*time.Millisecond)) == 0
	})
	time.Sleep(epoch)
	misses = append(misses, steady(true).NearMisses...)
	// A margin counts from when the notice came, so there are still near misses, but only later ones.
	for _, miss := range misses {
		if heard := miss.heardWithin(); heard < 600*time.Millisecond {
			t.Errorf("live, the notice of %s came within %v", miss.Shipment, heard)
		}
	}
	live := f.pull(since(from))
	f.down()
	f.replaysExactly(live, f.services())
	// No link takes 100 ms, so a rival who came as long as this after the notice left would have been a miss.
	d := staged.DoubleBookings[0]
	left := f.first(live.path, d.Shipment, func(m message) bool {
		return m.Kind == "send" && !m.Reply && m.Method == "/larkspur.Booking/Announce" && m.Process == d.First.DecidedBy && m.Peer == d.Rival.DecidedBy
	})
	if after := f.arrival(live.path, d.Shipment, "/larkspur.Booking/Book", d.Rival.DecidedBy).Time.Sub(left.Time); after <= 150*time.Millisecond {
		t.Errorf("live, no late rival double-booked: it came %v after the notice left", after)
	}
}

// arrival is the first delivery at a process of a request about a shipment.
func (f *fleet) arrival(path, shipment, method, at string) message {
	f.Helper()
	return f.first(path, shipment, func(m message) bool { return m.Kind == "deliver" && !m.Reply && m.Method == method && m.Process == at })
}
