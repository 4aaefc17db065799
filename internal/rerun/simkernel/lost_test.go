package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The writer has sent 5 bytes before its checkpoint, and sends "fgh" and "ijk" after it. No read since the first has a tag.
func TestARerunKnowsWhichBytesWereInFlightThoughTagsWereLost(t *testing.T) {
	for name, c := range map[string]struct {
		received uint64 // by the reader's checkpoint
		rest     string
	}{
		"some were":                      {1, "bcdefghijk"},
		"none was":                       {5, "fghijk"},
		"later ones had been read first": {9, "jk"},
	} {
		t.Run(name, func(t *testing.T) {
			b := windowtest.New(t)
			writer, reader := b.Start("client", 1), b.Start("server", 1)
			resume := func(p *windowtest.Process, d abi.Descriptor) {
				d.FD, d.Type, d.Conn, d.Traits = 4, abi.Stream, 7, d.Traits|abi.IsTagged|abi.IsCounted
				data := make([]byte, abi.MaxDescriptor)
				p.CheckpointWith(2, abi.Record{Data: data[:abi.PutDescriptor(data, &d, nil, nil)]})
			}
			write := func(text string) abi.Record {
				return writer.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, Flags: abi.Tagged, FD: 4, Conn: 7, Peer: uint64(reader.ID), Result: int64(len(text))})
			}
			first, second := write("a"), write("bcde")
			resume(writer, abi.Descriptor{Traits: abi.IsDialled, Peer: uint64(reader.ID), Wrote: second.Seq, Sent: 5})
			writes := map[string]abi.Record{"fgh": write("fgh"), "ijk": write("ijk")}
			resume(reader, abi.Descriptor{Peer: uint64(writer.ID), Heard: first.Seq, Offset: 1, Received: c.received})
			change := writer.Add(abi.Record{Kind: abi.Timer})
			reader.Add(abi.Record{
				Kind: abi.Read, Op: unix.SYS_READ, Flags: abi.Kept | abi.Unlinked, FD: 4, Conn: 7, Peer: uint64(writer.ID),
				Result: int64(len(c.rest)), Data: pieces([]byte(c.rest)),
			})

			w, ps := studied(t, b, change)
			from, to := ps[0].descriptors[4].(*socket), ps[1].descriptors[4].(*socket)
			for _, text := range []string{"fgh", "ijk"} {
				queued := len(to.inbox)
				from.sendRecorded(new(writes[text]))
				if w.collect(ps[0]); len(to.inbox) > queued {
					to.inbox[queued].bytes = []byte(text)
				}
			}
			got := ""
			for _, f := range to.inbox {
				if got += string(f.bytes[f.read:]); f.end {
					got += "(the end)"
				}
			}
			if got != c.rest {
				t.Errorf("%q is on its way, and %q was", got, c.rest)
			}
		})
	}
}
