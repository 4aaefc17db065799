package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// Before it sends tags, a process must know that its peer is recorded, and where that takes them. So each recorded listener
// has a file in the host folder, named after its address; see abi.Listener. This file has those entries, and the addresses
// that name them.

// An address is a socket's, as the kernel lays it out.
type address struct {
	size  uint32
	bytes [112]byte
}

func addressAt(addr, size uintptr) (a address) {
	a.size = uint32(copy(a.bytes[:], kernel.Bytes(addr, size)))
	return a
}

func localAddress(fd int32) address { return askAddress(kernel.SysGetsockname, fd) }
func peerAddress(fd int32) address  { return askAddress(kernel.SysGetpeername, fd) }

func askAddress(call uintptr, fd int32) (a address) {
	a.size = uint32(len(a.bytes))
	kernel.Call3(call, uintptr(fd), kernel.Addr(&a.bytes), kernel.Addr(&a.size))
	return a
}

func (a *address) family() uint16 { return uint16(a.bytes[0]) | uint16(a.bytes[1])<<8 }
func (a *address) port() uint16   { return uint16(a.bytes[2])<<8 | uint16(a.bytes[3]) }

func (a *address) setPort(port uint16) { a.bytes[2], a.bytes[3] = byte(port>>8), byte(port) }

func (a *address) internet() bool {
	return a.family() == kernel.FamilyInet || a.family() == kernel.FamilyInet6
}

// named reports whether others can send to the address.
func (a *address) named() bool {
	return a.internet() && a.port() != 0 || a.family() == kernel.FamilyUnix && a.size > 2
}

// ip is the address in two halves, with IPv4 mapped into IPv6.
func (a *address) ip() (high, low uint64) {
	b := a.bytes[8:24]
	if a.family() == kernel.FamilyInet {
		b, low = a.bytes[4:8], 0xffff
	}
	for _, c := range b {
		high, low = high<<8|low>>56, low<<8|uint64(c)
	}
	return high, low
}

func (a *address) version4() bool {
	high, low := a.ip()
	return high == 0 && low>>32 == 0xffff
}

func (a *address) wildcard() bool {
	high, low := a.ip()
	return high == 0 && (low == 0 || low == 0xffff<<32)
}

// local reports whether the address surely means this machine.
func (a *address) local() bool {
	return a.wildcard() || a.loopback()
}

func (a *address) loopback() bool {
	high, low := a.ip()
	return high == 0 && (low == 1 || low>>24 == 0xffff7f)
}

// call gives the address to bind or connect.
func (a *address) call(nr uintptr, fd int64) int64 {
	return kernel.Call3(nr, uintptr(fd), kernel.Addr(&a.bytes), uintptr(a.size))
}

// entryName names the file that speaks for an address; see abi.Listener.
func entryName(kind socketKind, a *address, wildcard bool) (t kernel.Text) {
	t.Add("listeners/")
	if a.family() == kernel.FamilyUnix {
		t.Add("unix-")
		path := a.bytes[2:max(a.size, 2)]
		var stat kernel.Stat
		// One socket file has many paths, and an abstract name has no file.
		if a.bytes[2] != 0 && kernel.Call3(kernel.SysStat, kernel.Base(path), kernel.Addr(&stat), 0) == 0 {
			t.AddHex(stat.Dev, 8)
			t.AddHex(stat.Inode, 16)
		} else {
			for _, c := range path {
				t.AddHex(uint64(c), 2)
			}
		}
		return t
	}
	if kind == datagram {
		t.Add("udp-")
	} else {
		t.Add("tcp-")
	}
	if high, low := a.ip(); wildcard {
		t.Add("any")
	} else {
		t.AddHex(high, 16)
		t.AddHex(low, 16)
	}
	t.Add("-")
	t.AddDecimal(uint64(a.port()))
	return t
}

// resolve is where the kernel takes what s sends to an address. One with no host, as in ":7001",
// means s's own, or the loopback address if s has none.
func (s *socket) resolve(to *address) address {
	if !to.internet() || !to.wildcard() {
		return *to
	}
	if own := localAddress(s.fd); !own.wildcard() {
		own.setPort(to.port())
		return own
	}
	a := *to
	switch {
	case a.family() == kernel.FamilyInet:
		a.bytes[4], a.bytes[7] = 127, 1
	case a.version4():
		a.bytes[20], a.bytes[23] = 127, 1
	default:
		a.bytes[23] = 1
	}
	return a
}

// usesDirectory reports whether the process may take tagged traffic, and believe what others announce.
// Were it in another network namespace, it would take a neighbour's 127.0.0.1 for its own.
func (d *netLayer) usesDirectory() bool {
	if !d.begun || d.early.waiting {
		return false
	}
	var path kernel.Text
	var network kernel.Stat
	path.Add(abi.NetworkFile)
	return kernel.Call3(kernel.SysStat, path.C(), kernel.Addr(&network), 0) != 0 || host().Network == 0 || network.Inode == host().Network
}

// lookUp finds the recorded process that receives what s sends to an address. When in doubt there is none.
func (d *netLayer) lookUp(s *socket, to *address) (entry listing, ok bool) {
	if !d.usesDirectory() {
		return entry, false
	}
	a := s.resolve(to)
	name := entryName(s.kind, &a, false)
	if entry, ok = d.readListing(&name, &a, 0); ok || !a.internet() || !a.local() {
		return entry, ok
	}
	name = entryName(s.kind, &a, true)
	family := uint64(hears6)
	if a.version4() {
		family = hears4
	}
	return d.readListing(&name, &a, family)
}

const hears4, hears6 = 1, 2

func (d *netLayer) readEntry(name *kernel.Text) (entry abi.Listener, ok bool) {
	fd := name.Open(d.folder, 0)
	if fd < 0 {
		return entry, false
	}
	b := kernel.BytesOf(&entry)
	ok = kernel.ReadAt(fd, b, 0) == int64(len(b)) && entry.Fleet == tag.Fleet(host().Secret) &&
		(entry.Remote != 0 || kernel.Call3(kernel.SysFlock, uintptr(fd), kernel.LockShared|kernel.LockNonblock, 0) == -kernel.EAGAIN)
	kernel.Close(fd)
	return entry, ok
}

// claim takes the file that speaks for s's address, and returns what its last owner wrote.
func (d *netLayer) claim(s *socket, a *address) (last abi.Listener, ok bool) {
	if s.listed() {
		return last, false
	}
	s.entryName = entryName(s.kind, a, a.internet() && a.wildcard())
	if s.reusesPort = a.internet() && kernel.Option(int64(s.fd), kernel.SolSocket, kernel.SoReusePort) > 0; s.reusesPort {
		return d.claimShared(s)
	}
	return d.lockEntry(s)
}

func (d *netLayer) lockEntry(s *socket) (last abi.Listener, ok bool) {
	fd := s.entryName.Open(d.folder, kernel.OReadWrite|kernel.OCreate)
	if fd < 0 {
		return last, false
	}
	// Whoever looks an entry up holds its lock for an instant.
	for try := 0; kernel.Call3(kernel.SysFlock, uintptr(fd), kernel.LockExclusive|kernel.LockNonblock, 0) != 0; try++ {
		if try == 10 {
			kernel.Close(fd)
			return last, false
		}
		kernel.Sleep(100)
	}
	s.entry = d.keep(fd)
	kernel.ReadAt(s.entry, kernel.BytesOf(&last), 0)
	return last, true
}

// announce fills in the entry that s has claimed.
func (d *netLayer) announce(s *socket) {
	entry := abi.Listener{Fleet: tag.Fleet(host().Secret), Process: d.log.process, Pid: ring().Pid, Companion: uint64(d.channel.port), Families: hears4}
	if s.family == kernel.FamilyInet6 {
		if entry.Families |= hears6; kernel.Option(int64(s.fd), kernel.SolIPv6, kernel.IPv6Only) > 0 {
			entry.Families = hears6
		}
	}
	b := kernel.BytesOf(&entry)
	kernel.Call(kernel.SysPwrite, uintptr(s.entry), kernel.Base(b), uintptr(len(b)), 0, 0, 0)
}

// handOver is called for a control message, and ends the tags of each socket that it passes to another process.
func (d *netLayer) handOver(control []byte) {
	const head, rights = 16, 1
	for len(control) >= head {
		h := kernel.At[struct {
			size        uint64
			level, kind int32
		}](kernel.Base(control))
		if h.size < head || h.size > uint64(len(control)) {
			return
		}
		for at := uint64(head); at+4 <= h.size && h.level == kernel.SolSocket && h.kind == rights; at += 4 {
			fd := *kernel.At[int32](kernel.Base(control[at:]))
			if s := d.socketOf(fd); s != nil {
				d.share(s)
			} else {
				noteGiven(int64(fd))
				d.reviewGiven()
			}
		}
		control = control[min((h.size+7)&^7, uint64(len(control))):]
	}
}

// share ends the tags of a socket that another process may use.
func (d *netLayer) share(s *socket) {
	if s.listed() && s.kind == listener {
		d.setUnlisted(s, true)
	}
	d.withdraw(s)
	d.stopCounting(s)
}

// withdraw stops inviting tags to s's address.
func (d *netLayer) withdraw(s *socket) {
	if s.reusesPort {
		d.leaveSiblings(s)
	}
	if s.entry != 0 {
		if !s.public { // or else the next owner must know which port other machines have heard of
			s.entryName.Remove(d.folder)
		}
		// A fork may hold the file for a moment yet, and the lock must not last that long.
		kernel.Call3(kernel.SysFlock, uintptr(s.entry), kernel.LockRelease, 0)
		d.drop(s.entry)
	}
	s.entry = 0
}
