package conformance

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

var idle = built(repriseTool, "idle", "programs/idle", "-level=exact")

// An outside client makes two requests on one connection, and the server is then idle to the window's end.
func TestRerunWakesAnIdleServerAndListsTheRequestThatWaited(t *testing.T) {
	t.Parallel()
	path := idle.path(t)
	r := record(t, pace{epoch: endless})
	r.start("idle", path)
	for start := time.Now(); read(t, r.in("idle.out")) == ""; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("it did not start:\n%s", read(t, r.in("idle.err")))
		}
	}
	c, err := net.Dial("tcp", read(t, r.in("work/address")))
	must(t, err)
	defer c.Close()
	replies := bufio.NewReader(c)
	for _, name := range []string{"alice", "bob"} {
		_, err = fmt.Fprintln(c, name)
		must(t, err)
		_, err = replies.ReadString('\n')
		must(t, err)
	}
	// A process that is ready to run at the window's end, and gets no core, is truly paused there.
	sleeps := func() bool {
		return strings.Contains(read(t, fmt.Sprintf("/proc/%d/stat", r.processes["idle"].Process.Pid)), ") S ")
	}
	for silent := false; !silent; silent = sleeps() {
		for !sleeps() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second) // the silence itself
	}
	w := r.finish()
	must(t, r.processes["idle"].Process.Kill())

	requests := deliveries(t, w, "idle")
	alice, bob := requests[0], requests[1]
	d := rerun(t, w, w.Processes[0].Event(alice.Seq), time.Duration(bob.Time-alice.Time)*time.Microsecond+20*time.Millisecond)
	if got := d.processes[0].stdout; !strings.HasSuffix(got, "heard alice\nheard bob\n") {
		t.Errorf("it printed %q, and the rerun assumed %v", got, d.Assumed)
	}
	if !slices.ContainsFunc(d.Assumed, func(d doubt) bool { return d.Peer == "outside clients" }) {
		t.Errorf("the second request waited, and the rerun assumed only %v", d.Assumed)
	}
}
