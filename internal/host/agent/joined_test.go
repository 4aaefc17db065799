package agent_test

import (
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/roster"
)

func TestAnAgentThatDiedJustAfterJoiningHasLostNothing(t *testing.T) {
	f := start(t, "us")
	hostDir := f.Dir("web.host")
	incarnation := must.Get(hostdir.Incarnation(hostDir))
	must.Do(t, hostdir.MarkUnused(hostDir))
	var joined roster.Member
	must.Eventually(t, "the first agent's joining", func() error {
		r, err := f.us.Apply(t.Context(), roster.Applicant{Host: "web", Incarnation: incarnation})
		joined, _ = r.Latest("web")
		return err
	})
	f.agent("web", "us")
	if s := f.awaitPromise(0); s.Lost != "" || s.Since > joined.Since {
		t.Errorf("it joined at %d, and its first promise is from %d, with the loss %q", joined.Since, s.Since, s.Lost)
	}
}
