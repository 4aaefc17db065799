//go:build reprise

package net

import (
	"internal/byteorder"
	"net/netip"
	"sync"
	"syscall"
	_ "unsafe" // for linkname

	shim "reprise.dev/reprise/internal/shim/abi"
)

// This file runs only in a stray (see shim.StrayKey), which is otherwise stock Go.

//go:linkname repriseStray runtime.repriseStray
var repriseStray uint64

var repriseContacts struct {
	sync.Mutex
	network uint64
	fd      int    // an eventfd that holds the claims
	inode   uint64 // its inode, or 0 if there is none
	claimed map[[2]string]bool
}

// repriseDialled is told of a socket that has connected.
func repriseDialled(fd *netFD) {
	switch to := fd.raddr.(type) {
	case *TCPAddr:
		from, _ := fd.laddr.(*TCPAddr)
		repriseReach("tcp-", from.AddrPort(), to.AddrPort())
	case *UDPAddr:
		from, _ := fd.laddr.(*UDPAddr)
		repriseReach("udp-", from.AddrPort(), to.AddrPort())
	case *UnixAddr:
		var stat syscall.Stat_t
		if to.Name != "" && to.Name[0] == '@' {
			repriseClaim(shim.Dials, "unix-00"+repriseHex([]byte(to.Name[1:])...))
		} else if syscall.Stat(to.Name, &stat) == nil {
			repriseClaim(shim.Dials, "unix-"+repriseHexWord(stat.Dev)[8:]+repriseHexWord(stat.Ino))
		}
	}
}

// repriseSends is told of a datagram that is sent on a socket with no connection.
func repriseSends(fd *netFD, to netip.AddrPort) {
	from, _ := fd.laddr.(*UDPAddr)
	repriseReach("udp-", from.AddrPort(), to)
}

// repriseReach claims the addresses at which a process of this machine could receive what goes to one.
func repriseReach(protocol string, from, to netip.AddrPort) {
	ip, own := to.Addr().Unmap(), from.Addr().Unmap()
	if ip.IsLoopback() || ip == own || own.IsUnspecified() && repriseIsOwn(ip) {
		repriseClaim(shim.Dials, protocol+repriseName(to), protocol+repriseName(netip.AddrPortFrom(netip.Addr{}, to.Port())))
	}
}

// repriseOwnAddresses has the machine's addresses, once they are needed.
var repriseOwnAddresses struct {
	sync.Once
	list []Addr
}

func repriseIsOwn(ip netip.Addr) bool {
	own := &repriseOwnAddresses
	own.Do(func() { own.list, _ = InterfaceAddrs() }) // failing that, only loopback addresses count
	for _, a := range own.list {
		if network, ok := a.(*IPNet); ok && network.IP.Equal(ip.AsSlice()) {
			return true
		}
	}
	return false
}

// repriseListens is told of a socket that listens, or is bound with no connection.
func repriseListens(fd *netFD) {
	if at, ok := fd.laddr.(interface{ AddrPort() netip.AddrPort }); ok {
		repriseClaim(shim.Serves, repriseName(at.AddrPort()))
	} else if at, ok := fd.laddr.(*UnixAddr); ok && at != nil {
		repriseClaim(shim.Serves, "unix-"+at.Name)
	}
}

// repriseName spells an address as the name of a listener's entry does.
func repriseName(a netip.AddrPort) string {
	port := repriseDecimal(a.Port())
	if !a.Addr().IsValid() || a.Addr().Unmap().IsUnspecified() {
		return "any-" + port
	}
	ip := a.Addr().As16()
	return repriseHex(ip[:]...) + "-" + port
}

// repriseDecimal does without strconv, whose place in the library differs between releases.
func repriseDecimal(n uint16) string {
	_, digits, _ := SplitHostPort(netip.AddrPortFrom(netip.IPv4Unspecified(), n).String()) // it is well formed
	return digits
}

func repriseHexWord(x uint64) (text string) {
	for shift := 56; shift >= 0; shift -= 8 {
		text += repriseHex(byte(x >> shift))
	}
	return text
}

func repriseHex(bytes ...byte) string {
	const digits = "0123456789abcdef"
	var text []byte
	for _, b := range bytes {
		text = append(text, digits[b>>4], digits[b&15])
	}
	return string(text)
}

// repriseClaim takes the claims on an address's names, unless they have been taken. A failure changes
// nothing for the service.
func repriseClaim(role string, names ...string) {
	c := &repriseContacts
	c.Lock()
	defer c.Unlock()
	if c.claimed[[2]string{role, names[0]}] || len(c.claimed) >= shim.MostContacts {
		return
	}
	var stat syscall.Stat_t
	if c.claimed == nil {
		_ = syscall.Stat(shim.NetworkFile, &stat) // or else it is unknown, as it may be to the agent
		c.network, c.claimed = stat.Ino, map[[2]string]bool{}
	}
	// The service may have closed every descriptor since the last claim.
	if c.inode == 0 || syscall.Fstat(c.fd, &stat) != nil || stat.Ino != c.inode {
		fd, _, errno := syscall.RawSyscall(syscall.SYS_EVENTFD2, 0, syscall.O_CLOEXEC, 0)
		if errno != 0 || syscall.Fstat(int(fd), &stat) != nil {
			return
		}
		c.fd, c.inode = int(fd), stat.Ino
	}
	lock := func(key shim.ClaimKey) {
		const openSetLock = 37
		_ = syscall.FcntlFlock(uintptr(c.fd), openSetLock, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: key.Start() + int64(repriseStray-1), Len: 1})
	}
	lock(shim.StrayKey(c.network))
	message := byteorder.LEAppendUint64(nil, repriseStray-1)
	for _, name := range names {
		key := shim.ContactKey(c.network, role, name)
		lock(key)
		message = byteorder.LEAppendUint64(message, uint64(key))
		c.claimed[[2]string{role, name}] = true
	}
	repriseTellAgents(message)
}

// repriseTellAgents never waits. An agent whose queue is full still finds the claim while the process lives.
func repriseTellAgents(message []byte) {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	for n := range uint16(shim.ContactSockets) {
		_ = syscall.Sendto(fd, message, syscall.MSG_NOSIGNAL, &syscall.SockaddrUnix{Name: shim.ContactSocket + repriseDecimal(n)})
	}
	_ = syscall.Close(fd)
}
