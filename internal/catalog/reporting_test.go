package catalog

import (
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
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
