package agent

import (
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"
)

// A hardware lists what identifies a machine and is not copied with its disk. It is empty if nothing can be read.
type hardware []string

// readHardware returns the identity that the firmware or the hypervisor gives the machine. Only root may read that,
// and not every machine has one, so failing that it returns the addresses of the network cards. sys is /sys.
func readHardware(sys fs.FS) (h hardware) {
	files := []string{"class/dmi/id/product_uuid"}
	if id, err := fs.ReadFile(sys, files[0]); err != nil || strings.TrimSpace(string(id)) == "" {
		files, _ = fs.Glob(sys, "class/net/*/device") // the pattern is sound; a virtual interface has no device
		for i, device := range files {
			files[i] = path.Join(path.Dir(device), "address")
		}
	}
	for _, file := range files {
		id, _ := fs.ReadFile(sys, file) // the others will do
		h = append(h, strings.Fields(string(id))...)
	}
	return h
}

// differs reports whether two readings may be of different machines, as they may if either is empty.
func (h hardware) differs(other hardware) bool {
	return !slices.ContainsFunc(h, func(id string) bool { return slices.Contains(other, id) })
}

func (a *agent) hardware() hardware {
	if a.Hardware != "" {
		return hardware{a.Hardware}
	}
	return readHardware(os.DirFS("/sys"))
}

// balancerInterface is where kube-proxy in IPVS mode puts every Service address, on every node.
const balancerInterface = "kube-ipvs0"

// withoutBalanced drops the machine's addresses at which a load balancer passes traffic on to other machines.
func withoutBalanced(ips []netip.Addr) []netip.Addr {
	balancer, err := net.InterfaceByName(balancerInterface)
	if err != nil {
		return ips
	}
	addresses, err := balancer.Addrs()
	if err != nil {
		return nil // any of them may be such an address
	}
	balanced := map[netip.Addr]bool{}
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			balanced[prefix.Addr().Unmap()] = true
		}
	}
	return slices.DeleteFunc(ips, func(ip netip.Addr) bool { return balanced[ip] })
}
