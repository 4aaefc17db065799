package profile

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"reprise.dev/reprise/test/harness"
)

// A layout is plain Larkspur's topology, with the profile's routes and work added.
type layout struct {
	Links []struct {
		Between [2]string
		Delay   time.Duration
	}
	Hosts     []*host
	Processes []*process

	placement `yaml:"-"`
	relays    map[netip.AddrPort]bool // the addresses that are dialled to pass a proxy or source NAT
	proxied   map[netip.AddrPort]bool // the listeners behind a proxy, and whether each speaks gRPC
}

// A host is a place for services. When its machine vanishes, another takes the place, under a new name.
type host struct {
	Name        string
	Address     netip.Addr    `yaml:"machine"`
	ClockOffset time.Duration `yaml:"clock_offset"`

	machine  *machine
	replaced int // how many times
}

func (h *host) currentName() string {
	if h.replaced == 0 {
		return h.Name
	}
	return fmt.Sprintf("%s-r%d", h.Name, h.replaced)
}

type process struct {
	Name, Service, Host string
	Command             []string

	computes bool
	wideRate float64 // wide requests a second that customers send straight to it
}

func (p *process) listensAt() string { return p.Command[slices.Index(p.Command, "-listen")+1] }

func (p *process) listener() netip.AddrPort {
	return netip.MustParseAddrPort(strings.TrimPrefix(p.listensAt(), "tls://"))
}

// hostsOf lists the hosts that run a service, or all of them for "".
func (l *layout) hostsOf(service string) []*host {
	return slices.DeleteFunc(slices.Clone(l.Hosts), func(h *host) bool {
		return service != "" && !slices.ContainsFunc(l.Processes, func(p *process) bool { return p.Host == h.Name && p.Service == service })
	})
}

// A route is how one process reaches another.
type route int

const (
	direct route = iota
	throughDNAT
	throughSNAT
	throughProxy
)

// mixedRoutes are dealt in turn to the pairs of a caller and a callee, so half of those are indirect.
var mixedRoutes = []route{throughProxy, direct, direct, throughDNAT, direct, throughProxy, throughSNAT, direct}

// calleeFlags are the flags of Larkspur that list callees. Only capacity speaks HTTP.
var calleeFlags = []string{"-capacity", "-booking", "-pricing", "-ledger", "-regions", "-desks"}

// layOut also writes the topology, from which the load reads the gateways' addresses.
func (f *Fleet) layOut(ctx context.Context) error {
	var addresses []string
	for i := range f.Hosts {
		addresses = append(addresses, hostAddress(i).String())
	}
	generated, err := harness.Execute(harness.Command(ctx, f.Programs.path("larkspur-topology"),
		"-processes", fmt.Sprint(f.Processes), "-hosts", fmt.Sprint(f.Hosts), "-machines", strings.Join(addresses, ","), "-bin", f.Dir))
	if err != nil {
		return err
	}
	if err := yaml.Unmarshal(generated.Stdout, &f.layout); err != nil {
		return err
	}
	if err := f.place(); err != nil {
		return err
	}
	f.layout.chooseComputing()
	if f.Shapes || f.Wide {
		f.layout.addShapes(f.Shapes)
	}
	if f.Sidecars {
		f.layout.reroute([]route{throughProxy})
	} else {
		f.layout.reroute(mixedRoutes)
	}
	return os.WriteFile(f.path("topology.yaml"), generated.Stdout, 0o644)
}

// chooseComputing marks the last fifth of the processes. They are specialist desks, which call nobody.
func (l *layout) chooseComputing() {
	for _, p := range l.Processes[len(l.Processes)-len(l.Processes)/5:] {
		p.computes = true
	}
}

// reroute deals the routes afresh for each kind of call, so that even a small fleet has each kind through a proxy.
func (l *layout) reroute(routes []route) {
	l.proxied, l.relays = map[netip.AddrPort]bool{}, map[netip.AddrPort]bool{}
	for _, flag := range calleeFlags {
		dealt := 0
		for _, p := range l.Processes {
			value := slices.Index(p.Command, flag) + 1
			if value == 0 {
				continue
			}
			callees := strings.Split(p.Command[value], ",")
			for i, callee := range callees {
				callees[i] = l.via(routes[dealt%len(routes)], callee, flag != "-capacity")
				dealt++
			}
			p.Command[value] = strings.Join(callees, ",")
		}
	}
}

// via returns the address that reaches a callee by a route.
func (l *layout) via(r route, callee string, grpc bool) string {
	plain, secure := strings.CutPrefix(callee, "tls://")
	listener := netip.MustParseAddrPort(plain)
	address := listener.Addr()
	switch {
	case r == throughDNAT:
		address = virtual(address, dnatOffset)
	case r == throughSNAT, r == throughProxy && secure: // the proxies have no certificate
		address = virtual(address, snatOffset)
	case r == throughProxy:
		l.proxied[listener] = grpc
		address = memberAddress(clusterOf(address), proxyNet, l.owners[address]) // no two processes have one port, so it names the callee
	}
	if r == throughSNAT || r == throughProxy {
		l.relays[netip.AddrPortFrom(address, listener.Port())] = true
	}
	return strings.TrimSuffix(callee, plain) + netip.AddrPortFrom(address, listener.Port()).String()
}
