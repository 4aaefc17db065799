package profile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A wan carries IP packets between the clusters' routers, late. It works on packets, so TCP and UDP behave as on a
// long link, whoever sends them. The kernel's netem would do the same, but many kernels are built without it.
// A packet for another member of the team goes there in a UDP datagram, once it has waited here.
//
// A write to a tunnel runs the kernel's whole receiving path, so one goroutine cannot carry a busy computer's packets.
// The kernel therefore deals them to several lanes: a router's by their connection, and a member's by their sender.
type wan struct {
	team   *Team
	owners map[netip.Addr]int
	lanes  [8]lane
	delay  [len(Clusters)][len(Clusters)]time.Duration
	cut    [len(Clusters)][len(Clusters)]atomic.Bool
}

// A lane keeps its packets in order, and shares no descriptor with another.
type lane struct {
	socket  *net.UDPConn // nil in a team of one
	tunnels [len(Clusters)]*os.File
}

// packetsInFlight bounds each direction of a link, in each lane. Beyond it, packets are dropped.
const packetsInFlight = 1 << 13

type packet struct {
	from, to int // clusters
	member   int
	due      time.Time
	data     []byte
}

// connect makes a cluster's TUN device, in the calling thread's network.
func (w *wan) connect(cluster int, device string) (err error) {
	for i := range w.lanes {
		if w.lanes[i].tunnels[cluster], err = openTunnel(device); err != nil {
			return err
		}
	}
	return nil
}

// openTunnel adds a queue to a TUN device, which it makes if need be.
func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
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

// listen opens one of the sockets that share an address.
func listen(ctx context.Context, address netip.AddrPort) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (refusal error) {
		err := raw.Control(func(fd uintptr) {
			refusal = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer))
		})
		return errors.Join(err, refusal)
	}}
	socket, err := config.ListenPacket(ctx, "udp4", address.String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// start forwards packets until the wan is closed.
func (w *wan) start(ctx context.Context) (err error) {
	for i := range w.lanes {
		l := &w.lanes[i]
		if len(w.team.Members) > 1 {
			if l.socket, err = listen(ctx, w.team.Members[w.team.Me]); err != nil {
				return err
			}
			go w.each(l.socket, func(p packet) {
				if p.member == w.team.Me {
					w.deliver(l, p)
				}
			})
		}
		for _, tunnel := range l.tunnels {
			go w.carry(l, tunnel)
		}
	}
	return nil
}

func (w *wan) close() {
	for _, l := range w.lanes {
		for _, tunnel := range l.tunnels {
			tunnel.Close()
		}
		if l.socket != nil {
			l.socket.Close()
		}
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
func (w *wan) carry(l *lane, tunnel io.Reader) {
	var links [len(Clusters)]chan packet
	for to := range links {
		links[to] = make(chan packet, packetsInFlight)
		defer close(links[to])
		go func() {
			for p := range links[to] {
				time.Sleep(time.Until(p.due))
				w.deliver(l, p)
			}
		}()
	}
	w.each(tunnel, func(p packet) {
		if p.from == p.to {
			w.deliver(l, p)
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
func (w *wan) deliver(l *lane, p packet) {
	switch {
	case w.cut[p.from][p.to].Load():
	case p.member == w.team.Me:
		_, _ = l.tunnels[p.to].Write(p.data)
	default:
		_, _ = l.socket.WriteToUDPAddrPort(p.data, w.team.Members[p.member])
	}
}

// setCut cuts or heals both directions of a link.
func (w *wan) setCut(a, b int, cut bool) {
	w.cut[a][b].Store(cut)
	w.cut[b][a].Store(cut)
}
