package catalog

import (
	"errors"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
)

// admitLiar publishes a cut with a new host, which says that its services have run since the beginning.
func (p past) admitLiar(t *testing.T) {
	m := must.Get(p.look(t.Context())).manifests[0]
	m.Roster = m.Roster.Admit(roster.Applicant{Host: "liar", Incarnation: 1, Asked: m.Roster.Through, Early: 1}, m.Roster.Through).Close(m.Roster.Through + 1)
	text := m.Encode()
	must.Do(t, p.recorders.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Item{ID: format.Sum(text), Topic: client.TopicManifests, Time: m.Roster.Through, Summary: text}))
}

func TestAFalseClaimToHaveRunEarlyTakesNothingOutOfAWindow(t *testing.T) {
	p := newPast(t)
	r := p.request(5.2, 6.2)
	before, _, err := p.plan(t.Context(), r)
	must.Do(t, err)
	p.admitLiar(t)
	_, _, err = p.plan(t.Context(), r)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || !slices.Equal(refusal.Absent, []string{"liar"}) {
		t.Fatalf("the refusal does not name the host: %v", err)
	}
	r.AcceptAbsent = []string{"liar"}
	after, _, err := p.plan(t.Context(), r)
	must.Do(t, err)
	if after.Absent = nil; after.Outline() != before.Outline() {
		t.Error("the window holds other events than it did")
	}
}
