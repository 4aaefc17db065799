package hostdir

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
)

func TestAStrangersLingeringSocketHoldsUpNoCheck(t *testing.T) {
	for name, call := range map[string]func(*Dir) error{"a check": func(d *Dir) error { return d.CheckClaims(Unrecorded) }, "closing": (*Dir).Close} {
		path := filepath.Join(t.TempDir(), "host")
		d := must.Get(Open(path, Config{Name: path}))
		contacts := int(d.claims.contacts.Fd())
		_ = unix.SetsockoptInt(contacts, unix.SOL_SOCKET, unix.SO_PASSRIGHTS, 1) // as on a kernel that lacks the option

		listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { _ = listener.Close() }) // which resets the socket, and so ends the wait
		socket := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		must.Do(t, unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: int(listener.Addr().(*net.TCPAddr).AddrPort().Port())}))
		must.Do(t, unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: 3600}))
		for block, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = unix.SendmsgN(socket, block, nil, nil, unix.MSG_DONTWAIT)
		}
		sender := must.Get(unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
		must.Eventually(t, "room for the datagram", func() error {
			d.readContacts() // any process of the machine may have filled the queue
			return unix.Sendmsg(sender, []byte{0}, unix.UnixRights(socket), must.Get(unix.Getsockname(contacts)), unix.MSG_DONTWAIT)
		})
		must.Do(t, unix.Close(socket))
		must.Do(t, unix.Close(sender))

		ended := make(chan error, 1)
		go func() { ended <- call(d) }()
		select {
		case err := <-ended:
			must.Do(t, err)
		case <-time.After(time.Minute):
			t.Fatalf("%s does not end", name)
		}
		if name != "closing" {
			must.Do(t, d.Close())
		}
	}
}
