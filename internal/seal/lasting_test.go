package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// kept returns an end that was opened, and first answered, some milliseconds into second 110.
func kept(port uint16, opened, answered int64, opening uint32) format.Connection {
	c := stream(110, 0)
	c.ClientPort, c.Opened, c.OpenBy, c.Opening = port, c.Opened+1000*opened, c.OpenBy+1000*answered, opening
	return c
}

// undated returns an end whose opening an earlier agent did not hand on.
func undated(port uint16) format.Connection {
	c := kept(port, 0, 0, 0)
	c.Opened = 0
	return c
}

func TestEachKeptConnectionNeedsAnEndOfItsOwn(t *testing.T) {
	pool := ends{kept(41000, 0, 300, 7), kept(41002, 100, 300, 7), kept(41004, 200, 300, 7)}
	first, middle, last := kept(50000, 0, 0, 7), kept(50002, 100, 100, 7), kept(50004, 200, 200, 7)
	for name, c := range map[string]struct {
		toService, direct, accepted ends
		want                        seal.State
	}{
		"a pool is filled and then used":  {pool, nil, ends{last, middle, first}, seal.Sealed},
		"one of the pool has no end":      {pool, nil, ends{middle, last}, seal.Partial},
		"a direct call may have the end":  {pool[:1], ends{kept(42000, 0, 0, 7)}, ends{first}, seal.Partial},
		"a direct RPC may have the end":   {pool[:1], ends{kept(42000, 0, 0, 0)}, ends{first}, seal.Partial},
		"a direct call has its own":       {pool[:1], ends{kept(42000, 0, 0, 7)}, ends{first, middle}, seal.Sealed},
		"a direct call is to a database":  {pool[:1], ends{kept(42000, 0, 0, 8)}, ends{first}, seal.Sealed},
		"both agents were upgraded":       {ends{undated(41000)}, nil, ends{undated(50000)}, seal.Sealed},
		"the client's agent was upgraded": {ends{undated(41000)}, nil, ends{first}, seal.Sealed},
		"the server's agent was upgraded": {pool[:1], nil, ends{undated(50000)}, seal.Sealed},
		"two undated calls have one end":  {ends{undated(41000), undated(41002)}, nil, ends{undated(50000)}, seal.Partial},
	} {
		t.Run(name, func(t *testing.T) {
			keeping(map[string]ends{service: c.toService, "10.0.0.2": c.direct}, c.accepted).wantAt(t, 125, c.want)
		})
	}
}

type ends = []format.Connection

// keeping returns a network in which some ends have traffic for 20 s, while the service also has short calls.
func keeping(dialled map[string]ends, accepted ends) *network {
	n := newNetwork()
	for at := int64(110); at < 130; at++ {
		short := stream(at, at)
		short.ClientPort = uint16(45000 + at)
		n.dial(at, service, short)
		n.accept(at, short)
		for address, all := range dialled {
			for _, d := range all {
				d.Waited = at * second
				n.dial(at, address, d)
			}
		}
		for _, a := range accepted {
			n.accept(at, a)
		}
	}
	return n
}
