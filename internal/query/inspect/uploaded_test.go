package inspect_test

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The server's event rises into the window, which is therefore written from its earlier plan.
func TestUploadedPayloadsAreInAWindowThatLooksBack(t *testing.T) {
	f := newSkewed(t)
	sender, reader := f.Start("sender", 1), f.Start("reader", 1)
	read := sender.Write(reader, "parcel").Read()
	client, server := f.start("client", 10_000), f.start("server", 0)
	c, s := client.dial(clientAddress, serverAddress), server.accept(serverAddress, clientAddress)
	f.now += second
	span := window.Span{From: f.now + 5000, To: f.now + second}
	c.write("ping")
	s.read("ping")
	printed := server.print()
	server.CheckpointWith(2, abi.Record{Time: f.now + 1, Mono: f.now + 1})
	r := f.recording()

	frame := format.Frame{Process: reader.ID, First: 1, Last: read.Seq}
	frame.AddRead(read, []byte("parcel"))
	upload := format.Upload{Process: reader.ID, First: frame.First, Last: frame.Last, Frame: format.Hash{1}}
	r.summaries[0].Uploads = []format.Upload{upload}

	earlier := window.Plan(r.summaries, span)
	span.Holds = func(id format.ProcessID, checkpoint uint64) bool { return id != server.ID || checkpoint > printed.Seq }
	m, dir := window.Plan(r.summaries, span), filepath.Join(t.TempDir(), "w")
	m.LookBack(earlier, 0)
	chunk := func(name format.Hash) ([]byte, error) {
		if name == upload.Frame {
			return frame.Encode(), nil
		}
		return r.all.Chunk(name)
	}
	must.Do(t, windowtest.WantSameApart(t, m, chunk))
	must.Get(window.Write(t.Context(), dir, m, windowtest.Source(chunk)))
	w := windowtest.Open(t, dir)
	if !lists(w, printed) {
		t.Fatal("the window was not written from its earlier plan")
	}
	got := w.RecordsFrom(w.Process(reader.ID).Segment(read.Seq), read.Seq)
	if !got.Next() || got.Record.Flags&abi.Kept == 0 || string(format.StoredBytes(&got.Record)) != "parcel" {
		t.Errorf("the read is %+v, %v", got.Record, got.Err())
	}
}
