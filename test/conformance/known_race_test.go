//go:build knownissues

package conformance

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// N-rerun-trusts-an-unseen-race
func TestKnownIssueARerunBeginsFromMemoryThatARaceHadChanged(t *testing.T) {
	const overlapped = "overlapped: true"
	plain.build(t)
	recordWith := func(t *testing.T, late string) *recording {
		r := record(t, pace{length: time.Hour, epoch: time.Hour}, alwaysOffload)
		r.env = append(r.env, "GOMAXPROCS=4", "LATE="+late)
		program{name: "hiddenrace", from: plain, pair: true}.launch(r.stage, "")
		r.wait(0)
		return r
	}
	var printed string
	t.Run("live", func(t *testing.T) {
		live := recordWith(t, "2s")
		live.finish()
		printed = read(t, live.in("server.out"))
	})
	if !strings.Contains(printed, overlapped) {
		t.Skip("the goroutines did not run at once, so this machine cannot show it")
	}
	w := recordWith(t, "0s").finish()
	d := rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[1].Seq), 2*time.Second)
	if !slices.ContainsFunc(d.processes, func(p replayed) bool { return strings.Contains(p.stdout, overlapped) }) {
		t.Errorf("the same delay applied live prints %q, and the rerun does not: %+v", overlapped, d.processes)
	}
}
