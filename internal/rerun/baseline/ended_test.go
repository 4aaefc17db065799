package baseline

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAStreamWhoseFirstWriteBlocksHasNoTagsToCarry(t *testing.T) {
	for name, c := range map[string]struct {
		write abi.Record
		ends  bool
	}{
		"it blocks":                  {abi.Record{Kind: abi.Syscall, Flags: abi.Collect, Result: 8}, true},
		"it fails":                   {abi.Record{Kind: abi.Syscall, Result: -int64(syscall.EAGAIN)}, false},
		"its tag is only lost":       {abi.Record{Kind: abi.Write, Flags: abi.Tagged, Result: 8}, false},
		"its tags have yet to begin": {abi.Record{Kind: abi.Write, Result: 8}, false},
	} {
		writer, reader := &Opening{}, &Opening{}
		writer.Type, writer.Peer, reader.Type, reader.Peer = abi.Stream, reader, abi.Stream, writer
		c.write.Op, c.write.Seq = syscall.SYS_WRITE, 5
		read := abi.Record{Kind: abi.Read, Op: syscall.SYS_READ, Flags: abi.Kept | abi.Unlinked, Seq: 7, Result: 8}
		writer.writes.note(&c.write)
		reader.reads.note(&read)
		if ends, fromLog := writer.TagsEndAfter(0), reader.ReadAfterTags(&read); ends != c.ends || fromLog != c.ends {
			t.Errorf("%s: the tags end: %v; the read is taken from the log: %v", name, ends, fromLog)
		}
	}
}
