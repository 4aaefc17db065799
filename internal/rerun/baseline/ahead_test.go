package baseline

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAFileThatIsReadAcrossTheCheckpointAfterARerunsEndIsKnown(t *testing.T) {
	for between, want := range map[abi.Op]string{unix.SYS_FSTAT: "rest", unix.SYS_PWRITE64: "", unix.SYS_CLOSE: ""} {
		b := windowtest.New(t)
		log := b.Start("a", 1)
		read := func(text string) {
			data := make([]byte, abi.PieceOverhead+len(text))
			log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, FD: 5, Result: int64(len(text)), Data: data[:abi.PutPiece(data, []byte(text))]})
		}
		open := log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_OPENAT, Result: 5, Offset: 77, Sent: 8})
		read("head")
		until := b.Now
		b.Now += 1000
		log.Checkpoint(2)
		log.Add(abi.Record{Kind: abi.Syscall, Op: between, FD: 5})
		read("rest")

		w := b.Window()
		lives, err := Lives(w, open.Time, until)
		if err != nil || len(lives[0].Segments) != 1 {
			t.Fatalf("got %+v, %v", lives, err)
		}
		if err := Study(w, lives, open.Time, until); err != nil {
			t.Fatal(err)
		}
		if got, _ := lives[0].Openings[0].Known.Read(4, 4); string(got) != want {
			t.Errorf("after call %d, the rest of the file is %q, and not %q", between, got, want)
		}
	}
}

func TestALaterReadShowsTheEndOfAFileUnlessThatContradictsItsSize(t *testing.T) {
	const read = 5
	for size, want := range map[int64]int64{read: read, 0: read, read - 1: -1, read + 1: -1} {
		o := &Opening{Descriptor: abi.Descriptor{Type: abi.File, Size: size}, KnownSize: -1, position: read}
		if o.readUnknown(&abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ}); o.KnownSize != want {
			t.Errorf("a file of size %d is known to end at %d, want %d", size, o.KnownSize, want)
		}
	}
}
