package conformance

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestRerunKeepsThePaceOfAGoroutineInAssembly(t *testing.T) {
	skipIfOffloadIsForced(t, "the rerun then goes by the pace of stretches")
	t.Parallel()
	path := plain.shimmed.path(t)
	r := record(t, pace{length: time.Hour, epoch: endless})
	client := r.serve(path, "searcher")
	rounds := func(line string) int {
		n, err := strconv.Atoi(client.ask(line))
		must(t, err)
		return n
	}
	var asked int
	await := func(least int) {
		for start := time.Now(); rounds("more") < least; time.Sleep(20 * time.Millisecond) {
			if asked++; time.Since(start) > patience {
				t.Fatal("the search has stopped")
			}
		}
		asked++
	}
	await(200)
	late := asked
	atTheChange := rounds("late")
	await(atTheChange + 200)
	live := rounds("last")
	await(live + 100) // the rerun ends when the window does, and may be some answers behind
	must(t, client.conn.Close())
	r.wait(0)
	w := r.finish()

	d := rerun(t, w, w.Processes[0].Event(deliveries(t, w, "searcher")[late].Seq), time.Microsecond)
	_, last, _ := strings.Cut(d.processes[0].stdout, "last ")
	last, _, _ = strings.Cut(last, "\n")
	if again, _ := strconv.Atoi(last); again <= atTheChange || again > 2*live {
		t.Errorf("it searched %d times live, and %d times in the rerun: %+v", live, again, d.Unanswered)
	} else {
		t.Logf("it searched %d times live, and %d times in the rerun", live, again)
	}
	if !slices.ContainsFunc(d.Assumed, func(d doubt) bool { return strings.Contains(d.Why, "assembly") }) {
		t.Errorf("its pace is not among what is assumed: %+v", d.Assumed)
	}
}
