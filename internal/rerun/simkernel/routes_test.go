package simkernel

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Through one proxy, the ledger takes the till's requests 10 and 20, and a customer's of the same method.
func TestARequestAtTheEdgeOfALogIsNotTakenForACustomers(t *testing.T) {
	const method, tillID = "POST /charge", 1
	for name, c := range map[string]struct {
		unlinked baseline.Request
		doubted  bool
	}{
		"before the ledger's log":    {baseline.Request{Seq: 5, Method: method, Headed: true}, false},
		"after it":                   {baseline.Request{Seq: 25, Method: method, Headed: true}, false},
		"within it":                  {baseline.Request{Seq: 15, Method: method, Headed: true}, true},
		"with no tag":                {baseline.Request{Seq: 5, Method: method}, true},
		"by a route that links none": {baseline.Request{Seq: 5, Method: "POST /old/charge", Headed: true}, true},
	} {
		w := new(World)
		w.network.sockets = map[*baseline.Opening]*socket{}
		connect := func(id format.ProcessID, with *outsider, requests ...baseline.Request) *talk {
			o := &baseline.Opening{Requests: requests}
			p := &process{Life: &baseline.Life{Process: &window.Process{Process: format.Process{ID: id}}, Openings: []*baseline.Opening{o}}}
			s := &socket{owner: p}
			s.talk = &talk{socket: s, with: with, script: o}
			w.processes, w.network.sockets[o] = append(w.processes, p), s
			return s.talk
		}
		sent := func(seq uint64) baseline.Request { return baseline.Request{Seq: seq, Method: method, Headed: true} }
		taken := func(seq uint64) baseline.Request {
			return baseline.Request{Method: method, Sender: links.Link{Process: tillID, Seq: seq}}
		}
		connect(tillID, new(outsider), sent(10), sent(20), c.unlinked)
		ledger := connect(tillID+1, nil, taken(10), baseline.Request{Method: method}, taken(20))
		if w.findRelays(); len(ledger.peers) > 0 != c.doubted {
			t.Errorf("%s: the ledger's reads are doubted: %v", name, !c.doubted)
		}
	}
}

// A till checks a process that the window lacks. Another such process checks the ledger.
func TestARequestThatNamesItsSenderIsNotTakenForAnothers(t *testing.T) {
	const tillID, leftOut = 1, 9
	for from, doubted := range map[format.ProcessID]bool{leftOut: false, tillID: true, 0: true} {
		near, far := opening(3, abi.Stream), opening(3, abi.Stream)
		near.Traits, near.Remote = abi.IsDialled, address("10.0.0.9:80")
		near.Requests, far.Requests = []baseline.Request{{Method: "/Check", Headed: true}}, []baseline.Request{{Method: "/Check", Headed: from != 0, From: from}}
		w, ps := changed(lifeOf("till", "h", near), lifeOf("ledger", "h", far))
		till := w.network.sockets[near].talk
		ps[0].Process.ID, till.peers = tillID, nil
		if w.findRelays(); slices.Contains(till.peers, ps[1]) != doubted {
			t.Errorf("with a header from %d, the till's reads are doubted: %v", from, !doubted)
		}
	}
}
