// Package ownuser tells whether a loopback connection comes from the user who runs this process.
package ownuser

import (
	"net"
	"os"

	"github.com/prometheus/procfs"
)

// Holds reports whether a connection's other end is a socket that this user holds open.
//
// Its owner alone is not enough: the kernel lists a socket that has been closed as root's, so anyone
// who sent a request and closed at once would pass for root.
func Holds(conn net.Conn) bool {
	caller, server := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	// A table that changes while it is read may skip a row, so a miss is tried again.
	const tries, established = 3, 1
	for range tries {
		v4, _ := fs.NetTCP()  //nolint:staticcheck // netlink would need another dependency
		v6, _ := fs.NetTCP6() //nolint:staticcheck // and either table may be absent
		for _, s := range append(v4, v6...) {
			if s.LocalAddr.Equal(caller.IP) && int(s.LocalPort) == caller.Port && s.RemAddr.Equal(server.IP) && int(s.RemPort) == server.Port {
				return s.St == established && s.Inode != 0 && s.UID == uint64(os.Geteuid())
			}
		}
	}
	return false
}
