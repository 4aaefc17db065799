package publisher

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// Each host last promised 10 minutes ago, and its machine has restarted since.
func TestAHostIsNotFencedAsItReturnsFromAFarewell(t *testing.T) {
	recordertest.InVirtualTime(t, testAHostIsNotFencedAsItReturnsFromAFarewell)
}

func testAHostIsNotFencedAsItReturnsFromAFarewell(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	p := &publisher{cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), suspect: func(int64, string) {}}
	now := time.Now().UnixMicro()
	promised := now - 10*minute
	p.manifest.Stored = map[string]int64{}
	p.farewells = map[string]int64{roster.Key("back", 1): promised, roster.Key("restarting", 1): promised}
	for host, joins := range map[string][]int64{"back": {20, 1}, "restarting": {20, 5, 1}, "crashed": {20, 1}} {
		for i, ago := range joins {
			at := now - ago*minute
			p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: host, Incarnation: uint64(i + 1), Asked: at}, at)
		}
		p.manifest.Stored[host] = promised
	}
	var r roster.Roster
	must.Eventually(t, "the roster", func() (err error) { _, err = us.Amend(t.Context(), p.manifest.Roster); return err })
	must.Eventually(t, "fencing", func() error { return p.fenceHosts(t.Context(), now) })
	must.Eventually(t, "the roster", func() (err error) { r, err = us.Roster(t.Context(), 0); return err })
	for host, want := range map[string]bool{"back": false, "restarting": true, "crashed": true} {
		if m, _ := r.Latest(host); (m.Until != 0) != want {
			t.Errorf("got %+v, want fenced to be %v", m, want)
		}
	}
}

func TestAllTheTimeUntilALateFenceIsSuspected(t *testing.T) {
	recordertest.InVirtualTime(t, testAllTheTimeUntilALateFenceIsSuspected)
}

func testAllTheTimeUntilALateFenceIsSuspected(t *testing.T) {
	us := recordertest.Start(t, "us").Dial(config.RoleRecorder).Cluster("us")
	settings := config.DefaultRecording()
	const second = minute / 60
	limit := settings.FenceAfter.Microseconds()
	for host, lateBy := range map[string]int64{"prompt": second, "late": 15 * second, "later": 4 * minute} {
		now := time.Now().UnixMicro()
		last := now - limit - lateBy
		var more []int64
		p := &publisher{cluster: us, settings: settings, log: slog.New(slog.DiscardHandler), suspect: func(since int64, _ string) { more = append(more, since) }}
		p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1, Asked: last}, last)
		p.manifest.Stored = map[string]int64{host: last}
		must.Eventually(t, "the roster", func() (err error) { _, err = us.Amend(t.Context(), p.manifest.Roster); return err })
		must.Eventually(t, "fencing", func() error { return p.fenceHosts(t.Context(), now) })
		if host == "prompt" && more != nil {
			t.Errorf("a prompt fence costs further checks: %v", more)
		}
		for at := last; at <= now; at += second {
			if !slices.ContainsFunc(append(more, last), func(since int64) bool { return since <= at && at <= since+limit+5*second }) {
				t.Fatalf("%s: nothing checks what was read %d s before the fence", host, (now-at)/second)
			}
		}
	}
}
