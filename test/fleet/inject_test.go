package fleet

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const witnesses = `checkpoint_every: 4s
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 2ms}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: ledger-1, service: ledger, host: us-1, command: [$WITNESS, serve, $IP]}
  - {name: booking-1, service: booking, host: eu-1, command: [$WITNESS, call, $IP]}
`

var (
	rpcs       = []string{"http", "http2", "grpc", "stream"}
	messages   = append([]string{"udp"}, rpcs...)
	everything = append([]string{"tcp"}, messages...)
)

// witnessed starts two witnesses, and waits until all is well between them.
func witnessed(t *testing.T) *fleet {
	return witnessedBy(&fleet{T: t, dir: t.ArtifactDir()}, program("witness"))
}

func witnessedBy(f *fleet, witness string) *fleet {
	f.start(strings.NewReplacer("$WITNESS", witness, "$IP", loopback()+".1").Replace(witnesses))
	f.sees("every call succeeds", f.listen(), allIsWell)
	return f
}

// A testimony is the lines that the witnesses printed, each by its keys.
type testimony []map[string]string

var keyAndValue = regexp.MustCompile(`(\w+)=("(?:[^"\\]|\\.)*"|\S*)`)

func testimonyOf(text string) (lines testimony) {
	for line := range strings.Lines(text) {
		fields := map[string]string{}
		for _, match := range keyAndValue.FindAllStringSubmatch(line, -1) {
			fields[match[1]] = match[2]
		}
		lines = append(lines, fields)
	}
	return lines
}

// listen returns a function that gives what the witnesses have printed from now on.
func (f *fleet) listen() func() testimony {
	ledger, booking := f.node("ledger-1").Stdout, f.node("booking-1").Stdout
	before := [...]int{len(f.read(ledger)), len(f.read(booking))}
	return func() testimony { return testimonyOf(f.read(ledger)[before[0]:] + f.read(booking)[before[1]:]) }
}

func (f *fleet) sees(what string, heard func() testimony, ok func(testimony) bool) {
	f.Helper()
	f.eventually(what, func() bool { return ok(heard()) })
}

// where keeps the lines whose value for a key matches a pattern.
func (t testimony) where(key, pattern string) testimony {
	p := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(t), func(line map[string]string) bool { return !p.MatchString(line[key]) })
}

// atLeast keeps the lines whose value for a key is that long.
func (t testimony) atLeast(key string, least time.Duration) testimony {
	return slices.DeleteFunc(slices.Clone(t), func(line map[string]string) bool {
		d, _ := time.ParseDuration(line[key])
		return d < least
	})
}

// overEach reports whether there is a line for each of some protocols.
func (t testimony) overEach(protocols []string) bool {
	return !slices.ContainsFunc(protocols, func(p string) bool { return len(t.where("over", "^"+p+"$")) == 0 })
}

// served keeps the calls that the server handled so many times.
func (t testimony) served(calls testimony, times int) testimony {
	count := map[string]int{}
	for _, line := range t.where("msg", "served") {
		count[line["over"]+" "+line["n"]]++
	}
	return slices.DeleteFunc(calls, func(call map[string]string) bool { return count[call["over"]+" "+call["n"]] != times })
}

func (t testimony) calls(outcome string) testimony {
	return t.where("msg", "called").where("error", outcome)
}

const succeeded, timedOut = "<nil>", "(?i)deadline|timeout"

func allIsWell(t testimony) bool {
	return t.served(t.calls(succeeded), 1).overEach(everything) && len(t.where("msg", "synced").where("error", succeeded).where("step", `^-?\d\S*[nµm]s$|^0s$`)) > 0
}

// Each fault has an effect that the witnesses cannot miss, and that nothing else here has.
var effects = []struct {
	name, fault string
	event       string // how its events begin
	seen        func(testimony) bool
}{
	{"delay", `{kind: delay, from: booking-1, to: "ledger-*", by: 400ms}`, "delay 400ms", func(t testimony) bool {
		return t.calls(succeeded).atLeast("took", 390*time.Millisecond).overEach(everything)
	}},
	{"drop", `{kind: drop, service: ledger, probability: 0.5}`, "drop", func(t testimony) bool {
		return t.served(t.calls(timedOut), 0).overEach(messages)
	}},
	{"drop-replies", `{kind: drop, from: ledger, to: booking}`, "drop", func(t testimony) bool {
		return t.served(t.calls(timedOut), 1).overEach(messages)
	}},
	{"duplicate", `{kind: duplicate, to: ledger-1}`, "duplicate", func(t testimony) bool {
		return t.served(t.calls(succeeded), 2).overEach(messages)
	}},
	{"error", `{kind: error, cluster: us}`, "error", func(t testimony) bool {
		return t.served(t.calls("503 Service|Unavailable desc = reprise"), 0).overEach(rpcs)
	}},
	{"reset", `{kind: reset, to: ledger-1}`, "reset", func(t testimony) bool {
		return t.served(t.calls("reset by peer|EOF"), 0).overEach([]string{"tcp", "http", "http2", "grpc"})
	}},
	{"partition", `{kind: partition, between: [us, eu]}`, "partition", func(t testimony) bool {
		return t.served(t.calls(timedOut), 0).overEach(everything)
	}},
	{"crash", `{kind: crash, process: ledger-1, for: 1m}`, "crash", func(t testimony) bool {
		return t.calls("refused").overEach([]string{"http", "tcp"})
	}},
	{"pause", `{kind: pause, process: ledger-1, for: 2s}`, "pause 2s", func(t testimony) bool {
		const most = 1900 * time.Millisecond
		return t.calls(timedOut).overEach(everything) && len(t.atLeast("gap", most))+len(t.atLeast("took", most)) > 0
	}},
	{"clock", `{kind: clock, process: ledger-1, by: 5s}`, "clock step 5s", func(t testimony) bool {
		return len(t.atLeast("step", 4990*time.Millisecond)) > 0
	}},
	{"disk", `{kind: disk, process: ledger-1, error: ENOSPC}`, "disk ENOSPC", func(t testimony) bool {
		return len(t.where("error", "write journal: no space left.*sync journal: no space left")) > 0
	}},
	{"slow-disk", `{kind: disk, process: ledger-1, by: 700ms}`, "disk slow by 700ms", func(t testimony) bool {
		return len(t.where("msg", "synced").where("error", succeeded).atLeast("took", 700*time.Millisecond)) > 0
	}},
}

func (f *fleet) faultFile(faults ...string) string {
	path := f.path(fmt.Sprintf("faults-%x.yaml", rand.Uint64()))
	f.must(os.WriteFile(path, []byte("faults:\n  - "+strings.Join(faults, "\n  - ")+"\n"), 0o644))
	return path
}

type injected struct {
	ID, Kind  string
	Expires   time.Time
	Unreached []string
}

func (f *fleet) inject(fault string) injected {
	f.Helper()
	return one[injected](f, f.ok("fault", "apply", f.faultFile(fault)))
}

type firing struct{ ID, Process, Peer, Method, Detail string }

// firings lists a window's faults, and insists that each is of the one that was expected.
func (f *fleet) firings(path, event string) []firing {
	f.Helper()
	fired := list[firing](f, f.ok("events", path, "--kind", "fault"))
	if len(fired) == 0 {
		f.Fatal("the window shows no fault")
	}
	for _, e := range fired {
		if !strings.HasPrefix(strings.TrimPrefix(e.Detail, "end of "), event+" (fault ") {
			f.Fatalf("%+v is no firing of %q", e, event)
		}
	}
	return fired
}

func TestEachFaultTakesEffectAndReplays(t *testing.T) {
	t.Parallel()
	for _, effect := range effects {
		t.Run(effect.name, func(t *testing.T) {
			t.Parallel()
			f := witnessed(t)
			from, heard := time.Now(), f.listen()
			applied := f.inject(effect.fault)
			f.sees("the fault shows", heard, effect.seen)
			if listed := list[injected](f, f.ok("fault", "list")); effect.name != "pause" && (len(listed) != 1 || listed[0].ID != applied.ID) {
				t.Errorf("applied %+v, and the list is %+v", applied, listed)
			}
			f.sees("a restart", heard, func(t testimony) bool { return effect.name != "crash" || allIsWell(t.since("started")) })
			f.ok("fault", "clear")
			f.sees("the fault is over", f.listen(), allIsWell)
			if a := f.ok("fault", "list"); a.stdout != "" {
				t.Errorf("not cleared: %v", a)
			}

			w := f.pull(since(from))
			f.down()
			// These are the same in two replays, with no plan at hand, and the same as live.
			outputs := f.replaysExactly(w, f.services())
			fired := f.firings(w.path, effect.event)
			// What a partition held is served once it heals, so by the end it no longer looks lost.
			if replayed := testimonyOf(outputs["ledger-1"] + outputs["booking-1"]); effect.name != "partition" && !effect.seen(replayed) {
				t.Error("the replay does not show the fault")
			}
			if o := f.rerun(w.path, "--faults", f.faultFile(`{kind: drop, to: "*", probability: 0}`)); o.FirstDifference != nil {
				t.Errorf("a rerun with no change differs at %s", *o.FirstDifference)
			}
			story := func() string { return f.ok("events", w.path, "--kind", "fault,output").stdout }
			if first, second := story(), story(); first != second {
				t.Error("two replays put the faults' effects at different events")
			}
			if n := len(heard().where("msg", "started")); effect.name == "crash" && (len(fired) != 1 || n != 1) {
				t.Errorf("one crash fired %d times, and caused %d restarts", len(fired), n)
			}
		})
	}
}

// since drops the lines before the first with a message.
func (t testimony) since(msg string) testimony {
	if i := slices.IndexFunc(t, func(line map[string]string) bool { return line["msg"] == msg }); i >= 0 {
		return t[i:]
	}
	return nil
}

func TestAFaultPicksOneCallOfOneMethod(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	from, heard := time.Now(), f.listen()
	f.inject(`{kind: error, to: "ledger-*", method: UnaryCall, nth: 3}`)
	f.sees("the fault fires", heard, func(t testimony) bool { return len(t.calls("reprise|503")) > 0 })
	f.sees("thirteen more calls", f.listen(), func(t testimony) bool { return len(t.calls(succeeded).where("over", "grpc")) >= 13 })
	if failed := heard().calls("reprise|503"); len(failed) != 1 || failed[0]["over"] != "grpc" {
		t.Errorf("these failed: %v", failed)
	}
	fired := f.firings(f.pull(since(from)).path, "error")
	if e := fired[0]; len(fired) != 1 || e.Process != "ledger-1" || e.Peer != "booking-1" || e.Method != "/grpc.testing.TestService/UnaryCall" {
		t.Errorf("these fired: %+v", fired)
	}
}

func TestAnNthFiresOnceThroughARestart(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	time.Sleep(2 * blur)
	from, heard := time.Now(), f.listen()
	f.inject(`{kind: error, to: ledger-1, method: UnaryCall, nth: 3, for: 10m}`)
	tenCalls := func(t testimony) bool {
		return len(t.where("msg", "served").where("over", "grpc")) >= 10 && len(t.where("msg", "served").where("over", "^http$")) >= 10
	}
	f.sees("the fault fires", heard, func(t testimony) bool { return len(t.calls("reprise")) > 0 })
	f.sees("ten more calls", f.listen(), tenCalls)
	f.restart(syscall.SIGKILL, f.node("ledger-1"))
	f.sees("ten calls in the next life", f.listen(), tenCalls)
	w := f.pull(since(from))
	f.down()
	f.replaysExactly(w, f.services())
	if fired := f.firings(w.path, "error"); len(fired) != 1 {
		t.Errorf("live, these fired: %+v", fired)
	}

	o := f.rerun(w.path, "--faults", f.faultFile(`{kind: delay, to: ledger-1, method: /http, by: 1ms, nth: 3, for: 10m}`))
	fired := list[firing](f, f.ok("events", o.path, "--kind", "fault"))
	if fired = slices.DeleteFunc(fired, func(e firing) bool { return !strings.HasPrefix(e.Detail, "delay") }); len(fired) != 1 {
		t.Errorf("in a rerun, these fired: %+v", fired)
	}
}

func TestFaultsExpireWithEveryNodeFrozen(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	heard := f.listen()
	f.ok("fault", "apply", f.faultFile(`{kind: partition, process: ledger-1, for: 8s}`, `{kind: clock, process: ledger-1, by: 1h, for: 8s}`))
	// Killed, they would be started again.
	nodes := slices.DeleteFunc(f.nodes(""), func(n node) bool { return n.Kind == "service" })
	f.signal(syscall.SIGSTOP, nodes...)
	defer f.signal(syscall.SIGCONT, nodes...)
	f.sees("the faults show", heard, func(t testimony) bool {
		return t.calls(timedOut).overEach(everything) && len(t.atLeast("step", time.Minute)) > 0
	})
	f.sees("the faults expire", f.listen(), allIsWell)
}

func TestApplySaysWhatItCouldNotDo(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	bad := f.faultFile(`{kind: crash, process: ledger-1}`, `{kind: dely, to: ledger-1}`)
	if a := f.exits(1, "fault", "apply", bad); !strings.Contains(a.stderr, bad+":3: unknown kind") || f.ok("fault", "list").stdout != "" {
		t.Errorf("a bad file got %v", a)
	}
	if a := f.ok("fault", "apply", f.faultFile(`{kind: crash, process: legder-1}`)); !strings.Contains(a.stderr, "names no process") {
		t.Errorf("a misspelt name got %v", a)
	}

	agent := f.nodes("agent-eu")
	f.signal(syscall.SIGSTOP, agent...)
	applied := f.inject(`{kind: error, to: ledger-1}`)
	f.signal(syscall.SIGCONT, agent...)
	if !slices.Equal(applied.Unreached, []string{"eu-1"}) {
		t.Errorf("with one agent frozen, %v were not reached", applied.Unreached)
	}

	config := f.path("fleet/config.yaml")
	f.must(os.WriteFile(config, []byte(strings.Replace(f.read(config), "faults: true", "faults: false", 1)), 0o600))
	if a := f.exits(1, "fault", "apply", f.faultFile(`{kind: crash, process: ledger-1}`)); !strings.Contains(a.stderr, "is off") {
		t.Errorf("with faults off, got %v", a)
	}
	// A host whose operator turns faults off drops those that are in force.
	f.restart(syscall.SIGKILL, f.nodes("agent-us")...)
	f.sees("the host drops its plan", f.listen(), allIsWell)
	if f.node("ledger-1").Starts != 1 {
		t.Error("the ledger crashed")
	}
}
