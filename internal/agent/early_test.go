package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
)

func TestAHostThatRestartsBeforeItJoinsSaysThatItRanServices(t *testing.T) {
	f := start(t, "us")
	for _, r := range f.recorders {
		r.kill()
	}
	agent := f.node("new", "agent", "--host", "new", "--cluster", "us", "--host-dir", f.Dir("new.host"), "--wall-skew=1h")
	agent.hostDir = f.Dir("new.host")
	agent.start()
	for _, path := range []string{filepath.Join(agent.hostDir, "host"), filepath.Join(agent.dir, "early")} {
		must.Eventually(t, path, func() error { _, err := os.Stat(path); return err })
		newService(t, agent).Kill()
	}
	ran := time.Now().UnixMicro()
	agent.kill()
	must.Do(t, os.RemoveAll(agent.hostDir))
	for _, r := range f.recorders {
		r.start()
	}
	agent.start().awaitReady()
	if member, _ := f.awaitReturn("new", 0); member.Early == 0 || member.Early > ran {
		t.Errorf("its services ran before %d, and the roster says %+v", ran, member)
	}
}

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
