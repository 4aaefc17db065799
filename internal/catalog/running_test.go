package catalog

import (
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// No host has shipped for two hours. Some have said since, in notices, that their services run.
func TestAHostIsNotRemovedWhileItsServicesAreKnownToRun(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	long, now := time.Now().Add(-2*time.Hour), time.Now().UnixMicro()
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long,
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	r, began := roster.Roster{}, long.UnixMicro()
	for host, at := range map[string]int64{"runs": now - minute, "ran": now - 61*minute} {
		r = r.Admit(roster.Applicant{Host: host, Incarnation: 1}, began).Fence(host, began).StillRuns(host, 1, 0, at, now)
		twin := host + " twin"
		r = r.Admit(roster.Applicant{Host: twin, Incarnation: 1}, began).Admit(roster.Applicant{Host: twin, Incarnation: 2, Asked: began + 2}, began+2)
		r = r.StillRuns(twin, 1, 0, at, now)
		p.manifest.Chains[roster.Key(twin, 2)] = now
	}
	p.manifest.Roster = r
	must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), now) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	if !r.Awaits("runs") || r.Awaits("ran") || r.IncarnationsOf("runs twin")[0].Until != 0 || r.IncarnationsOf("ran twin")[0].Until == 0 {
		t.Errorf("the roster is %s", r.Encode())
	}
}

// The last notice of one host is 40 s old, and that of another is too old for one more to follow.
func TestAHostDoesNotExpireBetweenTwoNotices(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	long, now := time.Now().Add(-2*time.Hour), time.Now().UnixMicro()
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long,
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	p.settings.RemoveAfter = 10 * time.Second
	r, began := roster.Roster{}, long.UnixMicro()
	for host, at := range map[string]int64{"runs": now - 2*minute/3, "ran": now - 2*minute} {
		r = r.Admit(roster.Applicant{Host: host, Incarnation: 1}, began).Fence(host, began).StillRuns(host, 1, began, at, now)
	}
	p.manifest.Roster = r
	must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), now) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	if !r.Awaits("runs") || r.Awaits("ran") {
		t.Errorf("the roster is %s", r.Encode())
	}
}
