package driver

import (
	"errors"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
)

// A window may come from anyone, so its binary may say anything. Real processes are driven by the tests of replay and rerun.
func TestWhatTheProcessSendsIsChecked(t *testing.T) {
	hello := []byte("hello")
	for name, c := range map[string]struct {
		sent     abi.Record
		followed []uint64
		mismatch uint64
		refused  bool
	}{
		"the recorded bytes":       {sent: abi.Record{Kind: abi.Write, Seq: 3, Data: hello}, followed: []uint64{1, 2, 3}},
		"other bytes":              {sent: abi.Record{Kind: abi.Write, Seq: 3, Data: []byte("jello")}, followed: []uint64{1, 2}, mismatch: 3},
		"another question":         {sent: abi.Record{Flags: abi.Mismatch, Seq: 2}, followed: []uint64{1}, mismatch: 2},
		"bytes of another event":   {sent: abi.Record{Kind: abi.Write, Seq: 9, Data: hello}, followed: []uint64{1, 2}, refused: true},
		"a question, and no bytes": {sent: abi.Record{Op: abi.OpClock}, followed: []uint64{1, 2}, refused: true},
		"a mismatch beyond them":   {sent: abi.Record{Flags: abi.Mismatch, Seq: 4}, followed: []uint64{1, 2}, refused: true},
	} {
		var followed []uint64
		d := New(new(tracee.Process), new(format.Process), abi.Record{}, nil)
		d.Observer.Followed = func(seq uint64, _ []byte) error {
			followed = append(followed, seq)
			return nil
		}
		d.Queue(Event{Record: &abi.Record{Kind: abi.Checkpoint, Seq: 1}})
		d.Queue(Event{Record: &abi.Record{Kind: abi.Clock, Op: abi.OpClock, Seq: 2}})
		d.Queue(Event{Record: &abi.Record{Kind: abi.Write, Seq: 3, Result: 5, Digest: tracee.Checksum(hello)}, Flags: abi.Show})

		err := d.receive(&c.sent)
		var mismatch uint64
		if m := AsMismatch(err); m != nil {
			mismatch = m.Seq
		}
		if !slices.Equal(followed, c.followed) || mismatch != c.mismatch || errors.Is(err, errOutOfTurn) != c.refused {
			t.Errorf("%s: followed %v, with the error %v", name, followed, err)
		}
	}
}
