package publisher

import (
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestADeclaredHostGoesOnlyOnAnOperatorsWord(t *testing.T) {
	recordertest.InVirtualTime(t, testADeclaredHostGoesOnlyOnAnOperatorsWord)
}

func testADeclaredHostGoesOnlyOnAnOperatorsWord(t *testing.T) {
	f := recordertest.Start(t, "us")
	us, operator := f.Dial(config.RoleRecorder).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	long := time.Now().Add(-2 * time.Hour)
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long, suspect: func(int64, string) {},
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	change := func(do func() (roster.Roster, error)) {
		must.Eventually(t, "the roster", func() (err error) { p.manifest.Roster, err = do(); return err })
	}
	joined := roster.Roster{}.Admit(roster.Applicant{Host: "a", Incarnation: 1}, long.UnixMicro())
	change(func() (roster.Roster, error) { return us.Amend(t.Context(), joined) })
	change(func() (roster.Roster, error) { return operator.Declare(t.Context(), "a") })
	now := time.Now().UnixMicro()
	p.manifest.Stored["a"] = now - 61*minute
	p.noteIncarnation(&format.Summary{Host: "a", Incarnation: 1, Time: now - 61*minute, Farewell: true})
	for range 2 {
		must.Eventually(t, "fencing", func() error { return p.fenceHosts(t.Context(), now) })
		must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), now) })
		change(func() (roster.Roster, error) { return us.Roster(t.Context(), 0) })
	}
	if r := p.manifest.Roster; len(r.Removals) != 0 || len(r.Fenced()) != 1 {
		t.Errorf("after a farewell and an hour's silence, the roster is %+v", r)
	}
	change(func() (roster.Roster, error) { return operator.Remove(t.Context(), "a") })
	if r := p.manifest.Roster; len(r.Removals) == 0 || r.IsDeclared("a") {
		t.Errorf("after its removal, the roster is %+v", r)
	}
}
