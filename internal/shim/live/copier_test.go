package live

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func TestACopierTellsUnmappedMemoryFromAFileThatCannotBeWritten(t *testing.T) {
	for _, c := range []struct {
		protection, mode int
		want             abi.PutOff
	}{{unix.PROT_NONE, os.O_WRONLY, abi.Unmapped}, {unix.PROT_READ, os.O_RDONLY, abi.Cramped}} {
		page, err := unix.Mmap(-1, 0, abi.PageSize, c.protection, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			t.Fatal(err)
		}
		mirror, err := os.OpenFile(t.TempDir()+"/mirror", os.O_CREATE|c.mode, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer mirror.Close()
		span := abi.Span{Start: uint64(kernel.Base(page)), End: uint64(kernel.Base(page)) + abi.PageSize}
		copier := &copier{mirror: int64(mirror.Fd()), cause: abi.Cramped}
		copier.extents[abi.Data] = span
		if ok := copier.put(abi.Data, span.Start, span.End); ok || copier.cause != c.want {
			t.Errorf("the copy's success is %v, and its cause %q; want %q", ok, copier.cause, c.want)
		}
	}
}
