package profile

import (
	"fmt"
	"net/netip"
)

// maxMembers is how many addresses there are for the machines that every member has.
const maxMembers = 250

// A placement says which member of the team has the machine at each address.
//
// The first member has the database. The next Options.Servers have the caches and the recorders, and the others have
// the hosts and the workers, each dealt in turn. A team of one has everything. Every member has routers and an engineer's machine.
// One with hosts also has their proxies, and a share of the customers.
type placement struct {
	owners    map[netip.Addr]int
	firstHost int // the first member that has hosts
	members   int
}

func (f *Fleet) place() error {
	p := placement{owners: map[netip.Addr]int{database.Addr(): 0}, members: max(1, len(f.Team.Members))}
	firstServer := 0
	if p.members > 1 {
		firstServer, p.firstHost = 1, 1+f.Servers
		if left := p.members - p.firstHost; f.Servers < 1 || left < 1 || left > f.Hosts || p.members > maxMembers {
			return fmt.Errorf("a team has a member for the database, at least one for servers, from 1 to %d for hosts, and at most %d in all; this has %d, with %d for servers",
				f.Hosts, maxMembers, p.members, f.Servers)
		}
	}
	var servers []netip.Addr
	for cluster := range Clusters {
		servers = append(servers, cacheOf(cluster).Addr())
	}
	for _, r := range f.recorders() {
		servers = append(servers, r.address)
	}
	for i, address := range servers {
		p.owners[address] = firstServer + i%max(1, p.firstHost-firstServer)
	}
	for i, h := range f.layout.Hosts {
		p.owners[h.Address] = p.firstHost + i%(p.members-p.firstHost)
	}
	for i, w := range f.workers() {
		p.owners[w.address] = p.firstHost + i%(p.members-p.firstHost)
	}
	for member := range p.members {
		p.owners[customersOf(member)], p.owners[memberAddress(0, engineerNet, member)] = member, member
		for cluster := range Clusters {
			p.owners[memberAddress(cluster, routerNet, member)], p.owners[memberAddress(cluster, proxyNet, member)] = member, member
		}
	}
	f.layout.placement = p
	return nil
}

// owns reports whether the machine at an address is this member's to run.
func (f *Fleet) owns(a netip.Addr) bool { return f.layout.owners[a] == f.Team.Me }

// shareOfCustomers is the part of the load that a member sends.
func (p placement) shareOfCustomers(member int) float64 {
	if member < p.firstHost {
		return 0
	}
	return 1 / float64(p.members-p.firstHost)
}
