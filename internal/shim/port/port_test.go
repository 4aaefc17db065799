package port

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

var frame = make([]byte, 0, 64)

func TestFramesThatEndInTheirOwnCRCHaveDifferentDigests(t *testing.T) {
	seen := map[uint32]int{}
	for i := range 100 {
		frame = fmt.Appendf(frame[:0], "transfer %03d", i)
		frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
		c := Call{Op: kernel.SysWrite, Args: [6]uintptr{3, kernel.Base(frame), uintptr(len(frame))}}
		var s Shape
		s.Describe(&c, &abi.Memory{abi.Data: {End: 1 << 47}})
		digest := c.Digest(&s, &abi.Record{Kind: abi.Write, Result: int64(len(frame))})
		if other, ok := seen[digest]; ok {
			t.Fatalf("frames %d and %d both have the digest %08x", other, i, digest)
		}
		seen[digest] = i
	}
}
