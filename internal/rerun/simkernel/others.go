package simkernel

import (
	"fmt"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
)

// Others are the clients of the stores that a scoped rerun does not run. They serve all the reruns of its window, at once.
type Others struct {
	// Lives have only their connections to those stores.
	Lives []*baseline.Life
	// These are as in Options.
	Prepared func(l *baseline.Life, name string) (stores.Statement, bool)
	Preamble func(l *baseline.Life, fd int32) []byte

	writes sync.Map // of a func() *stores.Writes, by protocol and addresses
}

// writesTo returns theirs at some servers, or nil if there are no others. The Process of each is less than 0; see eventOf.
func (all *Others) writesTo(protocol stores.Protocol, addresses []string) *stores.Writes {
	if all == nil {
		return nil
	}
	once, _ := all.writes.LoadOrStore(fmt.Sprint(protocol, addresses), sync.OnceValue(func() *stores.Writes {
		calls := make([][]*stores.Call, len(all.Lives))
		parallel.For(len(calls), func(i int) { calls[i] = all.decode(i, protocol, addresses) })
		return stores.IndexWrites(slices.Concat(calls...))
	}))
	return once.(func() *stores.Writes)()
}

func (all *Others) decode(i int, protocol stores.Protocol, addresses []string) []*stores.Call {
	l := all.Lives[i]
	server := stores.Server{
		Protocol: protocol,
		Prepared: func(_ int, name string) (stores.Statement, bool) { return all.Prepared(l, name) },
		Preamble: func(conn int) []byte {
			if o := l.Openings[conn]; o.Opened == 0 {
				return all.Preamble(l, o.FD)
			}
			return nil
		},
	}
	for conn, o := range l.Openings {
		if !slices.Contains(addresses, baseline.Address(o.Remote)) {
			continue
		}
		for _, x := range o.Exchanges {
			if len(x.Asks) > 0 {
				c := recordedCall(o, x, -1-i)
				c.Conn, server.Recorded = conn, append(server.Recorded, c)
			}
		}
	}
	server.DecodeSessions()
	return server.Recorded
}

func (all *Others) eventOf(c *stores.Call) EventID {
	return EventID{all.Lives[-1-c.Process].Process.ID, c.Seq}
}
