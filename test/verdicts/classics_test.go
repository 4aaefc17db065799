//go:build measure

package verdicts

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// These systems were written with no knowledge of how explain works. Do not tune it to them: add new ones instead.
// Each answer is compared with the live fleet's, under the same delay. A false answer fails, and an inconclusive one is counted.

// A classic is one system of testdata/classics, and the requests that bring out its bug.
type classic struct {
	name      string
	processes []string // each begins with its role
	outside   func(f *fleet, env map[string]string)
	steps     []step
	symptom   string // with %s for the case's id
	faulty    string // the service that the fix changes
	trials    []trial
	curable   bool // by timing
}

// A step is a request from outside, at some time after the case begins.
type step struct {
	at            time.Duration
	process, path string
}

// A trial delays the first request to a process for a path.
type trial struct {
	process, path string
	by            time.Duration
}

func (t trial) String() string { return fmt.Sprintf("%s at %s, %v late", t.path, t.process, t.by) }

const (
	ms        = time.Millisecond
	lastStep  = 3 * time.Second
	proxyPort = 8000
)

var classics = []classic{{
	name: "lease", processes: []string{"locks", "editor-1", "editor-2", "files"},
	steps:   []step{{0, "editor-1", "/edit/slow"}, {300 * ms, "editor-2", "/edit/quick"}, {lastStep, "files", "/verify"}},
	symptom: `"edit lost" file=%s`, faulty: "files", curable: true,
	trials: []trial{{"files", "/write/quick", 100 * ms}, {"files", "/write/quick", 800 * ms}, {"locks", "/acquire/slow", 600 * ms}, {"files", "/write/slow", 500 * ms}},
}, {
	name: "stale set", processes: []string{"origin", "profiles-1", "profiles-2"},
	outside: func(f *fleet, env map[string]string) {
		env["REDIS"] = f.redis()
		f.describeStore(fmt.Sprintf("{address: %q, kind: redis}", env["REDIS"]))
	},
	steps:   []step{{0, "profiles-1", "/view"}, {300 * ms, "profiles-2", "/update"}, {lastStep, "profiles-2", "/compare"}},
	symptom: `"stale_entry","key":"%s"`, faulty: "profiles", curable: true,
	trials: []trial{{"origin", "/store", 100 * ms}, {"origin", "/store", 800 * ms}, {"origin", "/load", 600 * ms}, {"profiles-1", "/view", 600 * ms}},
}, {
	name: "retry", processes: []string{"checkout", "payments"},
	outside: func(f *fleet, env map[string]string) {
		env["PROXY"] = f.at(proxyPort)
		f.nginx(proxyPort, fmt.Sprintf("server { listen %s; location / { proxy_pass http://%s; } }", env["PROXY"], env["PAYMENTS"]))
	},
	steps:   []step{{0, "payments", "/statement"}, {300 * ms, "checkout", "/pay"}, {lastStep, "payments", "/settle"}},
	symptom: "order %s was charged", faulty: "payments", curable: true,
	trials: []trial{{"payments", "/statement", 100 * ms}, {"payments", "/statement", 600 * ms}, {"checkout", "/pay", 900 * ms}, {"payments", "/charge", 900 * ms}},
}, {
	name: "kill first", processes: []string{"master", "stager", "node"},
	steps:   []step{{0, "master", "/submit"}, {300 * ms, "master", "/cancel"}, {lastStep, "node", "/reap"}},
	symptom: "zombie task %s", faulty: "node", curable: true,
	trials: []trial{{"node", "/kill", 100 * ms}, {"node", "/kill", 800 * ms}, {"master", "/cancel", 800 * ms}, {"stager", "/stage", 500 * ms}},
}, {
	name: "write skew", processes: []string{"rota-1", "rota-2"},
	outside: func(f *fleet, env map[string]string) {
		env["POSTGRES"] = f.postgres(`create table duties (shift text, doctor text, on_call bool);
			create view cover as select shift, count(*) filter (where on_call) as doctors from duties group by shift`)
		f.must(exec.Command("pg_dump", "-f", f.dir+"/dump.sql", env["POSTGRES"]).Run())
		f.describeStore(fmt.Sprintf("{address: %q, kind: postgres, dump: dump.sql}", f.at(5432)))
	},
	steps:   []step{{0, "rota-1", "/plan"}, {500 * ms, "rota-1", "/leave/first"}, {800 * ms, "rota-2", "/leave/second"}, {lastStep + 500*ms, "rota-1", "/roll"}},
	symptom: "shift uncovered\t%s", faulty: "rota", curable: true,
	trials: []trial{{"rota-2", "/leave/second", 100 * ms}, {"rota-2", "/leave/second", 800 * ms}, {"rota-1", "/leave/first", 600 * ms}, {"rota-1", "/leave/first", 1400 * ms}},
}, {
	name: "rounding", processes: []string{"splitter", "books"},
	steps:   []step{{0, "splitter", "/split"}, {lastStep, "books", "/close"}},
	symptom: "imbalance in %s", faulty: "splitter",
	trials: []trial{{"books", "/post/0", 500 * ms}, {"splitter", "/split", 500 * ms}},
}}

func (f *fleet) describeStore(store string) {
	f.must(os.WriteFile(f.dir+"/stores.yaml", []byte("stores: ["+store+"]"), 0o644))
}

// An experiment is a classic that is running, and the window of its first case.
type experiment struct {
	*fleet
	classic
	cases int
	flags []string // that ask about the first case
}

const firstCase = "case-001"

func TestClassicBugs(t *testing.T) {
	for _, build := range []string{"faulty", "fixed"} {
		cmd := exec.Command(binaries+"/reprise", "build", "-buildvcs=false", "-ldflags=-X=main.build="+build, "-o", binaries+"/classics-"+build, ".")
		cmd.Dir, cmd.Env = "testdata/classics", append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatal(err, string(out))
		}
	}
	for _, c := range classics {
		t.Run(c.name, func(t *testing.T) {
			x := &experiment{fleet: newFleet(t), classic: c}
			x.record()
			x.compareReruns()
			x.compareCause()
			x.tryTheFix()
		})
	}
}

func (x *experiment) port(process string) int {
	return 7001 + slices.Index(x.classic.processes, process)
}

func (x *experiment) record() {
	env := map[string]string{}
	var ports []int
	for _, name := range x.classic.processes {
		role, _, _ := strings.Cut(name, "-")
		env[strings.ToUpper(role)], ports = x.at(x.port(name)), append(ports, x.port(name))
		x.fleet.processes = append(x.fleet.processes, map[string]any{
			"name": name, "service": role, "host": "us-1", "command": []string{binaries + "/classics-faulty", role, x.at(x.port(name))}, "env": env,
		})
	}
	if x.outside != nil {
		x.outside(x.fleet, env)
	}
	x.up(ports...)
	time.Sleep(time.Second) // so that the window has room for a restart
	from := time.Now()
	time.Sleep(2 * time.Second)
	if !x.goesWrong() {
		x.Fatal("the bug did not show")
	}
	x.pull("window", from, time.Now().Add(4*time.Second))
	x.flags = []string{"window", "--symptom", regexp.QuoteMeta(fmt.Sprintf(x.symptom, firstCase)), "--about", firstCase}
	if _, err := os.Stat(x.dir + "/stores.yaml"); err == nil {
		x.flags = append(x.flags, "--scratch", "stores.yaml")
	}
}

// goesWrong runs a new case in the live fleet, and reports whether the symptom shows.
func (x *experiment) goesWrong() bool {
	x.cases++
	id := x.latestCase()
	var steps sync.WaitGroup
	for _, s := range x.steps {
		steps.Go(func() {
			time.Sleep(s.at)
			x.call("POST", x.port(s.process), s.path+"?id="+id)
		})
	}
	steps.Wait()
	return x.printed(fmt.Sprintf(x.symptom, id))
}

// wrongLater repeats the latest case's last step after a while. A delay that only hid the damage from that step is no cure.
func (x *experiment) wrongLater(after time.Duration) bool {
	time.Sleep(after)
	last := x.steps[len(x.steps)-1]
	x.call("POST", x.port(last.process), last.path+"?id="+x.latestCase())
	return x.printed(fmt.Sprintf(x.symptom, x.latestCase()))
}

func (x *experiment) latestCase() string { return fmt.Sprintf("case-%03d", x.cases) }

// liveVerdict runs a new case under a delay.
func (x *experiment) liveVerdict(t trial) string {
	faults := fmt.Sprintf("faults: [{kind: delay, to: %s, method: %q, nth: 1, by: %v}]", t.process, t.path, t.by)
	x.must(os.WriteFile(x.dir+"/faults.yaml", []byte(faults), 0o644))
	x.ok("fault", "apply", "faults.yaml")
	defer x.ok("fault", "clear")
	if x.goesWrong() {
		return "persists"
	}
	return "cured"
}

// score reruns with a change, and compares the verdict with the true one.
func (x *experiment) score(question, truth string, change ...string) {
	x.Helper()
	began := time.Now()
	got := list[outcome](x.fleet, slices.Concat([]string{"rerun", "-o", x.TempDir()}, x.flags, change)...)[0]
	switch got.Verdict {
	case truth:
		x.Logf("TRUE %s: %s, in %.1f s", question, truth, time.Since(began).Seconds())
	case "inconclusive":
		x.Logf("INCONCLUSIVE %s, where the truth is %s: %s", question, truth, got.Reason)
	default:
		x.Errorf("FALSE %s, where the truth is %s: %+v", question, truth, got)
	}
}

func (x *experiment) compareReruns() {
	for _, t := range x.trials {
		e := x.delivery("window", t.process, t.path+"?id="+firstCase)
		x.score(fmt.Sprint("rerun ", t), x.liveVerdict(t), "--delay", fmt.Sprint(e.ID, "=", t.by))
	}
}

// compareCause applies live the cure that explain puts first, if that is the delay of a request.
func (x *experiment) compareCause() {
	began := time.Now()
	causes := list[struct {
		Causes []struct {
			Summary    string
			RerunFlags []string `json:"rerun_flags"`
		}
	}](x.fleet, append([]string{"explain"}, x.flags...)...)[0].Causes
	x.Logf("explain took %.1f s: %+v", time.Since(began).Seconds(), causes)
	switch {
	case len(causes) == 0 && x.curable:
		x.Log("MISSED cause")
	case len(causes) == 0:
		x.Log("TRUE cause: none")
	case !x.curable:
		x.Error("FALSE cause: no timing cures this")
	default:
		t, possible := x.asTrial(causes[0].RerunFlags)
		if !possible {
			x.Log("UNCHECKED cause: no live fault is the same")
		} else if x.liveVerdict(t) == "cured" && !x.wrongLater(t.by) {
			x.Log("TRUE cause:", t)
		} else {
			x.Error("FALSE cause:", t)
		}
	}
}

var oneDelay = regexp.MustCompile(`^--delay[ =](\S+)=(\S+)$`)

func (x *experiment) asTrial(flags []string) (trial, bool) {
	match := oneDelay.FindStringSubmatch(strings.Join(flags, " "))
	if match == nil {
		return trial{}, false
	}
	by, err := time.ParseDuration(match[2])
	x.must(err)
	for _, e := range list[struct {
		event
		Peer, Method string
	}](x.fleet, "events", "window") {
		receiver := cmp.Or(map[string]string{"send": e.Peer}[e.Kind], e.Process)
		if path, isRequest := strings.CutPrefix(e.Method, "POST "); e.ID == match[1] && isRequest && !e.Reply {
			return trial{receiver, path, by}, slices.Contains(x.classic.processes, receiver)
		}
	}
	return trial{}, false
}

func (x *experiment) tryTheFix() {
	x.score("fixed build", "cured", "--binary", x.faulty+"="+binaries+"/classics-fixed")
	x.score("faulty build", "persists", "--binary", x.faulty+"="+binaries+"/classics-faulty")
}
