package profile

import (
	"bytes"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A wan carries IP packets between the clusters' routers, late. It works on packets, so TCP and UDP behave as on a
// long link, whoever sends them. The kernel's netem would do the same, but many kernels are built without it.
type wan struct {
	tunnels [len(Clusters)]*os.File
	delay   [len(Clusters)][len(Clusters)]time.Duration
	cut     [len(Clusters)][len(Clusters)]atomic.Bool
}

// packetsInFlight bounds each direction of a link. Beyond it, packets are dropped.
const packetsInFlight = 1 << 15

type packet struct {
	due  time.Time
	data []byte
}

// openTunnel makes a TUN device in the calling thread's network.
func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/net/tun", Err: err}
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("TUNSETIFF", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry forwards what one cluster sends, until its tunnel is closed.
func (w *wan) carry(from int) {
	var links [len(Clusters)]chan packet
	for to := range links {
		links[to] = make(chan packet, packetsInFlight)
		defer close(links[to])
		go func() {
			for p := range links[to] {
				time.Sleep(time.Until(p.due))
				if !w.cut[from][to].Load() {
					_, _ = w.tunnels[to].Write(p.data) // a network may lose a packet
				}
			}
		}()
	}
	buffer := make([]byte, mtu)
	for {
		n, err := w.tunnels[from].Read(buffer)
		if err != nil {
			return
		}
		version, to := buffer[0]>>4, clusterOf(netip.AddrFrom4([4]byte(buffer[16:20])))
		if version != 4 || to < 0 || to >= len(links) {
			continue
		}
		select {
		case links[to] <- packet{time.Now().Add(w.delay[from][to]), bytes.Clone(buffer[:n])}:
		default:
		}
	}
}

// setCut cuts or heals both directions of a link.
func (w *wan) setCut(a, b int, cut bool) {
	w.cut[a][b].Store(cut)
	w.cut[b][a].Store(cut)
}
