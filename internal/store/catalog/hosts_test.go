package catalog

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/publisher"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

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
	recordertest.InVirtualTime(t, testAnOldOutageIsJudgedWithoutAllThatCameAfter)
}

func testAnOldOutageIsJudgedWithoutAllThatCameAfter(t *testing.T) {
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
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through, m.Encode())))

	c := must.Get(Open(f.Config))
	defer c.Close()
	from := began + 2*minute
	verdict := must.Get(c.evaluate(t.Context(), must.Get(c.look(t.Context())), from, from+1))
	if span := verdict.Span(from, from+1); span.State != seal.Partial || len(c.parsed) > len(items)/8 {
		t.Errorf("it kept %d summaries of %d, and found %+v", len(c.parsed), len(items), span)
	}
}

func TestAMachineThatOnlyTheArchiveRemembersCanBeDoneWithout(t *testing.T) {
	join := func(r roster.Roster, id uint64, now int64, predecessors ...uint64) roster.Roster {
		return r.Admit(roster.Applicant{Host: "web", Incarnation: id, Asked: now + 1, Predecessors: predecessors}, now)
	}
	archived := seal.Manifest{Cluster: "us", Roster: join(roster.Roster{}, 1, 0).Close(100), Stored: map[string]int64{"web": 100}, Chains: map[string]int64{roster.Key("web", 1): 100}}
	archived.Roster.Incarnations[0].Returns = 1
	rebuilt := roster.Roster{}.Close(200)
	for name, c := range map[string]struct {
		live roster.Roster
		want seal.State
	}{
		"it may still run":         {join(rebuilt, 2, 400), seal.Partial},
		"removed before":           {join(rebuilt.Dismiss("web", 300), 2, 400), seal.Sealed},
		"removed afterwards":       {join(rebuilt, 2, 400).EndUnknown("web", []uint64{1}, 500), seal.Sealed},
		"its next boot has joined": {join(rebuilt, 2, 400, 1), seal.Sealed},
	} {
		live := seal.Manifest{Cluster: "us", Roster: c.live.Close(900), Stored: map[string]int64{"web": 900}, Chains: map[string]int64{roster.Key("web", 2): 900}}
		summary := &format.Summary{Host: "web", Cluster: "us", Incarnation: 2, Since: 401, Time: 900}
		for _, copied := range []seal.Manifest{archived, archived.Merge(live)} {
			verdict := seal.Judge(seal.Evidence{Manifests: []seal.Manifest{withArchived(live, copied)}, Summaries: []*format.Summary{summary}})
			if between, after := verdict.Span(150, 250), verdict.Span(600, 700); between.State != seal.Partial || after.State != c.want {
				t.Errorf("%s: the outage is %v, and new time %v, want it %v", name, between.State, after.State, c.want)
			}
		}
	}
}

// A starved is a network on which every call takes longer than a look usually may.
type starved struct{ http.RoundTripper }

func (s starved) RoundTrip(r *http.Request) (*http.Response, error) {
	if !client.Sleep(r.Context(), reachTimeout+time.Second) {
		return nil, r.Context().Err()
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestAHostIsRemovedFromAStarvedMachine(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f := recordertest.NewSmall(t, "us")
		f.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
			publisher.Run(ctx, fleet, cluster, place, f.Config.Recording, slog.New(slog.DiscardHandler), func(int64, string) {})
		}
		f.StartAll()
		c, slow := must.Get(Open(f.Config)), *f.Config
		defer c.Close()
		must.Do(t, c.AddHost(t.Context(), "dead", "us", nil))

		slow.Network = starved{slow.Network}
		hook := must.Get(Open(&slow))
		defer hook.Close()
		must.Do(t, hook.RemoveHost(t.Context(), "dead"))
		if hosts := must.Get(c.Hosts(t.Context())); len(hosts) != 1 || hosts[0].State != "removed" {
			t.Errorf("the hosts are %+v", hosts)
		}
	})
}
