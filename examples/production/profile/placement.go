package profile

import (
	"fmt"
	"net/netip"
)

// maxMembers is how many addresses there are for the machines that every member has.
const maxMembers = 250

// A placement says which member of the team has the machine at each address.
//
// The first member has the database. The next Options.Servers have the caches and the recorders, the last
// Options.WorkerMembers have the workers, and the others have the hosts. A team of one has everything. Every member has
// routers and an engineer's machine. One with hosts also has their proxies, and a share of the customers.
type placement struct {
	owners   map[netip.Addr]int
	forHosts members
}

// members are some of a team that follow each other.
type members struct{ first, count int }

// dealt is the one of them that gets the ith of some machines.
func (m members) dealt(i int) int { return m.first + i%m.count }

func (f *Fleet) place() error {
	size := max(1, len(f.Team.Members))
	forServers, forHosts, forWorkers := members{0, 1}, members{0, 1}, members{0, 1}
	if size > 1 {
		forServers, forHosts = members{1, f.Servers}, members{1 + f.Servers, size - 1 - f.Servers - f.WorkerMembers}
		if f.Servers < 1 || f.WorkerMembers < 0 || forHosts.count < 1 || forHosts.count > f.Hosts || size > maxMembers {
			return fmt.Errorf("a team has a member for the database, at least one for servers, from 1 to %d for hosts, and at most %d in all; this has %d, with %d for servers and %d for workers",
				f.Hosts, maxMembers, size, f.Servers, f.WorkerMembers)
		}
		if forWorkers = forHosts; f.WorkerMembers > 0 {
			forWorkers = members{size - f.WorkerMembers, f.WorkerMembers}
		}
	}
	p := placement{owners: map[netip.Addr]int{database.Addr(): 0}, forHosts: forHosts}
	var servers []netip.Addr
	for cluster := range Clusters {
		servers = append(servers, cacheOf(cluster).Addr())
	}
	for _, r := range f.recorders() {
		servers = append(servers, r.address)
	}
	for i, address := range servers {
		p.owners[address] = forServers.dealt(i)
	}
	for i, h := range f.layout.Hosts {
		p.owners[h.Address] = forHosts.dealt(i)
	}
	for i, w := range f.workers() {
		p.owners[w.address] = forWorkers.dealt(i)
	}
	for member := range size {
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
	if member < p.forHosts.first || member >= p.forHosts.first+p.forHosts.count {
		return 0
	}
	return 1 / float64(p.forHosts.count)
}
