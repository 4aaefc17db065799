package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// Another cluster has seen a later manifest of this one, or this one's came from a recorder of 0.3, which stores no horizon.
func TestAHorizonThatOnlyAnotherClusterKnowsDropsNoHost(t *testing.T) {
	f := newFleet()
	f.join("b", 1, "10.0.0.2", 0)
	f.join("held", 1, "10.0.0.1", 1)
	f.join("gone", 1, "10.0.0.3", 1)
	f.say("held", 2, 100)
	f.say("gone", 2, 100)
	f.Roster = f.Roster.Remove("held", 100, true).Remove("gone", 100, true).Release("gone", 110).Close(1000)
	f.say("b", 1, 900).Peers = []format.Peer{{Address: "10.0.0.1", From: 500, To: 600, Answered: true}}

	later := f.Manifest
	if later.Roster = f.Roster.Forget(200); later.Roster.Knows("gone") || !later.Roster.Knows("held") {
		t.Fatalf("the later roster is %s", later.Roster.Encode())
	}
	other := seal.Manifest{Cluster: "eu", Others: map[string]seal.Sighting{"us": later.Sighting()}}
	other.Roster.Through = 1000
	v := seal.Judge(seal.Evidence{Manifests: []seal.Manifest{f.Manifest, other}, RunUp: runUp, Summaries: f.summaries})
	for from, want := range map[int64]seal.State{300: seal.Sealed, 500: seal.Partial} {
		if span := v.Span(from, from+100); span.State != want {
			t.Errorf("got %+v, want it %v", span, want)
		}
	}
}
