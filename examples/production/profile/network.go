package profile

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
)

// Clusters are the fleet's three regions.
var Clusters = [...]string{"us", "eu", "ap"}

// Cluster c, from 0, has the addresses 10.(c+1).0.0/16. Its hosts begin at 10.(c+1).1.1, and its stores, recorders and workers
// are in 10.(c+1).0.0/24, at these last bytes.
const (
	cacheByte    = 3
	databaseByte = 4 // only in the first cluster
	recorderByte = 11
	workerByte   = 200
)

// A subnet is the third byte of the addresses of a kind of machine that every member of the team has.
type subnet byte

const (
	engineerNet subnet = 252 + iota // only in the first cluster
	proxyNet
	routerNet
)

// Adding one of these to the second byte of a host's address gives a virtual address of that host.
const (
	dnatOffset = 16 // the caller's host translates it, as for a ClusterIP
	snatOffset = 32 // the host's router does, and changes the caller's address and port too, as a balancer would
)

// dnatRange has every address with dnatOffset.
const dnatRange = "10.16.0.0/12"

const mtu = 9000

const (
	hostRules = `table ip profile { chain output { type nat hook output priority -100;
	ip daddr ` + dnatRange + ` meta l4proto tcp dnat to ip daddr & 255.15.255.255; }; }`
	routerRules = `table ip profile {
	chain arrive { type nat hook prerouting priority -100; ip daddr %s/16 meta l4proto tcp dnat to ip daddr & 255.15.255.255; }
	chain leave { type nat hook postrouting priority 100; ct status dnat snat to %s fully-random; }
}`
)

func addressIn(cluster, last int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(cluster + 1), 0, byte(last)})
}

func memberAddress(cluster int, kind subnet, member int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(cluster + 1), byte(kind), byte(member + 1)})
}

func rangeOf(cluster int, kind subnet) netip.Prefix {
	return netip.PrefixFrom(memberAddress(cluster, kind, 0), 24).Masked()
}

// allCustomers are public addresses, and are next to every cluster.
var allCustomers = netip.PrefixFrom(customersOf(0), 24).Masked()

func customersOf(member int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 51, 100, byte(member + 1)})
}

// hostAddress is that of the fleet's host number i. Hosts are dealt to the clusters in turn.
func hostAddress(i int) netip.Addr {
	n := i / len(Clusters)
	return netip.AddrFrom4([4]byte{10, byte(i%len(Clusters) + 1), byte(1 + n/250), byte(1 + n%250)})
}

func clusterOf(a netip.Addr) int { return int(a.As4()[1]%dnatOffset) - 1 }

func virtual(a netip.Addr, offset byte) netip.Addr {
	b := a.As4()
	b[1] += offset
	return netip.AddrFrom4(b)
}

// actual is the address for which one in a cluster stands, if it is virtual.
func actual(a netip.Addr) netip.Addr {
	b := a.As4()
	b[1] %= dnatOffset
	return netip.AddrFrom4(b)
}

// A network is a member's router for each cluster, and the links between all routers. It reaches nothing else.
type network struct {
	routers [len(Clusters)]*machine
	wan     wan
}

// route makes a machine the router of a cluster.
func (n *network) route(cluster int, router *machine) error {
	n.routers[cluster] = router
	err := router.do(func() error {
		return errors.Join(n.wan.connect(cluster, "wan"), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	})
	if err != nil {
		return err
	}
	own := memberAddress(cluster, routerNet, n.wan.team.Me)
	commands := []string{"link set lo up", fmt.Sprintf("addr add %v/32 dev lo", own), fmt.Sprintf("link set wan mtu %d txqueuelen 10000 up", mtu)}
	commands = append(commands, "route add 10.0.0.0/8 dev wan", fmt.Sprintf("route add %v dev wan", allCustomers))
	return errors.Join(router.ip(commands...),
		router.configure("nft -f -", fmt.Sprintf(routerRules, virtual(addressIn(cluster, 0), snatOffset), own)))
}

// cable names the router's end of a machine's link.
func cable(a netip.Addr) string { return fmt.Sprintf("to%x", a.As4()) }

// plug links a machine to a cluster's router, by which it then reaches a range of addresses.
func (n *network) plug(m *machine, a netip.Addr, cluster int, reaches string) error {
	device, router := fmt.Sprint("eth", cluster), memberAddress(cluster, routerNet, n.wan.team.Me)
	err := n.routers[cluster].ip(
		fmt.Sprintf("link add name %s mtu %d type veth peer name %s mtu %[2]d netns %[4]d", cable(a), mtu, device, m.thread),
		fmt.Sprintf("addr add %v/32 dev %s", router, cable(a)), // with arp_ignore, only a link's own address is answered for
		fmt.Sprintf("link set %s up", cable(a)),
		fmt.Sprintf("route replace throw %v/32 metric 1", a), // once it is unplugged, it is not sought on the wan
		fmt.Sprintf("route add %v/32 dev %s", a, cable(a)))
	if err != nil {
		return err
	}
	return m.ip("link set lo up", fmt.Sprintf("addr add %v/32 dev %s", a, device), fmt.Sprintf("link set %s up", device),
		fmt.Sprintf("route add %s via %v dev %s onlink", reaches, router, device))
}

// unplug cuts a machine off, so that its peers get no word of what becomes of its connections.
func (n *network) unplug(a netip.Addr) error {
	return n.routers[clusterOf(a)].ip("link del " + cable(a))
}
