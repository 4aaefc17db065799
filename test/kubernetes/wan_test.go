//go:build root

package kubernetes

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A wan holds up the packets between regions. They are routed into a TUN device, and written back to it when they are due.
// The kernel's netem would do the same, but many kernels are built without it.
type wan struct {
	cut [len(regions)][len(regions)]atomic.Bool
}

// oneWay is the delay between each two regions.
var oneWay = [len(regions)][len(regions)]time.Duration{
	{1: 40 * time.Millisecond, 2: 70 * time.Millisecond},
	{0: 40 * time.Millisecond, 2: 90 * time.Millisecond},
	{0: 70 * time.Millisecond, 1: 90 * time.Millisecond},
}

func (w *wan) setCut(a, b int, cut bool) {
	w.cut[a][b].Store(cut)
	w.cut[b][a].Store(cut)
}

// joinRegions makes this network their router. Each region's Services and load balancers are reached at its first node, which translates both addresses.
func (c *cluster) joinRegions() *wan {
	request, err := unix.NewIfreq("wan")
	c.ok(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	c.ok(err)
	c.ok(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(fd), "wan")
	c.Cleanup(func() { device.Close() })

	for setting, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/wan/rp_filter": "0"} { // these are the namespace's own
		c.ok(os.WriteFile("/proc/sys/net/ipv4/"+setting, []byte(value), 0))
	}
	commands := []string{"link set wan up txqueuelen 10000", "route add default dev wan table 100"}
	for to := range regions {
		behindNAT := []string{fmt.Sprintf("10.%d.0.0/16", 96+to), fmt.Sprintf("192.168.%d.0/24", to)}
		for _, prefix := range behindNAT {
			commands = append(commands, fmt.Sprintf("route add %s via 10.0.%d.11", prefix, to))
		}
		for from := range regions {
			for _, prefix := range append(behindNAT, fmt.Sprintf("10.0.%d.0/24", to), fmt.Sprintf("10.%d.0.0/16", 244+to)) {
				if from != to {
					commands = append(commands, fmt.Sprintf("rule add iif switch%s to %s lookup 100", strings.TrimPrefix(fmt.Sprint(from), "0"), prefix))
				}
			}
		}
	}
	_, err = try(strings.Join(commands, "\n"), "ip", "-batch", "-")
	c.ok(err)
	w := new(wan)
	go w.carry(device)
	return w
}

// regionOf returns -1 for an address that is none's.
func regionOf(address []byte) int {
	for region := range byte(len(regions)) {
		isNodes := (address[0] == 192 || address[1] == 0) && address[2] == region
		if isNodes || address[0] == 10 && (address[1] == 96+region || address[1] == 244+region) {
			return int(region)
		}
	}
	return -1
}

// carry returns when the device is closed.
func (w *wan) carry(device *os.File) {
	type packet struct {
		due  time.Time
		data []byte
	}
	var links [len(regions)][len(regions)]chan packet
	for from := range regions {
		for to := range regions {
			const inFlight = 1 << 15 // beyond which packets are lost
			links[from][to] = make(chan packet, inFlight)
			defer close(links[from][to])
			go func() {
				for p := range links[from][to] {
					time.Sleep(time.Until(p.due))
					if !w.cut[from][to].Load() {
						_, _ = device.Write(p.data) // a network may lose a packet
					}
				}
			}()
		}
	}
	buffer := make([]byte, 1<<16)
	for n, err := device.Read(buffer); err == nil; n, err = device.Read(buffer) {
		const header = 20
		if n < header || buffer[0]>>4 != 4 {
			continue
		}
		if from, to := regionOf(buffer[12:16]), regionOf(buffer[16:20]); from >= 0 && to >= 0 {
			select {
			case links[from][to] <- packet{time.Now().Add(oneWay[from][to]), bytes.Clone(buffer[:n])}:
			default:
			}
		}
	}
}
