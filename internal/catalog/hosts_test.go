package catalog

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

func TestHostsLeaveAndAreRemoved(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	long := time.Now().Add(-2 * time.Hour)
	p := &publisher{
		cluster: us, settings: config.DefaultRecording(), log: slog.New(slog.DiscardHandler), steady: long,
		heard: map[string]time.Time{}, farewells: map[string]int64{}, promised: map[string]int64{},
		manifest: seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{}),
	}
	now := time.Now().UnixMicro()
	for host, silence := range map[string]int64{"active": 0, "left": minute, "fenced": 5 * minute, "removed": 61 * minute, "dropped": 0} {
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

	c := must.Get(Open(f.Config))
	defer c.Close()
	var hosts []Host
	must.Eventually(t, "the hosts", func() (err error) { hosts, err = c.Hosts(t.Context()); return err })
	var got []string
	for _, h := range hosts {
		got = append(got, h.Name+" is "+h.State)
	}
	if want := []string{"active is active", "dropped is removed", "fenced is fenced", "left is left", "removed is removed"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestHostsThatOnlyTheArchiveRemembersCanBeDoneWithout(t *testing.T) {
	archived := seal.Manifest{Cluster: "us", Roster: roster.Roster{}.Join("old", 0).Close(100), Stored: map[string]int64{"old": 100}}
	live := seal.Manifest{Cluster: "us", Roster: roster.Roster{}.Close(900)}
	state := func() seal.State {
		return seal.Judge(seal.Evidence{Manifests: []seal.Manifest{withArchived(live, archived)}}).Span(600, 700).State
	}
	if state() != seal.Partial {
		t.Errorf("new time is %v", state())
	}
	live.Roster = live.Roster.Remove("old", 500, false)
	if state() != seal.Sealed {
		t.Errorf("after the removal, new time is %v", state())
	}
}

func TestAnOldOutageIsJudgedWithoutAllThatCameAfter(t *testing.T) {
	f := recordertest.Start(t, "us")
	f.Config.CheckpointEvery = time.Second
	began := time.Now().UnixMicro() - 121*minute
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	m.Roster = m.Roster.Join("a", began-1).Join("b", began-1).Fence("b", began+minute).Join("b", began+20*minute).Close(began + 120*minute)
	var items []client.Item
	for since := began; since < began+120*minute; since += minute / 6 {
		for _, host := range []string{"a", "b"} {
			s := format.Summary{Host: host, Cluster: "us", Since: since, Time: since + minute/6}
			if host == "b" && since >= began+minute && since <= began+20*minute {
				continue
			} else if host == "b" && since == began+20*minute+minute/6 {
				s.Lost = "the host restarted"
			}
			items, m.Stored[host] = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode())), s.Time
		}
	}
	must.Do(t, f.DialInsider().Cluster("us").Put(t.Context(), items...))
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through, m.Encode())))

	c := must.Get(Open(f.Config))
	defer c.Close()
	from := began + 2*minute
	verdict := must.Get(c.judge(t.Context(), must.Get(c.look(t.Context())), from, from+1))
	if span := verdict.Span(from, from+1); span.State != seal.Partial || len(c.parsed) > len(items)/8 {
		t.Errorf("it kept %d summaries of %d, and found %+v", len(c.parsed), len(items), span)
	}
}

func TestAFarewellCountsOnceEvenIfTheHostWasFenced(t *testing.T) {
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
