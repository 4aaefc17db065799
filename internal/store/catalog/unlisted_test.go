package catalog

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// Cluster eu had a host from minute 10, was last seen at minute 20, and left the config at minute 60.
func TestAClusterCanBeTakenOutOfTheConfig(t *testing.T) {
	recordertest.InVirtualTime(t, testAClusterCanBeTakenOutOfTheConfig)
}

func testAClusterCanBeTakenOutOfTheConfig(t *testing.T) {
	c, fleet := smallFleet(t, "us")
	m := seal.Manifest{Cluster: "us", Others: map[string]seal.Sighting{
		"eu": {Roster: roster.Roster{}.Join("h", 10*minute).Close(20 * minute), Listed: 60 * minute},
	}}
	m.Roster = roster.Roster{}.Join("a", 1).Close(60 * minute)
	storeManifest(t, fleet.Cluster("us"), 1, m)
	if _, err := c.look(t.Context()); err == nil || !strings.Contains(err.Error(), "cluster eu") {
		t.Errorf("while the recorders list it: %v", err)
	}

	m.Roster = m.Roster.Close(70 * minute)
	storeManifest(t, fleet.Cluster("us"), 2, m)
	v, err := c.look(t.Context())
	must.Do(t, err)
	must.Do(t, v.checkKept(1*minute, 9*minute))
	must.Do(t, v.checkKept(61*minute, 69*minute))
	for _, at := range []int64{11 * minute, 59 * minute} {
		if err := v.checkKept(at, at); err == nil || !strings.Contains(err.Error(), "cluster eu") {
			t.Errorf("minute %d: %v", at/minute, err)
		}
	}
}

// While a new config is on its way to the recorders, a client may have it first.
func TestARecorderWhoseConfigLacksAClusterSealsNothing(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.Judge = Judge
	f.StartAll()
	must.Do(t, f.Dial(config.RoleClient).Cluster("us").Seal(t.Context(), 1, 2))
	newer := *f.Config
	newer.Clusters = append(slices.Clone(newer.Clusters), config.Cluster{Name: "eu", Recorders: []config.Recorder{{Name: "eu-1", Address: "127.0.0.1:1"}}})
	fleet := must.Get(client.Dial(&newer, config.RoleClient, "us"))
	defer fleet.Close()
	if err := fleet.Cluster("us").Seal(t.Context(), 1, 2); err == nil || !strings.Contains(err.Error(), "cluster eu") {
		t.Errorf("it judged without eu: %v", err)
	}
}

func TestAPartialPullDoesWithoutAClusterThatWasTakenOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.live["eu"] = seal.Manifest{Cluster: "eu", Roster: roster.Roster{}.Join("eu-host", s.at(0)).Close(s.at(10))}
	s.record("us", "us-host", 0, 40)
	c := s.open()
	m, _, err := c.plan(t.Context(), Request{Span: between(s.at(4), s.at(5)), Partial: true})
	must.Do(t, err)
	if m.Complete() || len(m.Missing) == 0 {
		t.Errorf("the window does not say that it lacks eu: %+v", m)
	}
	if _, _, err := c.plan(t.Context(), Request{Span: between(s.at(4), s.at(5))}); err == nil || !strings.Contains(err.Error(), "cluster eu") {
		t.Errorf("a whole pull: %v", err)
	}
}
