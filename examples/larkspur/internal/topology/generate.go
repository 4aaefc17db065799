package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The range of fleets, and the full fleet's number of services.
const (
	MinProcesses = 12
	MaxProcesses = 2400
	fullServices = 420
)

const (
	firstPort        = 7000 // every process has a port of its own, so any may share a machine
	recordersPort    = 6000 // on real machines, recorders take ports from here
	processesPerHost = 25
	processesPerReal = 50 // a real machine that runs more is several hosts
	pricingPerCaller = 4
	desksPerCaller   = 8
	coreServices     = 5
)

var (
	regions  = []string{"us", "eu", "ap"}
	links    = []Link{{[]string{"us", "eu"}, "40ms"}, {[]string{"us", "ap"}, "70ms"}, {[]string{"eu", "ap"}, "90ms"}}
	skews    = []string{"-100ms", "100ms", "30ms", "-60ms", "0s", "70ms", "-20ms"}
	subjects = strings.Fields(`customs insurance fuel hazmat currency congestion reefer security
		drayage demurrage carbon sanctions inspection canal piracy storage`)
)

// Options say what fleet to generate.
type Options struct {
	Processes       int
	Hosts           int    // if not 0, how many hosts; on real machines, at least that many
	Binaries        string // the folder that holds the larkspur binary
	CheckpointEvery time.Duration
	Base            netip.Addr // hosts take loopback addresses from this one up
	Machines        []string   // if any, real hosts to use instead, dealt to us, eu and ap in turn
	Workers         int        // in each region
	Recorders       []string   // if any, the machines that hold the recorders instead, dealt likewise
	Onlookers       []string   // machines that run nothing, and only need the fleet's config
	Simulate        bool       // whether to simulate long links and skewed clocks
	LargeHeaps      int        // how many desks keep HeapMB of past rulings
	HeapMB          int
}

// An instance is a process whose command is still being put together.
type instance struct {
	name, service, role string
	region              int
	secure              bool
	host, address       string
	flags               []string
}

type fleet struct {
	all []*instance
}

// Generate lays out a fleet. The same options give the same fleet.
func Generate(o Options) (*Topology, error) {
	switch {
	case o.Processes < MinProcesses || o.Processes > MaxProcesses:
		return nil, fmt.Errorf("a fleet has from %d to %d processes, not %d", MinProcesses, MaxProcesses, o.Processes)
	case o.Hosts != 0 && o.Hosts < len(regions):
		return nil, errors.New("a fleet has at least three hosts, one for each region")
	case o.Machines != nil && len(o.Machines) < len(regions):
		return nil, errors.New("name at least three machines, one for each region")
	case o.Machines == nil && (o.Recorders != nil || o.Onlookers != nil):
		return nil, errors.New("name the services' machines too")
	case o.Recorders != nil && len(o.Recorders) < len(regions):
		return nil, errors.New("name at least three recorders' machines, one for each region")
	case o.Machines == nil && !(o.Base.Is4() && o.Base.IsLoopback()):
		return nil, fmt.Errorf("the base address %v is not in 127.0.0.0/8", o.Base)
	}

	// Each region has the same number of booking shards, so a shard has one twin in each other.
	var f fleet
	n, stores, pricers := o.Processes, min(len(regions), o.Processes/10), len(regions)
	if n < 16 {
		pricers = 1 // or there would be too few desks
	}
	shards := max(1, n/(25*len(regions))) * len(regions)
	gateways := f.add("gateway", "gateway", shards, false)
	booking := f.add("booking", "booking", shards, false)
	pricing := f.add("pricing", "pricing", max(pricers, n/10), false)
	capacity := f.add("capacity", "capacity", max(stores, n/100), false)
	ledger := f.add("ledger", "ledger", max(stores, n/75), true)
	for _, g := range gateways {
		g.secure = regions[g.region] == "ap"
	}

	desks, left := max(3, n*fullServices/MaxProcesses-coreServices), n-len(f.all)
	front := f.addDesks(0, (desks+1)/2, (left+1)/2)
	specialists := f.addDesks((desks+1)/2, desks/2, left/2)
	if o.LargeHeaps > len(specialists) {
		return nil, fmt.Errorf("a fleet of %d has room for %d large heaps, not %d", n, len(specialists), o.LargeHeaps)
	}
	for _, d := range specialists[len(specialists)-o.LargeHeaps:] {
		d.flags = append(d.flags, "-heap", strconv.Itoa(o.HeapMB))
	}

	t := &Topology{CheckpointEvery: o.CheckpointEvery.String(), Hosts: f.place(o)}
	for _, name := range slices.Concat(o.Machines, o.Recorders, o.Onlookers) {
		if !slices.Contains(t.Machines, Machine{name}) {
			t.Machines, t.FirstPort = append(t.Machines, Machine{name}), recordersPort
		}
	}
	for i, g := range gateways {
		g.calls("-booking", near(g, booking))
		g.calls("-pricing", share(gateways, i, pricing, pricingPerCaller))
		g.calls("-ledger", ledger)
	}
	for i, b := range booking {
		twins := booking[i-i%len(regions):][:len(regions)]
		b.calls("-regions", slices.DeleteFunc(slices.Clone(twins), func(twin *instance) bool { return twin == b }))
		b.calls("-pricing", share(booking, i, pricing, pricingPerCaller))
		b.calls("-capacity", near(b, capacity))
		b.calls("-ledger", ledger)
	}
	connectDesks(pricing, front)
	connectDesks(front, specialists)

	if o.Recorders == nil {
		o.Recorders = o.Machines
	}
	for region, name := range regions {
		cluster := Cluster{Name: name, Recorders: 3, Workers: o.Workers}
		for i := region; i < len(o.Recorders); i += len(regions) {
			cluster.Machines = append(cluster.Machines, o.Recorders[i])
		}
		t.Clusters = append(t.Clusters, cluster)
	}
	if o.Simulate {
		t.Links = links
	}
	binary := o.Binaries + string(filepath.Separator) + "larkspur" // Join would drop a leading "./"
	for _, p := range f.all {
		command := append([]string{binary, p.role, "-name", p.name, "-listen", p.address}, p.flags...)
		process := Process{Name: p.name, Service: p.service, Host: p.host, Command: command}
		t.Processes = append(t.Processes, process)
	}
	return t, nil
}

// add deals a service's instances to the regions, carrying on from where the last service stopped.
func (f *fleet) add(service, role string, count int, secure bool) []*instance {
	added := make([]*instance, count)
	for i := range added {
		region := len(f.all) % len(regions)
		name := fmt.Sprintf("%s-%s-%d", service, regions[region], i/len(regions)+1)
		added[i] = &instance{name: name, service: service, role: role, region: region, secure: secure}
		f.all = append(f.all, added[i])
	}
	return added
}

// addDesks adds one tier of desk services. The first is the hot one, which every caller uses.
func (f *fleet) addDesks(first, services, processes int) []*instance {
	var tier []*instance
	for i := range services {
		count := (processes - len(tier)) / (services - i)
		if i == 0 && services > 1 {
			count = max(min(count, len(regions)), processes/25)
		}
		number := first + i
		name := subjects[number%len(subjects)]
		if number >= len(subjects) {
			name += strconv.Itoa(number/len(subjects) + 1)
		}
		tier = append(tier, f.add(name, "desk", count, number%10 == 9)...)
	}
	return tier
}

// place makes the hosts, and gives each instance a host and an address.
func (f *fleet) place(o Options) []Host {
	addresses := o.Machines
	if addresses == nil {
		perRegion := (len(f.all)/len(regions) + processesPerHost - 1) / processesPerHost
		for ip := o.Base; len(addresses) < cmp.Or(o.Hosts, perRegion*len(regions)); ip = ip.Next() {
			addresses = append(addresses, ip.String())
		}
	} else if len(addresses)%len(regions) == 0 { // or a machine's hosts would be in different regions
		hosts := cmp.Or(o.Hosts, (len(f.all)-1)/processesPerReal+1)
		addresses = slices.Repeat(addresses, (hosts-1)/len(addresses)+1)
	}
	hosts := make([]Host, len(addresses))
	inRegion := make([][]int, len(regions))
	for i := range hosts {
		region := i % len(regions)
		hosts[i] = Host{Name: fmt.Sprintf("%s-%d", regions[region], i/len(regions)+1), Cluster: regions[region]}
		if o.Simulate {
			hosts[i].ClockOffset = skews[i%len(skews)]
		}
		if o.Machines != nil {
			hosts[i].Machine = addresses[i]
		}
		inRegion[region] = append(inRegion[region], i)
	}
	for i, p := range f.all {
		choices := inRegion[p.region]
		host := choices[i/len(regions)%len(choices)]
		p.host, p.address = hosts[host].Name, net.JoinHostPort(addresses[host], strconv.Itoa(firstPort+i))
		if p.secure {
			p.address = "tls://" + p.address
		}
	}
	return hosts
}

// connectDesks gives each caller an instance of the tier's hot service, and a few of the others.
func connectDesks(callers, tier []*instance) {
	hot := 1
	for hot < len(tier) && tier[hot].service == tier[0].service {
		hot++
	}
	for i, c := range callers {
		c.calls("-desks", slices.Concat(share(callers, i, tier[:hot], 1), share(callers, i, tier[hot:], desksPerCaller-1)))
	}
}

func (p *instance) calls(flag string, peers []*instance) {
	addresses := make([]string, len(peers))
	for i, peer := range peers {
		addresses[i] = peer.address
	}
	p.flags = append(p.flags, flag, strings.Join(addresses, ","))
}

// near is the instances in the caller's region, or all of them if it has none.
func near(caller *instance, peers []*instance) []*instance {
	local := slices.DeleteFunc(slices.Clone(peers), func(p *instance) bool { return p.region != caller.region })
	if len(local) == 0 {
		return peers
	}
	return local
}

// share is the part of the nearby peers that callers[i] uses: want of them, or more if some would
// otherwise go unused. So connections grow with the fleet, and not with its square.
func share(callers []*instance, i int, peers []*instance, want int) []*instance {
	peers = near(callers[i], peers)
	neighbours := len(near(callers[i], callers))
	part := make([]*instance, min(len(peers), max(want, (len(peers)+neighbours-1)/neighbours)))
	for j := range part {
		part[j] = peers[(i/len(regions)*len(part)+j)%len(peers)]
	}
	return part
}
