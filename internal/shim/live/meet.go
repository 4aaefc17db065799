package live

import (
	"reprise.dev/reprise/internal/shim/abi"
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

func (d *driver) connect(x *exchange, s *socket) {
	r := &x.record
	s.target = addressAt(x.call.Args[1], x.call.Args[2])
	if s.kind != stream || s.dialled {
		d.run(x)
		return
	}
	entry, recorded := d.lookUp(s, &s.target)
	if !recorded {
		// A recorded listener may have opened since we looked, as when two services start together.
		// Its entry is there before its port, so a second look tells. Left so, the connection would
		// count as outside for life.
		if r.Result = d.stage.Run(); s.target.internet() && r.Result == -kernel.EINPROGRESS {
			entry, recorded = d.lookUp(s, &s.target)
		}
		if recorded = recorded && entry.Companion != 0; recorded {
			s.dissolve()
		}
	}
	switch {
	case !recorded:
	case s.family == kernel.FamilyUnix:
		r.Result = d.dialUnix(s, &entry)
	case entry.Companion != 0:
		if slot, sum := d.sockets.slotOf(&s.target); entry.Remote != 0 && *slot == sum {
			s.retry = uint16(entry.Companion)
		}
		r.Result = s.dialCompanion(uint16(entry.Companion))
	default:
		r.Result = d.stage.Run()
	}
	s.connected, s.dialling = r.Result == 0, r.Result == -kernel.EINPROGRESS
	s.dialled = s.connected || s.dialling
	s.tagged = s.tagged && s.dialled
	s.describe(r)
	d.clock.read()
}

func (s *socket) dialCompanion(port uint16) int64 {
	companion := s.target
	companion.setPort(port)
	// If a firewall swallows the companion's port, give up on it in seconds, not minutes.
	kernel.SetOption(int64(s.fd), kernel.SolTCP, kernel.TCPSynCount, 1)
	s.tagged, s.port = true, s.target.port()
	if result := companion.call(kernel.SysConnect, int64(s.fd)); result == 0 || result == -kernel.EINPROGRESS {
		return result
	}
	return s.fallBack()
}

func (ss *sockets) slotOf(a *address) (slot *uint32, sum uint32) {
	sum = kernel.CRC(0, a.bytes[:a.size])
	return &ss.answered[sum%uint32(len(ss.answered))], sum
}

func (d *driver) dialUnix(s *socket, entry *abi.Listener) int64 {
	name := markOfFleet()
	name.AddHex(s.conn, 16)
	own := addressAt(name.C(), uintptr(len(name.Bytes())))
	s.tagged = own.call(kernel.SysBind, int64(s.fd)) == 0
	result := s.target.call(kernel.SysConnect, int64(s.fd))
	if after, ok := d.lookUp(s, &s.target); s.tagged && result == 0 && (!ok || after.Process != entry.Process) {
		// The address changed hands as we dialled, so we cannot know who answered.
		return -kernel.ECONNREFUSED
	}
	return result
}

// dissolve resets a TCP connection or gives up an attempt at one, and leaves the socket as new.
func (s *socket) dissolve() {
	fd := int64(s.fd)
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
	(&address{size: 16}).call(kernel.SysConnect, fd) // an address of no family
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
}

// fallBack dials the address that the process asked for, as an outside peer.
func (s *socket) fallBack() int64 {
	const defaultSynCount = 6
	fd := int64(s.fd)
	s.dissolve()
	kernel.SetOption(fd, kernel.SolTCP, kernel.TCPSynCount, defaultSynCount)
	s.tagged = false
	return s.target.call(kernel.SysConnect, fd)
}

// noticeDial follows a handshake. A companion that has answered before, and now does not, is more
// likely behind a cut link or restarting than behind a firewall. So when its listener's own port
// answers, it gets one more try, lest the connection be outside for life.
func (d *driver) noticeDial(s *socket, e kernel.EpollEvent, bits abi.Wakeup) abi.Wakeup {
	failed := e.Events&kernel.PollErr != 0
	slot, sum := d.sockets.slotOf(&s.target)
	switch {
	case !failed && bits&abi.Writable == 0:
		return 0
	case s.scouting && failed:
		s.scouting, s.tagged = false, false
	case s.scouting:
		port := s.retry
		s.scouting, s.retry, *slot = false, 0, 0
		if s.dissolve(); s.dialCompanion(port) == -kernel.EINPROGRESS {
			return 0
		}
		failed = true
	case s.tagged && failed:
		if s.fallBack() == -kernel.EINPROGRESS {
			// While it counts as tagged, the process can neither read nor write it.
			s.scouting, s.tagged = s.retry != 0, s.retry != 0
			return 0
		}
	case s.tagged:
		*slot = sum
	}
	s.dialling, s.connected, s.out.wanted = false, !failed, false
	s.hungUp = e.Events&(kernel.PollReadHup|kernel.PollHup) != 0
	return bits
}
