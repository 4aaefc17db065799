package hostdir

import (
	"net/netip"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// A stray has dialled some address from the first ports of a client of the host, at about the same time.
func TestAClientsEndAloneShowsAStrayOnlyIfItIsNoCoincidence(t *testing.T) {
	const tick = 1000
	server, client := netip.MustParseAddrPort("10.0.0.1:80"), netip.MustParseAddr("10.0.0.2")
	for _, c := range []struct {
		connections, claimed uint16
		ticksApart           int64
		want                 bool
	}{{1, 1, 1, true}, {1, 1, 2, false}, {100, 2, 0, false}, {100, 3, 0, true}} {
		all, used := claims{connections: map[abi.ConnectionHash]*connectionClaim{}}, map[Connection]bool{}
		for port := range c.connections {
			from := netip.AddrPortFrom(client, 40000+port)
			used[Connection{Local: server, Remote: from, Opened: tick, Stream: true}] = true
			if port < c.claimed {
				all.connections[abi.TranslatedHash(abi.Dials, endOf(from), tick-c.ticksApart)] = &connectionClaim{tag: 7}
			}
		}
		if got := len(all.matchConnections(used, 1)) > 0; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
