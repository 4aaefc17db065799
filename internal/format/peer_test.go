package format_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

func TestAConnectionWhoseOtherEndIsYetToBeReportedIsNotListed(t *testing.T) {
	const now = 30e6
	report := func(address string, at int64, end format.End) *format.Summary {
		s := &format.Summary{Peers: []format.Peer{{Address: address, From: at, To: at, Outside: true}}, Ends: []format.PeerEnds{{Ends: []format.End{end}}}, ClockError: -1}
		parsed, err := format.ParseSummary(s.Encode())
		if err != nil || parsed.ClockError != -1 {
			t.Fatalf("%+v: %v", parsed, err)
		}
		return parsed
	}
	summaries := []*format.Summary{report("10.0.0.1", 10e6, 2), report("10.0.0.2", 10e6, 3), report("10.0.0.1", now, 4), report("10.0.0.3", now, 6)}
	if got := format.UnpairedPeers(summaries, 0, now); len(got) != 1 || got[0] != "10.0.0.3" {
		t.Errorf("the outside peers are %q", got)
	}
	// The port of the first connection is used again, by a process that is not recorded.
	if got := format.UnpairedPeers(append(summaries, report("10.0.0.1", 20e6, 2)), 0, now); len(got) != 2 {
		t.Errorf("the outside peers are %q", got)
	}
}
