package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestADatagramToAProcessThatHasEndedIsRefused(t *testing.T) {
	refused := failure(unix.ECONNREFUSED)
	for family, to := range map[uint64][]byte{unix.AF_INET: address("127.0.0.1:53"), unix.AF_UNIX: []byte("\x01\x00\x00name")} {
		o := opening(3, abi.Datagrams)
		o.Local = to
		w, ps := changed(lifeOf("client", "h"), lifeOf("server", "h", o))
		p := ps[0]
		p.leave(0, "")
		dial := func() (fd, result int64) {
			fd = p.model(0, question(unix.SYS_SOCKET, int64(family), "", unix.SOCK_DGRAM)).Result
			return fd, p.model(0, question(unix.SYS_CONNECT, fd, string(to))).Result
		}
		fd, _ := dial()
		write := func(now int64) int64 { return p.model(now, question(unix.SYS_WRITE, fd, "?")).Result }
		read := func(now int64) int64 { return p.model(now, question(unix.SYS_READ, fd, "room")).Result }
		if write(0) != 1 || read(10*ms) != failure(unix.EAGAIN) {
			t.Errorf("family %d: a datagram to an open socket is refused", family)
		}
		ps[1].pass(&abi.Record{Kind: abi.Exit})
		w.collect(ps[1])
		if family == unix.AF_UNIX {
			if _, connect := dial(); connect != refused || write(20*ms) != refused {
				t.Errorf("a connect gives %d, and a write %d", connect, write(20*ms))
			}
			continue
		}
		got := [...]int64{write(20 * ms), read(20 * ms), read(30 * ms), read(30 * ms), write(40 * ms), write(50 * ms)}
		if want := [...]int64{1, failure(unix.EAGAIN), refused, failure(unix.EAGAIN), 1, refused}; got != want {
			t.Errorf("UDP's answers are %v, want %v", got, want)
		}
	}
}
