//go:build measure

package verdicts

import (
	"fmt"
	"testing"
	"time"
)

// The systems of testdata/classics have no other traffic, and races that are 300 ms wide.

func TestClassicBugs(t *testing.T) { compareWithLive(t, "classics", classics) }

const lastStep = 3 * time.Second

var classics = []system{{
	name: "lease", processes: []string{"locks", "editor-1", "editor-2", "files"},
	steps:   []step{{0, "editor-1", "/edit/slow?id=ID"}, {300 * ms, "editor-2", "/edit/quick?id=ID"}, {lastStep, "files", "/verify?id=ID"}},
	symptom: `"edit lost" file=ID`, faulty: "files", curable: true,
	trials: []trial{{"files", "/write/quick", 100 * ms}, {"files", "/write/quick", 800 * ms}, {"locks", "/acquire/slow", 600 * ms}, {"files", "/write/slow", 500 * ms}},
}, {
	name: "stale set", processes: []string{"origin", "profiles-1", "profiles-2"},
	outside: func(f *experiment, env map[string]string) {
		env["REDIS"] = f.redis()
		f.describeStore(fmt.Sprintf("{address: %q, kind: redis, only_recorded_clients: true}", env["REDIS"]))
	},
	steps:   []step{{0, "profiles-1", "/view?id=ID"}, {300 * ms, "profiles-2", "/update?id=ID"}, {lastStep, "profiles-2", "/compare?id=ID"}},
	symptom: `"stale_entry","key":"ID"`, faulty: "profiles", curable: true,
	trials: []trial{{"origin", "/store", 100 * ms}, {"origin", "/store", 800 * ms}, {"origin", "/load", 600 * ms}, {"profiles-1", "/view", 600 * ms}},
}, {
	name: "retry", processes: []string{"checkout", "payments"},
	outside: func(f *experiment, env map[string]string) {
		env["PROXY"] = f.at(proxyPort)
		f.describeProxy(usualTimeout, usualConnections)
		f.nginx(proxyPort, fmt.Sprintf("server { listen %s; location / { proxy_pass http://%s; } }", env["PROXY"], env["PAYMENTS"]))
	},
	steps:   []step{{0, "payments", "/statement?id=ID"}, {300 * ms, "checkout", "/pay?id=ID"}, {lastStep, "payments", "/settle?id=ID"}},
	symptom: "order ID was charged", faulty: "payments", curable: true,
	trials: []trial{{"payments", "/statement", 100 * ms}, {"payments", "/statement", 600 * ms}, {"checkout", "/pay", 900 * ms}, {"payments", "/charge", 900 * ms}},
}, {
	name: "kill first", processes: []string{"master", "stager", "node"},
	steps:   []step{{0, "master", "/submit?id=ID"}, {300 * ms, "master", "/cancel?id=ID"}, {lastStep, "node", "/reap?id=ID"}},
	symptom: "zombie task ID", faulty: "node", curable: true,
	trials: []trial{{"node", "/kill", 100 * ms}, {"node", "/kill", 800 * ms}, {"master", "/cancel", 800 * ms}, {"stager", "/stage", 500 * ms}},
}, {
	name: "write skew", processes: []string{"rota-1", "rota-2"},
	outside: func(f *experiment, env map[string]string) {
		env["POSTGRES"] = f.archivedPostgres(`create table duties (shift text, doctor text, on_call bool);
			create view cover as select shift, count(*) filter (where on_call) as doctors from duties group by shift`)
	},
	steps:   []step{{0, "rota-1", "/plan?id=ID"}, {500 * ms, "rota-1", "/leave/first?id=ID"}, {800 * ms, "rota-2", "/leave/second?id=ID"}, {lastStep + 500*ms, "rota-1", "/roll?id=ID"}},
	symptom: "shift uncovered\tID", faulty: "rota", curable: true,
	trials: []trial{{"rota-2", "/leave/second", 100 * ms}, {"rota-2", "/leave/second", 800 * ms}, {"rota-1", "/leave/first", 600 * ms}, {"rota-1", "/leave/first", 1400 * ms}},
}, {
	name: "rounding", processes: []string{"splitter", "books"},
	steps:   []step{{0, "splitter", "/split?id=ID"}, {lastStep, "books", "/close?id=ID"}},
	symptom: "imbalance in ID", faulty: "splitter",
	trials: []trial{{"books", "/post/0", 500 * ms}, {"splitter", "/split", 500 * ms}},
}}
