package live

import (
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

const noticeText = "a notice"

// noticeFor returns a notice for some recorders that accept connections and say nothing, and their listeners.
func noticeFor(t *testing.T, recorders int) (n *abi.StartNotice, listeners []*net.TCPListener) {
	n = new(abi.StartNotice)
	n.Size = uint32(copy(n.Message[:], noticeText))
	for i := range recorders {
		l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		listeners = append(listeners, l)
		n.Recorders[i] = abi.SocketAddress{Size: syscall.SizeofSockaddrInet4, Bytes: [28]byte{syscall.AF_INET, 4: 127, 7: 1}}
		binary.BigEndian.PutUint16(n.Recorders[i].Bytes[2:], l.Addr().(*net.TCPAddr).AddrPort().Port())
	}
	return n, listeners
}

// The wait is longer than any test may take, so the answer must come without waiting for the others.
func TestSilentRecordersDoNotHoldUpAStartNotice(t *testing.T) {
	n, listeners := noticeFor(t, 4)
	answer := func(l net.Listener, first byte) {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		got := make([]byte, len(noticeText))
		if _, err := io.ReadFull(conn, got); err == nil && string(got) == noticeText {
			_, _ = conn.Write([]byte{first}) // the caller may have gone
		}
	}
	go func() {
		answer(listeners[2], 21) // an alert
		answer(listeners[3], abi.StartNoticeTaken)
	}()
	if !tellRecorders(n, kernel.Timespec{Sec: 3600}) {
		t.Error("the notice was not taken")
	}
}

func TestAServiceStartsThoughNoRecorderAnswers(t *testing.T) {
	n, _ := noticeFor(t, len(abi.StartNotice{}.Recorders))
	if tellRecorders(n, kernel.Timespec{Nsec: 1e6}) {
		t.Error("the notice was taken")
	}
}
