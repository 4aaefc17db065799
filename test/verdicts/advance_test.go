package verdicts

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestARequestThatComesEarlierWinsTheSeat(t *testing.T) {
	f := newFleet(t)
	f.add("till", till, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	f.add("ledger", ledger, nil)
	f.up(till, ledger)
	var seat string
	window := f.recordCalmly(near, func() {
		seat = fresh("seat")
		time.Sleep(2 * near)
		f.call("POST", till, "/reserve?who=first&seat="+seat)
		f.call("POST", till, "/reserve?who=second&seat="+seat)
	})
	first, second := f.delivery(window, "till", "who=first"), f.delivery(window, "till", "who=second")
	advance := fmt.Sprint(second.ID, "=", second.Time.Sub(first.Time)+near+near/2)
	for symptom, verdict := range map[string]string{"first won": "cured", "first lost": "caused", "second lost": "inconclusive"} {
		f.ok("rerun", window, "--advance", advance, "--symptom", symptom, "--about", seat, "--expect", verdict, "-o", "early")
	}
	f.ok("check", "early")
	f.ok("replay", "early")

	_, stderr, code := f.run("rerun", window, "--advance", f.delivery(window, "ledger", "who=second").ID+"=1h", "-o", "early")
	if code != 1 || !strings.Contains(stderr, "it was sent only") {
		t.Errorf("a message that arrives before it is sent: exit %d, %s", code, stderr)
	}
}
