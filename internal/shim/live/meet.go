package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// How two recorded processes agree on tags, with no round trip and without a byte that an
// outside peer could see. Both ends must know before either speaks, since a server may go first.
//
// Over TCP a recorded listener opens a companion on another port, and lists it in the
// directory. A recorded client dials that in place of the address it was given. So whatever
// reaches the service's own port is outside, a proxy included; and if the listener has died,
// the companion has too, and the client falls back to that port.
//
// Over a Unix socket both are on one machine, where the directory is exact. The client only
// has to tell the server, which it does by the name of its own end.

func (d *driver) listen(x *exchange, s *socket) {
	// The companion opens first, so that no client can find the port open and the entry missing.
	a := localAddress(s.fd)
	if s.kind == stream && a.named() {
		if last, ok := d.claim(s, &a); ok && s.family == kernel.FamilyUnix {
			d.announce(s, &a, 0)
		} else if ok {
			d.openCompanion(s, &a, last.Companion, x.call.Args[1])
		}
	}
	if d.run(x); x.record.Result < 0 {
		d.withdraw(s)
	} else if s.kind == stream {
		s.kind = listener
	}
}

func (d *driver) openCompanion(s *socket, own *address, last uint64, backlog uintptr) {
	h := host()
	ports := h.LastPort - h.FirstPort + 1
	s.port = own.port()
	for try := uint64(0); try < min(ports, 64) && h.FirstPort != 0; try++ {
		// Keeping the port over a restart keeps other machines' entries true.
		port := last
		if try > 0 || port < h.FirstPort || port > h.LastPort {
			port = h.FirstPort + (uint64(kernel.CRC(0, own.bytes[:own.size]))+try*97)%ports
		}
		a := *own
		a.setPort(uint16(port))
		fd := kernel.Call3(kernel.SysSocket, uintptr(s.family), kernel.SockStream|kernel.ONonblock|kernel.OCloexec, 0)
		kernel.SetOption(fd, kernel.SolSocket, kernel.SoReuseAddr, 1)
		if s.family == kernel.FamilyInet6 {
			kernel.SetOption(fd, kernel.SolIPv6, kernel.IPv6Only, int32(kernel.Option(int64(s.fd), kernel.SolIPv6, kernel.IPv6Only)))
		}
		if a.call(kernel.SysBind, fd) == 0 && kernel.Call3(kernel.SysListen, uintptr(fd), backlog, 0) == 0 {
			s.companion = fd
			d.poller.add(fd, kernel.EpollEvent{Events: kernel.PollIn | kernel.EpollEdge, FD: int32(s.number), Source: fromCompanion})
			d.announce(s, own, uint16(port))
			if port != last && (own.wildcard() || !own.local()) {
				d.letNewsSpread()
			}
			return
		}
		kernel.Close(fd)
	}
	d.withdraw(s)
}

// letNewsSpread keeps a new listener's own port shut until other machines know of its companion.
// A client that got in sooner would have no tags for as long as its connection lasted, which for
// gRPC is for ever. Only a process that is still starting can afford to wait.
func (d *driver) letNewsSpread() {
	const starting, step = 5_000_000, 100_000 // in µs
	if d.clock.mono-d.born < starting {
		for left := host().Spread; left > 0; left -= step {
			kernel.Sleep(step)
		}
	}
}

func (d *driver) accept(x *exchange, l *socket) {
	st := &d.stage
	result, viaCompanion := int64(-kernel.EAGAIN), false
	for range 2 {
		// Taking turns keeps a flood on one port from starving the other.
		if l.turn = !l.turn; result == -kernel.EAGAIN && (!l.turn || l.companion != 0) {
			if viaCompanion, st.Args[0] = l.turn, x.call.Args[0]; viaCompanion {
				st.Args[0] = uintptr(l.companion)
			}
			result = st.Run()
		}
	}
	l.turn = !l.turn

	kind := l.kind
	if kind == listener {
		kind = stream
	}
	if s := d.addSocket(result, l.family, kind); s != nil {
		s.connected, s.port = true, l.port
		s.tagged = viaCompanion || l.family == kernel.FamilyUnix && kind == stream && dialledByUs(s.fd)
		if s.tagged {
			s.conn = 0 // the client's hello will say
			if l.family == kernel.FamilyUnix {
				s.disguise(st, true)
			}
		}
		s.target = d.stagedAddress()
		s.describe(&x.record)
	} else if result >= 0 && viaCompanion {
		kernel.Close(result)
		result = -kernel.ENOMEM
	}
	d.took(x, st, result)
}

// disguise makes the address that a staged call returned look as it would without tags.
func (s *socket) disguise(st *port.Stage, peer bool) {
	if st.Args[1] == 0 || st.Args[2] == 0 {
		return
	}
	ofListener, size := peer == s.dialled, kernel.At[uint32](st.Args[2])
	if s.family != kernel.FamilyUnix && ofListener {
		*kernel.At[[2]byte](st.Args[1] + 2) = [2]byte{byte(s.port >> 8), byte(s.port)}
	} else if s.family == kernel.FamilyUnix && !ofListener {
		clear(kernel.Bytes(st.Args[1]+2, uintptr(*size)-2))
		*size = 2
	}
}

// markOfFleet begins the name of a recorded client's end of a Unix socket.
func markOfFleet() (t kernel.Text) {
	t.Add("\x01\x00\x00reprise-") // the family, and the zero of an abstract name
	t.AddHex(uint64(kernel.CRC(0, kernel.BytesOf(&host().Secret))), 8)
	return t
}

func dialledByUs(fd int32) bool {
	a, mark := address{size: 112}, markOfFleet()
	kernel.Call3(kernel.SysGetpeername, uintptr(fd), kernel.Addr(&a.bytes), kernel.Addr(&a.size))
	return string(a.bytes[:len(mark.Bytes())]) == string(mark.Bytes())
}
