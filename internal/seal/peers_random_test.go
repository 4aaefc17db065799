package seal_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
)

// A network has two enrolled hosts, a machine that has not enrolled, and Services that may lead to any of them. There are
// few ports and few first bytes, so that connections to strangers look like those between recorded processes.
type network struct {
	*fleet
	rng        *rand.Rand
	backends   map[string][]int // of each Service, by machine
	declared   map[string]bool
	masquerade bool
	translator bool // the clients' agents can ask their kernels
	summaries  [2][]*format.Summary
}

const (
	strangeMachine = 2
	networkSeconds = 30
)

func machineAddress(machine int) string { return fmt.Sprint("10.0.0.", machine+1) }
func podAddress(machine int) string     { return fmt.Sprint("10.244.", machine, ".5") }

func newNetwork(seed uint64) *network {
	rng := rand.New(rand.NewPCG(seed, 2))
	n := &network{
		fleet: newFleet("0", "1"), rng: rng, backends: map[string][]int{}, declared: map[string]bool{},
		masquerade: rng.IntN(2) == 0, translator: rng.IntN(3) > 0,
	}
	n.Roster.Through = networkSeconds * second
	for i := range 3 {
		address := fmt.Sprint("10.96.0.", i+1)
		n.backends[address] = [][]int{{0}, {1}, {0, 1}, {1, strangeMachine}, {0, 1, 1, 1, strangeMachine}}[rng.IntN(5)]
		if n.declared[address] = rng.IntN(4) == 0; n.declared[address] {
			n.route(fmt.Sprint("route-", i), address, 1)
		}
	}
	for host := range n.summaries {
		for at := range int64(networkSeconds) {
			s := n.say(fmt.Sprint(host), max(1, at*second), (at+1)*second)
			s.ListsAddresses, s.Addresses = true, []string{machineAddress(host), podAddress(host)}
			n.summaries[host] = append(n.summaries[host], s)
		}
	}
	return n
}

// peer returns the entry for an address in one of a host's summaries.
func (n *network) peer(host int, at int64, address string, port uint64) *format.Peer {
	s := n.summaries[host][at]
	for i, p := range s.Peers {
		if p.Address == address && p.Port == port {
			return &s.Peers[i]
		}
	}
	s.Peers = append(s.Peers, format.Peer{Address: address, Port: port, From: s.Since + 1, To: s.Time, Outside: true, OpenBy: s.Since + 1})
	return &s.Peers[len(s.Peers)-1]
}

// A listedEnd is an end of a connection, as a window asks about it.
type listedEnd struct {
	host    int
	address format.Endpoint
	port    uint16
}

// A call is the truth about one connection through a Service.
type call struct {
	service        string
	client, server int
	recordedClient bool
	headed         bool        // its messages name their senders
	ends           []listedEnd // those that recorded processes have
}

func (n *network) call(at int64) call {
	rng := n.rng
	c := call{service: fmt.Sprint("10.96.0.", 1+rng.IntN(3)), client: rng.IntN(2), recordedClient: rng.IntN(4) > 0}
	c.server = n.backends[c.service][rng.IntN(len(n.backends[c.service]))]
	dialled := format.Connection{ClientPort: 40000 + uint16(rng.IntN(4)), Read: rng.IntN(8) > 0, Opening: uint32(rng.IntN(3))}
	c.headed = dialled.Opening == 0
	dialled.HTTP = c.headed || rng.IntN(3) == 0
	if c.recordedClient {
		p := n.peer(c.client, at, c.service, 80)
		p.Connections = append(p.Connections, dialled)
		if n.translator {
			p.Backends = append(p.Backends, format.Backend{Address: must.Get(format.ParseEndpoint(podAddress(c.server) + ":8080")), OpenBy: p.OpenBy, Read: dialled.Read})
		}
		c.ends = append(c.ends, listedEnd{c.client, p.Endpoint(), dialled.ClientPort})
	}
	if c.server == strangeMachine {
		return c
	}
	source, accepted := podAddress(c.client), format.Connection{ClientPort: dialled.ClientPort, Read: true, Opening: dialled.Opening, HTTP: dialled.HTTP}
	if n.masquerade {
		source, accepted.ClientPort = machineAddress(c.client), 40000+uint16(rng.IntN(12))
	}
	if rng.IntN(3) == 0 { // its first write was read in parts
		accepted.Opening = rng.Uint32()
	}
	p := n.peer(c.server, at, source, 0)
	p.Connections = append(p.Connections, accepted)
	c.ends = append(c.ends, listedEnd{c.server, format.EndpointAt(netip.AddrPortFrom(netip.MustParseAddr(source), 0)), accepted.ClientPort})
	return c
}

// No undeclared stranger is sealed, time whose peers are proved or declared is, and no recorded process is called outside.
func TestPeersAreProvedOrDeclaredOnRandomNetworks(t *testing.T) {
	var hidden, proved int
	for seed := range uint64(300) {
		n := newNetwork(seed)
		calls := make([][]call, networkSeconds)
		for at := range calls {
			for range n.rng.IntN(5) {
				calls[at] = append(calls[at], n.call(int64(at)))
			}
		}
		verdict := n.judge(0)
		table := verdict.PeerTable(0, networkSeconds*second)
		for at, made := range calls[:networkSeconds-5] {
			stranger, unproved := false, false
			for _, c := range made {
				undeclared := c.recordedClient && !n.declared[c.service]
				stranger, unproved = stranger || undeclared && c.server == strangeMachine, unproved || undeclared && !n.translator
				for _, e := range c.ends {
					if len(c.ends) == 2 && !c.headed && !table.MayBeRecorded(fmt.Sprint(e.host), e.address, e.port) {
						t.Fatalf("seed %d, second %d: both ends of %+v are recorded, and the peer of %+v is outside", seed, at, c, e)
					}
				}
			}
			switch sealed := verdict.Span(max(2, int64(at)*second+1), int64(at+1)*second).State == seal.Sealed; {
			case sealed && stranger:
				t.Fatalf("seed %d: second %d is sealed, though a machine that has not enrolled had one of %+v", seed, at, made)
			case !sealed && !stranger && !unproved:
				t.Fatalf("seed %d: second %d is not sealed, though every peer of %+v is proved or declared", seed, at, made)
			case stranger:
				hidden++
			case sealed && n.translator && len(made) > 0:
				proved++
			}
		}
	}
	if hidden < 500 || proved < 500 {
		t.Errorf("only %d seconds had a stranger, and %d were proved", hidden, proved)
	}
}
