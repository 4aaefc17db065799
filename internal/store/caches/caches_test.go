package caches

import (
	"context"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

type memory struct {
	Source
	chunks map[format.Hash][]byte
}

func (m memory) Frames(_ context.Context, _ Host, names []format.Hash) (chunks [][]byte, err error) {
	for _, name := range names {
		chunks = append(chunks, m.chunks[name])
	}
	return chunks, nil
}

// run stores a frame in which each even event is an unkept read of its own number, and each odd one a kept read.
func (m memory) run(first, last uint64) format.Run {
	frame := format.Frame{Process: 7, First: first, Last: last}
	for seq := first; seq <= last; seq++ {
		frame.AddRead(abi.Record{Kind: abi.Read, Seq: seq, Flags: abi.Kept * abi.Flags(seq%2)}, []byte{byte(seq)})
	}
	chunk := frame.Encode()
	m.chunks[format.Sum(chunk)] = chunk
	return format.Run{First: first, Last: last, Frame: format.Sum(chunk), Heard: []format.Heard{{LastNeeded: 1}}}
}

func TestReadsAreWholeOrRefused(t *testing.T) {
	m, p := memory{chunks: map[format.Hash][]byte{}}, &format.Process{ID: 7}
	again := m.run(2, 3)
	again.Frame = format.Hash{}
	reads, err := Reads(t.Context(), m, p, []format.Run{m.run(2, 4), again, m.run(4, 6), {First: 7, Last: 9}})
	if diff := cmp.Diff([]Read{{2, []byte{2}}, {4, []byte{4}}, {6, []byte{6}}}, reads); err != nil || diff != "" {
		t.Errorf("%v\n%s", err, diff)
	}
	swapped := m.run(2, 4)
	swapped.Frame = m.run(4, 6).Frame
	for _, run := range []format.Run{again, swapped} {
		if _, err := Reads(t.Context(), m, p, []format.Run{run, m.run(4, 6)}); !errors.Is(err, ErrNotCached) {
			t.Errorf("run %+v: got %v, want ErrNotCached", run, err)
		}
	}
}

func TestGapsAreWhatWasNotScanned(t *testing.T) {
	p := format.Process{ID: 7, Host: "h"}
	var runs []format.Run
	for i := range uint64(6) {
		runs = append(runs, format.Run{Segment: 1, First: 10 * i, Last: 10*i + 9, From: int64(100 * i), To: int64(100*i + 99)})
	}
	c := Coverage{From: 100, To: 450, Failed: map[Host]string{{Name: "h"}: "silent"}}
	c.Scanned = map[format.ProcessID]Ranges{7: Ranges{}.With(Range{20, 35}).With(Range{10, 19})}
	got := c.Gaps([]*format.Summary{{Reports: []format.Report{{Process: p, Runs: runs}}}})
	if diff := cmp.Diff([]Gap{{p, 1, Range{30, 49}, 300, 499, "silent"}}, got); diff != "" {
		t.Error(diff)
	}
}
