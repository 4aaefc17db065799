package agent

import (
	"fmt"
	"math"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// The snapshot is of an hour ago, and the original is vouched for until a minute ago.
func TestACopySaysWhenItRanAndNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		first, stoodStill time.Duration // how long ago the copy's first own summary is dated, and what its clock has lost
		since             time.Duration // how long ago it then ran
	}{
		"it was rolled back, and its clock ran on":      {first: 2 * time.Second, since: 2 * time.Second},
		"it was rolled back, and its clock stood still": {first: time.Hour - time.Second, stoodStill: time.Hour - 3*time.Second, since: 2 * time.Second},
		"it ran beside the original, and was cut off":   {first: 30 * time.Minute, since: 30 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				f := recordertest.NewSmall(t, "us")
				f.StartAll()
				a, recorder := openAgent(t, f, t.TempDir()), f.Dial(config.RoleRecorder).Cluster("us")
				defer a.spool.Close()
				now := must.Get(recorder.Now(t.Context()))
				ago := func(d time.Duration) int64 { return now - d.Microseconds() }
				a.clock.Monotonic = func() int64 { return ago(c.stoodStill) }
				a.incarnation, a.shipLog = 1, &shipLog{dir: t.TempDir(), Shipped: hostdir.Shipped{Incarnation: 1, Through: ago(time.Hour + time.Second)}}
				summary := func(since, time int64) *format.Summary {
					return &format.Summary{Host: "host", Cluster: "us", Incarnation: 1, Since: since, Time: time}
				}
				shared := summary(a.shipLog.Through, ago(time.Hour)) // it was in the spool, and the original has shipped it
				m := seal.Manifest{Cluster: "us", Chains: map[string]int64{roster.Key("host", 1): ago(time.Minute)}}
				must.Do(t, recorder.Put(t.Context(), summaryItem(shared), client.Note(client.TopicManifests, now, m.Encode())))

				shipped := must.Get(a.screen(t.Context(), []*format.Summary{shared, summary(shared.Time, ago(c.first)), summary(ago(c.first), now)}))
				if len(shipped) != 1 || shipped[0].Since != now || shipped[0].Lost == "" || math.Abs(float64(shipped[0].Copied-ago(c.since))) > 1e5 {
					t.Fatalf("at %d, it ships %d summaries: %+v", now, len(shipped), shipped[0])
				}
				if hostdir.ReadShipped(a.shipLog.dir).Copied == 0 {
					t.Error("the next agent would not know that it is a copy")
				}
			})
		})
	}
}

func TestANoteIsNotTrustedOnceAnotherAgentHasRun(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, hostdir.Shipped{Incarnation: 1, Agent: 7, Through: 100}.Write(dir))
	for last, want := range map[*format.Summary]int64{{Agent: 7}: 100, {Agent: 8}: 0, nil: 0} {
		if got := openShipLog(dir, 1, last).Through; got != want {
			t.Errorf("after the summary %+v, it has shipped through %d", last, got)
		}
	}
}

// The spool has an earlier boot's promises through 10, 20 and 30.
func TestACopyThatHasRestartedShipsNothingOfItsEarlierBoot(t *testing.T) {
	for vouched, want := range map[int64]int{0: 3, 5: 3, 20: 3, 30: 3, 25: 1, 40: 0} {
		t.Run(fmt.Sprint("vouched through ", vouched), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				f := recordertest.NewSmall(t, "us")
				f.StartAll()
				a, recorder := openAgent(t, f, t.TempDir()), f.Dial(config.RoleRecorder).Cluster("us")
				defer a.spool.Close()
				a.incarnation = 2
				for _, times := range [][2]int64{{5, 10}, {10, 20}, {20, 30}} {
					must.Do(t, a.sink.Commit(t.Context(), &format.Summary{Host: "host", Cluster: "us", Incarnation: 1, Since: times[0], Time: times[1]}))
				}
				m := seal.Manifest{Cluster: "us", Chains: map[string]int64{roster.Key("host", 1): vouched}}
				must.Do(t, recorder.Put(t.Context(), client.Note(client.TopicManifests, 50, m.Encode())))
				shipAll(t, a, spool.Summaries, a.sendSummaries)
				stored := must.Get(recorder.List(t.Context(), client.TopicSummaries, 0, 50)).Entries
				if len(stored) != want || want == 1 && must.Get(format.ParseSummary(stored[0].Summary)).Copied != vouched+1 {
					t.Errorf("%d summaries were shipped", len(stored))
				}
			})
		})
	}
}
