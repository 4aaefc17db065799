package inspect

import (
	"slices"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"reprise.dev/reprise/internal/must"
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

func TestASearchDecodesAnAnswerThatFollowsACheckpoint(t *testing.T) {
	s := newScript(t)
	pass := func(kind abi.Kind, op abi.Op, messages ...pgproto3.Message) uint64 {
		var b []byte
		for _, m := range messages {
			b = must.Get(m.Encode(b))
		}
		return s.add(abi.Record{Kind: kind, Op: op, FD: 5, Conn: 1}, string(b))
	}
	open := make([]byte, 256)
	open = open[:abi.PutDescriptor(open, &abi.Descriptor{FD: 5, Type: abi.Stream, Traits: abi.IsDialled}, nil, nil)]

	pass(abi.Write, syscall.SYS_WRITE, &pgproto3.Parse{Name: "s", Query: "select seats from flights"}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{})
	pass(abi.Read, syscall.SYS_READ, &pgproto3.ParseComplete{}, &pgproto3.ParameterDescription{},
		&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("seats"), DataTypeOID: pgtype.Int4OID}}}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	pass(abi.Write, syscall.SYS_WRITE, &pgproto3.Bind{PreparedStatement: "s", ResultFormatCodes: []int16{1}}, &pgproto3.Execute{}, &pgproto3.Sync{})
	s.CheckpointWith(2, abi.Record{Data: open})
	s.CheckpointWith(3, abi.Record{Data: open})
	answer := pass(abi.Read, syscall.SYS_READ, &pgproto3.BindComplete{}, &pgproto3.DataRow{Values: [][]byte{{0, 1, 0, 0}}})

	if got := s.search(t, s.b.Window(), Search{Text: "65536"}); !slices.Equal(got, []uint64{answer}) {
		t.Errorf("found %v, want %v", got, answer)
	}
}
