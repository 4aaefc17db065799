package fleet

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const twoHostsOfGossips = `
checkpoint_every: 2s
fence_after: 3s
clusters: [{name: us, recorders: 1}]
hosts: [{name: kept, cluster: us}, {name: lost, cluster: us}]
processes:
  - {name: a, host: kept, command: [$GOSSIP, "0", $ALL]}
  - {name: b, host: kept, command: [$GOSSIP, "1", $ALL]}
  - {name: victim, host: lost, command: [$GOSSIP, "2", $ALL]}
`

// The victim's log has no exit, and no next life shows that it died. A gossip that was taken for
// idle would speak within a tenth of a second.
func TestARerunLeavesOutAProcessThatWasLostWithItsHost(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	all := fmt.Sprintf(`"%s.1:7000", "%[1]s.1:7001", "%[1]s.1:7002"`, loopback())
	f.start(strings.NewReplacer("$GOSSIP", program("gossip"), "$ALL", all).Replace(twoHostsOfGossips))
	for _, n := range f.services() {
		f.eventually(n.Name+" is listening", func() bool { return f.read(n.Stdout) != "" })
	}
	time.Sleep(blur)
	alive := next(time.Second)

	// All that the victim sent is stored before its agent goes, so the others can still be replayed.
	victim, agent := f.node("victim"), f.node("agent-lost")
	f.signal(syscall.SIGSTOP, victim)
	stopped := time.Now().Add(blur)
	f.eventually("its last words are sealed", func() bool { return f.status().SealedThrough.After(stopped) })
	f.signal(syscall.SIGSTOP, agent)
	time.Sleep(3 * time.Second) // an epoch, its stagger and the blur
	later, w := next(time.Second), f.path("window")
	f.ok(span{From: alive.From, To: later.To.Add(2 * time.Second)}.pull(w, "--accept-absent", "lost", "--wait", patience.String())...)
	f.signal(syscall.SIGCONT, victim, agent)
	f.down()

	deliveries := list[message](f, f.ok("events", w, "--kind", "deliver", "--process", "a"))
	delayAfter := func(at time.Time) string {
		return "--delay=" + deliveries[slices.IndexFunc(deliveries, func(m message) bool { return m.Time.After(at) })].ID + "=20ms"
	}
	o := f.rerun(w, delayAfter(later.From))
	if was, is := f.ok("events", w, "--process", "victim").stdout, f.ok("events", o.path, "--process", "victim").stdout; was == "" || is != was {
		t.Errorf("the victim had %d events, and has %d in the rerun", strings.Count(was, "\n"), strings.Count(is, "\n"))
	}
	var senders []string
	for _, m := range list[message](f, f.ok("events", o.path, "--kind", "deliver")) {
		if m.Time.After(later.To) && m.Peer != "outside" {
			senders = append(senders, m.Peer)
		}
	}
	slices.Sort(senders)
	if senders = slices.Compact(senders); o.FirstDifference == nil || !slices.Equal(senders, []string{"a", "b"}) {
		t.Errorf("well after the change, %v were heard from: %+v", senders, o)
	}

	// Across the loss the victim is an outside peer. It is not brought back to life, and what it might have done is a guess.
	across := f.rerun(w, delayAfter(alive.From))
	for _, m := range list[message](f, f.ok("events", across.path, "--kind", "deliver")) {
		if m.Peer == "victim" && m.Time.After(later.From) {
			t.Fatalf("the victim is heard from after it was lost: %+v", m)
		}
	}
	judged := f.ok("rerun", w, delayAfter(alive.From), "--symptom", "is in no line", "-o", f.path("judged"))
	if got := one[struct{ Verdict, Reason string }](f, judged); got.Verdict != "inconclusive" || !strings.Contains(got.Reason, "not recorded exactly") {
		t.Errorf("a verdict across the loss does not rest on the victim: %+v", got)
	}
}
