package collect_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestBusyProcessesDoNotShareALogChunk(t *testing.T) {
	h := newHost(t)
	all := []*hostdirtest.Process{h.start("a"), h.start("b"), h.start("c")}
	h.drain()
	readEach := func(size int) *format.Summary {
		for _, p := range all {
			data := make([]byte, abi.PieceOverhead+size)
			abi.PutPiece(data, make([]byte, size))
			p.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Result: int64(size), Data: data})
		}
		return h.flush()
	}
	if quiet := readEach(100); len(quiet.Logs()) != 1 {
		t.Errorf("quiet processes have %d chunks", len(quiet.Logs()))
	}
	busy, err := format.ParseSummary(readEach(40_000).Encode())
	ok(t, err)
	for _, p := range all {
		log, err := format.ParseLog(h.chunks[busy.LogOf(p.ID)])
		ok(t, err)
		if !slices.Equal(log.Processes(), []format.ProcessID{p.ID}) || !slices.Contains(busy.Chunks(), busy.LogOf(p.ID)) {
			t.Errorf("the chunk of %v has %v, and the summary names %v", p.ID, log.Processes(), busy.Chunks())
		}
	}
	h.verify(all...)
	w := h.window()
	for _, p := range w.Processes {
		c := w.Records(p.Segments[0])
		for c.Next() {
		}
		ok(t, c.Err())
	}
}
