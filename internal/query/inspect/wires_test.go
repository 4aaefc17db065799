package inspect

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestASearchSeesThroughTLS(t *testing.T) {
	const record = "\x17\x03\x03\x00\x04\x9c\x00\xf1\x07"
	s := newScript(t)
	read := func(bytes string) uint64 {
		return s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 5, Conn: 1}, bytes)
	}
	clock := func() { s.add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}, "") }

	want := []uint64{read(record + record)} // its second record is decrypted after another event
	s.part(abi.Decrypted, 0, "nothing")
	clock()
	s.part(abi.Decrypted, 0, "has ORDER-9")

	s.part(abi.Decrypted, abi.Outgoing, "add ORDER-9")
	want = append(want, s.add(abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, FD: 5, Conn: 1}, record))

	read(record + record[:3])
	s.part(abi.Decrypted, 0, "ORD")
	read(record[3:7])
	want = append(want, read(record[7:]))
	s.part(abi.Decrypted, 0, "ER-9")

	want = append(want, read("in the clear again, ORDER-9"))

	q := Search{Text: "ORDER-9", tally: new(tally)}
	got := s.search(t, s.b.Window(), q)
	if unsearched := q.tally.coverage().List(); !slices.Equal(got, want) || len(unsearched) > 0 {
		t.Errorf("found %v, want %v; not searched: %q", got, want, unsearched)
	}
}
