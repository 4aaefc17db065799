package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/recordertest"
)

func TestAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown(t *testing.T) {
	t.Parallel()
	f := recordertest.New(t, "us")
	f.Start("us-2")
	f.Start("us-3")
	a, ids := &agent{cluster: f.Dial(config.RoleAgent).Cluster("us")}, []api.ID{{1}}
	anHourLater := func(done func(lost int, err error) bool) func() error {
		return func() error {
			a.doubting = time.Now().Add(-time.Hour)
			lost, err := a.missing(t.Context(), ids)
			if done(len(lost), err) {
				return nil
			}
			return fmt.Errorf("%d lost: %v", len(lost), err)
		}
	}
	must.Eventually(t, "two recorders' answers", anHourLater(func(lost int, err error) bool {
		if lost > 0 {
			t.Fatal("the chunk was given up")
		}
		return strings.Contains(fmt.Sprint(err), "0 of the 2")
	}))
	f.Start("us-1")
	must.Eventually(t, "giving it up once all have answered", anHourLater(func(lost int, _ error) bool { return lost == 1 }))
}
