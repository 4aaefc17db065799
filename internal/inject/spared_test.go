package inject

import (
	"encoding/json"
	"testing"

	"reprise.dev/reprise/internal/fault"
)

func TestOnlyAFaultThatSparesARecordedSenderIsRefused(t *testing.T) {
	receipt := func(streams ...fault.Stream) []byte {
		b, err := json.Marshal(fault.Receipt{Streams: streams})
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	receipts := map[string][]byte{
		"us-1": receipt(
			fault.Stream{Name: "web", Cluster: "us", Listener: "10.0.0.2:80", Dialled: true},
			fault.Stream{Name: "web", Cluster: "us", Listener: "10.0.0.9:5432", Dialled: true, Openings: []uint32{2, 7}},
			fault.Stream{Name: "web", Cluster: "us", Listener: "10.96.0.1:80", Dialled: true, Openings: []uint32{4, 9}},
			fault.Stream{Name: "web", Cluster: "us", Listener: "10.0.0.2:82", Dialled: true, Headed: true, Openings: []uint32{10}},
			fault.Stream{Name: "web", Cluster: "us", Listener: "10.0.0.2:81", Dialled: true},
			fault.Stream{Name: "web", Cluster: "us", Listener: "127.0.0.1:90", Network: "us-1", Dialled: true},
			fault.Stream{Name: "web", Cluster: "us", Listener: "/run/a.sock", Dialled: true, Openings: []uint32{20}},
			fault.Stream{Name: "sidecar", Cluster: "us", Openings: []uint32{20}},
			fault.Stream{Name: "admin", Cluster: "us", Unlisted: true, Openings: []uint32{22}},
		),
		"eu-1": receipt(
			fault.Stream{Name: "inherited", Cluster: "eu", Listener: "10.0.0.2:80", Unlisted: true},
			fault.Stream{Name: "translated", Cluster: "eu", Listener: "10.0.0.3:80", Openings: []uint32{6, 9}},
			fault.Stream{Name: "public", Cluster: "eu", Listener: "10.0.0.4:80", Openings: []uint32{3, 8}},
			fault.Stream{Name: "rpc", Cluster: "eu", Listener: "10.0.0.2:82", Unlisted: true, Headed: true, Openings: []uint32{10}},
			fault.Stream{Name: "blocking", Cluster: "sa", Unheld: true},
			fault.Stream{Name: "sharer", Cluster: "eu", Listener: "10.0.0.2:81"},
			fault.Stream{Name: "scraped", Cluster: "eu", Listener: "10.0.0.2:9090", Unlisted: true},
			fault.Stream{Name: "scraped", Cluster: "eu", Listener: "127.0.0.1:90", Network: "eu-1", Unlisted: true},
		),
	}
	for _, c := range []struct {
		fault.Fault
		refused bool
	}{
		{fault.Fault{Kind: "delay", From: "web", To: "inherited"}, true},
		{fault.Fault{Kind: "delay", From: "inherited", To: "web"}, true},
		{fault.Fault{Kind: "partition", Between: []fault.Globs{"us", "eu"}}, true},
		{fault.Fault{Kind: "partition", Process: "inherited"}, true},
		{fault.Fault{Kind: "partition", Between: []fault.Globs{"ap", "eu"}}, false},
		{fault.Fault{Kind: "delay", From: "web,outside", To: "inherited"}, false},
		{fault.Fault{Kind: "delay", From: "another", To: "inherited"}, false},
		{fault.Fault{Kind: "delay", From: "web", To: "sharer,scraped"}, false},
		{fault.Fault{Kind: "partition", Between: []fault.Globs{"web", "translated"}}, true},
		{fault.Fault{Kind: "partition", Between: []fault.Globs{"web", "public,rpc"}}, false},
		{fault.Fault{Kind: "delay", From: "sidecar", To: "web"}, true},
		{fault.Fault{Kind: "delay", From: "web", To: "admin"}, false},
		{fault.Fault{Kind: "reset", To: "blocking"}, true},
		{fault.Fault{Kind: "partition", Between: []fault.Globs{"sa", "ap"}}, true},
		{fault.Fault{Kind: "delay", To: "blocking", Method: "Commit"}, false},
		{fault.Fault{Kind: "crash", Process: "blocking"}, false},
		{fault.Fault{Kind: "crash", Process: "inherited"}, false},
	} {
		if err := checkSpared([]fault.Fault{c.Fault}, receipts); (err != nil) != c.refused {
			t.Errorf("%v: the refusal is %v", c.Fault, err)
		}
	}
}
