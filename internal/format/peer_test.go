package format_test

import (
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
)

func TestASummaryKeepsWhatClassifiesItsPeers(t *testing.T) {
	want := &format.Summary{
		Addresses: []string{"10.0.0.1"}, ListsAddresses: true, Unrecorded: "pid 7",
		Peers: []format.Peer{{Address: "8.8.8.8", Public: true}, {Address: "10.0.0.2", Connections: []format.Connection{{ClientPort: 65535, Read: true, Opening: 7}, {}}},
			{Address: "10.96.0.1", From: 20, OpenBy: 9, Backends: []format.Backend{{Address: endpoint(t, "10.0.0.2:80"), OpenBy: 8}, {Address: endpoint(t, "[fd00::1]:53")}}},
		},
	}
	got, err := format.ParseSummary(want.Encode())
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func endpoint(t *testing.T, text string) format.Endpoint {
	e, err := format.ParseEndpoint(text)
	must.Do(t, err)
	return e
}

func TestEndpointsAreParsed(t *testing.T) {
	for text, want := range map[string]string{
		"10.0.0.1": "10.0.0.1", "10.0.0.1:5432": "10.0.0.1:5432", "10.0.0.9/24": "10.0.0.0/24", "10.0.0.1/32": "10.0.0.1",
		"[fd00::1]:80": "[fd00::1]:80", "::ffff:10.0.0.1": "10.0.0.1",
	} {
		if got := endpoint(t, text).String(); got != want {
			t.Errorf("%s is read as %s", text, got)
		}
	}
	for _, text := range []string{"", "db", "db:5432", "10.0.0.1:0", "10.0.0.1:70000", "10.0.0.0/33", "10.0.0.0/24:80"} {
		if e, err := format.ParseEndpoint(text); err == nil {
			t.Errorf("%q is read as %v", text, e)
		}
	}
}

func TestTheNarrowestAndLatestNameCounts(t *testing.T) {
	names := format.PeerNames{
		{Name: "database", Address: endpoint(t, "10.0.0.1:5432"), Added: 2},
		{Name: "renamed", Address: endpoint(t, "10.0.0.1:5432"), Added: 1},
		{Name: "office", Address: endpoint(t, "10.0.0.0/24"), Added: 3},
		{Name: "withdrawn", Address: endpoint(t, "10.1.0.1"), Added: 3, Until: 5},
	}
	for peer, want := range map[string]string{"10.0.0.1:5432": "database", "10.0.0.1": "office", "10.0.0.0/16": "", "10.1.0.1": ""} {
		if got := names.Lookup(endpoint(t, peer), 6); got != want {
			t.Errorf("%s is named %q, want %q", peer, got, want)
		}
	}
	if got := names.Lookup(endpoint(t, "10.1.0.1"), 5); got != "withdrawn" {
		t.Errorf("before its withdrawal, the name is %q", got)
	}
}
