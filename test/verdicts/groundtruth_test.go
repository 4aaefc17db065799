//go:build measure

package verdicts

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

// The systems that this harness runs were written with no knowledge of how explain works. Do not tune it to them: add new ones instead.
// Each answer is compared with the live fleet's, under the same delay. A false answer fails, and an inconclusive one is counted.

var keepIn = flag.String("keep", "", "keep each system's window, builds and backups in this `folder`, so that the logged commands can be repeated there")

// A system is some processes, and the requests that bring out their bug. In each text, ID stands for a case's id.
type system struct {
	name      string
	processes []string // each begins with its role
	outside   func(x *experiment, env map[string]string)
	steps     []step
	healthy   []step // a case that goes well; if set, the other traffic is made of these
	// showsWithin is how long after the steps the symptom may come. If it is zero, the last step is an audit that can be repeated.
	showsWithin  time.Duration
	symptom      string
	faulty       string  // the service that the fix changes
	trials       []trial // in the case that goes wrong
	provocations []trial // in a healthy case
	curable      bool    // by timing
}

// A step is a request from outside, at some time after the case begins.
type step struct {
	at            time.Duration
	process, path string
}

// A trial delays a case's first message to a process, or to a service, for a path or a gRPC method.
type trial struct {
	process, path string
	by            time.Duration
}

func (t trial) String() string { return fmt.Sprintf("%s at %s, %v late", t.path, t.process, t.by) }

const (
	ms        = time.Millisecond
	proxyPort = 8000

	// A live outcome is the truth once it leads the others by this many cases.
	decisiveLead = 4
	maxLiveCases = 8
)

// An experiment is a system that is running, and a window with two of its cases.
type experiment struct {
	*fleet
	system
	cases             atomic.Int64
	incident, control string // the ids of the recorded case that went wrong, and of the healthy one
	archiveWAL        func()
}

func compareWithLive(t *testing.T, program string, systems []system) {
	eachExperiment(t, program, systems, func(x *experiment) {
		x.Parallel() // only now, so that no system's reruns stall another's recording
		x.compareReruns()
		x.compareCause()
		x.compareBuilds()
	})
}

func eachExperiment(t *testing.T, program string, systems []system, do func(*experiment)) {
	needs.Programs(t)
	builds := t.TempDir()
	for _, build := range []string{"faulty", "fixed"} {
		cmd := exec.Command(binaries+"/reprise", "build", "-level=exact", "-buildvcs=false", "-ldflags=-X=main.build="+build, "-o", builds+"/"+build, ".")
		cmd.Dir, cmd.Env = "testdata/"+program, append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatal(err, string(out))
		}
	}
	for _, s := range systems {
		t.Run(s.name, func(t *testing.T) {
			x := &experiment{fleet: newSerialFleet(t), system: s}
			if *keepIn != "" {
				x.dir = filepath.Join(*keepIn, filepath.Base(t.Name()))
				x.must(os.Mkdir(x.dir, 0o755))
			}
			x.must(exec.Command("cp", builds+"/faulty", builds+"/fixed", x.dir).Run())
			x.start()
			x.record()
			do(x)
		})
	}
}

func withID(text, id string) string { return strings.ReplaceAll(text, "ID", id) }

func (x *experiment) newCase() string { return fmt.Sprintf("case-%05d", x.cases.Add(1)) }

func (x *experiment) port(process string) int {
	if process == "proxy" {
		return proxyPort
	}
	return 7001 + slices.Index(x.system.processes, process)
}

func (f *fleet) describeStore(store string) { f.describe("stores: [" + store + "]") }

func (f *fleet) describeProxy(timeout time.Duration, connections int) {
	f.describe(fmt.Sprintf("proxies: [{address: %q, timeout: %v, max_connections: %d}]", f.at(proxyPort), timeout, connections))
}

// describe adds a line to the file of --scratch.
func (f *fleet) describe(line string) {
	earlier, _ := os.ReadFile(f.dir + "/stores.yaml") // there may be none
	f.must(os.WriteFile(f.dir+"/stores.yaml", fmt.Appendln(earlier, line), 0o644))
}

func (x *experiment) start() {
	x.must(os.Symlink("faulty", x.dir+"/deployed"))
	env := map[string]string{}
	var ports []int
	for _, name := range x.system.processes {
		role, _, _ := strings.Cut(name, "-")
		address := x.at(x.port(name))
		env[strings.ToUpper(role)], env[strings.ToUpper(strings.ReplaceAll(name, "-", "_"))] = address, address
		ports = append(ports, x.port(name))
		x.fleet.processes = append(x.fleet.processes, map[string]any{
			"name": name, "service": role, "host": "us-1", "command": []string{x.dir + "/deployed", role, address}, "env": env,
		})
	}
	if x.outside != nil {
		x.outside(x, env)
	}
	x.up(ports...)
}

// otherTraffic begins 25 cases a second, of which one in 40 goes wrong too.
func (x *experiment) otherTraffic() (stop func()) {
	if x.healthy == nil {
		return func() {}
	}
	return x.background(func(n int) {
		if n%40 == 39 {
			x.play(x.steps, x.newCase())
		} else {
			x.play(x.healthy, x.newCase())
		}
	})
}

// record pulls a window with a case that goes wrong and one that does not. The other traffic crosses both of its ends.
func (x *experiment) record() {
	x.eventually("a calm window has a case that goes wrong, and one that does not", func() bool {
		stop := x.otherTraffic()
		defer stop()
		time.Sleep(3 * time.Second) // so that connections are older than the window
		from := time.Now()
		time.Sleep(2 * time.Second) // so that the window has room for a restart
		x.incident, x.control = x.newCase(), x.newCase()
		if !x.goesWrong(x.steps, x.incident) || x.goesWrong(x.healthy, x.control) {
			return false
		}
		x.must(os.RemoveAll(x.dir + "/window"))
		x.pull("window", from, time.Now().Add(4*time.Second))
		stop()
		return x.isCalm("window")
	})
	x.Logf("%s went wrong, and %s did not", x.incident, x.control)
	if x.archiveWAL != nil {
		x.archiveWAL()
	}
}

func (x *experiment) play(steps []step, id string) {
	var requests sync.WaitGroup
	for _, s := range steps {
		requests.Go(func() {
			time.Sleep(s.at)
			x.call("POST", x.port(s.process), withID(s.path, id))
		})
	}
	requests.Wait()
}

// goesWrong runs a case in the live fleet, and reports whether the symptom shows.
func (x *experiment) goesWrong(steps []step, id string) bool {
	x.play(steps, id)
	time.Sleep(x.showsWithin)
	return x.printed(withID(x.symptom, id))
}

// A liveOutcome is what became of a case in the live fleet.
type liveOutcome int

const (
	unsettled liveOutcome = iota // the cases did not agree
	wentWell
	wentWrong
	postponed // the symptom came only on a later look, so the delay is no cure
)

var (
	verdictsOfIncident = map[liveOutcome]string{unsettled: "unsettled", wentWell: "cured", wentWrong: "persists", postponed: "persists"}
	verdictsOfControl  = map[liveOutcome]string{unsettled: "unsettled", wentWell: "absent", wentWrong: "caused", postponed: "caused"}
)

// live runs new cases under some delays, until one outcome leads. A busy machine can turn a close race in any one case.
func (x *experiment) live(steps []step, delays ...trial) liveOutcome {
	defer x.otherTraffic()()
	counts := map[liveOutcome]int{}
	for n := 1; n <= maxLiveCases; n++ {
		outcome := x.liveCase(steps, delays)
		counts[outcome]++
		if counts[outcome]-(n-counts[outcome]) >= decisiveLead {
			x.Logf("live, %d of %d cases agree under %v", counts[outcome], n, delays)
			return outcome
		}
	}
	return unsettled
}

func (x *experiment) liveCase(steps []step, delays []trial) liveOutcome {
	id := x.newCase()
	var faults []string
	var total time.Duration
	for _, t := range delays {
		// A gRPC method does not name its case. Amid other traffic, every case's message is therefore delayed.
		first := ", nth: 1"
		if x.healthy != nil && !strings.Contains(t.path, "ID") {
			first = ""
		}
		faults = append(faults, fmt.Sprintf("{kind: delay, to: %s, method: %q, by: %v%s}", t.process, withID(t.path, id), t.by, first))
		total += t.by
	}
	if len(faults) > 0 {
		x.applyFaults(faults...)
		defer x.ok("fault", "clear")
	}
	if x.goesWrong(steps, id) {
		return wentWrong
	}
	time.Sleep(total)
	var audit []step
	if last := steps[len(steps)-1]; x.showsWithin == 0 {
		audit = []step{{0, last.process, last.path}}
	}
	if x.goesWrong(audit, id) {
		return postponed
	}
	return wentWell
}

func (x *experiment) applyFaults(faults ...string) {
	x.must(os.WriteFile(x.dir+"/faults.yaml", []byte("faults: ["+strings.Join(faults, ", ")+"]"), 0o644))
	x.ok("fault", "apply", "faults.yaml")
}

// about returns the arguments that ask about a recorded case.
func (x *experiment) about(id string) []string {
	return append([]string{"window", "--symptom", regexp.QuoteMeta(withID(x.symptom, id)), "--about", id}, x.scratchFlags()...)
}

func (x *experiment) scratchFlags() []string {
	if _, err := os.Stat(x.dir + "/stores.yaml"); err != nil {
		return nil
	}
	return []string{"--scratch", "stores.yaml"}
}

func commandLine(args []string) string { return "reprise '" + strings.Join(args, "' '") + "'" }

// score reruns a case with a change, and compares the verdict with the true one.
func (x *experiment) score(question, truth, id string, change ...string) {
	x.Helper()
	began, args := time.Now(), slices.Concat([]string{"rerun"}, x.about(id), change, []string{"-o", "derived"})
	got := list[outcome](x.fleet, args...)[0]
	took := time.Since(began).Seconds()
	x.must(os.RemoveAll(x.dir + "/derived"))
	switch {
	case truth == "unsettled":
		x.Logf("UNSETTLED %s: the live cases differ, and the verdict is %s", question, got.Verdict)
	case got.Verdict == truth:
		x.Logf("TRUE %s: %s, in %.1f s", question, truth, took)
	case got.Verdict == "inconclusive":
		x.Logf("INCONCLUSIVE %s, where the truth is %s: %s\n%s", question, truth, got.Reason, commandLine(args))
	default:
		x.Errorf("FALSE %s, where the truth is %s: %+v\n%s", question, truth, got, commandLine(args))
	}
}

type message struct {
	event
	Peer, Method string
}

func (x *experiment) compareReruns() {
	compare := func(id string, steps []step, trials []trial, verdicts map[liveOutcome]string) {
		if trials == nil {
			return
		}
		messages := list[message](x.fleet, "find", "window", id)
		for _, t := range trials {
			i := slices.IndexFunc(messages, func(m message) bool {
				return m.Kind == "deliver" && strings.HasPrefix(m.Process, t.process) && strings.HasSuffix(m.Method, withID(t.path, id))
			})
			if i < 0 {
				x.Fatalf("%s has no message for %v", id, t)
			}
			x.score(fmt.Sprint("rerun ", t), verdicts[x.live(steps, t)], id, "--delay", fmt.Sprint(messages[i].ID, "=", t.by))
		}
	}
	compare(x.incident, x.steps, x.trials, verdictsOfIncident)
	compare(x.control, x.healthy, x.provocations, verdictsOfControl)
}

// compareCause applies live the cure that explain puts first, if a live fault can do the same.
func (x *experiment) compareCause() {
	began, args := time.Now(), append([]string{"explain"}, x.about(x.incident)...)
	causes := list[explanation](x.fleet, args...)[0].Causes
	x.Logf("explain took %.1f s: %+v\n%s", time.Since(began).Seconds(), causes, commandLine(args))
	switch {
	case len(causes) == 0 && x.curable:
		x.Log("MISSED cause")
	case len(causes) == 0:
		x.Log("TRUE cause: none")
	case !x.curable:
		x.Error("FALSE cause: no timing cures this")
	default:
		delays := x.asTrials(causes[0].RerunFlags)
		if delays == nil {
			x.Log("UNCHECKED cause: no live fault is the same")
			return
		}
		switch x.live(x.steps, delays...) {
		case wentWell:
			x.Log("TRUE cause:", delays)
		case unsettled:
			x.Log("UNSETTLED cause:", delays)
		default:
			x.Error("FALSE cause:", delays)
		}
	}
}

// asTrials returns the live delays that do what some flags of rerun do, or nil if there are none.
func (x *experiment) asTrials(flags []string) (delays []trial) {
	messages := list[message](x.fleet, "events", "window")
	for flag := range slices.Chunk(strings.Fields(strings.ReplaceAll(strings.Join(flags, " "), "=", " ")), 3) {
		i := slices.IndexFunc(messages, func(m message) bool { return m.ID == flag[1] })
		if flag[0] != "--delay" || i < 0 || !strings.Contains(messages[i].Method, "/") {
			return nil
		}
		m := messages[i]
		by, err := time.ParseDuration(flag[2])
		x.must(err)
		receiver, path := m.Process, strings.ReplaceAll(strings.TrimPrefix(m.Method, "POST "), x.incident, "ID")
		if m.Kind == "send" {
			receiver = m.Peer
		}
		if !slices.Contains(x.system.processes, receiver) {
			return nil
		}
		if strings.Contains(path, "ID") {
			receiver, _, _ = strings.Cut(receiver, "-") // a proxy may pick another replica
		}
		delays = append(delays, trial{receiver, path, by})
	}
	return delays
}

// compareBuilds deploys each build live, and reruns with it.
func (x *experiment) compareBuilds() {
	for _, build := range []string{"faulty", "fixed"} {
		x.deploy(build)
		truth := x.live(x.steps)
		if truth == map[string]liveOutcome{"faulty": wentWell, "fixed": wentWrong}[build] {
			x.Errorf("live, the %s build is not as its name says", build)
		}
		x.score(build+" build", verdictsOfIncident[truth], x.incident, "--binary", x.faulty+"=./"+build)
	}
}

// deploy restarts the faulty service's live processes on a build.
func (x *experiment) deploy(build string) {
	x.must(os.Remove(x.dir + "/deployed"))
	x.must(os.Symlink(build, x.dir+"/deployed"))
	type process struct {
		Name string
		PID  int
	}
	for _, old := range list[process](x.fleet, "ps", "--dir", "fleet") {
		if role, _, _ := strings.Cut(old.Name, "-"); role != x.faulty {
			continue
		}
		x.applyFaults("{kind: crash, process: " + old.Name + "}")
		x.eventually(old.Name+" restarts", func() bool { return !slices.Contains(list[process](x.fleet, "ps", "--dir", "fleet"), old) })
		x.awaitListener(x.port(old.Name))
	}
	x.ok("fault", "clear")
}
