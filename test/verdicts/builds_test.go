package verdicts

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

// expectOfBuild reruns with a service on another build, and checks the verdict, and that its reason has some words.
func (f *fleet) expectOfBuild(window, service, build, symptom, about, verdict, words string, flags ...string) {
	f.Helper()
	o := list[outcome](f, append([]string{"rerun", window, "--binary", service + "=" + binaries + "/" + build, "--symptom", symptom, "--about", about, "-o", "deployed"}, flags...)...)[0]
	f.Logf("%s on %s: %s. %s", service, build, o.Verdict, o.Reason)
	if o.Verdict != verdict || !strings.Contains(o.Reason, words) {
		f.Errorf("%s on %s gives %+v; want %s, and %q", service, build, o, verdict, words)
	}
	f.ok("check", "deployed")
	f.ok("replay", "deployed")
}

// manifest returns the file of a window that names all the rest by their hashes.
func (f *fleet) manifest(window string) string {
	b, err := os.ReadFile(f.dir + "/" + window + "/manifest.json")
	f.must(err)
	return string(b)
}

func TestOnlyTheFixedBuildCures(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, map[string]string{"SECURE": f.at(secureDesk)})
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	f.add("ledger", ledger, nil)
	f.up(desk, till, ledger)
	keptAlive := func(seat string) {
		reply, err := http.Get("http://" + f.at(desk) + "/audit?seat=" + seat)
		f.must(err)
		_, _ = io.Copy(io.Discard, reply.Body)
		f.must(reply.Body.Close())
	}
	defer f.background(func(n int) { f.call("POST", till, fmt.Sprint("/pay?order=other-", n)) })()
	keptAlive("none")
	f.call("POST", ledger, "/reserve?seat=taken")
	time.Sleep(3 * time.Second) // so that the window lacks the processes' starts

	var seat, order string
	window := f.recordCalmly(time.Second, func() {
		time.Sleep(time.Second) // for the restart
		seat = f.stage(race{path: "/memory", ports: [2]int{desk, secureDesk}, gap: near}, true)
		keptAlive("none")
		keptAlive(seat)
		order = f.pay("slow", tooLate, true)
		f.call("POST", till, "/reserve?seat=taken&who=bob")
	})
	f.expectOfBuild(window, "desk", "fixed", doubleBooking, seat, "cured", "")
	f.ok("diff", window, "deployed")
	if audits := f.find("deployed", "/audit?seat="+seat); len(audits) != 1 {
		t.Errorf("one request on a connection from before the restart is made as %+v", audits)
	}
	f.ok("rerun", window, "--binary", "desk="+binaries+"/fixed", "-o", "again")
	if said := f.ok("diff", "deployed", "again"); !strings.Contains(said, "the same, event for event") {
		t.Errorf("the same rerun goes otherwise:\n%s", said)
	}
	f.ok("rerun", window, "--binary", "desk="+binaries+"/fixed", "-o", "once-more")
	if f.manifest("again") != f.manifest("once-more") {
		t.Error("the same rerun gives other bytes")
	}
	f.expectOfBuild(window, "desk", "shop", doubleBooking, seat, "persists", "")
	f.expectOfBuild(window, "ledger", "fixed", doubleCharge, order, "cured", "")
	f.expectOfBuild(window, "till", "fixed", doubleCharge, order, "persists", "")

	// Any restart forgets who took the seat, and a build that cannot start serves nobody.
	f.expectOfBuild(window, "ledger", "fixed", "bob lost", "taken", "inconclusive", "the old build")
	f.expectOfBuild(window, "desk", "broken", doubleBooking, seat, "inconclusive", "--resolve")
	f.expectOfBuild(window, "desk", "broken", doubleBooking, seat, "inconclusive", "", "--resolve", "db.invalid=10.0.0.5")
	if len(f.find("deployed", "finds [10.0.0.5]")) == 0 {
		t.Error("the new build does not find the address of --resolve")
	}
	f.expectOfBuild(window, "ledger", "broken", doubleCharge, order, "inconclusive", "", "--resolve", "db.invalid=10.0.0.5")

	for build, words := range map[string]string{"desk=/bin/sh": "not made by", "dusk=x": "it has desk, ledger, till", "desk": "want a service", "desk=x": "no such file"} {
		if _, stderr, code := f.run("rerun", window, "--binary", build, "-o", "never"); code == 0 || !strings.Contains(stderr, words) {
			t.Errorf("--binary %s exits %d: %s", build, code, stderr)
		}
	}
}
