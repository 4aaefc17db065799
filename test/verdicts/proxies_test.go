package verdicts

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	till, ledger, otherLedger, proxy = 7003, 7004, 7005, 7006
	doubleCharge                     = "DOUBLE CHARGE"
	patience                         = 1500 * time.Millisecond // the till's
	tooLate                          = "2200ms"
)

// pay makes payments until one is charged as wanted, and returns its order. The first try of each is held live for a time.
func (f *fleet) pay(name, late string, double bool) (order string) {
	f.Helper()
	f.eventually(fmt.Sprintf("a payment that is %s late is charged twice: %v", late, double), func() bool {
		order = fresh(name)
		f.call("POST", till, "/pay?order="+order+"&late="+late)
		if double {
			f.eventually("the first try arrives", func() bool { return f.printed(doubleCharge + " of " + order) })
		}
		return f.printed(doubleCharge+" of "+order) == double
	})
	return order
}

// routes are the ways from the till to the ledger. Each returns the ledger's URL.
var routes = map[string]func(f *fleet) string{
	"direct": func(f *fleet) string { return "http://" + f.at(ledger) },
	"forwarded": func(f *fleet) string {
		f.forward(proxy, ledger)
		return "http://" + f.at(proxy)
	},
	"nginx": func(f *fleet) string {
		f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location /ledger/ { proxy_pass http://HOST:%d/; } }", proxy, ledger))
		return "http://" + f.at(proxy) + "/ledger"
	},
	"nginx with a pool": func(f *fleet) string {
		f.nginx(proxy, fmt.Sprintf(`upstream ledger { server HOST:%d; keepalive 4; }
			server { listen HOST:%d; location / { proxy_pass http://ledger; proxy_http_version 1.1; proxy_set_header Connection ""; } }`, ledger, proxy))
		return "http://" + f.at(proxy)
	},
}

func TestADelayCrossesAProxyBothWays(t *testing.T) {
	for name, route := range routes {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.add("till", till, map[string]string{"LEDGER": route(f)})
			f.add("ledger", ledger, nil)
			if name != "direct" {
				f.declareProxy(proxy, usualTimeout, usualConnections)
			}
			f.up(till, ledger)
			stop := f.background(func(n int) {
				f.call("POST", till, fmt.Sprint("/pay?order=other-", n))
				if strings.HasPrefix(name, "nginx with") {
					f.call("POST", proxy, fmt.Sprint("/charge?order=customer-", n))
				}
			})
			defer stop()
			time.Sleep(3 * time.Second) // so that the window begins with connections open
			var order, stall string
			window := f.recordCalmly(patience+aftermath, func() {
				order, stall = f.pay("order", "", false), fresh("stall")
				for _, who := range []string{"alice", "bob"} {
					f.call("POST", till, "/reserve?seat="+stall+"&who="+who)
				}
			})
			f.pay("slow", tooLate, true)
			f.pay("brisk", "100ms", false)
			stop()

			// The till times out and tries again, though only the ledger's side of the proxy is delayed.
			charge := f.delivery(window, "ledger", "order="+order)
			retried := f.expect(window, charge, tooLate, doubleCharge, order, "caused", "")
			waited := f.expect(window, charge, "100ms", doubleCharge, order, "absent", "")
			asked := f.delivery(window, "till", "order="+order)
			for dir, least := range map[string]time.Time{retried: asked.Time.Add(patience), waited: charge.Time.Add(100 * time.Millisecond)} {
				paid := list[event](f, "find", dir, "paid "+order)
				if len(paid) != 1 || paid[0].Time.Before(least) {
					t.Errorf("the till was not kept waiting until %v: %+v", least, paid)
				}
				others := func(dir string) int { return len(list[event](f, "find", dir, "order=")) }
				if was, is := others(window), others(dir); is < was-20 || is > was+20 {
					t.Errorf("the other requests make %d events, and %d in the rerun", was, is)
				}
			}

			// A delay on the till's side changes the order at the ledger, and the replies that come back.
			alice, bob := f.delivery(window, "till", "who=alice"), f.delivery(window, "ledger", "who=bob")
			swapped := f.expect(window, alice, (bob.Time.Sub(alice.Time) + time.Second).String(), "alice lost", stall, "caused", "")
			if !slices.ContainsFunc(list[event](f, "find", swapped, "bob won"), func(e event) bool { return e.Process == "till" }) {
				t.Error("Bob was not told that he had won")
			}
		})
	}
}

// Each ledger knows only its own charges, so whether a retry charges twice depends on where the proxy sends it.
func TestAProxysChoiceOfReplicaIsAGuess(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("upstream ledgers { server HOST:%d; server HOST:%d; } server { listen HOST:%d; location / { proxy_pass http://ledgers; } }", ledger, otherLedger, proxy))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger-1", ledger, nil)
	f.add("ledger-2", otherLedger, nil)
	f.up(till, ledger, otherLedger)
	f.declareProxy(proxy, usualTimeout, usualConnections)
	var order string
	window := f.recordCalmly(patience+aftermath, func() { order = f.pay("order", "", false) })
	charge := f.delivery(window, "ledger", "order="+order)
	f.expect(window, charge, tooLate, doubleCharge, order, "inconclusive", "other replicas")
	f.expect(window, charge, tooLate, "attempt=1", order, "caused", "")
	f.expect(window, charge, "100ms", doubleCharge, order, "absent", "")
}

// The recording has one request at a time and no error, so it would be the same if the proxy had a limit, or tried again.
func TestAProxysHeadersAreKeptAndItsQueueAndRetriesAreNotPresumed(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; add_header Region north; } }", proxy, ledger))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	var seat string
	window := f.recordCalmly(aftermath, func() {
		seat = fresh("seat")
		for _, who := range []string{"alice", "bob"} {
			f.call("POST", till, "/reserve?seat="+seat+"&who="+who)
		}
	})
	alice, bob := f.delivery(window, "ledger", "who=alice"), f.delivery(window, "ledger", "who=bob")
	overtaken := (bob.Time.Sub(alice.Time) + time.Second).String()
	if x := f.explain(window, "bob lost", "--about", "bob"); len(x.Leads) == 0 || x.Leads[0].Confirmed || !strings.Contains(x.Conclusion, "timing is not ruled out") {
		t.Errorf("with nothing declared, a late Alice should be only a lead: %+v", x)
	}
	f.declare(fmt.Sprintf("proxies: [{address: %q, timeout: 60s}]", f.at(proxy)))
	f.expect(window, alice, overtaken, "alice lost", seat, "inconclusive", "declare the max_connections")
	f.declareProxy(proxy, usualTimeout, usualConnections)
	f.expect(window, alice, overtaken, "alice lost", seat, "caused", "")
	f.expect(window, alice, overtaken, "alice is in the north", seat, "persists", "")
	f.ok("rerun", window, "--fail", alice.ID, "--symptom", "bob won", "--about", seat, "--scratch", f.scratch, "--expect", "inconclusive", "-o", "failed")
}

// Alice's request now comes just before Bob's, and is over by then. The recording has no two so close, so a limit on their rate may refuse his.
func TestAProxyMayLimitTheRateOfRequests(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; } }", proxy, ledger))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	var seat string
	window := f.recordCalmly(aftermath, func() {
		seat = fresh("seat")
		f.call("POST", till, "/reserve?who=alice&seat="+seat+"&late=50ms")
		time.Sleep(far)
		f.call("POST", till, "/reserve?who=bob&seat="+seat+"&late=50ms")
	})
	alice := f.delivery(window, "till", "who=alice")
	delay := fmt.Sprint(alice.ID, "=", f.delivery(window, "till", "who=bob").Time.Sub(alice.Time)-near)
	if said := f.ok("rerun", window, "--delay", delay, "-o", "bare"); !strings.Contains(said, "higher rate") {
		t.Errorf("with nothing declared:\n%s", said)
	}
	f.declareProxy(proxy, usualTimeout, usualConnections)
	f.ok("rerun", window, "--delay", delay, "--scratch", f.scratch, "--symptom", "bob lost", "--about", seat, "--expect", "persists", "-o", "declared")
}

// A slow call comes only after --for has ended the rerun. Its reply is not in the rerun's time, which shows no timeout.
func TestACallAfterTheEndGivesAProxyNoTimeout(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; } }", proxy, ledger))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	var seat string
	window := f.recordCalmly(time.Second, func() {
		seat = fresh("seat")
		f.call("POST", till, "/reserve?who=alice&seat="+seat)
		time.Sleep(3700 * time.Millisecond)
		f.call("POST", till, "/reserve?who=bob&seat=other&late=600ms")
	})
	alice := f.delivery(window, "ledger", "who=alice")
	if o := f.judge(window, alice, "1s", "alice won", seat, "bare", "--for", "2s"); o.Verdict != "inconclusive" || o.Observed != "persists" || !strings.Contains(o.Doubt.Step, "declare the timeout") {
		t.Errorf("with nothing declared: %+v", o)
	}
	f.declareProxy(proxy, usualTimeout, usualConnections)
	for _, flags := range [][]string{nil, {"--for", "2s"}} {
		if o := f.judge(window, alice, "1s", "alice won", seat, "declared", flags...); o.Verdict != "persists" || !o.Confirmed {
			t.Errorf("with %q: %+v", flags, o)
		}
	}
}

// The ledger serves alice even if the proxy has hung up. It does not serve carol then.
func TestAServerMayShowTheSymptomWheneverItsProxyGivesUp(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; } }", proxy, ledger))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	seats := map[string]string{}
	window := f.recordCalmly(time.Second, func() {
		for _, who := range []string{"alice", "carol"} {
			seats[who] = fresh("seat")
			f.call("POST", till, "/reserve?late=10ms&who="+who+"&seat="+seats[who])
			time.Sleep(time.Second)
		}
	})
	f.expect(window, f.delivery(window, "ledger", seats["alice"]), "500ms", "alice has", seats["alice"], "persists", "")
	f.expect(window, f.delivery(window, "ledger", seats["carol"]), "500ms", "carol has", seats["carol"], "inconclusive", "answers 504")
}
