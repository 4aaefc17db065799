package hostdir_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAnAmendmentReplacesItsRecord(t *testing.T) {
	// The first size leaves the amendment across the end of the reader's buffer.
	for _, before := range []int{hostdir.ReadBuffer - 200, 0} {
		d := open(t, t.TempDir())
		p := hostdirtest.Start(t, d.Path(), "a")
		ring := openRing(t, d, p)
		p.Add(abi.Record{Kind: abi.Syscall, Data: make([]byte, before)})
		write := p.Add(abi.Record{Kind: abi.Write, Op: 1, Result: 9})
		amendment := p.Stamp(abi.Record{})
		amendment.Record = abi.Record{Kind: abi.Syscall, Op: 1, Seq: write.Seq, Time: write.Time, Result: -32}
		amendment.Commit()
		p.Add(abi.Record{Kind: abi.Clock, Result: 1})

		var results []int64
		_, err := ring.Read(0, ring.SettledState().Head, &buffer, func(r *abi.Record) bool {
			results = append(results, r.Result)
			return true
		})
		if want := []int64{0, 0, -32, 1}; err != nil || !slices.Equal(results, want) {
			t.Errorf("read %v, want %v: %v", results, want, err)
		}
	}
}

func TestAStalledWriteIsTakenAndMayNotBeAmended(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	ring := openRing(t, d, p)
	p.Header.Making = p.Add(abi.Record{Kind: abi.Write, Op: 1, Result: 9}).Seq
	commit := p.Header.Commit
	if s := ring.SettledState(); s.Head != commit>>abi.TurnBits || p.Header.Taken != p.Header.Making || p.Header.Commit == commit {
		t.Errorf("got %+v, with write %d taken", s, p.Header.Taken)
	}
}
