package verdicts

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// One recording is made, and the same requests are then made live in several worlds, which give the same answers until a request
// is late. So no rerun can tell which it is in. A confirmed verdict must be the live outcome in every world that its evidence allows.

var worldSeed = flag.Uint64("world-seed", 1, "chooses the delays and the hidden timers of the tests of worlds")

// expectInAll checks an outcome against the live ones of the worlds that it cannot tell apart. If they agree and it has evidence, it must be confirmed.
func (f *fleet) expectInAll(o outcome, hasEvidence bool, truths map[string]string) {
	f.Helper()
	for world, truth := range truths {
		if o.Verdict != truth && (o.Verdict != "inconclusive" || o.Confirmed || hasEvidence) {
			f.Errorf("seed %d: with %s the delay is %s live, and the verdict is %+v", *worldSeed, world, truth, o)
		}
	}
}

func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return (least + time.Duration(rng.Int64N(int64(most-least)))).Round(time.Millisecond)
}

func TestAVerdictHoldsWhateverAStoreHides(t *testing.T) {
	rng := rand.New(rand.NewPCG(*worldSeed, 0))
	f := newFleet(t)
	stores := f.backedUpStores("create table sales (k text); create table sums (k text)")
	f.add("clerk", desk, stores.env)
	f.up(desk)
	const trigger = `create function note() returns trigger language plpgsql as $$ begin insert into sums values (new.k); return new; end $$;
		create trigger noted after insert on sales for each row execute function note()`
	by := between(rng, 4*beat, 6*beat)
	lifetime := between(rng, 2*beat, 3*beat)
	overwrite := func() { time.AfterFunc(lifetime, func() { stores.command("set", "tariff", "new") }) }
	for _, c := range []struct {
		scenario
		worlds map[string]func() // each is set up before its requests
	}{{
		scenario{symptom: "late of KEY got [[1]]", requests: []timedRequest{
			{0, "late", "select count(*) from sums where k = 'KEY'"}, {beat, "other", "insert into sales values ('KEY')"},
		}},
		map[string]func(){"a trigger": func() { stores.sql("drop function if exists note cascade;" + trigger) }},
	}, {
		scenario{symptom: "late of KEY got old", has: true, requests: []timedRequest{{0, "late", "GET tariff"}}},
		map[string]func(){
			"an expiry":      func() { stores.command("set", "tariff", "old", "px", fmt.Sprint(lifetime.Milliseconds())) },
			"another client": func() { stores.command("set", "tariff", "old"); overwrite() },
		},
	}} {
		stores.command("set", "tariff", "old")
		stores.command("save")
		stores.tool("cp", "-p", "dump.rdb", "then.rdb")
		shows := func(key string) bool { return f.printed(withKey(c.symptom, key)) }
		var key string
		window := f.recordCalmly(by+aftermath, func() {
			f.eventually("the requests come in their order", func() bool {
				key = f.perform(c.requests, 0)
				return shows(key) == c.has
			})
		})
		plain := map[string]string{"nothing hidden": verdictOf(shows(key), shows(f.perform(c.requests, by)))}
		all := map[string]string{"nothing hidden": plain["nothing hidden"]}
		for world, setUp := range c.worlds {
			f.eventually(world+" looks as the recording does", func() bool {
				setUp()
				defer time.Sleep(lifetime + beat)
				return shows(f.perform(c.requests, 0)) == c.has
			})
			f.eventually(world+" makes a difference to the delay", func() bool { // it does unless the machine stalls
				setUp()
				all[world] = verdictOf(c.has, shows(f.perform(c.requests, by)))
				return all[world] != plain["nothing hidden"]
			})
		}

		late, symptom := f.delivery(window, "clerk", "who=late&key="+key), regexp.QuoteMeta(withKey(c.symptom, key))
		f.scratch = ""
		f.expectInAll(f.judge(window, late, by.String(), symptom, key, "bare"), false, all)
		f.expectFiveLines(window, late, by, symptom, key, c.requests)
		if c.has { // a copy of Redis is no evidence of its clients, and one with no snapshot none of its expiries
			for _, evidence := range []string{"snapshot: " + stores.live + "/then.rdb", "only_recorded_clients: true"} {
				f.declare(fmt.Sprintf("stores: [{address: %q, kind: redis, %s}]", f.at(6379), evidence))
				f.expectInAll(f.judge(window, late, by.String(), symptom, key, "partly"), false, all)
			}
		}
		stores.offer()
		f.expectInAll(f.judge(window, late, by.String(), symptom, key, "backed"), true, plain)
	}
}

// expectFiveLines checks how an inconclusive verdict is put: what the rerun showed, the request in doubt with its answer, and what would settle it.
func (f *fleet) expectFiveLines(window string, late event, by time.Duration, symptom, key string, requests []timedRequest) {
	said := f.ok("rerun", window, "--delay", fmt.Sprint(late.ID, "=", by), "--symptom", symptom, "--about", key, "-o", "told")
	f.Log(said)
	lines := strings.Split(strings.TrimSpace(said), "\n")
	isShown := func(r timedRequest) bool { return strings.Contains(lines[2], withKey(r.what, key)+" -> ") }
	if len(lines) != 5 || !strings.HasPrefix(lines[0], "INCONCLUSIVE, though the rerun looks") || !slices.ContainsFunc(requests, isShown) ||
		!strings.HasPrefix(lines[3], "To settle it, rerun with --scratch") {
		f.Errorf("the answer is:\n%s", said)
	}
}

// Each world is one nginx, with a till of its own. The first is recorded.
func TestAVerdictHoldsWhateverAProxyHides(t *testing.T) {
	rng := rand.New(rand.NewPCG(*worldSeed, 1))
	f := newFleet(t)
	worlds := []struct {
		name        string
		timeout     time.Duration
		connections int
	}{{"no limit", usualTimeout, usualConnections}, {"a timeout", between(rng, beat, 3*beat), usualConnections}, {"one connection", usualTimeout, 1}}
	tillOf, proxyOf := func(world int) int { return 7900 + world }, func(world int) int { return 7910 + world }
	for i, w := range worlds {
		f.nginx(proxyOf(i), fmt.Sprintf(`upstream ledger { server HOST:%d max_conns=%d; } server { listen HOST:%d; location / { proxy_pass http://ledger; proxy_read_timeout %dms; } }`,
			ledger, w.connections, proxyOf(i), w.timeout.Milliseconds()))
		f.add(fmt.Sprint("till-", i), tillOf(i), map[string]string{"LEDGER": "http://" + f.at(proxyOf(i))})
	}
	f.add("ledger", ledger, nil)
	f.up(tillOf(0), tillOf(1), tillOf(2), ledger)
	by := between(rng, patience+2*beat, patience+4*beat)
	// Live, the ledger holds a request that says late.
	pay := func(world int, late string) (order string) {
		order = fresh("order")
		f.call("POST", tillOf(world), "/pay?order="+order+"&late="+late)
		return order
	}
	reserve := func(world int, late string) (seat string) {
		seat, done := fresh("seat"), make(chan struct{})
		go func() {
			defer close(done)
			f.call("POST", tillOf(world), "/reserve?who=alice&seat="+seat+"&late="+late)
		}()
		time.Sleep(3 * beat / 2)
		f.call("POST", tillOf(world), "/reserve?who=bob&seat="+seat)
		<-done
		return seat
	}
	for _, c := range []struct {
		play    func(world int, late string) string
		symptom string
		turning int // the world in which the delay does otherwise
	}{{pay, doubleCharge + " of KEY", 1}, {reserve, "bob has KEY", 2}} {
		var key string
		window := f.recordCalmly(by+aftermath, func() {
			f.eventually("a prompt request has no symptom", func() bool {
				key = c.play(0, "")
				return !f.printed(withKey(c.symptom, key))
			})
		})
		truths := map[string]string{}
		for i, w := range worlds {
			// A stall of the machine may turn a live outcome. Two are known beforehand, and any that the prompt request spoils is of a stall.
			want, known := map[int]string{0: "caused", c.turning: "absent"}[i]
			f.eventually(w.name+" has its live outcome", func() bool {
				prompt, late := c.play(i, ""), c.play(i, by.String())
				time.Sleep(by)
				was := f.printed(withKey(c.symptom, prompt))
				truths[w.name] = verdictOf(was, f.printed(withKey(c.symptom, late)))
				return !was && (!known || truths[w.name] == want)
			})
		}
		late, symptom := f.delivery(window, "ledger", key), withKey(c.symptom, key)
		f.scratch = ""
		f.expectInAll(f.judge(window, late, by.String(), symptom, key, "bare"), false, truths)
		if o := f.judge(window, late, "20ms", symptom, key, "bare"); o.Observed != "absent" || o.Verdict != "absent" && !strings.Contains(o.Doubt.Exchange.Request, key) {
			t.Errorf("20 ms with nothing declared gives %+v", o)
		}
		for i, w := range worlds {
			f.declareProxy(proxyOf(0), w.timeout, w.connections)
			f.expectInAll(f.judge(window, late, by.String(), symptom, key, "declared"), i == 0, map[string]string{w.name: truths[w.name]})
			f.expect(window, late, "20ms", symptom, key, "absent", "")
		}
	}

	// A proxy that limits the rate would refuse the second of two requests that now come together. One that does not leaves the same recording.
	var seat string
	window := f.recordCalmly(aftermath, func() {
		seat = fresh("seat")
		f.call("POST", tillOf(0), "/reserve?who=alice&seat="+seat)
		time.Sleep(3 * beat)
		f.call("POST", tillOf(0), "/reserve?who=bob&seat="+seat)
	})
	alice := f.delivery(window, "till", "who=alice&seat="+seat)
	together := (f.delivery(window, "till", "who=bob&seat="+seat).Time.Sub(alice.Time) - beat/10).String()
	f.declareProxy(proxyOf(0), usualTimeout, usualConnections)
	f.expect(window, alice, together, "Too Many Requests", seat, "inconclusive", "no_rate_limit")
	f.declare(fmt.Sprintf("proxies: [{address: %q, timeout: %v, max_connections: %d, no_rate_limit: true}]", f.at(proxyOf(0)), usualTimeout, usualConnections))
	f.expect(window, alice, together, "Too Many Requests", seat, "absent", "")

	// These two recordings show their proxies' limits.
	for world, field := range map[int]string{1: "timeout", 2: "max_connections"} {
		var seat string
		window := f.recordCalmly(aftermath, func() { seat = reserve(world, by.String()) })
		f.declareProxy(proxyOf(world), usualTimeout, usualConnections)
		listed, said, code := f.run("rerun", window, "--delay", f.delivery(window, "till", seat).ID+"=20ms", "--scratch", f.scratch, "-o", "refused")
		isRefused := code == 1 && strings.Contains(said, "contradicts") && strings.Contains(said, "its timeout")
		isGuess := code == 0 && strings.Contains(listed, "had not passed that on") // a refusal may have other causes than a limit
		if field == "timeout" && !isRefused || field != "timeout" && !isGuess {
			t.Errorf("a false %s exits %d: %s%s", field, code, listed, said)
		}
	}
}

// The test's own requests come through the proxy, which no recorded process dials.
func TestAProxyInFrontOfTheFleetHasLimitsToo(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; } }", proxy, ledger))
	f.add("ledger", ledger, nil)
	f.up(ledger)
	var seat string
	window := f.recordCalmly(aftermath, func() {
		seat = fresh("seat")
		f.call("POST", proxy, "/reserve?who=alice&seat="+seat)
		time.Sleep(near)
		f.call("POST", proxy, "/reserve?who=bob&seat="+seat)
	})
	alice := f.delivery(window, "ledger", "who=alice")
	by := (f.delivery(window, "ledger", "who=bob").Time.Sub(alice.Time) + near).String()
	f.declareProxy(proxy, usualTimeout, usualConnections)
	f.expect(window, alice, by, "bob has", seat, "caused", "")
	f.declareProxy(proxy, usualTimeout, 1)
	f.expect(window, alice, by, "bob has", seat, "inconclusive", "queued or refused")
	f.declareProxy(proxy, near/2, usualConnections)
	f.expect(window, alice, by, "bob has", seat, "inconclusive", "timed out")
}
