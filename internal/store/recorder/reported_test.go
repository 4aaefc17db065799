package recorder_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// With one recorder down, no wanted item is ever given up, so the others would never be sure again.
func TestAHostCannotMakeRecordersDoubtTheirListings(t *testing.T) {
	never := api.ID{1}
	for name, lie := range map[string]func(*testing.T, *client.Cluster){
		"by asking": func(t *testing.T, c *client.Cluster) {
			for _, r := range c.Recorders[:2] {
				must.Get(r.Has(t.Context(), &api.HasRequest{Ids: [][]byte{never[:]}, Saved: true}))
			}
		},
		"in a summary": func(t *testing.T, c *client.Cluster) {
			now := time.Now().UnixMicro()
			s := &format.Summary{Host: "host", Cluster: "us", Since: now - 1, Time: now, Log: never}
			must.Do(t, c.Put(t.Context(), client.Note(client.TopicSummaries, now, s.Encode())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := recordertest.New(t, "us")
			f.Config.CutEvery = often
			f.StartAll()
			c := f.Dial(config.RoleClient).Cluster("us")
			awaitCurrent := func(recorders []*client.Recorder, want bool) {
				must.Eventually(t, fmt.Sprint("current to be ", want), func() error {
					for _, r := range recorders {
						if health, err := r.Health(t.Context(), &api.HealthRequest{}); err != nil || health.Current != want {
							return errors.Join(errors.New("it is not"), err)
						}
					}
					return nil
				})
			}
			awaitCurrent(c.Recorders, true)
			f.Stop("us-3")
			lie(t, f.Dial(config.RoleAgent).Cluster("us"))
			awaitCurrent(c.Recorders[:2], false) // they look for the chunk
			for _, r := range c.Recorders[:2] {
				if !must.Get(r.List(t.Context(), &api.ListRequest{Topic: "t"})).Current {
					t.Errorf("%s is no longer sure of its listings", r.Name)
				}
			}
		})
	}
}
