package agent_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/roster"
)

// leave stops an idle host's agent, and removes the host at its farewell as the recorders would in time.
func (f *fleet) leave(agent *node, host string) (after int64) {
	f.awaitPromise(0)
	agent.signal(syscall.SIGTERM)
	must.Do(f.t, agent.cmd.Wait())
	agent.cmd = nil
	must.Eventually(f.t, "the farewell", func() error {
		summaries, err := f.summaries()
		i := slices.IndexFunc(summaries, func(s *format.Summary) bool { return s.Farewell })
		if i < 0 {
			return errors.Join(errors.New("there is none"), err)
		}
		after = summaries[i].Time
		return nil
	})
	f.remove(host, after, true)
	return after
}

func (f *fleet) remove(host string, after int64, left bool) {
	must.Eventually(f.t, "the removal", func() error {
		r, err := f.us.Roster(f.t.Context(), 0)
		if err == nil {
			_, err = f.us.Amend(f.t.Context(), r.Remove(host, after, left))
		}
		return err
	})
}

// awaitReturn returns a host's new membership once a time is behind it, and whether any removal is void.
func (f *fleet) awaitReturn(host string, after int64) (member roster.Member, void bool) {
	must.Eventually(f.t, "the host's return", func() error {
		r, err := f.us.Roster(f.t.Context(), 0)
		if member, _ = r.Latest(host); member.Since <= after {
			return errors.Join(fmt.Errorf("the roster has %+v", member), err)
		}
		void = slices.ContainsFunc(r.Removals, func(removal roster.Removal) bool { return removal.Void })
		return nil
	})
	return member, void
}

// awaitPromise returns the first summary that promises some time after t.
func (f *fleet) awaitPromise(t int64) (first *format.Summary) {
	must.Eventually(f.t, "a promise", func() error {
		summaries, err := f.summaries()
		if i := slices.IndexFunc(summaries, func(s *format.Summary) bool { return s.Time > t }); i >= 0 {
			first = summaries[i]
			return err
		}
		return errors.Join(errors.New("there is none"), err)
	})
	return first
}

func TestAHostThatLeftReturnsWithNoLossOfSealedTime(t *testing.T) {
	for _, how := range []string{"idle", "rebooted", "with a service"} {
		t.Run(how, func(t *testing.T) {
			f := start(t, "us")
			agent := f.agent("web", "us")
			left := f.leave(agent, "web")
			switch how {
			case "rebooted":
				must.Do(t, os.RemoveAll(agent.hostDir))
			case "with a service":
				newService(t, agent)
			}
			agent.start().awaitReady()
			member, void := f.awaitReturn("web", left)
			if void || member.Early != 0 {
				t.Errorf("its removal is void: %v; it is on the roster as %+v", void, member)
			}
			if s := f.awaitPromise(left); s.Since > member.Since {
				t.Errorf("it joined at %d, and its first promise is from %d to %d", member.Since, s.Since, s.Time)
			}
		})
	}
}

func TestARemovalStandsWhenItsHostComesBack(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	removed := f.awaitPromise(0).Time
	f.awaitPromise(removed)
	agent.kill()
	f.remove("web", removed, false)
	agent.start()
	if _, void := f.awaitReturn("web", removed); void {
		t.Error("its removal is void")
	}
}
