package verdicts

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// A situation is three requests to a store, whose answers differ if the first comes after the second. KEY stands for a fresh value.
type situation struct {
	name, schema string
	steps        [3]string
}

var situations = []situation{
	{"the last row of a log", "create table scans (id serial, k text, status text)", [3]string{
		"insert into scans (k, status) values ('KEY', 'delivered')", "insert into scans (k, status) values ('KEY', 'loaded')",
		"select status from scans where k = 'KEY' order by id desc limit 1",
	}},
	{"a deferred constraint", "create table berths (k text unique deferrable initially deferred, ship text)", [3]string{
		"begin;insert into berths (k, ship) values ('KEY', 'tramp');commit", "begin;insert into berths (k, ship) values ('KEY', 'liner');commit", "select 1",
	}},
	{"an aggregate's filter", "create table legs (k text, leg int, paid bool)", [3]string{
		"select count(*), count(*) filter (where leg = 1 and paid) from legs where k = 'KEY'", "insert into legs (k, leg) values ('KEY', 2)", "select 1",
	}},
	{"a script's undeclared key", "", [3]string{"GET total:KEY", "EVAL return(redis.call('incr','total:KEY')) 1 KEY", "PING"}},
}

// play makes a situation's requests in some order, with a pause before each, and returns its key.
func (f *fleet) play(s situation, pause time.Duration, order ...int) string {
	key := fresh("key")
	for _, i := range order {
		time.Sleep(pause)
		f.call("POST", desk, fmt.Sprintf("/do?who=step%d&key=%s&what=%s", i, key, url.QueryEscape(strings.ReplaceAll(s.steps[i], "KEY", key))))
	}
	return key
}

// difference returns a line that was printed live of one key, and not of another, as it would be of that other.
func (f *fleet) difference(key, other string) string {
	f.eventually("the answers are printed", func() bool { return f.count(" of "+key+" got") == len(situation{}.steps) })
	printed, err := os.ReadFile(f.dir + "/fleet/logs/clerk.out")
	f.must(err)
	for line := range strings.Lines(string(printed)) {
		if line = strings.ReplaceAll(line, key, other); !f.printed(line) {
			return strings.TrimSpace(line)
		}
	}
	f.Fatal("the order makes no difference")
	return ""
}

func TestAVerdictIsTheLiveOutcomeOrInconclusive(t *testing.T) {
	const pause = 3 * near
	f := newFleet(t)
	var schema []string
	for _, s := range situations {
		schema = append(schema, s.schema)
	}
	env := map[string]string{"POSTGRES": f.postgres(strings.Join(schema, ";")), "REDIS": f.redis()}
	f.must(exec.Command("pg_dump", "-f", f.dir+"/dump.sql", env["POSTGRES"]).Run())
	f.must(exec.Command("redis-cli", "-h", f.host, "--rdb", f.dir+"/dump.rdb").Run())
	copies := fmt.Appendf(nil, "stores: [{address: %q, kind: postgres, dump: dump.sql, only_recorded_clients: true}, {address: %q, kind: redis, snapshot: dump.rdb, only_recorded_clients: true}]", f.at(5432), env["REDIS"])
	f.must(os.WriteFile(f.dir+"/stores.yaml", copies, 0o644))
	f.add("clerk", desk, env)
	f.up(desk)

	keys := make([]string, len(situations))
	window := f.recordCalmly(3*pause, func() {
		for i, s := range situations {
			keys[i] = f.play(s, pause, 0, 1, 2)
		}
	})
	for i, s := range situations {
		symptom := regexp.QuoteMeta(f.difference(f.play(s, 0, 1, 0, 2), keys[i]))
		var steps [3]event
		for n := range steps {
			steps[n] = f.delivery(window, "clerk", fmt.Sprintf("who=step%d&key=%s", n, keys[i]))
		}
		judge := func(delayed event, flags ...string) outcome {
			by := steps[2].Time.Sub(delayed.Time) - pause/2
			follow := 2*by + pause
			flags = append(flags, "--delay", fmt.Sprint(delayed.ID, "=", by), "--for", follow.String(), "--symptom", symptom, "--about", keys[i], "-o", "swapped")
			return list[outcome](f, append([]string{"rerun", window}, flags...)...)[0]
		}
		if o := judge(steps[0]); o.Verdict != "caused" && !strings.Contains(o.Reason, "rests on a guess") {
			t.Errorf("%s: %s is caused live, and the verdict is %+v", s.name, symptom, o)
		}
		if o := judge(f.firstSend(window, keys[i]), "--scratch", "stores.yaml"); o.Verdict != "caused" {
			t.Errorf("%s: %s is caused live, and with a copy the verdict is %+v", s.name, symptom, o)
		}
	}
}

// firstSend returns the first that holds some text.
func (f *fleet) firstSend(window, text string) event {
	for _, e := range f.find(window, text) {
		if e.Kind == "send" {
			return e
		}
	}
	f.Fatal("nothing that is sent holds", text)
	return event{}
}
