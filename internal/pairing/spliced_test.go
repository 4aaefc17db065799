package pairing

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// The client writes a head of 10 bytes and a body of 100 at once. The server reads those in two parts, and neither holds the body.
func TestEndsAreDoubtedThoughTheirReadsAreSpliced(t *testing.T) {
	spliced := func(seq, head, body uint64) *abi.Record {
		r := abi.Record{Kind: abi.Read, Seq: seq, Time: 10, FD: 4, Conn: 2, Result: int64(head + body), Data: make([]byte, abi.PieceOverhead+head+body)}
		abi.PutPiece(r.Data, make([]byte, head+body))
		return new(format.SpliceOut(r, []format.Insert{{At: head, Size: body, Sender: 1, Seq: 2, Back: 100}}))
	}
	for head, doubted := range map[uint64]bool{10: true, 25: false} { // an HTTP proxy has lengthened the second
		client := []*abi.Record{
			{Kind: abi.Syscall, Op: sysConnect, Seq: 1, Time: 1, FD: 3, Conn: 1},
			{Kind: abi.Write, Op: sysWrite, Seq: 2, Time: 2, FD: 3, Conn: 1, Result: 110, Digest: 7},
		}
		server := []*abi.Record{{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 3, Result: 4, Conn: 2}, spliced(2, head, 40), spliced(3, 0, 60)}
		for i, found := range Find([]Log{{Process: 1, Records: slices.Values(client)}, {Process: 2, Records: slices.Values(server)}}, Start{}, second) {
			if got := len(found.Pairs) == 1 && found.Pairs[0].Peer == 0; got != doubted {
				t.Errorf("with a head of %d bytes, process %d has the pairs %v", head, i+1, found.Pairs)
			}
		}
	}
}
