package baseline

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestALaterReadShowsTheEndOfAFileUnlessThatContradictsItsSize(t *testing.T) {
	const read = 5
	for size, want := range map[int64]int64{read: read, 0: read, read - 1: -1, read + 1: -1} {
		o := &Opening{Descriptor: abi.Descriptor{Type: abi.File, Size: size}, KnownSize: -1, position: read}
		if o.readUnknown(&abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ}); o.KnownSize != want {
			t.Errorf("a file of size %d is known to end at %d, want %d", size, o.KnownSize, want)
		}
	}
}
