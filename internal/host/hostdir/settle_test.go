package hostdir_test

import (
	"testing"

	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAWriteAtTheMessagesLevelAgreesWithItsResult(t *testing.T) {
	const usual = abi.AtMessages | abi.Kept
	for _, c := range []struct {
		name   string
		result int64
		amend  bool // by a second record, and not in place
		want   abi.Record
	}{
		{name: "whole", result: 5, want: abi.Record{Kind: abi.Write, Flags: usual, Result: 5, Data: []byte("hello")}},
		{name: "short", result: 2, want: abi.Record{Kind: abi.Write, Flags: usual, Result: 2, Data: []byte("he")}},
		{name: "amended", result: 2, amend: true, want: abi.Record{Kind: abi.Write, Flags: usual, Result: 2, Data: []byte("he")}},
		{name: "failed", result: -32, want: abi.Record{Kind: abi.Syscall, Flags: abi.AtMessages, Result: -32}},
		{name: "stalled", result: 5 | abi.Unsettled, want: abi.Record{Kind: abi.Write, Flags: usual | abi.Unmade | abi.Concurrent, Result: 5, Data: []byte("hello")}},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := open(t, t.TempDir())
			p := hostdirtest.Start(t, d.Path(), "a")
			ring := openRing(t, d, p)
			write := abi.Record{Kind: abi.Write, Flags: usual, Op: 1, FD: 9, Result: c.result, Data: []byte("hello"), Digest: abi.Checksum([]byte("hello"))}
			if c.amend {
				write.Result = 5
			}
			write = p.Add(write)
			if c.amend {
				amendment := p.Stamp(abi.Record{})
				amendment.Record = write
				amendment.Result, amendment.Data, amendment.Digest = c.result, nil, abi.Checksum(c.want.Data)
				amendment.Commit()
			}
			var got abi.Record
			_, err := ring.Read(0, ring.SettledState().Head, &buffer, func(r *abi.Record) bool {
				got = *r
				return true
			})
			if err != nil || got.Seq != write.Seq || got.Kind != c.want.Kind || got.Flags != c.want.Flags || got.Result != c.want.Result ||
				string(got.Data) != string(c.want.Data) || got.Kind == abi.Write && got.Digest != abi.Checksum(got.Data) {
				t.Errorf("read %+v, want %+v: %v", got, c.want, err)
			}
			if taken := p.Header.TakenThrough == write.Seq; taken != (got.Flags&abi.Unmade != 0) {
				t.Errorf("the ring says that it is taken through %d", p.Header.TakenThrough)
			}
		})
	}
}
