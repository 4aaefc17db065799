package recorder_test

import (
	"errors"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
)

// With one recorder down, no wanted item is ever given up, so the others would never be current again.
func TestAHostCannotMakeRecordersDoubtTheirDisks(t *testing.T) {
	f, c := start(t)
	must.Eventually(t, "catching up", func() error {
		for _, r := range c.Recorders {
			if health, err := r.Health(t.Context(), &api.HealthRequest{}); !health.GetCurrent() {
				return errors.Join(errors.New("one is not current"), err)
			}
		}
		return nil
	})
	f.Stop("us-3")
	never := api.ID{1}
	for _, r := range f.Dial(config.RoleAgent).Cluster("us").Recorders[:2] {
		must.Get(r.Has(t.Context(), &api.HasRequest{Ids: [][]byte{never[:]}, Saved: true}))
	}
	if listing := must.Get(c.List(t.Context(), "t", 0, 1)); !listing.Complete {
		t.Error("the cluster is no longer sure of what it holds")
	}
}
