package fleet

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// awaitMetric waits until the agent of a service shows a line that matches a pattern.
func (f *fleet) awaitMetric(service, pattern string) {
	f.Helper()
	agent, line := f.node("agent-"+f.node(service).Host), regexp.MustCompile("(?m)^reprise_"+pattern)
	f.eventually(agent.Name+" shows "+pattern, func() bool {
		reply, err := http.Get("http://" + f.read(filepath.Join(agent.DataDir, "ready")) + "/metrics")
		if err != nil {
			return false // it is starting
		}
		defer reply.Body.Close()
		sheet, _ := io.ReadAll(reply.Body)
		return line.Match(sheet)
	})
}

func (f *fleet) awaitLevel(service, level string) {
	f.Helper()
	f.awaitMetric(service, `process_level\{.*level="`+level+`",process="`+service+`"\} 1`)
}

type gap struct{ Process, Level, Cause string }

// pullPartial is pull for a span that is not exact throughout. It also returns what the window lacks.
func (f *fleet) pullPartial(s span) (window, []gap) {
	f.Helper()
	path := f.path("partial-" + time.Now().Format("150405.000"))
	got := one[struct {
		span
		Missing []gap
	}](f, f.ok(s.pull(path, "--partial", "--wait", patience.String())...))
	return window{got.span, path}, got.Missing
}

func TestAnOperatorTurnsRecordingDownAndUpAgain(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	pid := f.node("booking-1").Pid
	f.exits(2, "mode", "set", "of")

	f.ok("mode", "set", "messages", "--service", "ledger")
	f.awaitLevel("ledger-1", "messages")
	from := time.Now()
	f.sees("every call succeeds", f.listen(), allIsWell)
	w, lacks := f.pullPartial(since(from))
	if len(lacks) == 0 || slices.ContainsFunc(lacks, func(g gap) bool {
		return g.Process != "ledger-1" || g.Level != "messages" || !strings.Contains(g.Cause, "operator")
	}) {
		t.Errorf("the window lacks %+v", lacks)
	}
	f.replaysExactly(w, f.services())

	// The order outlives every node that has heard of it, and reaches a process that starts later.
	f.restart(syscall.SIGKILL, slices.DeleteFunc(f.nodes(""), func(n node) bool { return n.Kind == "service" })...)
	f.restart(syscall.SIGKILL, f.node("ledger-1"))
	f.awaitMetric("ledger-1", `process_level_changes_total\{cause="an operator has set its mode to messages",level="messages",process="ledger-1"\} 1`)

	f.ok("mode", "set", "off", "--host", "eu-*")
	f.awaitLevel("booking-1", "missing")
	f.sees("every call succeeds", f.listen(), allIsWell)
	f.awaitMetric("booking-1", `process_level_seconds_total\{level="missing",process="booking-1"\} (0\.|[1-9])`)
	if orders := list[struct{ Mode string }](f, f.ok("mode")); len(orders) != 2 || orders[0].Mode != "messages" || orders[1].Mode != "off" {
		t.Errorf("the orders are %+v", orders)
	}

	f.ok("mode", "set", "auto")
	f.awaitLevel("ledger-1", "exact")
	f.awaitLevel("booking-1", "exact")
	from = time.Now().Add(blur)
	time.Sleep(blur)
	f.sees("every call succeeds", f.listen(), allIsWell)
	f.replaysExactly(f.pull(since(from)), f.services())
	if a := f.ok("mode"); a.stdout != "" || f.node("booking-1").Pid != pid {
		t.Errorf("an order is still in force, or a service restarted: %v", a)
	}
	if log := f.ok("audit").stdout; !strings.Contains(log, "off for service * on host eu-*") {
		t.Errorf("the audit log has:\n%s", log)
	}
}

func TestEachFaultTakesEffectAtTheMessagesLevel(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	f.ok("mode", "set", "messages")
	f.showsEachFaultAtTheMessagesLevel()
}

func TestALibraryOnlyBuildObeysTheOffSwitchAndEachFault(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	witnessedBy(f, f.build(".", "witness", "-level=messages"))
	f.ok("mode", "set", "off")
	f.awaitLevel("ledger-1", "missing")
	f.awaitLevel("booking-1", "missing")
	f.sees("every call succeeds", f.listen(), allIsWell)
	f.ok("mode", "set", "auto")
	f.showsEachFaultAtTheMessagesLevel()
}

func (f *fleet) showsEachFaultAtTheMessagesLevel() {
	f.awaitLevel("ledger-1", "messages")
	f.awaitLevel("booking-1", "messages")
	from := time.Now()
	for _, effect := range effects {
		heard := f.listen()
		f.inject(effect.fault)
		f.sees(effect.name+" shows", heard, effect.seen)
		f.ok("fault", "clear")
		f.sees(effect.name+" is over", f.listen(), allIsWell)
	}
	w, _ := f.pullPartial(since(from))
	f.down()
	f.replaysExactly(w, f.services())
	fired := list[firing](f, f.ok("events", w.path, "--kind", "fault"))
	for _, effect := range effects {
		if !slices.ContainsFunc(fired, func(e firing) bool { return strings.HasPrefix(e.Detail, effect.event+" (fault ") }) {
			f.Errorf("the window shows no firing of %s", effect.name)
		}
	}
}

func TestAProcessThatStartsWhileItsAgentIsStoppedObeysItsMode(t *testing.T) {
	t.Parallel()
	f := witnessed(t)
	f.ok("mode", "set", "messages", "--service", "led[g]*")
	agent := f.node("agent-" + f.node("ledger-1").Host)
	f.must(syscall.Kill(agent.Pid, syscall.SIGSTOP))
	f.restart(syscall.SIGKILL, f.node("ledger-1"))
	f.sees("the next life serves", f.listen(), allIsWell)
	from := time.Now()
	f.sees("every call succeeds", f.listen(), allIsWell)
	stopped := since(from)
	f.must(syscall.Kill(agent.Pid, syscall.SIGCONT))
	_, lacks := f.pullPartial(stopped)
	if !slices.ContainsFunc(lacks, func(g gap) bool {
		return g.Process == "ledger-1" && g.Level == "messages" && strings.Contains(g.Cause, "operator")
	}) {
		t.Errorf("the window lacks %+v", lacks)
	}
}
