package verdicts

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

type cause struct {
	Summary, Message string
	Threshold        time.Duration `json:"threshold_ns"`
	RerunFlags       []string      `json:"rerun_flags"`
	Confirmed        bool
	Sources          []struct{ File string }
}

type explanation struct {
	About, Conclusion string
	Causes, Leads     []cause
	Reruns            int
}

func (f *fleet) explain(window, symptom string, flags ...string) explanation {
	f.Helper()
	x := list[explanation](f, append([]string{"explain", window, "--symptom", symptom}, flags...)...)[0]
	f.Logf("%s: %+v", symptom, x)
	return x
}

// provenCause returns the first cause, which must be confirmed, and cure the symptom in a rerun.
func (f *fleet) provenCause(window, symptom string, flags ...string) cause {
	f.Helper()
	x := f.explain(window, symptom, flags...)
	if len(x.Causes) == 0 || !x.Causes[0].Confirmed {
		f.Fatal("no cause is confirmed")
	}
	f.ok(slices.Concat([]string{"rerun", window, "--symptom", symptom, "--about", x.About, "--expect", "cured", "-o", "proof"}, x.Causes[0].RerunFlags)...)
	return x.Causes[0]
}

func TestExplainFindsARaceAndATimeout(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	f.add("ledger", ledger, nil)
	f.up(desk, till, ledger)
	var seat, slow, prompt string
	window := f.recordCalmly(patience+aftermath, func() {
		seat = f.stage(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}, true)
		slow, prompt = f.pay("slow", tooLate, true), f.pay("prompt", "", false)
	})

	c := f.provenCause(window, doubleBooking)
	first, second := f.delivery(window, "desk", "first-"+seat), f.delivery(window, "desk", "second-"+seat)
	if margin := payment - second.Time.Sub(first.Time); c.Message != second.ID || (c.Threshold-margin).Abs() > near || !strings.Contains(fmt.Sprint(c.Sources), "shop/main.go") {
		t.Errorf("%s won by %v, and the cause is %+v", second.ID, margin, c)
	}

	// No message that comes later cures a retry.
	if c := f.provenCause(window, doubleCharge, "--about", slow); !strings.Contains(c.Summary, "a timer fires in till") {
		t.Errorf("the cause of the double charge is %+v", c)
	}
	f.ok("replay", "proof")

	if x := f.explain(window, "paying for"); len(x.Causes) > 0 || !strings.Contains(x.Conclusion, "No change of timing") {
		t.Errorf("what every booking prints is explained by %+v", x)
	}

	request := f.delivery(window, "ledger", "order="+prompt)
	replies := list[event](f, "find", window, "charge 1")
	reply := replies[slices.IndexFunc(replies, func(e event) bool { return e.Process == "till" && e.Kind == "deliver" && e.Time.After(request.Time) })]
	for _, c := range [][4]string{
		{"--drop", request.ID, "attempt=1", "caused"}, {"--drop", request.ID, doubleCharge, "absent"},
		{"--drop", reply.ID, doubleCharge, "caused"}, {"--fail", request.ID, "503", "caused"},
	} {
		f.ok("rerun", window, c[0], c[1], "--symptom", c[2], "--about", prompt, "--expect", c[3], "-o", "lost")
		f.ok("replay", "lost")
	}
}

// The queue's write comes long after its request has been answered, and is no message.
func TestPuttingTheDamageAfterTheAuditIsNoCure(t *testing.T) {
	const stale = "STALE PRICE"
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	var raced, alone, overlapped string
	window := f.recordCalmly(2*aftermath, func() {
		raced, alone = fresh("seat"), fresh("seat")
		f.call("POST", desk, "/queue?seat="+raced)
		f.call("POST", desk, "/queue?seat="+alone)
		time.Sleep(near)
		f.call("POST", desk, "/price?seat="+raced)
		overlapped = fresh("seat")
		var lingering sync.WaitGroup
		lingering.Go(func() { f.call("POST", desk, "/linger?seat="+overlapped) })
		f.eventually("the old price is set", func() bool { return f.printed("lingering over " + overlapped) })
		f.call("POST", desk, "/tally?seat="+overlapped)
		time.Sleep(far)
		lingering.Wait()
		f.call("POST", desk, "/tally?seat="+raced)
		f.call("POST", desk, "/tally?seat="+alone)
	})
	f.expect(window, f.delivery(window, "desk", "/queue?seat="+raced), "1700ms", stale, raced, "inconclusive", "later too")
	// This audit came before the harmful request was answered, as a rival does.
	f.expect(window, f.delivery(window, "desk", "/linger?seat="+overlapped), "1700ms", stale, overlapped, "inconclusive", "raised it")
	if c := f.provenCause(window, stale, "--about", raced); c.Message != f.delivery(window, "desk", "/price?seat="+raced).ID {
		t.Errorf("the cause is %+v", c)
	}
	if x := f.explain(window, stale, "--about", alone); len(x.Causes) > 0 {
		t.Errorf("no timing cures a write that is always wrong, yet: %+v", x)
	}
}

// The request that raised the symptom is its story's first, so that story has nothing for it to audit. Once the story has the delayed request too, it may be an audit.
func TestADelayPastTheRequestThatRaisedTheSymptomCuresOnlyTheStoryThatThisBegins(t *testing.T) {
	f := newFleet(t)
	f.add("ledger", ledger, nil)
	f.up(ledger)
	var seat, who string
	window := f.recordCalmly(aftermath, func() {
		seat, who = fresh("seat"), fresh("customer")
		f.call("POST", ledger, "/close?by=clerk&seat="+seat)
		time.Sleep(near / 4)
		f.call("POST", ledger, "/board?who="+who+"&seat="+seat)
	})
	closing := f.delivery(window, "ledger", "by=clerk")
	f.expect(window, closing, "1s", "LEFT BEHIND", who, "cured", "alone")
	if o := f.judge(window, closing, "1s", "LEFT BEHIND", seat, "late"); o.Verdict != "inconclusive" || o.Observed != "cured" {
		t.Errorf("the verdict is %+v", o)
	}
	if x := f.explain(window, "LEFT BEHIND", "--about", who); len(x.Causes) == 0 || x.Causes[0].Message != closing.ID || !x.Causes[0].Confirmed {
		t.Errorf("%s should be the cause: %+v", closing.ID, x)
	}
}
