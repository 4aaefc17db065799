package replay

import (
	"errors"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestATagThatNamesTheWrongWriteIsNotExactOnWorkers(t *testing.T) {
	sound := replaytest.Relay(t).Window
	reader, read := find(t, sound, 1, 20, needsWrite)
	var wrong uint64
	for c := sound.Records(writer(sound, &read)); c.Next() && c.Record.Seq < read.Sent; {
		if r := &c.Record; r.Kind == abi.Write && r.Flags&abi.Tagged != 0 && r.Result >= int64(read.Offset)+read.Result {
			wrong = r.Seq
		}
	}
	if wrong == 0 {
		t.Fatal("no earlier write is long enough")
	}
	w := altered(t, sound, reader, read.Seq, func(r *abi.Record) { r.Sent = wrong })
	f := newFakeFleet(t, w, sound)
	pulled, plan := f.ordered(t, w.From, w.To)
	_ = failure[*Divergence](t, pulled, Options{})
	for workers := range 3 { // by the last, every segment's outcome has been stored
		_, err := f.deal(t, plan, Options{}, make([]bool, workers)...)
		if d, _ := errors.AsType[*Divergence](err); d == nil || d.Event.Seq != wrong {
			t.Errorf("%d workers give %v", workers, err)
		}
	}
}

// However reads divide the writes, only a write that was read in part, or as other bytes, is in doubt.
func TestListsDifferOnlyForWhatWasNotReadAsItWasWritten(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		sender, reader := &window.Process{Process: format.Process{ID: 1}}, &window.Process{Process: format.Process{ID: 2}}
		for _, p := range []*window.Process{sender, reader} {
			p.Segments = []*window.Segment{{Process: p, Last: 1000}}
		}
		writes, reads, isSpoilt := &exchanger{}, &exchanger{taken: map[takenID]*taking{}}, false
		for seq := uint64(1); seq < 20; seq++ {
			bytes := make([]byte, 2+dice.IntN(300))
			for i := range bytes {
				bytes[i] = byte(dice.Uint32())
			}
			writes.note(&abi.Record{Kind: abi.Write, Flags: abi.Tagged, Seq: seq, Result: int64(len(bytes)), Digest: abi.Checksum(bytes)}, nil, false)
			from, to := 0, len(bytes)
			switch dice.IntN(100) {
			case 0:
				bytes[dice.IntN(to)]++
				isSpoilt = true
			case 1:
				from, isSpoilt = 1, true
			case 2:
				to, isSpoilt = to-1, true
			case 3, 4, 5:
				to = 0
			}
			for from < to {
				n := 1 + dice.IntN(to-from)
				reads.note(&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Peer: 1, Sent: seq, Offset: uint64(from), Result: int64(n)}, bytes[from:from+n], true)
				from += n
			}
		}
		d := &dealing{
			plan: &window.Manifest{Processes: []*window.Process{sender, reader}}, outcomes: map[*window.Segment]*outcome{sender.Segments[0]: {}},
			exchanges: map[*window.Segment]exchanges{sender.Segments[0]: writes.lists(), reader.Segments[0]: reads.lists()},
		}
		if doubts := d.doubts(); (len(doubts) > 0) != isSpoilt {
			t.Errorf("seed %d: %d are in doubt, and something was spoilt: %v", seed, len(doubts), isSpoilt)
		}
	}
}

func TestAVerdictSaysIfNoSecondWorkerHadItsDivergence(t *testing.T) {
	sound := replaytest.Relay(t).Window
	s, r := find(t, sound, 1, 7, isOutput)
	w := altered(t, sound, s, r.Seq, func(r *abi.Record) { r.Digest++ })
	f := newFakeFleet(t, w, sound)
	_, plan := f.ordered(t, w.From, w.To)
	for workers := 1; workers <= 2; workers++ {
		v, err := Deal(t.Context(), f.dealer(t, make([]bool, workers)...), plan, Options{})
		if must(t, err); v.Diverged == nil || v.FoundByDealer != (workers == 1) {
			t.Errorf("with %d workers the verdict is %+v", workers, v)
		}
		second := &Verdict{Exact: &Report{Dealt: new(Dealt)}}
		if second.AddUnrepeated(v); len(second.Unrepeated()) != 1 {
			t.Errorf("after an exact second replay, these are unrepeated: %v", second.Unrepeated())
		}
	}
}
