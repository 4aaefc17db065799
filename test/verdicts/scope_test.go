package verdicts

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type scopedOutcome struct {
	outcome
	HeldBack   struct{ Requests, Processes int } `json:"held_back"`
	Departures []struct{ Process string }
}

// Two customers reserve one seat through two tills, and the first wins. A third till, and other customers, reserve other seats.
func TestAScopedRerunRunsOneStoryAndConfirmsNothing(t *testing.T) {
	const otherTill, idleTill = 7901, 7902
	f := newFleet(t)
	for i, port := range []int{till, otherTill, idleTill} {
		f.add(fmt.Sprint("till-", i+1), port, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	}
	f.add("ledger", ledger, nil)
	f.up(till, otherTill, idleTill, ledger)
	var seat, first string
	window := f.recordCalmly(aftermath, func() {
		seat, first = fresh("seat"), fresh("customer")
		f.call("POST", till, "/reserve?who="+first+"&seat="+seat)
		f.call("POST", till, "/reserve?who=bystander&seat="+fresh("stall"))
		f.call("POST", idleTill, "/reserve?who=bystander&seat="+fresh("stall"))
		time.Sleep(near)
		f.call("POST", otherTill, "/reserve?who=rival&seat="+seat)
	})
	order := f.delivery(window, "till-1", first)
	delay := fmt.Sprint(order.ID, "=", f.delivery(window, "ledger", "who=rival").Time.Sub(order.Time)+near)
	rerun := func(symptom, about, traffic string) scopedOutcome {
		o := list[scopedOutcome](f, "rerun", window, "--delay", delay, "--symptom", symptom, "--about", about, "--traffic", traffic, "-o", traffic)[0]
		t.Logf("%s, about %s: %s. %s", symptom, about, o.Verdict, o.Reason)
		return o
	}

	if o := rerun(first+" won", seat, "story"); o.Verdict != "cured" || o.Traffic != "story" || o.Confirmed || o.HeldBack.Requests != 2 || o.HeldBack.Processes != 1 || len(o.Departures) != 3 {
		t.Errorf("the story alone gives %+v", o)
	}
	f.ok("check", "story")
	f.ok("replay", "story")
	if len(f.find("story", "rival won")) != 1 || len(f.find("story", "bystander won")) != 0 {
		t.Error("the rival should have won, and no bystander been served")
	}
	if o := rerun(first+" won", seat, "all"); o.Verdict != "cured" || o.Traffic != "all" || !o.Confirmed || o.HeldBack.Requests != 0 {
		t.Errorf("all the traffic gives %+v", o)
	}

	// The customer's story leaves out the rival. It is found if the symptom names the seat, and otherwise there is no verdict.
	if o := rerun(first+" won", first, "story"); o.Verdict != "cured" || len(o.Departures) != 3 {
		t.Errorf("with a rival that the symptom names: %+v", o)
	}
	for _, symptom := range []string{`(?m)^won`, "lost"} {
		if o := rerun(symptom, first, "story"); o.Verdict != "inconclusive" || !strings.Contains(o.Reason, "held back") {
			t.Errorf("with a rival that is held back: %+v", o)
		}
	}

	x := f.explain(window, first+" won", "--about", seat, "--traffic", "story")
	if len(x.Causes) == 0 || x.Causes[0].Confirmed || x.Causes[0].Message != f.delivery(window, "ledger", first).ID {
		t.Errorf("the story alone is explained by %+v", x)
	}
}

// The story comes long after a checkpoint, on three connections: one direct, one through NAT and one through nginx.
func TestAScopedRerunBeginsAtNewCheckpoints(t *testing.T) {
	const translated, proxy, epoch = 7911, 7912, 12 * time.Second
	tills := []int{till, 7901, 7902}
	f := newFleet(t)
	f.epoch = epoch.String()
	for i, port := range []int{ledger, translated, proxy} {
		f.add(fmt.Sprint("till-", i+1), tills[i], map[string]string{"LEDGER": "http://" + f.at(port)})
	}
	f.add("ledger", ledger, nil)
	f.forward(translated, ledger)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; } }", proxy, ledger))
	f.up(append(tills, ledger)...)
	f.traffic = func(n int) { f.call("POST", tills[n%3], "/reserve?who=bystander&seat="+fresh("stall")) }
	began := time.Now().Truncate(epoch).Add(epoch)
	f.amidTraffic(func() {}, time.Until(began.Add(epoch*2/3)))
	var seat string
	window := f.recordCalmly(aftermath, func() {
		seat = fresh("seat")
		for i, port := range tills {
			f.call("POST", port, fmt.Sprintf("/reserve?who=customer%d&seat=%s", i, seat))
			time.Sleep(near)
		}
	})
	order := f.delivery(window, "till-1", seat)
	delay := fmt.Sprint(order.ID, "=", f.delivery(window, "ledger", "customer1&seat="+seat).Time.Sub(order.Time)+near)
	f.declareProxy(proxy, usualTimeout, usualConnections)
	o := list[outcome](f, "rerun", window, "--scratch", f.scratch, "--delay", delay, "--symptom", "customer0 won", "--about", seat, "--traffic", "story", "-o", "story")[0]
	if o.Verdict != "cured" || len(f.find("story", "customer1 won "+seat)) != 1 || len(f.find("story", "customer2 lost "+seat)) != 1 {
		t.Errorf("the second customer should have won, and the third lost: %+v", o)
	}
	f.ok("check", "story")
	f.ok("replay", "story")
	if first := list[event](f, "find", "story", "bystander")[0]; first.Time.Sub(began) < time.Second {
		t.Errorf("the rerun has the whole run-up, from %+v on", first)
	}
}

// The first customer's order is delayed past a rival's, and past a request that frees every seat. That request names no seat, and
// shares only the ledger's memory with the story. So he loses in the story alone, and wins with all the traffic.
func TestAStorysCureIsNotTakenForTheFleets(t *testing.T) {
	const idle = 16 // so many processes must be left out for a scoped rerun to be the default
	f := newFleet(t)
	f.add("ledger", ledger, nil)
	ports := []int{ledger}
	for port := 7900; port < 7900+idle; port++ {
		f.add(fmt.Sprint("till-", port), port, nil)
		ports = append(ports, port)
	}
	f.up(ports...)
	var seat, first, release string
	window := f.recordCalmly(aftermath, func() {
		seat, first, release = fresh("seat"), fresh("customer"), fresh("release")
		f.call("POST", ledger, "/reserve?who="+first+"&seat="+seat)
		time.Sleep(near)
		f.call("POST", ledger, "/reserve?who=rival&seat="+seat)
		time.Sleep(near)
		f.call("POST", ledger, "/release?"+release)
	})
	order := f.delivery(window, "ledger", first)
	delay := fmt.Sprint(order.ID, "=", f.delivery(window, "ledger", release).Time.Sub(order.Time)+near)
	f.ok("history", seat, "--around", order.Time.Format(time.RFC3339Nano), "-o", "lazy")
	args := []string{"rerun", "lazy", "--delay", delay, "--symptom", first + " has", "--about", seat, "-o", "again"}

	if o := list[outcome](f, args...)[0]; o.Verdict != "persists" || !o.Confirmed {
		t.Errorf("by default, the verdict is %+v", o)
	}
	// However long the story has been silent, a timer may still raise the symptom.
	if recorded, rerun := f.endOf("lazy"), f.endOf("again"); rerun < recorded {
		t.Errorf("the confirmed rerun ends %d µs before its window", recorded-rerun)
	}
	said, _, _ := strings.Cut(f.ok(append(args, "--traffic", "story")...), "\n")
	if !strings.HasPrefix(said, "CURED FOR THE STORY ALONE. This is NOT CONFIRMED") {
		t.Errorf("for the story alone, the verdict is: %s", said)
	}
	if said, _, code := f.run(append(args, "--expect", "cured")...); code != 1 || !strings.HasPrefix(said, "PERSISTS.") {
		t.Errorf("--expect cured exits %d, and says: %s", code, said)
	}
}

// Each office checks the next one's health from a timer, and ships only while that is well. Another timer empties its outbox.
func TestATimersCallWidensAStoryOnlyIfTheChangeAltersIt(t *testing.T) {
	const offices, first = 4, 7900
	f := newFleet(t)
	var ports []int
	for port := first; port < first+offices; port++ {
		env := map[string]string{}
		if port+1 < first+offices {
			env["DEPOT"] = "http://" + f.at(port+1)
		}
		f.add(fmt.Sprint("office-", port), port, env)
		ports = append(ports, port)
	}
	f.up(ports...)
	var shipped, posted string
	window := f.recordCalmly(2*aftermath, func() {
		time.Sleep(time.Second) // for a check that began before the next office did
		shipped, posted = fresh("seat"), fresh("seat")
		f.call("POST", first, "/post?seat="+posted)
		time.Sleep(time.Second)
		f.call("POST", first, "/ship?seat="+shipped)
	})
	rerun := func(symptom, about string) scopedOutcome {
		delay := fmt.Sprint(f.delivery(window, fmt.Sprint("office-", first), about).ID, "=2500ms")
		return list[scopedOutcome](f, "rerun", window, "--delay", delay, "--symptom", symptom, "--about", about, "--traffic", "story", "-o", "again")[0]
	}
	if o := rerun("SHIPPED", shipped); o.Observed != "persists" || o.HeldBack.Processes != offices-1 {
		t.Errorf("the checks of health should have had their recorded answers: %+v", o)
	}
	if o := rerun("POSTED", posted); o.Observed != "persists" || o.HeldBack.Processes != offices-2 {
		t.Errorf("the outbox should have taken in the second office, and no other: %+v", o)
	}
}

func (f *fleet) endOf(window string) int64 {
	text, err := os.ReadFile(filepath.Join(f.dir, window, "manifest.json"))
	f.must(err)
	var manifest struct{ To int64 }
	f.must(json.Unmarshal(text, &manifest))
	return manifest.To
}

var large = flag.Bool("large", false, "also run the tests that need a fleet of twenty processes")

func TestInALargeFleetAHistorysWindowIsRerunWithoutFetchingTheRest(t *testing.T) {
	if !*large {
		t.Skip("this is part of make soak; run it with -large")
	}
	f := newFleet(t)
	f.add("desk", desk, nil)
	ports := []int{desk}
	for port := 7900; port < 7919; port++ {
		f.add(fmt.Sprint("ledger-", port), port, nil)
		ports = append(ports, port)
	}
	f.up(ports...)
	var seat string
	window := f.recordCalmly(aftermath, func() { seat = f.stage(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}, true) })
	second := f.delivery(window, "desk", "second-"+seat)
	f.ok("history", seat, "--around", second.Time.Format(time.RFC3339Nano), "-o", "lazy")
	rerun := func(delay string) (o scopedOutcome, fetchedAll bool) {
		o = list[scopedOutcome](f, "rerun", "lazy", "--delay", second.ID+"="+delay, "--symptom", doubleBooking, "--about", seat, "-o", "again")[0]
		whole, _ := filepath.Glob(f.dir + "/lazy/cache/whole-*") // the pattern is good
		return o, whole != nil
	}
	if o, fetchedAll := rerun(cure); o.Verdict != "cured" || o.Confirmed || o.HeldBack.Processes != 19 || fetchedAll {
		t.Errorf("a cure gives %+v; everything was fetched: %v", o, fetchedAll)
	}
	if said := f.ok("diff", "lazy", "again"); !strings.Contains(said, doubleBooking) {
		t.Errorf("diff says: %s", said)
	}
	if o, _ := rerun("20ms"); o.Verdict != "persists" || !o.Confirmed {
		t.Errorf("a short delay gives %+v", o)
	}
	if c := f.provenCause("lazy", doubleBooking, "--about", seat); c.Message != second.ID {
		t.Errorf("the cause is %+v", c)
	}
}
