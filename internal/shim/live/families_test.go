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
