package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// The server reads a request when it did live, though the change may have kept the client from sending it.
func TestAReadFromARecordedProcessWithoutTagsIsListed(t *testing.T) {
	const at, own, other = "10.0.0.1:80", "10.0.0.2:5000", "10.9.9.9:6000"
	for _, c := range []struct {
		name, dials, seenAs string
		reached, listed     bool
	}{
		{"directly", at, own, true, true},
		{"through NAT", at, other, true, true},
		{"before the change reaches the client", at, own, false, false},
		{"from a client that is really outside", "10.0.0.3:5432", other, true, false},
	} {
		dial, accepted := opening(4, abi.Stream), opening(4, abi.Stream)
		dial.Traits, dial.Local, dial.Remote = abi.IsDialled, address(own), address(c.dials)
		accepted.Local, accepted.Remote, accepted.Exchanges = address(at), address(c.seenAs), []*baseline.Exchange{{}}
		w, ps := changed(lifeOf("client", "a", dial), lifeOf("server", "b", listening(at), accepted))
		if c.reached {
			ps[0].leave(0, "")
		}
		ps[1].replays(t, question(unix.SYS_READ, 4, ""), abi.Record{Kind: abi.Read, Flags: abi.Kept, Time: ms, Result: 3, Data: pieces([]byte("get"))})
		if w.assumes("no tags") != c.listed {
			t.Errorf("%s: the rerun assumes %v", c.name, w.outcome.Assumed)
		}
	}
}
