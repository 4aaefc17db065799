package topology

import (
	"net/netip"
	"strings"
	"testing"
)

func TestEveryFleetIsWhole(t *testing.T) {
	sizes := []int{600, 1200, 2399, 2400}
	for n := MinProcesses; n <= 300; n++ {
		sizes = append(sizes, n)
	}
	for _, n := range sizes {
		fleet, err := Generate(Options{Processes: n, Base: netip.MustParseAddr("127.7.0.1")})
		if err != nil {
			t.Fatal(err)
		}
		names, services, callers := map[string]bool{}, map[string]bool{}, map[string]int{}
		for _, p := range fleet.Processes {
			names[p.Name], services[p.Service], callers[p.Flag("-listen")] = true, true, 0
		}
		if len(fleet.Processes) != n || len(names) != n || len(callers) != n || n == MaxProcesses && len(services) != 420 {
			t.Fatalf("%d: %d processes, %d names, %d addresses, %d services", n, len(fleet.Processes), len(names), len(callers), len(services))
		}
		for _, p := range fleet.Processes {
			for i := 7; i < len(p.Command); i += 2 {
				for address := range strings.SplitSeq(p.Command[i], ",") {
					if _, ok := callers[address]; !ok {
						t.Fatalf("%d: %s calls %q, where nobody listens", n, p.Name, address)
					}
					callers[address]++
				}
			}
		}
		for _, p := range fleet.Processes {
			if p.Service != "gateway" && callers[p.Flag("-listen")] == 0 {
				t.Errorf("%d: nobody calls %s", n, p.Name)
			}
		}
	}
}

func TestRealMachines(t *testing.T) {
	fleet, err := Generate(Options{Processes: 120, Machines: []string{"a", "b", "c", "d"}, LargeHeaps: 2, HeapMB: 64})
	if err != nil {
		t.Fatal(err)
	}
	address, heaps := map[string]string{}, 0
	for _, h := range fleet.Hosts {
		address[h.Name] = h.Machine
	}
	for _, p := range fleet.Processes {
		if !strings.HasPrefix(strings.TrimPrefix(p.Flag("-listen"), "tls://"), address[p.Host]+":") {
			t.Errorf("%s listens at %s, but runs on %s", p.Name, p.Flag("-listen"), address[p.Host])
		}
		if p.Flag("-heap") == "64" {
			heaps++
		}
	}
	if heaps != 2 || len(fleet.Hosts) != 4 || len(fleet.Gateways()) != 3 {
		t.Errorf("%d large heaps, %d hosts, gateways in %d regions", heaps, len(fleet.Hosts), len(fleet.Gateways()))
	}
}
