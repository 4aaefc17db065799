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
