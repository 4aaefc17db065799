package catalog

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// Up to 0.5 a host that joined could say that its services had run earlier, which made sealed time partial.
func TestALateJoinerUnsealsNothing(t *testing.T) {
	recordertest.InVirtualTime(t, testALateJoinerUnsealsNothing)
}

func testALateJoinerUnsealsNothing(t *testing.T) {
	p := newPast(t)
	r := p.request(5.2, 6.2)
	before, _, err := p.plan(t.Context(), r)
	must.Do(t, err)

	// This is field 9 of a request to join, in which an agent of 0.5 makes that claim.
	request := &api.RosterRequest{Change: &api.RosterRequest_Join{Join: "liar"}, Incarnation: 1}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9, protowire.VarintType), 1))
	var answer *api.RosterResponse
	must.Eventually(t, "joining", func() (err error) {
		answer, err = p.recorders.DialPrivileged().Cluster("us").Recorders[0].Roster(t.Context(), request)
		return err
	})
	m := must.Get(p.look(t.Context())).manifests[0]
	m.Roster = m.Roster.Merge(must.Get(roster.Decode(answer.Roster))).Close(m.Roster.Through + 1)
	must.Do(t, p.recorders.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through, m.Encode())))

	after, _, err := p.plan(t.Context(), r)
	must.Do(t, err)
	if !m.Roster.Knows("liar") || after.Outline() != before.Outline() {
		t.Error("the host did not join, or the window has changed")
	}
}
