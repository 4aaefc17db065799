package conformance

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// rerunHiddenRace delays the second request of a program whose data race changes no event and no checkpoint.
// Live, that race decides what a late request prints.
func rerunHiddenRace(t *testing.T) derived {
	plain.build(t)
	r := record(t, pace{length: time.Hour, epoch: endless}, alwaysOffload)
	r.env = append(r.env, "GOMAXPROCS=4", "LATE=0s")
	program{name: "hiddenrace", from: plain, pair: true}.launch(r.stage, "")
	r.wait(0)
	w := r.finish()
	return rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[1].Seq), 2*time.Second)
}

func TestMemoryThatVerifiesAfterAnOffloadIsListedAndIsNoGuess(t *testing.T) {
	made := rerunHiddenRace(t)
	if !slices.ContainsFunc(made.Premises, func(p string) bool { return strings.Contains(p, "data race") }) {
		t.Errorf("a verdict would hold if %q, which says nothing of a race", made.Premises)
	}
	listed := slices.DeleteFunc(made.Assumed, func(d doubt) bool { return d.Peer != "its memory" || d.Process != "server" })
	if len(listed) != 1 || listed[0].Decisive {
		t.Errorf("the rerun lists %+v, want the server's memory, and not as a guess", listed)
	}
}
