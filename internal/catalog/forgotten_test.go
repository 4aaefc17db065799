package catalog

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
)

// The recorders' own horizon says nothing here, as when it could not be read.
func TestTimeBeforeARostersHorizonIsRefused(t *testing.T) {
	p := newPast(t)
	m := must.Get(p.look(t.Context())).manifests[0]
	m.Roster = m.Roster.Join("gone", 0)
	m.Roster.Members[0].Since = p.at(5)
	m.Roster, m.Stored["gone"] = m.Roster.Remove("gone", p.at(6), true).Forget(p.at(10)), p.at(6)
	must.Do(t, p.recorders.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through+1, m.Encode())))

	if _, _, err := p.plan(t.Context(), p.request(5.2, 6.2)); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("a window of a host that is forgotten: %v", err)
	}
	_, _, err := p.plan(t.Context(), p.request(15.2, 16.2))
	must.Do(t, err)
	if stored := must.Get(p.look(t.Context())).manifests[0].Stored; len(stored) != 1 {
		t.Errorf("the manifest still has the promises of %v", stored)
	}
}
