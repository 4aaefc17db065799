package catalog

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

func TestAHostWhoseAgentReportsIsNotRemovedAsSilent(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	p := &publisher{cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler)}
	now := time.Now().UnixMicro()
	for host, reported := range map[string]int64{"stuck": now - 59*minute, "dead": now - 61*minute} {
		p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1}, now-100*minute).Fence(host, now-90*minute)
		agent := must.Get(client.DialAgent(f.Config, host, "us"))
		t.Cleanup(agent.Close)
		for _, r := range agent.Cluster("us").Recorders {
			must.Eventually(t, "reporting", func() error {
				_, err := r.Report(t.Context(), &api.ReportRequest{Agent: &api.AgentHealth{Host: host, Time: reported}})
				return err
			})
		}
	}
	var r roster.Roster
	must.Eventually(t, "the roster", func() (err error) { _, err = us.Amend(t.Context(), p.manifest.Roster); return err })
	must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), now) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	if !r.Awaits("stuck") || r.Awaits("dead") {
		t.Errorf("the removals are %+v, want only the dead host's", r.Removals)
	}
}

func TestAReportFromAClockThatIsAheadDoesNotOutliveItsHost(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	agent := must.Get(client.DialAgent(f.Config, "ahead", "us"))
	t.Cleanup(agent.Close)
	now := time.Now().UnixMicro()
	for _, r := range agent.Cluster("us").Recorders {
		must.Eventually(t, "reporting", func() error {
			fleet, _, _, err := r.ReadClock(t.Context())
			if err != nil || fleet == 0 {
				return fmt.Errorf("it does not know the time: %v", err)
			}
			_, err = r.Report(t.Context(), &api.ReportRequest{Agent: &api.AgentHealth{Host: "ahead", Time: now + 600_000*minute}})
			return err
		})
	}
	p := &publisher{settings: config.DefaultRecording()}
	if health := us.Health(t.Context()); p.unreported(health, "ahead", now) || !p.unreported(health, "ahead", now+120*minute) {
		t.Error("the host must count as reporting now, and as silent two hours later")
	}
}

func TestAManifestNotesDisorderThatOutlastsItsSummary(t *testing.T) {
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
