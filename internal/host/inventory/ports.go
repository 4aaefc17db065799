package inventory

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
)

// A script that migrates a database and then starts a service, and one that first runs a stock build of it, give the platform the
// same life. But only the second listens where the service will. So a host's listening sockets are watched too.
//
// Invariant: a Stranger is a socket that was seen to open, to stay for more than a moment with no recorded owner, and to close. One
// that a script opens and hands to the service never closes, and one from before the life is outside its time.

// A Stranger is a TCP socket on which an unrecorded program listened.
type Stranger struct {
	Period                  // from the first look that saw it to the last
	Heir   format.ProcessID // the recorded process that has listened at its address since, or 0
}

// strangersKept is how long after it has closed a Stranger can bear on a statement.
const strangersKept = 2 * startAllowance * time.Microsecond

// A Socket is one that listens.
type Socket struct {
	Address netip.AddrPort
	Inode   uint32
}

// WithStrangers returns a source whose listings have them. Owner returns the recorded process that listens at an address, or 0.
func WithStrangers(s Source, sockets func() ([]Socket, error), owner func(netip.AddrPort) format.ProcessID) Source {
	return &watched{Source: s, sockets: sockets, owner: owner}
}

type watched struct {
	Source
	sockets func() ([]Socket, error)
	owner   func(netip.AddrPort) format.ProcessID

	open   map[Socket]*Stranger // nil for one that is no stranger; the map is nil until a look has succeeded
	closed map[Socket]*Stranger
}

func (w *watched) List(since time.Time) Listing {
	w.look()
	listing := w.Source.List(since)
	for socket, s := range w.closed {
		if s.Heir == 0 {
			s.Heir = w.owner(socket.Address)
		}
		listing.Strangers = append(listing.Strangers, *s)
	}
	return listing
}

func (w *watched) look() {
	now := time.Now()
	sockets, err := w.sockets()
	if err != nil { // the time around a process is then only named
		w.open = nil
		return
	}
	open := make(map[Socket]*Stranger, len(sockets))
	for _, socket := range sockets {
		s, seen := w.open[socket]
		if !seen && w.open != nil {
			s = &Stranger{Period: Period{From: time.Now()}}
		}
		if s != nil && (now.Sub(s.From) > strangersKept || w.owner(socket.Address) != 0) {
			s = nil
		} else if s != nil {
			s.To = now
		}
		open[socket] = s
	}
	if w.closed == nil {
		w.closed = map[Socket]*Stranger{}
	}
	for socket, s := range w.open {
		if _, stays := open[socket]; !stays && s != nil && s.To.Sub(s.From) >= startUp*time.Microsecond {
			w.closed[socket] = s
		}
	}
	maps.DeleteFunc(w.closed, func(_ Socket, s *Stranger) bool { return now.Sub(s.To) > strangersKept })
	w.open = open
}

// ListeningSockets asks the kernel for the TCP sockets that listen in this network namespace. That needs no privilege.
func ListeningSockets() (sockets []Socket, _ error) {
	// These are the sizes and offsets of inet_diag_req_v2 and inet_diag_msg.
	const requestSize, replySize, portAt, addressAt, inodeAt, listening = 56, 72, 4, 8, 68, 10
	conn, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for family, size := range map[byte]int{unix.AF_INET: 4, unix.AF_INET6: 16} {
		request := make([]byte, requestSize)
		request[0], request[1] = family, unix.IPPROTO_TCP
		binary.NativeEndian.PutUint32(request[4:], 1<<listening)
		replies, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request | netlink.Dump}, Data: request})
		if err != nil && family == unix.AF_INET { // a kernel may have no IPv6
			return nil, err
		}
		for _, reply := range replies {
			if b := reply.Data; len(b) >= replySize {
				ip, _ := netip.AddrFromSlice(b[addressAt : addressAt+size]) // the size is one of the two
				sockets = append(sockets, Socket{netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(b[portAt:])), binary.NativeEndian.Uint32(b[inodeAt:])})
			}
		}
	}
	return sockets, nil
}
