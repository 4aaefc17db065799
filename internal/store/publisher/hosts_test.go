package publisher

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

const minute = int64(time.Minute / time.Microsecond)

func TestHostsLeaveAndAreRemoved(t *testing.T) {
	recordertest.InVirtualTime(t, testHostsLeaveAndAreRemoved)
}

func testHostsLeaveAndAreRemoved(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	long := time.Now().Add(-2 * time.Hour)
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long, suspect: func(int64, string) {},
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	now := time.Now().UnixMicro()
	for host, silence := range map[string]int64{"active": 0, "left": minute, "fenced": 5 * minute, "silent": 61 * minute, "dropped": 0} {
		p.manifest.Roster = p.manifest.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1}, long.UnixMicro())
		p.manifest.Stored[host] = now - silence
		p.noteIncarnation(&format.Summary{Host: host, Incarnation: 1, Time: now - silence, Farewell: host == "left"})
	}
	must.Eventually(t, "the roster", func() error { _, err := us.Amend(t.Context(), p.manifest.Roster); return err })
	for range 2 {
		must.Eventually(t, "fencing", func() error { return p.fenceHosts(t.Context(), now) })
		must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), now) })
		must.Eventually(t, "an operator's removal", func() (err error) {
			p.manifest.Roster, err = f.Dial(config.RoleClient).Cluster("us").Remove(t.Context(), "dropped")
			return err
		})
	}
	must.Do(t, us.Put(t.Context(), client.Note(client.TopicManifests, now, p.manifest.Encode())))

	c := must.Get(catalog.Open(f.Config))
	defer c.Close()
	var hosts []catalog.Host
	must.Eventually(t, "the hosts", func() (err error) { hosts, err = c.Hosts(t.Context()); return err })
	var got []string
	for _, h := range hosts {
		got = append(got, h.Name+" is "+h.State)
	}
	if want := []string{"active is active", "dropped is removed", "fenced is fenced", "left is left", "silent is fenced"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAFarewellCountsOnceEvenIfTheHostWasFenced(t *testing.T) {
	recordertest.InVirtualTime(t, testAFarewellCountsOnceEvenIfTheHostWasFenced)
}

func testAFarewellCountsOnceEvenIfTheHostWasFenced(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	long := time.Now().Add(-10 * time.Minute)
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long,
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	began, r := long.UnixMicro(), roster.Roster{}
	for _, host := range []string{"fenced", "returned"} {
		r = r.Admit(roster.Applicant{Host: host, Incarnation: 1}, began)
		p.manifest.Stored[host] = began + 2*minute
		p.noteIncarnation(&format.Summary{Host: host, Incarnation: 1, Time: began + 2*minute, Farewell: true})
	}
	// One was cut off before its farewell. The other left, began a service, and died just after joining again.
	r = r.Fence("fenced", began+minute).Remove("returned", began+2*minute, true)
	p.manifest.Roster = r.Admit(roster.Applicant{Host: "returned", Incarnation: 1, Asked: began + 3*minute}, began+3*minute)
	must.Eventually(t, "removing", func() error { return p.removeHosts(t.Context(), began+10*minute) })
	must.Eventually(t, "the roster", func() (err error) { p.manifest.Roster, err = us.Amend(t.Context(), p.manifest.Roster); return err })
	for host, want := range map[string]bool{"fenced": true, "returned": false} {
		if member, _ := p.manifest.Roster.Latest(host); p.manifest.Removal(member).Left != want {
			t.Errorf("host %s has the removal %+v", host, p.manifest.Removal(member))
		}
	}
}
