package catalog

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/seal"
)

func TestEveryClusterKnowsWhatWasSealed(t *testing.T) {
	f := recordertest.Start(t, "us", "eu")
	fleet, insider, began := f.Dial(config.RoleRecorder), f.DialInsider(), time.Now().UnixMicro()-2*minute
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
			if got := storedSeals(t.Context(), cluster); len(got) == 0 {
				return fmt.Errorf("it knows of %v", got)
			}
			return nil
		})
	}
}

func TestAPublisherNotesThatClustersDisagreed(t *testing.T) {
	const now = 1000 * minute
	for name, c := range map[string]struct {
		theirs, next int64 // the other cluster's cut, and this one's time at its next turn
		split        bool
	}{
		"they agree":           {now, now + 1e6, false},
		"the other is ahead":   {now + 60*minute, now + 1e6, true},
		"this one had to leap": {now, now + 60*minute, true},
	} {
		other := &watch{cluster: &client.Cluster{Name: "eu"}}
		other.seen.Through = c.theirs
		p := &publisher{
			others: []*watch{other}, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: time.Now(),
			manifest: seal.Manifest{}.Merge(seal.Manifest{}),
		}
		p.sightOthers(now, now)
		p.sightOthers(c.next, c.next)
		if split := len(p.manifest.Splits) > 0; split != c.split {
			t.Errorf("%s: it noted %v", name, p.manifest.Splits)
		}
	}
}
