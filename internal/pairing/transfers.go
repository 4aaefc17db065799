package pairing

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"reprise.dev/reprise/internal/shim/abi"
)

// Decoding a log costs more than all that is then done with it, and only once every log has been read is it known which reads
// must be compared with which writes. So the first pass keeps a copy of the reads and writes, and later passes go through that.
//
// Invariant: a pass over the copy tells just what one over the log would. The copy is all or nothing, and only saves time.

// A Budget is the memory that such copies may take, in bytes. Any number of calls of Find may share one.
type Budget struct{ left atomic.Int64 }

// NewBudget returns one of some size.
func NewBudget(bytes int64) *Budget {
	b := new(Budget)
	b.left.Store(bytes)
	return b
}

func (b *Budget) take(bytes int) bool {
	if b.left.Add(-int64(bytes)) < 0 {
		b.left.Add(int64(bytes))
		return false
	}
	return true
}

// transfers is the copy. Each is its numbers, as varints of their differences from the one before, and then its Data.
type transfers struct {
	budget *Budget // nil if there is no copy
	blocks [][]byte
	last   transferNumbers
}

type transferNumbers [17]int64

const (
	// A process's blocks double from the one size to the other.
	firstBlock, largestBlock = 4 << 10, 256 << 10
	// longestNumbers bounds those of one transfer, with the set of those that have changed.
	longestNumbers = (len(transferNumbers{}) + 1) * binary.MaxVarintLen64
)

func (t *transfers) add(e *end, r *abi.Record, offset uint64, isRead bool) {
	if t.budget == nil {
		return
	}
	block := t.room(longestNumbers + len(r.Data))
	if block == nil {
		return
	}
	place := int64(e.index) << 1
	if isRead {
		place++
	}
	numbers := transferNumbers{
		place, int64(offset), int64(r.Seq), r.Time - r.Mono, r.Mono, r.Result, int64(len(r.Data)), int64(r.Digest), int64(r.Sent),
		int64(r.Flags), int64(r.Kind)<<32 | int64(r.Op), int64(r.FD), int64(r.Peer), int64(r.Conn), int64(r.Offset), r.Wall, int64(r.Stream),
	}
	var changed uint64
	for i, n := range numbers {
		if n != t.last[i] {
			changed |= 1 << i
		}
	}
	b := binary.AppendUvarint(*block, changed)
	for i, n := range numbers {
		if n != t.last[i] {
			b = binary.AppendVarint(b, n-t.last[i])
		}
	}
	*block, t.last = append(b, r.Data...), numbers
}

// room returns a block with space for some bytes. If the budget has none, it gives up the copy and returns nil.
func (t *transfers) room(bytes int) *[]byte {
	size := firstBlock
	if n := len(t.blocks) - 1; n >= 0 {
		if cap(t.blocks[n])-len(t.blocks[n]) >= bytes {
			return &t.blocks[n]
		}
		size = min(2*cap(t.blocks[n]), largestBlock)
	}
	if size = max(size, bytes); !t.budget.take(size) {
		t.free()
		return nil
	}
	t.blocks = append(t.blocks, make([]byte, 0, size))
	return &t.blocks[len(t.blocks)-1]
}

func (t *transfers) free() {
	for _, block := range t.blocks {
		t.budget.left.Add(int64(cap(block)))
	}
	*t = transfers{}
}

// each tells of the transfers in order. Either function may be nil.
func (t *transfers) each(ends []*end, read, wrote transfer) {
	var n transferNumbers
	var r abi.Record
	for _, b := range t.blocks {
		for len(b) > 0 {
			changed, size := binary.Uvarint(b)
			for b = b[size:]; changed != 0; changed &= changed - 1 {
				step, size := binary.Varint(b)
				n[bits.TrailingZeros64(changed)] += step
				b = b[size:]
			}
			data, tell := b[:n[6]:n[6]], wrote
			if b = b[n[6]:]; n[0]&1 != 0 {
				tell = read
			}
			if tell == nil {
				continue
			}
			r = abi.Record{
				Seq: uint64(n[2]), Time: n[3] + n[4], Mono: n[4], Result: n[5], Data: data, Digest: uint32(n[7]), Sent: uint64(n[8]),
				Flags: abi.Flags(n[9]), Kind: abi.Kind(n[10] >> 32), Op: abi.Op(n[10]), FD: int32(n[11]), Peer: uint64(n[12]), Conn: uint64(n[13]),
				Offset: uint64(n[14]), Wall: n[15], Stream: uint64(n[16]),
			}
			tell(ends[n[0]>>1], &r, uint64(n[1]))
		}
	}
}
