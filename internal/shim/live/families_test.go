package live

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestACheckpointSaysWhetherAListenerHasOnlyIPv6(t *testing.T) {
	for _, only := range []int{0, 1} {
		fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { unix.Close(fd) })
		if err := unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_V6ONLY, only); err != nil {
			t.Fatal(err)
		}
		s := socket{kind: listener, family: unix.AF_INET6}
		if traits := s.descriptor(int32(fd)).Traits; (traits&abi.IsIPv6Only != 0) != (only == 1) {
			t.Errorf("with IPV6_V6ONLY at %d, the traits are %d", only, traits)
		}
	}
}

// The second socket shares the entry of the first, and so is never announced.
func TestASecondSocketOnAPortIsSaidToHaveOnlyIPv6Too(t *testing.T) {
	b := newBench(t)
	b.openSocket()
	folder, err := unix.Open(t.TempDir(), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	b.must(err)
	t.Cleanup(func() { unix.Close(folder) })
	b.must(unix.Mkdirat(folder, "listeners", 0o700))
	b.folder, b.begun = int64(folder), true

	var at unix.Sockaddr = &unix.SockaddrInet6{}
	for _, which := range []string{"first", "second"} {
		fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		b.must(err)
		t.Cleanup(func() { unix.Close(fd) })
		b.must(unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_V6ONLY, 1))
		b.must(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
		b.must(unix.Bind(fd, at))
		at, err = unix.Getsockname(fd)
		b.must(err)

		s := b.addSocket(int64(fd), unix.AF_INET6, datagram)
		if b.list(s, false); s.descriptor(s.fd).Traits&abi.IsIPv6Only == 0 {
			t.Errorf("a checkpoint does not say that the %s socket has only IPv6", which)
		}
	}
}
