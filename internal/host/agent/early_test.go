package agent_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
)

func TestADeclaredHostJoinsWithNoHole(t *testing.T) {
	f := start(t, "us")
	operator := f.Dial(config.RoleClient).Cluster("us")
	must.Eventually(t, "declaring it", func() error { _, err := operator.Declare(t.Context(), "web"); return err })
	f.agent("web", "us")
	member, _ := f.awaitReturn("web", 0)
	if s := f.awaitPromise(member.Since); member.Declared || s.Lost != "" || s.Since > member.Since {
		t.Errorf("it joined as %+v, and first said %+v", member, s)
	}
}

func TestASpoolOfAnEarlierBootIsShippedAsSuch(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	first := f.awaitPromise(0)
	for _, r := range f.recorders {
		r.kill()
	}
	for s := newService(t, agent); s.Header.Tail == 0; {
		s.work(100 * time.Millisecond)
	}
	must.Do(t, os.RemoveAll(agent.kill().hostDir))
	for _, r := range f.recorders {
		r.start()
	}
	agent.start()
	must.Eventually(t, "the old spool", func() error {
		summaries, err := f.summaries()
		if !slices.ContainsFunc(summaries, func(s *format.Summary) bool { return s.Inherited }) {
			return errors.Join(errors.New("no summary is marked"), err)
		}
		return nil
	})
	if first.Inherited || first.Agent == 0 || first.Serial == 0 {
		t.Errorf("its first summary is %+v", first)
	}
}
