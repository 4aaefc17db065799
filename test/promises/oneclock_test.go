package promises

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// The client waits for each answer before it asks the next witness,
// so each request is a cause of the next.
func TestStepsThroughAClientAreStoredInOrderOnOneMachine(t *testing.T) {
	const steps = 3000
	witnesses := []string{"us-1a", "eu-1a", "ap-1a"}
	f := up(t, witnesses, nil)
	f.awaitSealing()
	web := &http.Client{Timeout: time.Minute}
	defer web.CloseIdleConnections()
	from, stepOf := now().Add(-time.Second), map[string]int{}
	for step := range steps {
		id := fmt.Sprint("step-", step)
		stepOf[id] = step
		_, err := post(web, fact.Message{ID: id, Route: []fact.Hop{{Witness: f.address(witnesses[step%len(witnesses)])}}})
		must(t, err)
	}
	w, o := f.pull(span{From: from.Truncate(time.Microsecond), To: now().Add(time.Second).Truncate(time.Microsecond)}, "--wait", "60s")
	if o.code != 0 {
		t.Fatal(o)
	}
	last, early, seen := -1, 0, 0
	for _, e := range f.outputsOf(w) {
		if step, ours := stepOf[e.said.Message]; ours && e.said.Did == "got" {
			if step < last {
				early++
			}
			last = step
			seen++
		}
	}
	if seen != steps {
		t.Errorf("FALSE SEAL: the window has %d steps of %d", seen, steps)
	}
	if early > 0 {
		t.Errorf("%d of %d steps are stored just before one that caused them", early, steps)
	}
}
