package live

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAHeldReadIsWokenOnEachDescriptor(t *testing.T) {
	for name, closeCopy := range map[string]bool{"the copy is open": false, "the copy has closed": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			own := func(fd int, err error) int32 {
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = syscall.Close(fd) })
				return int32(fd)
			}
			b.poller.epoll = int64(own(syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)))
			ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
			first, peer := own(ends[0], err), own(ends[1], err)
			second := own(syscall.Dup(ends[0]))
			b.watch(first)
			s := b.socketOf(first)
			b.files[second].socket, s.descriptors = s.number, 2
			b.watch(second)
			want := []int32{first, second}
			if closeCopy {
				b.unwatch(second)
				b.closeSocket(s, second)
				want = want[:1]
			}
			if _, err := syscall.Write(int(peer), []byte("held")); err != nil {
				t.Fatal(err)
			}
			b.poller.sleep(&b.poller.events, 0) // the edge that made the process try to read

			b.holdUntil(s, 0)
			b.release()
			for _, e := range b.poller.sleep(&b.poller.events, 0) {
				b.notice(e)
			}
			for _, fd := range want {
				if !slices.ContainsFunc(b.poller.wakeups[:b.poller.count], func(w abi.Wakeup) bool {
					return int32(w>>abi.WakeupShift) == fd && w&abi.Readable != 0
				}) {
					t.Errorf("descriptor %d of %v was not woken", fd, want)
				}
			}
		})
	}
}
