package publisher

import (
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestACloneOfARunningMachineIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		next format.Summary
		want int64
	}{
		"the next summary":         {format.Summary{Agent: 1, Serial: 6, Since: 500, Time: 600}, 0},
		"a backlog":                {format.Summary{Agent: 1, Serial: 6, Since: 500, Time: 500}, 0},
		"one that is sent again":   {format.Summary{Agent: 1, Serial: 4, Since: 300, Time: 400}, 0},
		"a restarted agent":        {format.Summary{Agent: 2, Serial: 1, Since: 400, Time: 600}, 0},
		"a clone that keeps pace":  {format.Summary{Agent: 1, Serial: 5, Since: 400, Time: 499}, 401},
		"a time before its boot":   {format.Summary{Agent: 1, Serial: 5, Since: 1, Time: 499}, 100},
		"a copy that says so":      {format.Summary{Since: 900, Time: 900, Copied: 800}, 800},
		"a clone that starts late": {format.Summary{Agent: 1, Serial: 3, Since: 200, Time: 900}, 201},
	} {
		p := &publisher{log: slog.New(slog.DiscardHandler)}
		for _, s := range []format.Summary{{Agent: 1, Serial: 5, Since: 400, Time: 500}, c.next} {
			s.Host, s.Incarnation = "a", 1
			p.noteClone(&s)
		}
		r := roster.Roster{}.Admit(roster.Applicant{Host: "a", Incarnation: 1}, 99)
		if got := r.Amend(p.markClones(r)).Incarnations[0].Cloned; got != c.want {
			t.Errorf("%s: it is cloned since %d, not %d", name, got, c.want)
		}
	}
}

func TestACloneWhoseAgentWasRestartedIsNoticed(t *testing.T) {
	for firstEnds, cloned := range map[int64]bool{5 * minute: false, 8 * minute: true} {
		p := new(publisher)
		for now := int64(minute); now <= 10*minute; now += minute {
			for agent, runs := range map[uint64]bool{1: now <= firstEnds, 2: now >= 5*minute} {
				if runs {
					p.noteClone(&format.Summary{Host: "a", Agent: agent, Serial: uint64(now), Since: now - minute, Time: now})
				}
			}
		}
		if got := len(p.clones.since) > 0; got != cloned {
			t.Errorf("the first run ended at %d, and the clones are %v", firstEnds, p.clones.since)
		}
	}
}

func TestARecorderStoresTheCloneThatItFinds(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderStoresTheCloneThatItFinds)
}

func testARecorderStoresTheCloneThatItFinds(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	p := &publisher{cluster: us, log: slog.New(slog.DiscardHandler), heard: map[string]time.Time{}, promised: map[string]int64{}}
	p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 1}, 0)
	for _, promise := range []int64{500, 499} {
		p.noteIncarnation(&format.Summary{Host: "a", Incarnation: 1, Agent: 1, Serial: 5, Since: 400, Time: promise})
	}
	var r roster.Roster
	must.Eventually(t, "storing it", func() error { return p.removeHosts(t.Context(), 600) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	if len(r.Incarnations) != 1 || r.Incarnations[0].Cloned != 401 {
		t.Errorf("the incarnations are %+v", r.Incarnations)
	}
}
