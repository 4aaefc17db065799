package catalog

import (
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
)

func TestRecordersReleaseTheAddressOfAHostThatLeft(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	p := &publisher{cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler)}
	now := time.Now().UnixMicro()
	for host, left := range map[string]int64{"lately": now - 59*minute, "long ago": now - 61*minute} {
		p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1, Address: "10.0.0.1"}, now-100*minute).Remove(host, left, true)
	}
	var r roster.Roster
	must.Eventually(t, "the roster", func() (err error) { _, err = us.Amend(t.Context(), p.manifest.Roster); return err })
	must.Eventually(t, "releasing", func() error { return p.removeHosts(t.Context(), now) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	if len(r.Held("lately")) != 1 || len(r.Held("long ago")) != 0 {
		t.Errorf("the addresses are %+v", r.Addresses)
	}
}
