package catalog

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// smallFleet starts one recorder for each cluster, and returns a catalog of them and a recorder's client.
func smallFleet(t *testing.T, clusters ...string) (*Catalog, *client.Fleet) {
	f := recordertest.NewSmall(t, clusters...)
	f.StartAll()
	c := must.Get(Open(f.Config))
	t.Cleanup(c.Close)
	return c, f.Dial(config.RoleRecorder)
}

func hostSince(since int64) roster.Roster {
	return roster.Roster{Through: 10_000, Members: []roster.Member{{Host: "h", Since: since}}}
}

func storeManifest(t *testing.T, c *client.Cluster, at int64, m seal.Manifest) {
	must.Do(t, c.Put(t.Context(), client.Note(client.TopicManifests, at, m.Encode())))
}

func TestAClusterThatOnlyTheManifestsKnowIsNotLeftOut(t *testing.T) {
	recordertest.InVirtualTime(t, testAClusterThatOnlyTheManifestsKnowIsNotLeftOut)
}

func testAClusterThatOnlyTheManifestsKnowIsNotLeftOut(t *testing.T) {
	c, fleet := smallFleet(t, "us")
	storeManifest(t, fleet.Cluster("us"), 1, seal.Manifest{Cluster: "us", Others: map[string]seal.Sighting{"misspelt": {Fenced: 1}}})
	must.Get(c.look(t.Context()))
	storeManifest(t, fleet.Cluster("us"), 2, seal.Manifest{Cluster: "us", Others: map[string]seal.Sighting{"eu": {Roster: hostSince(1)}}})
	if _, err := c.look(t.Context()); err == nil || !strings.Contains(err.Error(), "cluster eu") {
		t.Errorf("a config without eu: %v", err)
	}
}

func TestAnotherClustersManifestIsNotMerged(t *testing.T) {
	recordertest.InVirtualTime(t, testAnotherClustersManifestIsNotMerged)
}

func testAnotherClustersManifestIsNotMerged(t *testing.T) {
	_, fleet := smallFleet(t, "us")
	storeManifest(t, fleet.Cluster("us"), 1, seal.Manifest{Cluster: "eu", Roster: hostSince(1)})
	if m, err := manifests.Latest(t.Context(), fleet.Cluster("us")); err == nil || len(m.Roster.Members) > 0 {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestANewClusterExpiresOnlyItsOwnTime(t *testing.T) {
	recordertest.InVirtualTime(t, testANewClusterExpiresOnlyItsOwnTime)
}

func testANewClusterExpiresOnlyItsOwnTime(t *testing.T) {
	c, fleet := smallFleet(t, "us", "eu")
	must.Do(t, retention.Add(t.Context(), fleet.Cluster("us"), "incident", 100, 200))
	for name, since := range map[string]int64{"us": 1, "eu": 1000} {
		storeManifest(t, fleet.Cluster(name), 1, seal.Manifest{Cluster: name, Roster: hostSince(since)})
		must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), fleet.Cluster(name), 5000); return err })
	}
	v := must.Get(c.look(t.Context()))
	must.Do(t, v.checkKept(100, 200))
	must.Do(t, c.Pin(t.Context(), "incident", 100, 200))
	if v.checkKept(300, 400) == nil || v.checkKept(2000, 3000) == nil || c.Pin(t.Context(), "late", 2000, 3000) == nil {
		t.Error("time that is not pinned has not expired")
	}
}

func TestAMalformedPinStopsNoOther(t *testing.T) {
	recordertest.InVirtualTime(t, testAMalformedPinStopsNoOther)
}

func testAMalformedPinStopsNoOther(t *testing.T) {
	c, fleet := smallFleet(t, "us")
	must.Do(t, fleet.Cluster("us").Put(t.Context(), client.Note(retention.TopicPins, 1, []byte("x")))) // as 0.1 let a client
	must.Do(t, c.Pin(t.Context(), "incident", 100, 200))
	if kept := must.Get(retention.Read(t.Context(), fleet.Cluster("us"))); len(kept.Pins) != 1 {
		t.Errorf("the pins are %+v", kept.Pins)
	}
}
