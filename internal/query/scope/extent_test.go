package scope

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/trace"
)

// Every replica of a client gives its statements, and a service may have hundreds.
func TestACallThatAProxyLostMakesNoClientOfAStore(t *testing.T) {
	e := ExtentOf("order-7", nil, []*trace.Trace{{Spans: []trace.Span{
		{Process: "gateway", Kind: trace.Client, Address: "10.0.0.1:80", Method: "POST /book"},
		{Process: "booking", Kind: trace.Client, Address: "10.0.0.2:6379", Method: "GET", Protocol: protocols.Redis},
		{Process: "ledger", Kind: trace.Client, Address: "10.0.0.3:5432"}, // it was not decoded
	}}})
	if !slices.Equal(e.Clients, []string{"booking", "ledger"}) {
		t.Errorf("the clients are %v", e.Clients)
	}
}
