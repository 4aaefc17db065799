package publisher

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestAManifestNotesDisorderThatOutlastsItsSummary(t *testing.T) {
	recordertest.InVirtualTime(t, testAManifestNotesDisorderThatOutlastsItsSummary)
}

func testAManifestNotesDisorderThatOutlastsItsSummary(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	s := &format.Summary{Host: "a", Cluster: "us", Incarnation: 1, Since: 1, Time: 100, Unfollowed: []format.Unfollowed{{Sender: 7, From: 90, Stamp: 500}}}
	must.Eventually(t, "storing", func() error { return us.Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())) })
	p := &publisher{cluster: us, heard: map[string]time.Time{}, promised: map[string]int64{}}
	p.manifest.Stored = map[string]int64{}
	summaries := us.Follow(client.TopicSummaries, 0)
	defer summaries.Close()
	must.Eventually(t, "the manifest", func() error {
		p.listen(t.Context(), summaries, 50*time.Millisecond)
		if got := p.manifest.Overhangs[roster.Key("a", 1)]; got != (seal.Stretch{From: 100, To: 500}) {
			return fmt.Errorf("the overhang is %+v", got)
		}
		return nil
	})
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

func TestAManifestSaysWhenAnotherClusterWasLastListed(t *testing.T) {
	p := &publisher{manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}), settings: config.DefaultRecording(), steady: time.Now()}
	p.others = []*watch{{cluster: &client.Cluster{Name: "eu"}, seen: seal.Sighting{Roster: roster.Roster{}.Join("h", 10*minute).Close(20 * minute)}}}
	p.sightOthers(60*minute, 60*minute)
	if seen := p.manifest.Others["eu"]; seen.Listed != 60*minute || seen.Through != 20*minute || seen.Fenced != 0 || len(seen.Members) != 1 {
		t.Errorf("it has seen %+v", seen)
	}
}

func TestALongerRunUpReachesTheOtherClusters(t *testing.T) {
	const runUp = 15 * minute
	newPublisher := func(others ...*watch) *publisher {
		p := &publisher{manifest: seal.Manifest{}.Merge(seal.Manifest{}), ages: seal.Ages{Epoch: minute, RunUp: runUp}, others: others}
		p.manifest.Roster = p.manifest.Roster.Close(100 * minute)
		return p
	}
	us := newPublisher()
	us.ages.Add(&format.Summary{Time: 100 * minute, Reports: []format.Report{{Runs: []format.Run{{Segment: 1, Epoch: 88}}}}})
	us.noteRunUps(100 * minute)
	eu := newPublisher(&watch{cluster: &client.Cluster{Name: "us"}, runUps: us.manifest.RunUps})
	eu.noteRunUps(100 * minute)
	if now, later := eu.manifest.LongestRunUp(100*minute), eu.manifest.LongestRunUp(131*minute); now != 2*runUp || later != 0 {
		t.Errorf("the run-up is %d, and later %d", now, later)
	}
}
