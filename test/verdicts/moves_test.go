package verdicts

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A scenario is some requests to the clerk, of which the one that is delayed is named "late". KEY stands for a fresh value.
type scenario struct {
	name     string
	requests []timedRequest
	by       time.Duration
	symptom  string // that the delay causes, or cures if the scenario has it
	has      bool
	mayGuess bool // a copy cannot tell what the long delay does
}

type timedRequest struct {
	at        time.Duration
	who, what string
}

const beat = 300 * time.Millisecond

// perform makes a scenario's requests, and holds the late one live. It returns their key.
func (f *fleet) perform(requests []timedRequest, late time.Duration) string {
	key := fresh("key")
	var all sync.WaitGroup
	for _, r := range requests {
		all.Go(func() {
			time.Sleep(r.at)
			target := fmt.Sprintf("/do?who=%s&key=%s&what=%s", r.who, key, url.QueryEscape(strings.ReplaceAll(r.what, "KEY", key)))
			if r.who == "late" && late > 0 {
				target += "&late=" + late.String()
			}
			f.call("POST", desk, target)
		})
	}
	all.Wait()
	return key
}

func withKey(text, key string) string { return strings.ReplaceAll(text, "KEY", key) }

// verdictOf is the true one, given whether the symptom shows with no delay and with one.
func verdictOf(was, is bool) string {
	return map[[2]bool]string{{true, false}: "cured", {true, true}: "persists", {false, true}: "caused", {}: "absent"}[[2]bool{was, is}]
}

// expectScenario checks a harmless delay and the scenario's own, with no evidence and with copies.
func (s *backedUp) expectScenario(window, key string, c scenario, flags ...string) {
	late, symptom := s.delivery(window, "clerk", "who=late&key="+key), regexp.QuoteMeta(withKey(c.symptom, key))
	harmless, turned := verdictOf(c.has, c.has), verdictOf(c.has, !c.has)
	copies := s.scratch
	s.scratch = ""
	if o := s.judge(window, late, "20ms", symptom, key, "guessed", flags...); o.Verdict != "inconclusive" || o.Observed != harmless || !strings.Contains(o.Doubt.Step, "--scratch") {
		s.Errorf("%s: with no copy, 20 ms gives %+v", c.name, o)
	}
	s.scratch = copies
	if o := s.judge(window, late, "20ms", symptom, key, "harmless", flags...); o.Verdict != harmless || !o.Confirmed {
		s.Errorf("%s: 20 ms gives %+v, and not %s", c.name, o, harmless)
	}
	if o := s.judge(window, late, c.by.String(), symptom, key, "turned", flags...); o.Verdict != turned && !(c.mayGuess && o.Verdict == "inconclusive") {
		s.Errorf("%s: %v gives %+v, and live it is %s", c.name, c.by, o, turned)
	}
}

// recordScenarios records each in turn, and then shows live that its delay turns its outcome.
func (f *fleet) recordScenarios(all []scenario) (window string, keys []string) {
	shows := func(c scenario, key string) bool { return f.printed(withKey(c.symptom, key)) }
	stage := func(c scenario, late time.Duration, want bool) (key string) {
		f.eventually(fmt.Sprintf("%s, %v late, has the symptom: %v", c.name, late, want), func() bool {
			key = f.perform(c.requests, late)
			time.Sleep(beat)
			return shows(c, key) == want
		})
		return key
	}
	window = f.recordCalmly(aftermath, func() {
		keys = nil
		for _, c := range all {
			keys = append(keys, stage(c, 0, c.has))
			time.Sleep(c.by)
		}
	})
	for _, c := range all {
		stage(c, c.by, !c.has)
	}
	return window, keys
}

// Even 20 ms may pass a timer of the server's, or another client's write. So only a copy earns the verdict on a harmless delay.
func TestAMoveAtAStoreGetsItsVerdictFromACopy(t *testing.T) {
	const transfer = "begin isolation level serializable;select sum(n) from purses;select pg_sleep(0.6);update purses set n = n - 1 where who = '%s';commit"
	f := newFleet(t)
	stores := f.backedUpStores(`create table scans (id bigserial primary key, k text, status text); create table legs (k text, leg int, paid bool);
		create table drivers (k text, who text, active bool); create unique index on drivers (k) where active;
		create table purses (who text primary key, n int); insert into purses values ('ann', 90), ('bob', 50)`)
	f.add("clerk", desk, stores.env)
	f.up(desk)
	scenarios := []scenario{{
		name: "the last row of a log", by: 2 * beat, symptom: "bill of KEY got [[loaded]]", has: true, requests: []timedRequest{
			{0, "late", "insert into scans (k, status) values ('KEY', 'delivered')"}, {beat, "other", "insert into scans (k, status) values ('KEY', 'loaded')"},
			{4 * beat, "bill", "select status from scans where k = 'KEY' order by id desc limit 1"},
		},
	}, {
		name: "a partial index", by: 2 * beat, symptom: "other of KEY got refused", requests: []timedRequest{
			{0, "first", "insert into drivers values ('KEY', 'old', true)"}, {beat, "late", "update drivers set active = false where k = 'KEY' and who = 'old'"},
			{2 * beat, "other", "insert into drivers values ('KEY', 'new', true)"},
		},
	}, {
		name: "an aggregate's filter", by: 2 * beat, symptom: "late of KEY got [[1 0]]", requests: []timedRequest{
			{0, "late", "select count(*), count(*) filter (where leg = 1 and paid) from legs where k = 'KEY'"}, {beat, "other", "insert into legs (k, leg) values ('KEY', 2)"},
		},
	}, {
		name: "serializable transactions", by: 2 * beat, symptom: "other of KEY got refused", mayGuess: true, requests: []timedRequest{
			{0, "late", fmt.Sprintf(transfer, "ann")}, {3 * beat, "other", fmt.Sprintf(transfer, "bob")},
		},
	}, {
		name: "an expiry", by: 3 * beat, symptom: "late of KEY got <nil>", requests: []timedRequest{{0, "first", "SET KEY yes PX 750"}, {beat, "late", "GET KEY"}},
	}}
	window, keys := f.recordScenarios(scenarios)
	stores.offer()
	for i, c := range scenarios {
		stores.expectScenario(window, keys[i], c, "--for", (aftermath + c.by).String())
	}
}

// The worker waits in BLPOP, also when --for ends the rerun.
func TestAQueueInRedisGetsItsVerdictsFromASnapshot(t *testing.T) {
	f := newFleet(t)
	stores := f.backedUpStores("select 1")
	stores.env["WORKER"] = "on"
	f.add("clerk", desk, stores.env)
	f.up(desk)
	f.traffic = func(n int) {
		if n%20 == 0 {
			f.perform([]timedRequest{{0, "other", "RPUSH jobs KEY"}}, 0)
		}
	}
	// The pool gets a second connection. A job that dials one in the recording alone moves by less than its delay, and is taken for an audit.
	f.traffic(0)
	early := scenario{name: "an early job", by: 2 * beat, symptom: "worker of KEY got nothing", has: true, requests: []timedRequest{
		{0, "late", "RPUSH jobs KEY"}, {beat, "other", "HSET needs KEY water"},
	}}
	window, keys := f.recordScenarios([]scenario{early})
	stores.offer()
	stores.expectScenario(window, keys[0], early)
	stores.expectScenario(window, keys[0], early, "--for", "2s")
}

func TestARequestThatMovesIntoAStallIsAGuessEvenWithACopy(t *testing.T) {
	f := newFleet(t)
	stores := f.backedUpStores("select 1")
	f.add("clerk", desk, stores.env)
	f.up(desk)
	var key string
	window := f.recordCalmly(aftermath, func() {
		f.perform([]timedRequest{{0, "first", "INCR KEY"}}, 0)
		key = f.perform([]timedRequest{{0, "late", "INCR KEY"}}, 0)
		time.Sleep(beat)
		f.perform([]timedRequest{{0, "witness", "INCR KEY"}}, 0) // which shows that the stall had not begun
		time.Sleep(beat)
		f.must(stores.redis.Signal(syscall.SIGSTOP))
		defer time.AfterFunc(4*beat, func() { _ = stores.redis.Signal(syscall.SIGCONT) }).Stop() // a failure shows as a hang
		f.perform([]timedRequest{{0, "other", "INCR KEY"}}, 0)
	})
	late, stalled := f.delivery(window, "clerk", "who=late&key="+key), f.delivery(window, "clerk", "who=other")
	stores.offer()
	f.expect(window, late, "20ms", "late of .* got 1", key, "persists", "")
	f.expect(window, late, (stalled.Time.Sub(late.Time) - beat/2).String(), "late of .* got 1", key, "inconclusive", "slow to answer")
	f.expect(window, late, (stalled.Time.Sub(late.Time) + beat).String(), "late of .* got 1", key, "inconclusive", "slow to answer")
}

// With the note late, the clerk asks about another key. The real Redis would answer, so the clerk must not die of a timeout.
func TestAProcessThatLacksAnAnswerIsStoppedAndGetsNoError(t *testing.T) {
	f := newFleet(t)
	f.add("clerk", desk, map[string]string{"REDIS": f.redis()})
	f.up(desk)
	var key string
	window := f.recordCalmly(aftermath, func() {
		key = fresh("a-key-with-a-long-name")
		f.call("POST", desk, "/note?key="+key)
		f.call("POST", desk, "/look")
	})
	late := f.delivery(window, "clerk", key).ID + "=500ms"
	o := list[struct {
		Stopped []string
		Derived string
	}](f, "rerun", window, "--delay", late, "-o", "stopped")[0]
	if len(o.Stopped) != 1 || !strings.Contains(o.Derived, "STOPS clerk") || len(f.find("stopped", "timeout")) > 0 {
		t.Errorf("the rerun is %+v, and has %+v", o, f.find("stopped", "timeout"))
	}
	f.ok("check", "stopped")
	f.ok("replay", "stopped")
}
