package coverage

import (
	"encoding/json"
	"testing"

	"reprise.dev/reprise/internal/fault"
)

func receipt(flows ...fault.Flow) []byte {
	b, _ := json.Marshal(fault.Receipt{Flows: flows}) // it holds nothing that can fail
	return b
}

func TestOnlyAFaultThatSparesARecordedSenderIsRefused(t *testing.T) {
	receipts := map[string][]byte{
		"us-1": receipt(
			fault.Flow{Name: "web", Cluster: "us", Listener: "10.0.0.2:80", Dialled: true},
			fault.Flow{Name: "web", Cluster: "us", Listener: "10.0.0.9:5432", Dialled: true, Digests: []uint32{2, 7}},
			fault.Flow{Name: "web", Cluster: "us", Listener: "10.96.0.1:80", Dialled: true, Digests: []uint32{4, 9}},
			fault.Flow{Name: "web", Cluster: "us", Listener: "10.0.0.2:82", Dialled: true, Headed: true, Digests: []uint32{10}},
			fault.Flow{Name: "web", Cluster: "us", Listener: "10.0.0.2:81", Dialled: true},
			fault.Flow{Name: "web", Cluster: "us", Listener: "127.0.0.1:90", Network: "us-1", Dialled: true},
			fault.Flow{Name: "web", Cluster: "us", Listener: "/run/a.sock", Dialled: true, Digests: []uint32{20}},
			fault.Flow{Name: "sidecar", Cluster: "us", Digests: []uint32{20}},
			fault.Flow{Name: "admin", Cluster: "us", Unlisted: true, Digests: []uint32{22}},
		),
		"eu-1": receipt(
			fault.Flow{Name: "inherited", Cluster: "eu", Listener: "10.0.0.2:80", Unlisted: true},
			fault.Flow{Name: "translated", Cluster: "eu", Listener: "10.0.0.3:80", Digests: []uint32{6, 9}},
			fault.Flow{Name: "public", Cluster: "eu", Listener: "10.0.0.4:80", Digests: []uint32{3, 8}},
			fault.Flow{Name: "rpc", Cluster: "eu", Listener: "10.0.0.2:82", Unlisted: true, Headed: true, Digests: []uint32{10}},
			fault.Flow{Name: "blocking", Cluster: "sa", Unheld: true},
			fault.Flow{Name: "sharer", Cluster: "eu", Listener: "10.0.0.2:81"},
			fault.Flow{Name: "sqlite", Cluster: "af", Form: fault.FilesInC},
			fault.Flow{Name: "kafka", Cluster: "af", Form: fault.SocketsInC},
			fault.Flow{Name: "scraped", Cluster: "eu", Listener: "10.0.0.2:9090", Unlisted: true},
			fault.Flow{Name: "scraped", Cluster: "eu", Listener: "127.0.0.1:90", Network: "eu-1", Unlisted: true},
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
		{fault.Fault{Kind: "disk", Process: "sqlite"}, true},
		{fault.Fault{Kind: "delay", To: "sqlite"}, false},
		{fault.Fault{Kind: "disk", Process: "kafka"}, false},
		{fault.Fault{Kind: "delay", To: "kafka"}, true},
		{fault.Fault{Kind: "delay", To: "kafka", Method: "Commit"}, false},
		{fault.Fault{Kind: "crash", Process: "inherited"}, false},
	} {
		if found := Read(receipts).Predict(c.Fault); (found.Failed != "") != c.refused {
			t.Errorf("%v: the finding is %+v", c.Fault, found)
		}
	}
}

func TestAFaultIsCompleteOnlyIfOneHalfOfTheTrafficIsAbsent(t *testing.T) {
	type flow = fault.Flow
	one, other := []uint32{1}, []uint32{2}
	partition, errs := fault.Fault{Kind: "partition", From: "a", To: "b"}, fault.Fault{Kind: "error", From: "a", To: "b"}
	sent, called := flow{Form: fault.Datagrams, Dialled: true, Digests: one}, flow{Form: fault.Calls, Dialled: true, Digests: one}
	for name, c := range map[string]struct {
		fault.Fault
		a, b flow
		want string
	}{
		"equal datagrams":                   {partition, sent, flow{Form: fault.Datagrams, Digests: one}, "failed"},
		"other datagrams":                   {partition, sent, flow{Form: fault.Datagrams, Digests: other}, "unknown"},
		"datagrams as a port opened":        {partition, sent, flow{Form: fault.Datagrams, Digests: one, Brief: true}, "complete"},
		"datagrams the other way":           {partition, flow{Form: fault.Datagrams, Digests: one}, sent, "complete"},
		"a kind that ignores datagrams":     {errs, sent, flow{Form: fault.Datagrams, Digests: one}, "complete"},
		"datagrams and calls":               {partition, sent, flow{Form: fault.Calls, Digests: one}, "complete"},
		"calls of one method":               {errs, called, flow{Form: fault.Calls, Digests: one}, "failed"},
		"calls that a proxy may rewrite":    {errs, called, flow{Form: fault.Calls, Digests: other}, "unknown"},
		"callers that all have headers":     {errs, called, flow{Headed: true}, "complete"},
		"a client with no hooks":            {errs, flow{Dialled: true}, flow{Form: fault.Calls}, "unknown"},
		"a database and a health probe":     {partition, flow{Dialled: true, NotHTTP: true}, flow{Form: fault.Calls}, "complete"},
		"two clients of a database":         {partition, flow{Dialled: true, Digests: one}, flow{Dialled: true, Digests: one}, "complete"},
		"a stream that a proxy may decrypt": {partition, flow{Dialled: true, Digests: one}, flow{NotHTTP: true, Digests: other}, "unknown"},
	} {
		c.a.Name, c.b.Name = "a", "b"
		found := Read(map[string][]byte{"one": receipt(c.a), "two": receipt(c.b)}).Predict(c.Fault)
		if (found.Failed != "") != (c.want == "failed") || (found.Unknown != "") != (c.want == "unknown") {
			t.Errorf("%s: the finding is %+v, and not %s", name, found, c.want)
		}
	}
	if found := Read(map[string][]byte{"one": []byte(`{"more_flows": true}`)}).Predict(partition); found.Unknown == "" {
		t.Error("a fault is called complete, though a host has left out some flows")
	}
}
