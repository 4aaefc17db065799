package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// reserve maps memory where the driver expects it.
func reserve(t *testing.T, at, size uintptr) {
	const noReplace = 0x100000
	_, _, errno := syscall.Syscall6(syscall.SYS_MMAP, at, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|noReplace, ^uintptr(0), 0)
	if errno != 0 {
		t.Fatal(errno)
	}
	t.Cleanup(func() { _, _, _ = syscall.Syscall(syscall.SYS_MUNMAP, at, size, 0) })
}

// The message here is a lucky guess. Only a peer on this machine holds its port against other users.
func TestOnlyAPeerOverLoopbackMaySendShortMessages(t *testing.T) {
	reserve(t, hostAt, abi.HostSize)
	reserve(t, flowsAt, flowsSize)
	d, c := new(driver), &channel{family: syscall.AF_INET}
	source := c.addressOf(0, 0xffff7f000001, 61000)
	for ip, want := range map[uint64]int32{0xffff7f000001: 1, 0xffff0a000001: 0} {
		s, f := d.addSocket(3, syscall.AF_INET, stream), d.newFlow(ip)
		s.attach(f)
		s.remote, f.peer.Port, f.latest = c.addressOf(0, ip, 1), source.port(), tag.Tag{Size: 1, Seq: 1}
		var b [tag.MaxMessage]byte
		n := (&tag.Tag{Offset: 1, Size: 1, Seq: 2}).PutShort(&b, &f.latest, uint32(f.number), host().Secret, f.conn)
		if d.takeMessage(b[:n], &source); f.queued != want {
			t.Errorf("with a peer at %x, %d tags were taken", ip, f.queued)
		}
	}
}
