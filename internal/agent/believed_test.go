package agent

import (
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/board"
)

func TestTheHostThatPostsFromAListenersAddressIsBelieved(t *testing.T) {
	const name = "tcp-00000000000000000000ffffc0000207-80"
	b := board.New(func() int64 { return 0 })
	b.Post(
		&api.Notice{Key: "listeners/owner", From: "192.0.2.7", Expires: 1, Value: []byte(`{"` + name + `": {"Companion": 61000}}`)},
		&api.Notice{Key: "listeners/rogue", From: "192.0.2.8", Expires: 1, Value: []byte(`{"` + name + `": {"Companion": 61001}}`)},
	)
	for range 1000 { // the order of a map must not decide
		if l := believed(b, b.Read(board.Listeners), config.DefaultRecording().CompanionPorts)[name]; l.Companion != 61000 {
			t.Fatalf("tags go to port %d", l.Companion)
		}
	}
}
