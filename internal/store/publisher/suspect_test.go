package publisher

import (
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

func TestALostMachineIsSuspectedHoweverItsMembershipEnded(t *testing.T) {
	now := time.Now().UnixMicro()
	joined, last := now-10*minute, now-minute/4
	member := roster.Roster{}.Admit(roster.Applicant{Host: "a", Incarnation: 1, Asked: joined}, joined)
	twins := member.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: joined + minute}, joined+minute)
	for name, c := range map[string]struct {
		roster roster.Roster
		stored int64
		want   []int64
	}{
		"silent":               {member, last, []int64{last}},
		"fenced":               {member.Fence("a", last), last, []int64{last}},
		"removed":              {member.Dismiss("a", last+minute/10), last, []int64{last}},
		"silent beside a twin": {twins, now, []int64{last}},
		"left":                 {member.Remove("a", last, true), last, nil},
	} {
		var got []int64
		p := &publisher{settings: config.DefaultRecording(), suspected: map[string]int64{}, suspect: func(since int64, _ string) { got = append(got, since) }}
		p.manifest.Roster, p.manifest.Stored = c.roster, map[string]int64{"a": c.stored}
		p.manifest.Chains = map[string]int64{roster.Key("a", 1): last, roster.Key("a", 2): now}
		p.suspectSilentHosts(now)
		p.suspectSilentHosts(now + 1)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: events are suspected to be lost from %v, want %v", name, got, c.want)
		}
	}
}

// A host whose rings are deleted loses no summary. It only reports a hole in each process.
func TestAHoleIsSuspectedOnce(t *testing.T) {
	var got []int64
	p := &publisher{settings: config.DefaultRecording(), suspect: func(since int64, _ string) { got = append(got, since) }}
	p.holes, p.heard, p.promised, p.farewells = map[string]int64{}, map[string]time.Time{}, map[string]int64{}, map[string]int64{}
	p.manifest = p.manifest.Merge(p.manifest)
	store := func(since, time int64, r format.Report) {
		p.noteStored(receiptOf(&format.Summary{Host: "a", Since: since, Time: time, Reports: []format.Report{r}}))
	}
	open := format.Report{Gap: &format.Hole{From: 2*minute + 1}}
	store(minute, 2*minute, format.Report{})
	store(2*minute, 2*minute, open)
	store(2*minute, 3*minute, open)
	store(3*minute, 9*minute, open)
	store(9*minute, 10*minute, format.Report{Runs: []format.Run{{Hole: open.Gap}, {Hole: &format.Hole{From: 9*minute + 1}}}})
	if want := []int64{2 * minute, 9 * minute}; !slices.Equal(got, want) {
		t.Errorf("events are suspected to be lost from %v, want %v", got, want)
	}
}
