package format_test

import (
	"encoding/hex"
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
)

// Release 0.7 wrote this summary. It has times for both connections, and one socket's sampled datagrams.
const summaryWithRetiredSections = "025528b52ffd0000fd02009245141eb08700ff774334ab000897fed45d2bdc1e0b2677e1017ffae9ff9f52ef3d8abb47c0c4c464c867d1f0576a" +
	"c80341135e77fbdec60e14a0ba24e468ef1889efdedbfa985bb92b1d1a26160c984c71110e0300b35082af061ba67303"

func TestTheRetiredSectionsOfASummaryAreSkipped(t *testing.T) {
	want := &format.Summary{Host: "a", ListsAddresses: true, NewestHost: "b", Peers: []format.Peer{{
		Address: "10.96.0.5", Port: 80, From: 5, To: 9, Outside: true,
		Connections: []format.Connection{{ClientPort: 40000, Read: true, Opening: 7}, {ClientPort: 40001}},
	}}}
	got, err := format.ParseSummary(must.Get(hex.DecodeString(summaryWithRetiredSections)))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
