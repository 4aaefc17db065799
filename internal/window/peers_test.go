package window

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
)

// A run-up may hold just one end of a connection, so the logs alone leave its address unpaired.
func TestAWholeWindowListsNoRecordedAddressAsOutside(t *testing.T) {
	const service, database = "10.96.0.5:80", "10.4.0.7:5432"
	m := Manifest{Outside: []string{database, service}, Peers: format.NewPeerTable(nil)}
	m.Peers.AddRecorded("web", must.Get(format.ParseEndpoint(service)), 40000)
	m.Peers.Outside[must.Get(format.ParseEndpoint(database))] = true
	if m.dropPairedPeers(nil); !m.PairsAll() || !slices.Equal(m.Outside, []string{database}) {
		t.Errorf("its outside peers are %q", m.Outside)
	}
}
