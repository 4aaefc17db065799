package debug

import (
	"net"
	"os"

	"github.com/prometheus/procfs"
)

// ownUserListener accepts only connections whose other end is a socket that this user holds open.
//
// Delve's own check is not enough: the kernel lists a socket that has been closed as root's, so anyone
// who sent a request and closed at once passed for root.
type ownUserListener struct{ net.Listener }

func (l ownUserListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if isOwnUser(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)) {
			return conn, nil
		}
		_ = conn.Close()
	}
}

func isOwnUser(caller, server *net.TCPAddr) bool {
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
