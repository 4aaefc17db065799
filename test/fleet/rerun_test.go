package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

type message struct {
	ID, Process, Kind, Peer, Method, Text, Body, Detail string
	Time                                                time.Time
	Reply                                               bool
	Descriptor                                          int
}

type outcome struct {
	FirstDifference     *string `json:"first_difference"`
	Assumed, Unanswered []struct {
		Process, Peer, Why string
		StallEnded         time.Time `json:"stall_ended"`
	}
	path string
}

// rerun reruns a window, and insists that the result is a sound window which says what it is.
func (f *fleet) rerun(from string, flags ...string) outcome {
	f.Helper()
	path, err := os.MkdirTemp(f.dir, "rerun-")
	f.must(err)
	o := one[outcome](f, f.ok(append([]string{"rerun", from, "-o", path}, flags...)...))
	o.path = path
	for _, command := range [][]string{{"check", path}, {"replay", path, "--logs", path + ".logs"}} {
		if a := f.ok(command...); !strings.Contains(a.stdout, `"derived"`) {
			f.Errorf("a rerun is not labelled as derived by %v", a)
		}
	}
	return o
}

// doubleBooks reports whether a ledger raised the alarm for a shipment in a rerun.
func (f *fleet) doubleBooks(o outcome, shipment string) bool {
	ledgers, _ := filepath.Glob(o.path + ".logs/ledger-*.out") // the pattern is good
	return slices.ContainsFunc(ledgers, func(path string) bool {
		return strings.Contains(f.read(path), `msg="DOUBLE BOOKING" shipment=`+shipment)
	})
}

// first is the earliest message or output that holds some text and is the one wanted.
func (f *fleet) first(path, text string, wanted func(message) bool) message {
	f.Helper()
	all := list[message](f, f.ok("find", path, text))
	i := slices.IndexFunc(all, wanted)
	if i < 0 {
		f.Fatalf("none of the %d events that hold %s is the one wanted", len(all), text)
	}
	return all[i]
}

// lag is how late a rival must be for a near miss: some 350 ms after the notice of the first order.
const lag = "450ms"

// collide sends pairs of orders for one shipment until one pair is a double booking, and returns that.
// A pair misses only if a region stalls for a link's delay.
func (f *fleet) collide() (double race) {
	f.Helper()
	f.eventually("two orders at one instant are both confirmed", func() bool {
		races := f.sendPair().DoubleBookings
		if len(races) > 0 {
			double = races[0]
		}
		return len(races) > 0
	})
	return double
}

// incident records Larkspur under load, stages a near miss and a double booking, and stops it. The seed is the miss's.
func incident(t *testing.T) (f *fleet, w window, seed string, miss, double race) {
	f = larkspur(t, 12)
	time.Sleep(epoch)
	began := time.Now()
	steady := f.load("-contested", "0")
	time.Sleep(2 * blur) // so that the change comes in the midst of traffic
	f.eventually("a rival misses widely enough that a small delay leaves it a miss", func() bool {
		r := f.sendPair("-lag", lag)
		if len(r.NearMisses) > 0 && strings.HasSuffix(r.NearMisses[0].First.Order, "-A") { // or else the first order was overtaken
			seed, miss = fmt.Sprint(r.Seed), r.NearMisses[0]
		}
		return miss.MarginMS >= 200
	})
	double = f.collide()
	time.Sleep(2 * blur)
	steady(true)
	w = f.pull(span{From: began.Add(-blur), To: time.Now().Add(epoch)})
	f.down()
	return f, w, seed, miss, double
}

// doubleBooksLive delays a notice in a new fleet, to which a seed gives the same pair of orders under the same load.
// It reports false only if the machine has stalled one of them. A miss whose notice was not late fails the test.
func doubleBooksLive(t *testing.T, notice message, seed string, by time.Duration) bool {
	live := &fleet{T: t, dir: t.TempDir()}
	live.startLarkspur(12, oneThread)
	defer live.down()
	defer live.load("-contested", "0")(true)
	time.Sleep(epoch)
	live.inject(fmt.Sprintf("{kind: delay, from: %s, to: %s, method: %s, by: %v, for: 5m}", notice.Process, notice.Peer, notice.Method, by))
	r := live.sendPair("-seed", seed, "-lag", lag)
	for _, miss := range r.NearMisses {
		if miss.First.DecidedBy == notice.Process && miss.heardWithin() < by {
			t.Errorf("the notice of %s came within %v", miss.Shipment, miss.heardWithin())
		}
	}
	return len(r.DoubleBookings) > 0
}

func TestRerun(t *testing.T) {
	t.Parallel()
	f, w, seed, miss, double := incident(t)
	notice := f.first(w.path, miss.Shipment, func(m message) bool {
		return m.Kind == "send" && m.Method == "/larkspur.Booking/Announce" && m.Peer == miss.Rival.DecidedBy && !m.Reply
	})
	margin := time.Duration(miss.MarginMS * float64(time.Millisecond))
	late := fmt.Sprintf("--delay=%s=%v", notice.ID, margin+100*time.Millisecond)
	changed := f.rerun(w.path, late)
	run := func(name string, test func(f *fleet)) {
		t.Run(name, func(t *testing.T) { test(&fleet{T: t, dir: f.dir}) })
	}

	run("enough delay makes a near miss a double booking", func(f *fleet) {
		if !f.doubleBooks(changed, miss.Shipment) || len(changed.Unanswered) > 0 {
			f.Errorf("%s was not double-booked, or not soundly: %+v", miss.Shipment, changed)
		}
	})
	t.Run("and so it does live", func(t *testing.T) {
		for spare := 2; !doubleBooksLive(t, notice, seed, margin+blur); spare-- {
			if spare == 0 {
				t.Fatalf("%s was not double-booked", miss.Shipment)
			}
		}
	})
	run("a little does not", func(f *fleet) {
		if o := f.rerun(w.path, fmt.Sprintf("--delay=%s=%v", notice.ID, margin/4)); f.doubleBooks(o, miss.Shipment) || o.FirstDifference == nil {
			f.Errorf("%s was double-booked, or nothing changed: %+v", miss.Shipment, o)
		}
	})
	run("a double booking goes away when its rival is late", func(f *fleet) {
		rival := f.first(w.path, double.Rival.Order, func(m message) bool {
			return m.Kind == "deliver" && m.Method == "/larkspur.Booking/Book" && !m.Reply
		})
		if o := f.rerun(w.path, "--delay="+rival.ID+"=0s"); !f.doubleBooks(o, double.Shipment) {
			f.Fatalf("%s is not double-booked to begin with", double.Shipment)
		}
		if o := f.rerun(w.path, "--delay="+rival.ID+"=1500ms"); f.doubleBooks(o, double.Shipment) {
			f.Errorf("%s was still double-booked", double.Shipment)
		}
	})
	run("no delay gives the original", func(f *fleet) {
		o := f.rerun(w.path, "--delay="+notice.ID+"=0s")
		if o.FirstDifference != nil || len(o.Assumed)+len(o.Unanswered) > 0 {
			f.Errorf("%+v", o)
		}
		if diff := cmp.Diff(one[replayed](f, f.ok("replay", w.path)), one[replayed](f, f.ok("replay", o.path))); diff != "" {
			f.Errorf("the digests differ:\n%s", diff)
		}
		if a := f.ok("diff", w.path, o.path); !strings.Contains(a.stdout, `"first_difference":null`) {
			f.Errorf("%v", a)
		}
	})
	run("it is the same on one core", func(f *fleet) {
		f.within = []string{"taskset", "-c", f.firstCore()}
		again := f.rerun(w.path, late)
		// The manifest names every chunk by its hash.
		if a, b := f.read(changed.path+"/manifest.json"), f.read(again.path+"/manifest.json"); a != b || a == "" {
			f.Error("two reruns differ")
		}
	})
	run("only the change's future differs, and diff shows it", func(f *fleet) { f.confinesChange(w.path, changed, miss) })
	run("diff says the same by the excerpts as by the whole", func(f *fleet) {
		f.replayExcerpts(changed)
		quick := f.ok("diff", w.path, changed.path)
		f.must(os.RemoveAll(changed.path + "/cache"))
		if slow := f.ok("diff", w.path, changed.path); quick.stdout != slow.stdout {
			f.Errorf("they differ:\n%s", cmp.Diff(strings.Split(slow.stdout, "},{"), strings.Split(quick.stdout, "},{")))
		}
	})
	run("a rerun can be stepped and rerun", func(f *fleet) {
		alarm := f.first(changed.path, "shipment="+miss.Shipment, func(m message) bool { return strings.Contains(m.Text, "DOUBLE") })
		if a := f.ok("state", changed.path, alarm.ID); !strings.Contains(a.stdout, `"goroutines"`) || !strings.Contains(a.stderr+a.stdout, "derived") {
			f.Errorf("%v", a)
		}
		rival := f.first(changed.path, miss.Rival.Order, func(m message) bool {
			return m.Kind == "deliver" && m.Method == "/larkspur.Booking/Book" && !m.Reply
		})
		if o := f.rerun(changed.path, "--delay="+rival.ID+"=1s"); f.doubleBooks(o, miss.Shipment) {
			f.Errorf("%s was still double-booked", miss.Shipment)
		}
	})
	run("timeouts fire and retries go out", func(f *fleet) {
		isQuote := func(m message) bool {
			return m.Kind == "deliver" && strings.HasPrefix(m.Process, "pricing-") && m.Peer == miss.First.DecidedBy && !m.Reply
		}
		count := func(path string) int {
			return len(slices.DeleteFunc(list[message](f, f.ok("find", path, miss.Shipment)), func(m message) bool { return !isQuote(m) }))
		}
		o := f.rerun(w.path, "--delay="+f.first(w.path, miss.Shipment, isQuote).ID+"=3s")
		if before, after := count(w.path), count(o.path); after <= before {
			f.Errorf("pricing was asked %d times, and %d times once the first was late", before, after)
		}
	})
	run("mistakes are explained", func(f *fleet) {
		output := f.first(w.path, miss.Shipment, func(m message) bool { return m.Kind == "output" })
		for flag, want := range map[string]string{
			"nobody.000000.1=1s": "has no process", notice.ID + "000000=1s": "does not hold",
			output.ID + "=1s": "is not a message", notice.ID: "a duration", notice.ID + "=-1s": "a duration",
		} {
			if a := f.run("rerun", w.path, "--delay", flag, "-o", f.path("mistake")); a.code == 0 || a.code > 2 || !strings.Contains(a.stderr, want) {
				f.Errorf("want %q from %v", want, a)
			}
		}
		other := f.path("another-incident")
		f.must(os.Mkdir(other, 0o700))
		f.must(os.WriteFile(other+"/manifest.json", []byte(f.read(w.path+"/manifest.json")), 0o600))
		f.must(os.WriteFile(other+"/manifest.b3", []byte(f.read(w.path+"/manifest.b3")), 0o600))
		if a := f.exits(1, "rerun", w.path, "--delay", notice.ID+"=1s", "-o", other); !strings.Contains(a.stderr, "holds a window already") {
			f.Errorf("a rerun must not replace what happened: %v", a)
		}
	})
}

// confinesChange checks diff's report, and that only the change's future differs.
func (f *fleet) confinesChange(original string, changed outcome, miss race) {
	d := one[struct {
		FirstDifference string `json:"first_difference"`
		Spread          []parting
		Output          struct{ New []message }
		Replies         struct{ Changed []struct{ Was, Is message } }
	}](f, f.ok("diff", original, changed.path))
	if d.FirstDifference != *changed.FirstDifference || len(d.Spread) < 3 {
		f.Fatalf("rerun says that %s differs first, and diff says %s and %v", *changed.FirstDifference, d.FirstDifference, d.Spread)
	}
	if !slices.ContainsFunc(d.Output.New, func(m message) bool { return strings.Contains(m.Text, "DOUBLE BOOKING") }) {
		f.Error("diff does not show the new alarm")
	}
	if !slices.ContainsFunc(d.Replies.Changed, func(r struct{ Was, Is message }) bool {
		return strings.Contains(r.Is.Body, miss.Rival.Order) && strings.Contains(r.Is.Body, "confirmed") && !strings.Contains(r.Was.Body, "confirmed")
	}) {
		f.Error("diff does not show the rival's new reply")
	}

	f.followSpread(original, changed.path, d.Spread)
}

// killsAndACut records Larkspur under load through those faults, and stops it.
func killsAndACut(t *testing.T) (f *fleet, w window, began, amid time.Time) {
	f = larkspur(t, 12)
	finish := f.load()
	time.Sleep(epoch)
	began = time.Now()
	time.Sleep(time.Second)
	f.ok("link", "cut", "us", "eu", "--for", "2s", "--dir", f.path("fleet"))
	f.restart(syscall.SIGKILL, f.node("pricing-us-1"), f.node("gateway-ap-1"))
	amid = time.Now() // as a rule the link is still cut, with bytes held behind it
	f.restart(syscall.SIGTERM, f.node("ledger-ap-1"), f.node("booking-eu-1"))
	time.Sleep(2 * epoch)
	w = f.pull(since(began))
	finish(true)
	f.down()
	return f, w, began, amid
}

// isStarved reports whether the machine held up one of a window's processes for three quarters of a second. It changes nothing, so only the recording decides.
func (f *fleet) isStarved(w window) bool {
	stalled := one[struct {
		MostStalled time.Duration `json:"most_stalled_ns"`
	}](f, f.ok("rerun", w.path, "--faults", f.faultFile(`{kind: drop, to: "*", probability: 0}`), "-o", f.path("unchanged"))).MostStalled
	f.Logf("a process stood still for %v of one second", stalled)
	return stalled >= 750*time.Millisecond
}

// Lives that begin and end, and connections that break and are made again, are the most that a
// recording asks of the simulated network.
func TestRerunAcrossKillsAndACut(t *testing.T) {
	t.Parallel()
	// In an overload, which requests time out is chance. One recording is judged: the first that has none, or else the third.
	f, w, began, amid := killsAndACut(t)
	for spare := 2; spare > 0 && f.isStarved(w); spare-- {
		f, w, began, amid = killsAndACut(t)
	}

	all := list[message](f, f.ok("events", w.path, "--kind", "deliver", "--process", "booking-us-1"))
	early := all[slices.IndexFunc(all, func(m message) bool { return m.Time.After(began) })]
	original := one[replayed](f, f.ok("replay", w.path))
	if diff := cmp.Diff(original, one[replayed](f, f.ok("replay", f.rerun(w.path, "--delay="+early.ID+"=0s").path))); diff != "" {
		t.Errorf("no delay changed the digests:\n%s", diff)
	}
	o := f.rerun(w.path, "--delay="+early.ID+"=20ms")
	changed := one[replayed](f, f.ok("replay", o.path))
	if len(changed.Processes) != len(original.Processes) || changed.Deliveries < original.Deliveries*8/10 {
		t.Errorf("%d lives made %d deliveries, and in the rerun %d made %d: %+v",
			len(original.Processes), original.Deliveries, len(changed.Processes), changed.Deliveries, o.Unanswered)
	}
	t.Logf("%d deliveries, and %d in the rerun; unanswered: %+v", original.Deliveries, changed.Deliveries, o.Unanswered)

	// Here the world must take up what a replay has left: lives that have ended, and old bytes in flight.
	late := all[slices.IndexFunc(all, func(m message) bool { return m.Time.After(amid) })]
	if diff := cmp.Diff(original, one[replayed](f, f.ok("replay", f.rerun(w.path, "--delay="+late.ID+"=0s").path))); diff != "" {
		t.Errorf("no delay amid the faults changed the digests:\n%s", diff)
	}
	f.replayExcerpts(f.rerun(w.path, "--delay="+late.ID+"=20ms", "--for=3s"))
}

// A process that is stopped nine tenths of the time is one that has a tenth of a core, on any machine.
func TestARerunOfAnOverloadSaysSo(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	finish := f.load()
	time.Sleep(epoch)
	began, pricing := time.Now(), f.node("pricing-us-1")
	for range 12 {
		f.signal(syscall.SIGSTOP, pricing)
		time.Sleep(450 * time.Millisecond)
		f.signal(syscall.SIGCONT, pricing)
		time.Sleep(10 * time.Millisecond)
	}
	w := f.pull(since(began))
	finish(true)
	f.down()

	all := list[message](f, f.ok("events", w.path, "--kind", "deliver", "--process", "booking-us-1"))
	delay := "--delay=" + all[slices.IndexFunc(all, func(m message) bool { return m.Time.After(began) })].ID
	if a := f.ok("rerun", w.path, delay+"=0s", "-o", f.path("same")); strings.Contains(a.stdout, "overloaded") {
		t.Errorf("a rerun that changes nothing is doubted: %v", a)
	}
	if a := f.ok("rerun", w.path, delay+"=1us", "-o", f.path("told")); !strings.Contains(a.stdout, "NO EFFECT OF THE CHANGE (pricing-us-1") {
		t.Errorf("the rerun does not name the overload: %v", a)
	}
	o := f.rerun(w.path, delay+"=1us")
	if a := f.ok("diff", w.path, o.path); !strings.Contains(a.stdout, "NO EFFECT OF THE CHANGE") {
		t.Errorf("diff blames the change: %.500s", a.stdout)
	}
}

// replayExcerpts insists that a rerun's excerpts are sound, since diff would quietly do without them.
func (f *fleet) replayExcerpts(o outcome) {
	excerpts, _ := filepath.Glob(o.path + "/cache/excerpts-*/*") // the pattern is good
	if len(excerpts) != 2 {
		f.Fatalf("the excerpts are %v", excerpts)
	}
	for _, excerpt := range excerpts {
		f.ok("replay", excerpt)
	}
}
