package profile

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A wan carries IP packets between the clusters' routers, late. It works on packets, so TCP and UDP behave as on a
// long link, whoever sends them. The kernel's netem would do the same, but many kernels are built without it.
// A packet for another member of the team goes there in a UDP datagram, once it has waited here.
type wan struct {
	team    *Team
	owners  map[netip.Addr]int
	socket  *net.UDPConn // nil in a team of one
	tunnels [len(Clusters)]*os.File
	delay   [len(Clusters)][len(Clusters)]time.Duration
	cut     [len(Clusters)][len(Clusters)]atomic.Bool
}

// packetsInFlight bounds each direction of a link. Beyond it, packets are dropped.
const packetsInFlight = 1 << 15

type packet struct {
	from, to int // clusters
	member   int
	due      time.Time
	data     []byte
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

// socketBuffer holds a tenth of a second of a busy member's packets.
const socketBuffer = 32 << 20

// start forwards packets until the wan is closed.
func (w *wan) start() (err error) {
	if len(w.team.Members) > 1 {
		if w.socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(w.team.Members[w.team.Me])); err != nil {
			return err
		}
		raw, err := w.socket.SyscallConn()
		if err != nil {
			return err
		}
		var refusal error
		err = raw.Control(func(fd uintptr) {
			refusal = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer))
		})
		if err := errors.Join(err, refusal); err != nil {
			return err
		}
		go w.each(w.socket, func(p packet) {
			if p.member == w.team.Me {
				w.deliver(p)
			}
		})
	}
	for _, tunnel := range w.tunnels {
		go w.carry(tunnel)
	}
	return nil
}

func (w *wan) close() {
	for _, tunnel := range w.tunnels {
		tunnel.Close()
	}
	if w.socket != nil {
		w.socket.Close()
	}
}

// each passes on a source's packets, until it is closed. It drops those that are for no machine of the fleet.
// A packet's data is valid only during the call.
func (w *wan) each(source io.Reader, handle func(packet)) {
	const header = 20
	buffer := make([]byte, mtu)
	for {
		n, err := source.Read(buffer)
		if err != nil {
			return
		}
		if n < header || buffer[0]>>4 != 4 {
			continue
		}
		sender, receiver := netip.AddrFrom4([4]byte(buffer[12:16])), netip.AddrFrom4([4]byte(buffer[16:20]))
		p := packet{from: clusterOf(sender), to: clusterOf(receiver), data: buffer[:n]}
		switch {
		case allCustomers.Contains(receiver):
			p.to = p.from
		case allCustomers.Contains(sender):
			p.from = p.to
		default:
			receiver = actual(receiver)
		}
		member, known := w.owners[receiver]
		if known && p.from >= 0 && p.from < len(Clusters) {
			p.member = member
			handle(p)
		}
	}
}

// carry forwards what one router sends, until its tunnel is closed.
func (w *wan) carry(tunnel io.Reader) {
	var links [len(Clusters)]chan packet
	for to := range links {
		links[to] = make(chan packet, packetsInFlight)
		defer close(links[to])
		go func() {
			for p := range links[to] {
				time.Sleep(time.Until(p.due))
				w.deliver(p)
			}
		}()
	}
	w.each(tunnel, func(p packet) {
		if p.from == p.to {
			w.deliver(p)
			return
		}
		p.due, p.data = time.Now().Add(w.delay[p.from][p.to]), bytes.Clone(p.data)
		select {
		case links[p.to] <- p:
		default:
		}
	})
}

// deliver ignores errors, since a network may lose a packet.
func (w *wan) deliver(p packet) {
	switch {
	case w.cut[p.from][p.to].Load():
	case p.member == w.team.Me:
		_, _ = w.tunnels[p.to].Write(p.data)
	default:
		_, _ = w.socket.WriteToUDPAddrPort(p.data, w.team.Members[p.member])
	}
}

// setCut cuts or heals both directions of a link.
func (w *wan) setCut(a, b int, cut bool) {
	w.cut[a][b].Store(cut)
	w.cut[b][a].Store(cut)
}
