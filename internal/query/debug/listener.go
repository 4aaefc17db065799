package debug

import (
	"net"

	"reprise.dev/reprise/internal/ownuser"
)

// ownUserListener accepts only connections whose other end is a socket that this user holds open.
// Delve's own check is not enough: it takes a socket that has been closed for root's.
type ownUserListener struct{ net.Listener }

func (l ownUserListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if ownuser.Holds(conn) {
			return conn, nil
		}
		_ = conn.Close()
	}
}
