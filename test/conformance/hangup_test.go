//go:build root

package conformance

import (
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// The client's clock is a second ahead, so only a tag can order the two lines.
func TestAHangUpOrdersItsEffects(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	wrapper := r.in("ahead")
	must(t, os.WriteFile(wrapper+".txt", []byte("#!/bin/sh\nexec unshare --time --monotonic 1 --boottime 1 "+sockets.shimmed.path(t)+` "$@"`), 0o600))
	// A file that we wrote may still be open in another test's fork, and could not then be run.
	run(t, command(t, "install", wrapper+".txt", wrapper)).expect(t, 0)
	r.start("server", sockets.shimmed.path(t), "hangups", "server")
	r.start("client", wrapper, "hangups", "client")
	r.wait(0)
	time.Sleep(1100 * time.Millisecond) // a window ends at the present, and the last events are stamped ahead of that
	w := r.finish()
	times, ids := map[string]int64{}, map[string]string{}
	for _, p := range w.Processes {
		for e := range events(t, w, p) {
			if e.Kind == abi.Output {
				times[p.Name], ids[p.Name] = e.Time, p.Event(e.Seq).String()
			}
		}
	}
	if times["server"] <= times["client"] {
		t.Errorf("the effect is stamped %d µs before its cause", times["client"]-times["server"])
	}
	var answer struct{ Relation string }
	reprise(t, "why", w.Dir(), ids["client"], ids["server"], "--json").expect(t, 0).decode(t, &answer)
	if answer.Relation != "unknown" && answer.Relation != "before" {
		t.Errorf("why says %q", answer.Relation)
	}
}
