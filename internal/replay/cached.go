package replay

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A receipt says what a cached read took from a write. The reader then runs without its sender, so the sender
// checks the receipt when it regenerates the write.
type receipt struct {
	write        uint64
	offset, size uint32
	sum          uint64
	reader       *window.Process
}

func receiptOf(reader *window.Process, read *abi.Record, payload []byte) receipt {
	return receipt{write: read.Sent, offset: uint32(read.Offset), size: uint32(len(payload)), sum: xxh3.Hash(payload), reader: reader}
}

// checkReceipts returns a *Divergence unless an event's bytes are those that its readers cached.
func (l *task) checkReceipts(r *abi.Record, written []byte) error {
	for ; len(l.receipts) > 0 && l.receipts[0].write == r.Seq; l.receipts = l.receipts[1:] {
		c := l.receipts[0]
		end := uint64(c.offset) + uint64(c.size)
		if r.Kind == abi.Write && end <= uint64(len(written)) && xxh3.Hash(written[c.offset:end]) == c.sum {
			continue
		}
		d := l.diverged(r, describeBytes(l.segment.Process, r.FD, written))
		d.Recorded += fmt.Sprintf(", of which %s cached %d other bytes from offset %d", c.reader.Name, c.size, c.offset)
		return d
	}
	return nil
}
