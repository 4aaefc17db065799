//go:build knownissues

package verdicts

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// manifest returns the file of a window that names all the rest by their hashes.
func (f *fleet) manifest(window string) string {
	b, err := os.ReadFile(f.dir + "/" + window + "/manifest.json")
	f.must(err)
	return string(b)
}

// N-rerun-of-a-build-has-fresh-seeds
func TestKnownIssueTwoRerunsOfABuildHaveTheSameImages(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	window := f.recordCalmly(0, func() {})
	for _, dir := range []string{"first", "again"} {
		f.ok("rerun", window, "--binary", "desk="+binaries+"/fixed", "-o", dir)
	}
	if f.manifest("first") != f.manifest("again") {
		t.Error("the same rerun gives other bytes")
	}
}

// O19-proxys-unseen-timeout: the proxy gives up before the till does, so the till never tries again.
func TestKnownIssueAProxysUnseenTimeoutIsAGuess(t *testing.T) {
	f := newFleet(t)
	f.nginx(proxy, fmt.Sprintf("server { listen HOST:%d; location / { proxy_pass http://HOST:%d; proxy_read_timeout 700ms; } }", proxy, ledger))
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(proxy)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	var order string
	window := f.recordCalmly(patience+aftermath, func() { order = f.pay("order", "", false) })
	f.call("POST", till, "/pay?order=slow&late="+tooLate)
	time.Sleep(aftermath)
	live := map[bool]string{true: "caused", false: "absent"}[f.printed(doubleCharge+" of slow")]
	charge := f.delivery(window, "ledger", "order="+order)
	o := list[outcome](f, "rerun", window, "--delay", charge.ID+"="+tooLate, "--symptom", doubleCharge, "--about", order, "-o", "late")[0]
	if o.Verdict != live && o.Verdict != "inconclusive" {
		t.Errorf("live the double charge is %s, and the verdict is %+v", live, o)
	}
}
