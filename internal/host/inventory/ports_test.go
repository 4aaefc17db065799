package inventory_test

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
)

// A script is one life, which began at some time.
type script struct{ start time.Time }

func (script) Name() string { return "script" }

func (s script) List(time.Time) inventory.Listing {
	holds := func(inventory.Process) inventory.Match { return inventory.SameLife }
	return inventory.Listing{Through: time.Now(), Lives: []inventory.Life{{Name: "booking", Start: s.start, Holds: holds}}}
}

// The life begins at second 10. Its recorded process is born at second 25, and listens from second 27 on.
func TestAScriptThatServesInItsServicesPlaceIsMissing(t *testing.T) {
	own, other := netip.MustParseAddrPort("10.0.0.1:80"), netip.MustParseAddrPort("10.0.0.1:81")
	for name, c := range map[string]struct {
		address     netip.AddrPort
		from, until int // another socket listens in these seconds
		recorded    bool
		missing     bool
	}{
		"a stock build":                      {address: own, from: 11, until: 24, missing: true},
		"a migration":                        {},
		"a tool with a port of its own":      {address: other, from: 11, until: 24},
		"a socket that it hands on":          {address: own, from: 11, until: 99},
		"a server from before the life":      {address: own, from: 5, until: 24},
		"a recorded process of another life": {address: own, from: 11, until: 24, recorded: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock, now := inventory.Clock{Wall: time.Now()}, 0
			isOpen := func() bool { return c.from <= now && now < c.until }
			source := inventory.WithStrangers(script{clock.Time(10 * second)}, func() (sockets []inventory.Socket, _ error) {
				if isOpen() {
					return []inventory.Socket{{Address: c.address, Inode: 1}}, nil
				}
				return nil, nil
			}, func(address netip.AddrPort) format.ProcessID {
				if now >= 27 && address == own {
					return 1
				} else if c.recorded && isOpen() {
					return 2
				}
				return 0
			})
			var stated format.Statement
			ledger := inventory.NewLedger(1)
			for now = 1; now <= 35; now++ {
				time.Sleep(time.Second)
				if now >= 25 {
					ledger = ledger.With([]inventory.Process{{ID: 1, Born: 25 * second, Seen: int64(now) * second}})
				}
				account := ledger.State(source.List(time.Time{}), clock, int64(now)*second)
				ledger, stated.Missing, stated.Allowed = account.Next, append(stated.Missing, account.Missing...), append(stated.Allowed, account.Allowed...)
			}
			if ledger.Through != 35*second || covers(stated.Missing, 20*second) != c.missing || covers(stated.Allowed, 20*second) == c.missing {
				t.Errorf("%s: it is stated through %d, as %+v", name, ledger.Through, stated)
			}
		})
	}
}

func TestTheKernelListsASocketWhileItListens(t *testing.T) {
	listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	address := netip.MustParseAddrPort(listener.Addr().String())
	if sockets := must.Get(inventory.ListeningSockets()); !slices.ContainsFunc(sockets, func(s inventory.Socket) bool { return s.Address == address && s.Inode != 0 }) {
		t.Errorf("%v is not among %v", address, sockets)
	}
}
