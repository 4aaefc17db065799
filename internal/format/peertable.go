package format

import (
	"maps"
	"slices"
)

// A PeerTable is what the whole fleet's summaries say of the peers that no tag named, over some time.
// A window keeps one, since it may lack the logs that would show this.
type PeerTable struct {
	Names PeerNames `json:"names,omitempty"`
	// Since, if not 0, is the time before which the summaries were not read. A long run-up begins earlier.
	Since int64 `json:"since,omitempty"`
	// Unknown has the addresses that are neither public, nor named, nor those of a host that has reported on that time.
	Unknown map[Endpoint]bool `json:"unknown,omitempty"`
	// Routes has the addresses that were declared as routes, or translated to an enrolled host's.
	Routes map[Endpoint]bool `json:"routes,omitempty"`
	// Recorded has, by host and then by peer, the client ports of the connections whose other end
	// may be a recorded process's. The ports are in order.
	Recorded map[string]map[Endpoint][]uint16 `json:"recorded,omitempty"`
	// Headed likewise has the accepted connections whose client can be recorded only if each of its requests names it in a header.
	Headed map[string]map[Endpoint][]uint16 `json:"headed,omitempty"`
	// Untraced has the hosts whose processes dialled a private address, sent no tag of either sort, and were matched with no
	// recorded server. Through SNAT or a TCP proxy, such a connection may be any that seems to come from outside.
	Untraced map[string]bool `json:"untraced,omitempty"`
	// Outside has the addresses that had any other traffic.
	Outside map[Endpoint]bool `json:"-"`
}

// NewPeerTable returns a table with no peers.
func NewPeerTable(names PeerNames) *PeerTable {
	return &PeerTable{
		Names: names, Unknown: map[Endpoint]bool{}, Routes: map[Endpoint]bool{},
		Recorded: map[string]map[Endpoint][]uint16{}, Headed: map[string]map[Endpoint][]uint16{},
		Untraced: map[string]bool{}, Outside: map[Endpoint]bool{},
	}
}

// AddRecorded adds a connection to Recorded.
func (t *PeerTable) AddRecorded(host string, peer Endpoint, clientPort uint16) {
	addPort(t.Recorded, host, peer, clientPort)
}

// AddHeaded adds a connection to Headed.
func (t *PeerTable) AddHeaded(host string, peer Endpoint, clientPort uint16) {
	addPort(t.Headed, host, peer, clientPort)
}

func addPort(byHost map[string]map[Endpoint][]uint16, host string, peer Endpoint, clientPort uint16) {
	if byHost[host] == nil {
		byHost[host] = map[Endpoint][]uint16{}
	}
	ports := byHost[host][peer]
	if i, found := slices.BinarySearch(ports, clientPort); !found {
		byHost[host][peer] = slices.Insert(ports, i, clientPort)
	}
}

func addPorts(to, from map[string]map[Endpoint][]uint16) {
	for host, peers := range from {
		for peer, ports := range peers {
			for _, port := range ports {
				addPort(to, host, peer, port)
			}
		}
	}
}

// MayBeRecorded reports whether a connection is in Recorded or Headed, or its peer is in Unknown or Routes.
func (t *PeerTable) MayBeRecorded(host string, peer Endpoint, clientPort uint16) bool {
	_, headed := slices.BinarySearch(t.Headed[host][peer], clientPort)
	return headed || t.MayBeUnnamed(host, peer, clientPort)
}

// MayBeUnnamed is MayBeRecorded for the other end of a message that has no tag in its header.
func (t *PeerTable) MayBeUnnamed(host string, peer Endpoint, clientPort uint16) bool {
	_, recorded := slices.BinarySearch(t.Recorded[host][peer], clientPort)
	return recorded || t.Unknown[peer] || t.Routes[peer]
}

// Add takes in the table of an earlier time, which may be nil, and returns t.
func (t *PeerTable) Add(earlier *PeerTable) *PeerTable {
	if earlier == nil {
		return t
	}
	t.Since = earlier.Since
	maps.Copy(t.Unknown, earlier.Unknown)
	maps.Copy(t.Routes, earlier.Routes)
	maps.Copy(t.Untraced, earlier.Untraced)
	maps.Copy(t.Outside, earlier.Outside)
	addPorts(t.Recorded, earlier.Recorded)
	addPorts(t.Headed, earlier.Headed)
	return t
}
