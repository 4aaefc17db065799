package baseline

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAFileIsKnownAsItWasBeforeItsProcessWroteToIt(t *testing.T) {
	o := &Opening{Descriptor: abi.Descriptor{Type: abi.File}, KnownSize: -1}
	read := func(at uint64, text string) {
		data := make([]byte, abi.PieceOverhead+len(text))
		abi.PutPiece(data, []byte(text))
		o.read(&abi.Record{Kind: abi.Syscall, Op: unix.SYS_PREAD64, Offset: at, Result: int64(len(text)), Data: data})
	}
	read(2, "old")
	o.Written = true
	read(0, "NEWNEWN")
	if known, _ := o.Known.Read(0, 100); string(known) != "NEoldWN" {
		t.Errorf("the file is known as %q", known)
	}
}
