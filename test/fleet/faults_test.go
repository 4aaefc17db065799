package fleet

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// busy starts a small fleet under load, and lets it pass its first epoch. Its services leave their one thread if they are
// overloaded, so no fault may pass for that. Only the machine may overload them; see isOfTheMachine.
func busy(t *testing.T, settings ...string) (f *fleet, finish func(early bool) report) {
	t.Parallel()
	f = &fleet{T: t, dir: t.ArtifactDir()}
	f.startLarkspur(12, settings...)
	finish = f.load()
	time.Sleep(epoch)
	return f, finish
}

// isOpen insists that a span is waiting, for something whose name holds the given text.
func (f *fleet) isOpen(s span, waitingFor string) {
	f.Helper()
	if states := f.states(s); !slices.Equal(states, []string{"open"}) {
		f.Errorf("windows calls the span %v, not open", states)
	}
	if r, a := f.refused(s); !areOfTheMachine(r.Holes) || !strings.Contains(fmt.Sprintf("%s", r.WaitingFor), waitingFor) {
		f.Errorf("want a wait for %s from %v", waitingFor, a)
	}
	if st := f.status(); !st.SealedThrough.Before(s.To) || !strings.Contains(fmt.Sprintf("%s", st.WaitingFor), waitingFor) {
		f.Errorf("status is sealed through %v and waits for %s, during %v", st.SealedThrough, st.WaitingFor, s)
	}
}

// isBroken insists that a span has a hole, whose report mentions everything given.
func (f *fleet) isBroken(s span, mentions ...string) {
	f.Helper()
	f.eventually("the span is broken", func() bool { return slices.Contains(f.states(s), "broken") })
	r, a := f.refused(s, "--wait", patience.String())
	for _, text := range mentions {
		if !strings.Contains(fmt.Sprintf("%s", r.Holes), text) || !strings.Contains(a.stderr, text) {
			f.Errorf("want a hole that mentions %q from %v", text, a)
		}
	}
	if !strings.Contains(a.stderr, "--from") {
		f.Errorf("no sealed span is offered by %v", a)
	}
	f.Log(a.stderr)

	var everyone []string
	for _, n := range f.nodes("agent-") {
		everyone = append(everyone, "--accept-absent", n.Host)
	}
	f.refused(s, everyone...)
}

func TestKilledRecordersLoseNothing(t *testing.T) {
	f, finish := busy(t)
	from := time.Now()
	for i := range 9 { // under load each is always being written to
		f.restart(syscall.SIGKILL, f.nodes("recorder-")[i*4%9])
	}

	// With two of three stopped in the middle of their work, nothing can reach a quorum.
	quorum := f.nodes("recorder-eu-")[:2]
	f.signal(syscall.SIGSTOP, quorum...)
	time.Sleep(blur)
	stalled := next(3 * time.Second)
	f.isOpen(stalled, "eu")
	f.restart(syscall.SIGKILL, quorum...)

	time.Sleep(epoch)
	all := since(from)
	finish(true)
	f.proves(all)
}

func TestCutLinkLosesNothing(t *testing.T) {
	f, finish := busy(t)
	from := time.Now()
	time.Sleep(time.Second)
	f.ok("link", "cut", "us", "eu", "--dir", f.path("fleet"))
	heals := time.Now().Add(30 * time.Second)
	time.Sleep(blur)
	f.isOpen(next(10*time.Second), "eu")
	time.Sleep(time.Until(heals))
	f.ok("link", "heal", "us", "eu", "--dir", f.path("fleet"))

	time.Sleep(epoch)
	all := since(from)
	if r := finish(true); r.Errors == 0 {
		t.Error("the services never noticed the cut")
	}
	f.proves(all)
}

func TestKilledAgentsLoseNothing(t *testing.T) {
	f, finish := busy(t)
	from := time.Now()
	for range 3 {
		f.restart(syscall.SIGKILL, f.nodes("agent-")...)
		time.Sleep(time.Second)
	}
	all := since(from)
	finish(true)
	f.proves(all)
}

func TestPausedProcessHoldsNothingUp(t *testing.T) {
	f, finish := busy(t)
	from, paused := time.Now(), f.node("booking-eu-1")

	// Many short pauses catch it anywhere, as between stamping an event and committing it.
	for range 40 {
		f.signal(syscall.SIGSTOP, paused)
		time.Sleep(60 * time.Millisecond)
		f.signal(syscall.SIGCONT, paused)
		time.Sleep(10 * time.Millisecond)
	}
	f.signal(syscall.SIGSTOP, paused)
	during := f.pull(next(2*epoch + time.Second)) // it misses two checkpoints, and is paused still
	f.signal(syscall.SIGCONT, paused)

	time.Sleep(epoch)
	all := since(from)
	finish(true)
	f.proves(all)
	f.replaysExactly(during, slices.DeleteFunc(f.services(), func(n node) bool { return n.Name == paused.Name }))
}

func TestProcessBornWhileItsAgentIsDown(t *testing.T) {
	f, finish := busy(t)
	from, agent, name := time.Now(), f.node("agent-eu-1"), "booking-eu-1"
	f.signal(syscall.SIGSTOP, agent)
	for lives := 2; lives <= 3; lives++ { // the second is born, works and dies unseen
		f.restart(syscall.SIGKILL, f.node(name))
		f.eventually(name+" listens", func() bool { return strings.Count(f.read(f.node(name).Stdout), "msg=listening") == lives })
		time.Sleep(time.Second)
	}
	f.isOpen(next(time.Second), "eu-1")
	f.restart(syscall.SIGKILL, agent)

	time.Sleep(epoch)
	all := since(from)
	finish(true)
	if births := strings.Count(f.proves(all)[name], "msg=starting"); births < 2 {
		t.Errorf("the replay has %d of the two births", births)
	}
}

// recovers insists that, with no help, later windows seal and replay, and that earlier ones still do.
func (f *fleet) recovers(before span, finish func(bool) report) {
	f.Helper()
	time.Sleep(2 * epoch)
	after := next(epoch)
	finish(true)
	w := f.pull(before)
	f.proves(after)
	f.replaysExactly(w, f.services())
}

func TestLostSpoolBreaksTheSpan(t *testing.T) {
	f, finish := busy(t)
	before := next(time.Second)
	f.pull(before)

	recorders, agent := f.nodes("recorder-eu-"), f.node("agent-eu-1")
	f.signal(syscall.SIGSTOP, recorders...)
	time.Sleep(blur)
	unsent := next(2 * time.Second)
	time.Sleep(3 * time.Second) // for the agent to move it from the rings to its disk
	f.signal(syscall.SIGSTOP, agent)
	f.must(os.Rename(agent.DataDir, agent.DataDir+".lost"))
	f.restart(syscall.SIGKILL, append(recorders, agent)...)

	f.isBroken(unsent, "booking-eu-1")
	f.recovers(before, finish)
}

func TestLostHostBreaksTheSpan(t *testing.T) {
	f, finish := busy(t)
	before := next(time.Second)
	f.pull(before)

	agent := f.node("agent-eu-1")
	f.signal(syscall.SIGSTOP, agent)
	time.Sleep(blur)
	unsent := next(2 * time.Second)
	services := slices.DeleteFunc(f.services(), func(n node) bool { return n.Host != agent.Host })
	f.signal(syscall.SIGSTOP, services...)
	f.must(os.Rename(agent.DataDir, agent.DataDir+".lost"))
	f.remove(agent.HostDir)
	f.restart(syscall.SIGKILL, append(services, agent)...)

	f.isBroken(unsent, "booking-eu-1")
	f.recovers(before, finish)
}

func TestRingOverflowBreaksTheSpan(t *testing.T) {
	f, finish := busy(t, "ring_size: 2MiB")
	before := next(time.Second)
	f.pull(before)

	// What comes from outside is kept, so with no agent to drain it, this is twice what fits.
	agent, gateway := f.node("agent-us-1"), f.node("gateway-us-1")
	address := regexp.MustCompile(`address=(\S+)`).FindStringSubmatch(f.read(gateway.Stdout))[1]
	f.signal(syscall.SIGSTOP, agent)
	from := time.Now()
	for range 8 {
		reply, err := http.Post("http://"+address+"/quote", "application/json", bytes.NewReader(make([]byte, 512<<10)))
		if err != nil || reply.StatusCode != http.StatusBadRequest {
			t.Fatalf("a full ring must not stop the service: %v, %v", reply, err)
		}
		reply.Body.Close()
	}
	time.Sleep(time.Second)
	overflow := since(from)
	f.signal(syscall.SIGCONT, agent)

	f.isBroken(overflow, gateway.Name, "ring")
	f.recovers(before, finish)
}

// A reset once reached a writer across a cut link, while its reader still waited behind held
// bytes. gRPC then retried in a tight loop, and filled a ring in ten seconds.
func TestPeerKilledBehindACutCausesNoStorm(t *testing.T) {
	f, finish := busy(t)
	from := time.Now()
	// Calls still reach eu, so its replies are sure to be held. With both ways cut that is left to chance.
	f.ok("link", "cut", "eu", "us", "--one-way", "--for", "6s", "--dir", f.path("fleet"))
	time.Sleep(2 * time.Second)
	f.restart(syscall.SIGKILL, f.node("booking-eu-1"))
	time.Sleep(4 * time.Second)
	w := f.pull(since(from))
	finish(true)
	// The storm made over half a million, and calm about twenty thousand.
	if n := strings.Count(f.ok("events", w.path, "--all", "--no-text", "--process", "booking-us-1").stdout, "\n"); n > 100_000 {
		t.Errorf("booking-us-1 made %d events", n)
	}
}
