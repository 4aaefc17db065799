package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestOnlyTheFleetsOwnDatagramsAreRelayed(t *testing.T) {
	recorder := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer recorder.Close()
	newAgent := func() *agent {
		a := &agent{Options: Options{Config: recordertest.New(t, "us").Config, Log: slog.New(slog.DiscardHandler)}}
		a.Config.Clusters[0].Recorders = []config.Recorder{{Address: recorder.Addr().String()}}
		return a
	}
	a := newAgent()
	own, foreign := must.Get(a.relayCipher()), must.Get(newAgent().relayCipher())
	conn := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer together(t.Context(), func(ctx context.Context) { a.relayFrom(ctx, conn, own) })()

	sender := must.Get(net.Dial("udp", conn.LocalAddr().String()))
	defer sender.Close()
	for _, datagram := range [][]byte{
		{}, []byte("us\x00plain"), foreign.Seal(nil, nil, []byte("us\x00other"), nil),
		own.Seal(nil, nil, []byte("mars\x00astray"), nil), own.Seal(nil, nil, []byte("us\x00fleet"), nil),
	} {
		must.Get(sender.Write(datagram))
	}
	call := must.Get(recorder.Accept())
	defer call.Close()
	notice := make([]byte, len("fleet"))
	if must.Get(io.ReadFull(call, notice)); string(notice) != "fleet" {
		t.Errorf("the recorder was sent %q", notice)
	}
	_, _ = call.Write([]byte{abi.StartNoticeTaken}) // the agent may have given up
}

func TestPeersAreReadFromTheKernelsTables(t *testing.T) {
	for line, want := range map[string]string{
		"tcp 0: 0100630A:9C40 0200630A:1B59 01":                "10.99.0.2",
		"tcp6 0: 0:0 0000000000000000FFFF00000200630A:1B59 01": "10.99.0.2",
		"udp6 0: 0:0 000000FD000000000000000002000000:1B59 01": "fd00::2",
		"arp 10.99.0.3 0x1 0x2":                                "10.99.0.3",
		"tcp sl local_address rem_address st":                  netip.Addr{}.String(),
	} {
		fields := strings.Fields(line)
		if got := peerInTable(fields[0], fields[1:]); got.String() != want {
			t.Errorf("%s: got %v", line, got)
		}
	}
}

// A stranger sends again what it once saw: a revoked host's notice, and one for a cluster that does not answer.
func TestANoticeThatIsNotTakenLeavesTheRelayOpen(t *testing.T) {
	recorder, silent := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer recorder.Close()
	defer silent.Close()
	a := &agent{Options: Options{Config: recordertest.New(t, "us", "eu").Config, Cluster: "us", Log: slog.New(slog.DiscardHandler)}}
	a.Config.Clusters[0].Recorders = []config.Recorder{{Address: recorder.Addr().String()}}
	a.Config.Clusters[1].Recorders = []config.Recorder{{Address: silent.Addr().String()}}
	aead := must.Get(a.relayCipher())
	conn := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer together(t.Context(), func(ctx context.Context) {
		a.relayFrom(ctx, conn, aead)
		_, _ = recorder.Close(), silent.Close() // so that the test fails, and does not wait
	})()

	const alert = 21
	sender := must.Get(net.Dial("udp", conn.LocalAddr().String()))
	defer sender.Close()
	for _, step := range []struct {
		to       net.Listener
		datagram string
		answer   []byte
	}{
		{recorder, "us\x00revoked", []byte{alert}},
		{silent, "eu\x00nothing", nil},
		{recorder, "us\x00genuine", []byte{abi.StartNoticeTaken}},
	} {
		must.Get(sender.Write(aead.Seal(nil, nil, []byte(step.datagram), nil)))
		call, err := step.to.Accept()
		if err != nil {
			t.Fatalf("the relay closed before %q", step.datagram)
		}
		_, _ = call.Write(step.answer)
		_ = call.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, call)
		_ = call.Close()
	}
}

func TestAStrangersLingeringSocketDoesNotHoldUpTheRelay(t *testing.T) {
	name := &unix.SockaddrUnix{Name: "@relay-test-" + rand.Text()}
	conn := guarded(must.Get(net.ListenPacket("unixgram", name.Name)))
	defer conn.Close()
	must.Do(t, conn.(localConn).raw.Control(func(fd uintptr) {
		if allowed, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PASSRIGHTS); err == nil && allowed != 0 {
			t.Error("the socket takes descriptors")
		}
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PASSRIGHTS, 1) // as on a kernel that lacks the option
	}))

	listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close() // which resets the socket, and so ends the wait
	socket := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	must.Do(t, unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: int(listener.Addr().(*net.TCPAddr).AddrPort().Port())}))
	must.Do(t, unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: 3600}))
	for block, err := make([]byte, 1<<20), error(nil); err == nil; {
		_, err = unix.SendmsgN(socket, block, nil, nil, unix.MSG_DONTWAIT)
	}
	sender := must.Get(unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	must.Do(t, unix.Sendmsg(sender, []byte{0}, unix.UnixRights(socket), name, 0))
	must.Do(t, errors.Join(unix.Close(socket), unix.Close(sender)))

	ended := make(chan error, 1)
	go func() {
		_, _, err := conn.ReadFrom(make([]byte, 16))
		ended <- err
	}()
	select {
	case err := <-ended:
		must.Do(t, err)
	case <-time.After(time.Minute):
		t.Fatal("the read does not end")
	}
}
