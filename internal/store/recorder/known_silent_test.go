//go:build knownissues

package recorder_test

import (
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
)

func TestKnownIssueTheBinaryOfARemovedHostsSpoolExpires(t *testing.T) {
	p, remove := stageSilentHosts(t)
	remove()
	p.restart(time.Hour, 0)
	must.Eventually(t, "expiry", func() error {
		if _, err := p.c.Get(t.Context(), p.days[leftHost][0].ID); !errors.Is(err, client.ErrAbsent) {
			return errors.New("the binary of the host that left is still there")
		}
		return nil
	})
	if _, err := p.c.Get(t.Context(), p.days[cutOffHost][0].ID); err != nil {
		t.Fatalf("the removed host's binary: %v", err)
	}
	p.awaitOnly(cutOffHost)
}
