package verdicts

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	desk, otherDesk = 7001, 7002
	doubleBooking   = "DOUBLE BOOKING"
)

// Every margin is several hundred milliseconds, so that a stall of the machine decides nothing.
const (
	payment = time.Second // as in the shop
	near    = 400 * time.Millisecond
	far     = 1800 * time.Millisecond
	cure    = "1500ms"
	// aftermath is how long a window must last beyond a double booking, for that delay.
	aftermath = 2500 * time.Millisecond
)

// A race is two bookings of one seat.
type race struct {
	path  string
	ports [2]int
	gap   time.Duration // from when the first begins to pay, or is sent if it is to be late
	late  [2]string     // applied live
}

var names atomic.Int32

// fresh returns a name that no other request has had.
func fresh(kind string) string { return fmt.Sprintf("%s-%04d", kind, names.Add(1)) }

// book runs a race, and returns its seat.
func (f *fleet) book(r race) string {
	seat := fresh("seat")
	var both sync.WaitGroup
	for i, who := range []string{"first", "second"} {
		both.Go(func() {
			f.call("POST", r.ports[i], fmt.Sprintf("%s?seat=%s&who=%s-%s&late=%s", r.path, seat, who, seat, r.late[i]))
		})
		if i == 0 {
			f.eventually("the first booking is under way", func() bool { return r.late[0] != "" || f.printed("paying for "+seat) })
			time.Sleep(r.gap)
		}
	}
	both.Wait()
	return seat
}

// stage runs a race until it ends as wanted, which it does at once unless the machine stalls.
func (f *fleet) stage(r race, double bool) (seat string) {
	f.Helper()
	f.eventually(fmt.Sprintf("%+v books twice: %v", r, double), func() bool {
		seat = f.book(r)
		return f.printed(doubleBooking+" of "+seat) == double
	})
	return seat
}

// An incident is a window with a double booking and a near miss.
type incident struct {
	window, double, miss string
	second, firstOfMiss  event
	missedBy             string // as recorded
}

// record stages an incident, and shows live that a delay cures the double booking, and makes one of the near miss.
func (f *fleet) record(path string, ports [2]int) (i incident) {
	var all sync.WaitGroup
	i.window = f.recordCalmly(aftermath, func() {
		paid := f.count("paying for seat-")
		all.Go(func() { i.miss = f.stage(race{path: path, ports: ports, gap: far}, false) })
		f.eventually("the near miss is under way", func() bool { return f.count("paying for seat-") > paid })
		time.Sleep(near / 2)
		i.double = f.stage(race{path: path, ports: ports, gap: near}, true)
		all.Wait()
	})
	all.Go(func() { f.stage(race{path, ports, near, [2]string{"", cure}}, false) })
	f.stage(race{path, ports, far, [2]string{far.String(), ""}}, true)
	all.Wait()
	i.second, i.firstOfMiss = f.delivery(i.window, "desk", "second-"+i.double), f.delivery(i.window, "desk", "first-"+i.miss)
	i.missedBy = f.delivery(i.window, "desk", "second-"+i.miss).Time.Sub(i.firstOfMiss.Time).String()
	return i
}

// expectEveryVerdict checks a race that no guess bears on.
func (f *fleet) expectEveryVerdict(i incident) {
	f.expect(i.window, i.second, cure, doubleBooking, i.double, "cured", "")
	f.expect(i.window, i.second, "5ms", doubleBooking, i.double, "persists", "")
	f.expect(i.window, i.firstOfMiss, i.missedBy, doubleBooking, i.miss, "caused", "")
	f.expect(i.window, i.firstOfMiss, "20ms", doubleBooking, i.miss, "absent", "")
}

func TestARaceInMemoryGetsEveryVerdict(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	i := f.record("/memory", [2]int{desk, desk})
	f.expectEveryVerdict(i)
	cured := f.expect(i.window, i.second, cure, doubleBooking, "", "cured", "")
	if said := f.ok("diff", i.window, cured); !strings.HasPrefix(said, doubleBooking+" of * 1 → 0\n") {
		t.Errorf("diff does not begin with the symptom's count:\n%s", said)
	}
	// The rival that raised the symptom is made again, and finds nothing.
	f.expect(i.window, f.delivery(i.window, "desk", "first-"+i.double), "2s", doubleBooking, i.double, "cured", "")

	// The second booking would still be made, after the window.
	late := f.expect(i.window, i.second, "1m", doubleBooking, i.double, "inconclusive", "ends too soon")
	for _, said := range []string{f.ok("rerun", i.window, "--delay", i.second.ID+"=1m", "-o", "plain"), f.ok("diff", i.window, late)} {
		if first, _, _ := strings.Cut(said, "\n"); !strings.Contains(first, "CANNOT BE TRUSTED") || !strings.Contains(first, "before the delayed message") {
			t.Errorf("the first line does not say that the message never arrives:\n%s", said)
		}
	}

	flags := []string{"rerun", i.window, "--delay", i.second.ID + "=" + cure, "-o", "expected", "--about", i.double}
	for args, want := range map[string]int{"--symptom DOUBLE --expect cured": 0, "--symptom DOUBLE --expect persists": 1, "--symptom DOUBLE --expect well": 2, "--symptom (": 2, "--expect cured": 2} {
		if _, stderr, code := f.run(append(flags, strings.Fields(args)...)...); code != want {
			t.Errorf("%s exits %d, not %d: %s", args, code, want, stderr)
		}
	}
}

// A delay of the first booking only makes the pair late. The audit that came of old then finds nothing.
func TestAnAuditThatComesTooSoonIsNoCure(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	var seat string
	window := f.recordCalmly(aftermath, func() {
		f.eventually("an audit finds a double booking", func() bool {
			seat = f.book(race{path: "/quiet", ports: [2]int{desk, desk}, gap: near})
			f.call("GET", desk, "/audit?seat="+seat)
			return f.printed(doubleBooking + " of " + seat)
		})
	})
	first, audit := f.delivery(window, "desk", "first-"+seat), f.delivery(window, "desk", "/audit?seat="+seat)
	f.expect(window, first, (audit.Time.Sub(first.Time) - payment/2).String(), doubleBooking, seat, "inconclusive", "The alarm never ran")
}

func TestASweepMustRunAgainAfterTheStory(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, map[string]string{"SWEEP": "on"})
	f.up(desk)
	const period = 5 * time.Second
	awaitSweep := func() {
		sweeps := f.count("swept")
		f.eventually("another sweep has run", func() bool { return f.count("swept") > sweeps })
	}
	var seat string
	var began time.Time
	long := f.recordCalmly(period+aftermath, func() {
		began = time.Now()
		awaitSweep()
		f.eventually("a sweep finds a double booking", func() bool {
			seat = f.book(race{path: "/swept", ports: [2]int{desk, desk}, gap: near})
			awaitSweep()
			return f.printed(doubleBooking + " of " + seat)
		})
	})
	second := f.delivery(long, "desk", "second-"+seat)
	f.expect(long, second, cure, doubleBooking, seat, "cured", "")

	// With this delay the second booking comes just after the sweep, and the next sweep is the first that could see it.
	alarm := list[event](f, "find", long, doubleBooking+" of "+seat)[0]
	delay := alarm.Time.Sub(second.Time) + near
	f.expect(long, second, delay.String(), doubleBooking, seat, "cured", "")

	// This window ends just before the next sweep is due. A sweep may be late and is never early, so the earliest one gives their phase.
	due := alarm.Time.Add(period)
	for _, sweep := range list[event](f, "find", long, "sweeping") {
		next := sweep.Time.Add(due.Sub(sweep.Time).Round(period))
		if next.Before(due) {
			due = next
		}
	}
	short := f.pull("short", began, due.Add(-near/8))
	f.expect(short, second, delay.String(), doubleBooking, seat, "inconclusive", "")
}

const schema = `drop table bookings; create table bookings (seat text); create table visits (seat text, who text, at timestamptz);
	create table halls (id int, price int); insert into halls values (0, 10), (1, 20), (2, 30)`

func TestAFleetWithStoresGetsItsVerdictsFromCopies(t *testing.T) {
	f := newFleet(t)
	stores := f.backedUpStores(schema)
	f.add("desk-1", desk, stores.env)
	f.add("desk-2", otherDesk, stores.env)
	f.up(desk, otherDesk)
	paths := []string{"/memory", "/postgres", "/redis"}
	f.traffic = func(n int) {
		f.call("POST", desk+n%2, fmt.Sprintf("%s?seat=%s&who=someone", paths[n%3], fresh("else"))) // it reads the same price as a seat does
	}
	f.amidTraffic(func() {}, 4*time.Second) // so that the windows begin after the statements were prepared

	// A store that the machine has held up may have held a lock, and rightly gets no verdict. The incident is then staged again.
	record := func(path string, ports [2]int) (i incident) {
		f.eventually("the store is prompt with the bookings", func() bool {
			i = f.record(path, ports)
			return len(f.find(i.window, "the store was slow for seat-")) == 0
		})
		return i
	}
	inMemory := record("/memory", [2]int{desk, desk})
	stores.offer()
	f.expectEveryVerdict(inMemory)
	for _, path := range []string{"/redis", "/postgres"} {
		i := record(path, [2]int{desk, otherDesk})
		f.scratch = ""
		guessed := f.expect(i.window, i.second, cure, doubleBooking, i.double, "inconclusive", "--scratch")
		f.expect(i.window, i.firstOfMiss, i.missedBy, doubleBooking, i.miss, "inconclusive", i.miss)
		if first, _, _ := strings.Cut(f.ok("diff", i.window, guessed), "\n"); !strings.Contains(first, "CANNOT BE TRUSTED") {
			t.Errorf("diff does not begin with the guess: %s", first)
		}
		stores.offer()
		f.expectEveryVerdict(i)
	}
}

// A race that a stall of microseconds decided can go either way in a rerun. Here the symptom is some readings of the clock, which any rerun moves.
func TestWhatTheModelLosesByItselfIsNotCured(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	window := f.recordCalmly(time.Second, func() { f.call("POST", desk, "/clock") })
	reading := strings.TrimSpace(f.find(window, "the time is")[0].Body)
	late := f.expect(window, f.delivery(window, "desk", "/clock"), "100ms", reading, "", "inconclusive", "The controls disagree")
	if said := f.ok("diff", window, late); !regexp.MustCompile(`- \S+  the time is .*also with no change`).MatchString(said) {
		t.Errorf("diff puts the readings down to the delay:\n%s", said)
	}
	f.ok("rerun", window, "--fail", f.delivery(window, "desk", "/clock").ID, "-o", "failed")
	if said := f.ok("diff", window, "failed"); !strings.Contains(said, "reading the clock\n") {
		t.Errorf("diff does not put the lost lines down to the failure:\n%s", said)
	}
}

func TestAProcessAtTheMessagesLevelIsAnOutsidePeer(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	f.add("ledger", ledger, nil)
	f.up(desk, till, ledger)
	defer f.background(func(n int) { f.call("POST", till, fmt.Sprint("/pay?order=other-", n)) })()
	setMode := func(mode string) {
		f.ok("mode", "set", mode, "--service", "ledger")
		f.eventually("the ledger is in the mode "+mode, func() bool {
			spans := list[struct{ State string }](f, "windows", "--process", "ledger")
			spans = slices.DeleteFunc(spans, func(s struct{ State string }) bool { return s.State == "open" })
			return len(spans) > 0 && (spans[len(spans)-1].State == "sealed") == (mode == "auto")
		})
	}
	var early, reserved, seat, order string
	window := f.recordCalmly(aftermath, func() {
		setMode("auto")
		early = f.stage(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}, true)
		reserved = fresh("seat")
		f.call("POST", till, "/reserve?who=alice&seat="+reserved)
		time.Sleep(time.Second)
		setMode("messages")
		seat = f.stage(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}, true)
		order = f.pay("order", "", false)
	}, "--partial")

	// The ledger has no part in these stories, whether it falls back before the change or after it.
	f.expect(window, f.delivery(window, "desk", "second-"+early), cure, doubleBooking, early, "cured", "")
	f.expect(window, f.delivery(window, "desk", "second-"+seat), cure, doubleBooking, seat, "cured", "")
	// It has a part in these. The first is over before it falls back.
	f.expect(window, f.delivery(window, "till", "seat="+reserved), "300ms", "alice won", reserved, "persists", "has a gap")
	f.expect(window, f.delivery(window, "till", "order="+order), "300ms", doubleCharge, order, "inconclusive", "guess")
	if _, stderr, code := f.run("rerun", window, "--delay", f.delivery(window, "ledger", "order="+order).ID+"=1s", "-o", "never"); code != 1 || !strings.Contains(stderr, "not recorded exactly") {
		t.Errorf("a delay in the ledger itself exits %d: %s", code, stderr)
	}
}

// Both runs have the symptom.
func TestASymptomInAnUndecodedBodyIsNotAbsent(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	window := f.recordCalmly(time.Second, func() { f.call("GET", desk, "/packed?seat=seat-1") })
	f.expect(window, f.delivery(window, "desk", "seat-1"), "20ms", doubleBooking, "", "inconclusive", "could not be decoded")
}
