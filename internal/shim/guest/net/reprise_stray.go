//go:build reprise

package net

import (
	"internal/byteorder"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
)

// This file runs only in a stray (see shim.StrayKey). One that is recorded later stops being a stray.

//go:linkname repriseStray runtime.repriseStray
var repriseStray uint64

//go:linkname repriseStrayFile runtime.repriseStrayFile
var repriseStrayFile int64

var repriseContacts struct {
	sync.Mutex
	network uint64
	fd      int                           // an eventfd that holds the claims
	inode   uint64                        // its inode, or 0 if there is none
	claimed map[[2]string]*repriseContact // by role and name
	holders map[uintptr][]*repriseContact // by the address of an open netFD, which must stay free to be finalized
	second  int64                         // in which the agents were last told of a claim
	told    int                           // how often in that second
	spilled int                           // how many of its notes have no slot
}

// repriseMostTold bounds the cost to a service that binds a socket for each request. Its claims are still locked.
const repriseMostTold = 32

// A repriseContact is one claim.
type repriseContact struct {
	id      [2]string
	key     shim.ClaimKey
	holders int
	second  int64 // of the last dial
}

// repriseDialled is called for a socket that has connected.
func repriseDialled(fd *netFD) {
	switch to := fd.raddr.(type) {
	case *TCPAddr:
		from, _ := fd.laddr.(*TCPAddr)
		repriseReach(nil, "tcp-", from.AddrPort(), to.AddrPort())
		repriseClaimStream(shim.Dials, from.AddrPort(), to.AddrPort())
	case *UDPAddr:
		from, _ := fd.laddr.(*UDPAddr)
		repriseReach(fd, "udp-", from.AddrPort(), to.AddrPort())
		repriseClaimDatagrams(from.AddrPort(), to.AddrPort())
	case *UnixAddr:
		var stat syscall.Stat_t
		if to.Name != "" && to.Name[0] == '@' {
			repriseClaim(nil, shim.Dials, "unix-00"+repriseHex([]byte(to.Name[1:])...))
		} else if syscall.Stat(to.Name, &stat) == nil {
			repriseClaim(nil, shim.Dials, "unix-"+repriseHexWord(stat.Dev)[8:]+repriseHexWord(stat.Ino))
		}
	}
}

// repriseSends is called for a datagram that is sent on a socket with no connection.
func repriseSends(fd *netFD, to netip.AddrPort) {
	from, _ := fd.laddr.(*UDPAddr)
	repriseReach(nil, "udp-", from.AddrPort(), to)
	repriseClaimDatagrams(from.AddrPort(), to)
}

// repriseReach claims the addresses at which a process of this machine could receive what goes to one.
func repriseReach(holder *netFD, protocol string, from, to netip.AddrPort) {
	ip, own := to.Addr().Unmap(), from.Addr().Unmap()
	if ip.IsLoopback() || ip == own || own.IsUnspecified() && repriseIsOwn(ip) {
		repriseClaim(holder, shim.Dials, protocol+repriseName(to), protocol+repriseName(netip.AddrPortFrom(netip.Addr{}, to.Port())))
	}
}

// repriseOwnAddresses has the machine's addresses, once they are needed.
var repriseOwnAddresses struct {
	sync.Once
	list []Addr
}

func repriseOwn() []Addr {
	own := &repriseOwnAddresses
	own.Do(func() { own.list, _ = InterfaceAddrs() }) // failing that, only loopback addresses count
	return own.list
}

func repriseIsOwn(ip netip.Addr) bool {
	for _, a := range repriseOwn() {
		if network, ok := a.(*IPNet); ok && network.IP.Equal(ip.AsSlice()) {
			return true
		}
	}
	return false
}

// repriseListens is called for a socket that listens, or is bound with no connection.
func repriseListens(fd *netFD) {
	switch at := fd.laddr.(type) {
	case *TCPAddr:
		repriseClaim(fd, shim.Serves, "tcp-"+repriseName(at.AddrPort()))
	case *UDPAddr:
		repriseClaim(fd, shim.Serves, "udp-"+repriseName(at.AddrPort()))
	case *UnixAddr:
		if at != nil {
			repriseClaim(fd, shim.Serves, "unix-"+at.Name)
		}
	}
}

// repriseShares has a connection hold its listener's claims. With no connection, as for a copy of the
// descriptor, they are held for good.
func repriseShares(fd, conn *netFD) {
	c := &repriseContacts
	c.Lock()
	defer c.Unlock()
	for _, contact := range c.holders[uintptr(unsafe.Pointer(fd))] {
		contact.holdFor(conn)
	}
}

func (contact *repriseContact) holdFor(fd *netFD) {
	c, holder := &repriseContacts, uintptr(unsafe.Pointer(fd))
	if contact.holders++; fd != nil {
		c.holders[holder] = append(c.holders[holder], contact)
	}
}

// repriseCloses ends the claims that only this socket holds.
func repriseCloses(fd *netFD) {
	c, holder := &repriseContacts, uintptr(unsafe.Pointer(fd))
	c.Lock()
	defer c.Unlock()
	for _, contact := range c.holders[holder] {
		switch contact.holders--; {
		case contact.holders > 0 || !repriseHasLocks():
		case contact.id[0] == shim.Dials:
			contact.second = time.Now().Unix()
			contact.date()
		default:
			repriseLock(syscall.F_UNLCK, contact.key.Start()+int64(repriseStray-1), 1)
			delete(c.claimed, contact.id)
		}
	}
	delete(c.holders, holder)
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

// repriseClaim takes or renews the claims on an address's names. They last while the holder is open, if there
// is one. A failure changes nothing for the service.
func repriseClaim(holder *netFD, role string, names ...string) {
	c, tag := &repriseContacts, int64(repriseStray-1)
	var now int64
	if role == shim.Dials {
		now = time.Now().Unix()
	}
	c.Lock()
	defer c.Unlock()
	old := c.claimed[[2]string{role, names[0]}]
	if old == nil && len(c.claimed) >= shim.MostContacts || old != nil && holder == nil && old.second == now {
		return
	}
	if !repriseOpenLocks() {
		return
	}
	news := old == nil || now > old.second+1 // steady traffic only renews its locks
	repriseLock(syscall.F_RDLCK, shim.StrayKey(c.network).Start()+tag, 1)
	message := byteorder.LEAppendUint64(byteorder.LEAppendUint64(nil, uint64(tag)), uint64(now))
	for _, name := range names {
		id := [2]string{role, name}
		if c.claimed[id] == nil {
			c.claimed[id] = &repriseContact{id: id, key: shim.ContactKey(c.network, role, name)}
		}
		contact := c.claimed[id]
		if holder != nil {
			contact.holdFor(holder)
		}
		if contact.second = now; role == shim.Dials {
			contact.date()
		}
		repriseLock(syscall.F_RDLCK, contact.key.Start()+tag, 1)
		message = byteorder.LEAppendUint64(message, uint64(contact.key))
	}
	if second := time.Now().Unix(); second != c.second {
		c.second, c.told = second, 0
	}
	if news && c.told < repriseMostTold {
		c.told++
		repriseTellAgents(message)
	}
}

// repriseBegin fills in repriseContacts, the first time that it is called.
func repriseBegin() {
	if c := &repriseContacts; c.claimed == nil {
		var stat syscall.Stat_t
		_ = syscall.Stat(shim.NetworkFile, &stat) // or else it is unknown, as it may be to the agent
		c.network, c.claimed, c.holders = stat.Ino, map[[2]string]*repriseContact{}, map[uintptr][]*repriseContact{}
	}
}

// repriseOpenLocks reports whether there is a file to take locks on.
func repriseOpenLocks() bool {
	repriseBegin()
	if repriseHasLocks() {
		return true
	}
	var stat syscall.Stat_t
	fd, _, errno := syscall.RawSyscall(syscall.SYS_EVENTFD2, 0, syscall.O_CLOEXEC, 0)
	if errno != 0 || syscall.Fstat(int(fd), &stat) != nil {
		return false
	}
	repriseContacts.fd, repriseContacts.inode = int(fd), stat.Ino
	repriseStrayFile = int64(fd)
	return true
}

// date sets the claim's shim.DialledLock.
func (contact *repriseContact) date() {
	start, until := shim.DialledLock(contact.key, int64(repriseStray-1)), min(max(contact.second, 1), shim.StillDialling-1)
	if contact.holders > 0 {
		until = shim.StillDialling
	} else {
		repriseLock(syscall.F_UNLCK, start+until, shim.StillDialling-until)
	}
	repriseLock(syscall.F_RDLCK, start, until)
}

// repriseHasLocks is false before the first claim, and if the service has closed every descriptor since the last.
func repriseHasLocks() bool {
	var stat syscall.Stat_t
	c := &repriseContacts
	return c.inode != 0 && syscall.Fstat(c.fd, &stat) == nil && stat.Ino == c.inode
}

func repriseLock(kind int16, start, length int64) {
	const openSetLock = 37
	if repriseStray == 0 {
		return
	}
	_ = syscall.FcntlFlock(uintptr(repriseContacts.fd), openSetLock, &syscall.Flock_t{Type: kind, Start: start, Len: length})
}

// repriseTellAgents never waits.
func repriseTellAgents(message []byte) {
	fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_SNDBUF, 1<<20) // each unread datagram counts against it
	send := func(n uint16) error {
		return syscall.Sendto(fd, message, syscall.MSG_NOSIGNAL, &syscall.SockaddrUnix{Name: shim.ContactSocket + repriseDecimal(n)})
	}
	var full []uint16
	var bits uint64
	for n := range uint16(shim.ContactSockets) {
		if err := send(n); err == syscall.EAGAIN {
			full, bits = append(full, n), bits|1<<(n%64)
		}
	}
	if len(full) > 0 {
		head := byteorder.LEAppendUint64(byteorder.LEAppendUint64(nil, uint64(syscall.Getpid())), bits)
		repriseLeaveNote(repriseHex(append(head, message...)...))
	}
	for _, n := range full {
		_ = send(n) // if the queue is still full, its other datagrams make the agent look
	}
	_ = syscall.Close(fd)
}

// repriseLeaveNote makes a shim.ContactNote. No one deletes those, so a user's strays share a fixed number of
// slots. It takes a free one, or the oldest of a few, which is all but sure to have been read.
func repriseLeaveNote(text string) {
	const slots, probes = shim.ContactSlots, 8
	c, user := &repriseContacts, syscall.Geteuid()
	prefix := shim.NotesFolder + "/" + shim.ContactNote + repriseHexWord(c.network) + "." + repriseHexWord(uint64(user))[8:] + "."
	oldest, date := "", int64(1<<63-1)
	for range probes {
		path := prefix + repriseDecimal(uint16(randIntn(slots)))
		if err := syscall.Symlink(text, path); err != syscall.EEXIST {
			return
		}
		var stat syscall.Stat_t
		if err := syscall.Lstat(path, &stat); err != nil || int(stat.Uid) != user {
			oldest = "" // the slots that are left may be too few to share
			break
		}
		if stat.Ctim.Nano() < date {
			oldest, date = path, stat.Ctim.Nano()
		}
	}
	if oldest != "" {
		_ = syscall.Unlink(oldest) // a failure shows below
		if err := syscall.Symlink(text, oldest); err == nil {
			return
		}
	}
	if c.spilled < shim.MostContacts { // another user has taken slots, but cannot guess this name
		c.spilled++
		_ = syscall.Symlink(text, prefix+repriseHexWord(uint64(randInt())))
	}
}
