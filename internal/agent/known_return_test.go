//go:build knownissues

package agent_test

import (
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/A1-a-host-can-never-leave.md. This service sends no start notice, as if it could reach no recorder.
func TestKnownIssueAServiceOnAHostThatHasLeftIsLeftOut(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	f.leave(agent, "web")
	event := newService(t, agent).Add(abi.Record{Kind: abi.Clock})
	c := must.Get(catalog.Open(f.Config))
	defer c.Close()
	must.Eventually(t, "a verdict", func() error {
		spans, err := c.Spans(t.Context(), time.Hour)
		for _, s := range spans {
			if s.From <= event.Time && event.Time <= s.To && s.State != seal.Open {
				if s.State == seal.Sealed {
					t.Error("the time of an event that no recorder has is sealed")
				}
				return nil
			}
		}
		return errors.Join(errors.New("the event's time is open"), err)
	})
}
