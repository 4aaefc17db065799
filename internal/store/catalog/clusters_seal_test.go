package catalog

import (
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestEveryClusterKnowsWhatWasSealed(t *testing.T) {
	recordertest.InVirtualTime(t, testEveryClusterKnowsWhatWasSealed)
}

func testEveryClusterKnowsWhatWasSealed(t *testing.T) {
	f := recordertest.Start(t, "us", "eu")
	fleet, insider, began := f.Dial(config.RoleRecorder), f.DialPrivileged(), time.Now().UnixMicro()-2*minute
	for _, cluster := range fleet.Clusters {
		s := format.Summary{Host: cluster.Name + "-1", Cluster: cluster.Name, Since: began, Time: began + minute}
		m := seal.Manifest{Cluster: s.Cluster, Stored: map[string]int64{s.Host: s.Time}}
		m.Roster = m.Roster.Join(s.Host, began-1).Close(s.Time)
		must.Eventually(t, "a summary", func() error {
			return insider.Cluster(s.Cluster).Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode()))
		})
		must.Eventually(t, "a manifest", func() error { return cluster.Put(t.Context(), client.Note(client.TopicManifests, s.Time, m.Encode())) })
	}
	for i, cluster := range fleet.Clusters {
		must.Eventually(t, "a seal in "+cluster.Name, func() error {
			from := began + 1 + int64(i)*minute/2 // new time, so that it is stored afresh
			if err := Judge(t.Context(), fleet, f.Config.Recording, from, from+minute/4); err != nil {
				return err
			}
			if got := must.Get(storedSeals(t.Context(), cluster)); len(got) == 0 {
				return fmt.Errorf("it knows of %v", got)
			}
			return nil
		})
	}
}
