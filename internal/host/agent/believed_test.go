package agent

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

func TestTheHostThatPostsFromAListenersAddressIsBelieved(t *testing.T) {
	const name = "tcp-00000000000000000000ffffc0000207-80"
	b := board.New(func() int64 { return 0 })
	b.Post(
		&api.Notice{Key: "listeners/owner", From: "192.0.2.7", Expires: 1, Value: []byte(`{"` + name + `": {"Companion": 61000}}`)},
		&api.Notice{Key: "listeners/rogue", From: "192.0.2.8", Expires: 1, Value: []byte(`{"` + name + `": {"Companion": 61001}}`)},
	)
	for range 1000 { // the order of a map must not decide
		if l := believed(b, b.Read(board.Listeners), config.DefaultRecording().CompanionPorts, 0)[name]; l.Companion != 61000 {
			t.Fatalf("tags go to port %d", l.Companion)
		}
	}
}

// The owner reaches its recorders from another address than its listener's, so its notice proves nothing.
// A client greets every port in the entry, and only the listener answers.
func TestAHostCannotClaimAnothersListener(t *testing.T) {
	const name, fleet = "tcp-00000000000000000000ffffc0000207-80", 7
	for claim, want := range map[string][]uint64{
		`{"Fleet": 7, "Companion": 61001}`:      {61000, 61001},
		`{"Fleet": 7, "Companion": 61000}`:      {61000},
		`{"Fleet": 8, "Companion": 61001}`:      {61000},
		`{"Fleet": 7, "Companion": 3997888074}`: {61000}, // two ports at once
	} {
		for _, rogue := range []string{"a", "z"} {
			notices := map[string][]byte{"owner": []byte(`{"` + name + `": {"Fleet": 7, "Companion": 61000}}`), rogue: []byte(`{"` + name + `": ` + claim + `}`)}
			l := believed(board.New(func() int64 { return 0 }), notices, config.DefaultRecording().CompanionPorts, fleet)[name]
			var ports []uint64
			for packed := l.Companion; packed != 0; packed >>= 16 {
				ports = append(ports, packed&0xffff)
			}
			if slices.Sort(ports); l.Fleet != fleet || !slices.Equal(ports, want) {
				t.Errorf("after %s claims %s, tags of fleet %d go to %v", rogue, claim, l.Fleet, ports)
			}
		}
	}
}
