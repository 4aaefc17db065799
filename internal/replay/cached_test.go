package replay

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// withFrames returns a copy of a window with the frames that its hosts would have cached. Edit sees each payload,
// and may change it, or return false to leave its frame out.
func withFrames(t *testing.T, w *window.Window, edit func(read format.EventID, payload []byte) bool) *window.Window {
	var mu sync.Mutex
	reads := map[format.ProcessID][]abi.Record{}
	_, err := Run(t.Context(), w, Options{Observe: func(s *window.Segment, r *abi.Record, payload []byte) error {
		mu.Lock()
		defer mu.Unlock()
		if needsWrite(r) {
			reads[s.Process.ID] = append(reads[s.Process.ID], abi.Record{Kind: abi.Read, Seq: r.Seq, Data: bytes.Clone(payload)})
		}
		return nil
	}})
	must(t, err)
	return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Frame: func(s *window.Segment, first, last uint64) []byte {
		frame := format.Frame{Process: s.Process.ID, First: first, Last: last}
		for _, r := range reads[s.Process.ID] {
			if r.Seq < first || r.Seq > last {
				continue
			}
			if !edit(s.Process.Event(r.Seq), r.Data) {
				return nil
			}
			frame.AddRead(r, r.Data)
		}
		return frame.Encode()
	}}))
}

func unedited(format.EventID, []byte) bool { return true }

func TestCachedReadsChangeNoVerdict(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, read := find(t, w, 1, 3, needsWrite)
	want, err := Run(t.Context(), w, Options{})
	must(t, err)
	for name, cached := range map[string]*window.Window{
		"every frame":    withFrames(t, w, unedited),
		"all but one":    withFrames(t, w, func(id format.EventID, _ []byte) bool { return id != s.Process.Event(read.Seq) }),
		"one process's ": withFrames(t, w, func(id format.EventID, _ []byte) bool { return id.Life == s.Process.Life() }),
	} {
		got, err := Run(t.Context(), cached, Options{})
		must(t, err)
		got.Cost = want.Cost
		if diff := cmp.Diff(want, got); diff != "" {
			t.Errorf("with %s: %s", name, diff)
		}
	}
}

func TestOnlyAMissingFrameBringsInASender(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, read := find(t, w, 1, 3, needsWrite)
	planned := func(w *window.Window) []goal {
		segment := w.Process(s.Process.ID).Segment(read.Seq)
		groups, err := plan(t.Context(), w, []goal{{segment: segment, through: segment.Last}})
		must(t, err)
		return slices.Concat(groups...)
	}
	if goals := planned(withFrames(t, w, unedited)); len(goals) != 1 {
		t.Errorf("a segment with all its frames runs with %d others", len(goals)-1)
	}
	goals := planned(withFrames(t, w, func(id format.EventID, _ []byte) bool { return id != s.Process.Event(read.Seq) }))
	if len(goals) != 2 || uint64(goals[1].segment.Process.ID) != read.Peer {
		t.Errorf("a segment that lacks one frame runs with %d others, and not with its sender alone", len(goals)-1)
	}
}

func TestACachedWindowNeedsTheMemoryOfOneProcess(t *testing.T) {
	w := replaytest.Relay(t).Window
	var largest uint64
	for _, p := range w.Processes {
		for _, s := range p.Segments {
			largest = max(largest, footprint(w, s))
		}
	}
	if _, err := Run(t.Context(), w, Options{Memory: largest}); err == nil {
		t.Fatal("that is enough with no cached reads too")
	}
	_, err := Run(t.Context(), withFrames(t, w, unedited), Options{Memory: largest})
	must(t, err)
}

func TestASenderChecksWhatItsReaderCached(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, read := find(t, w, 1, 3, needsWrite)
	wrong := withFrames(t, w, func(id format.EventID, payload []byte) bool {
		if id == s.Process.Event(read.Seq) {
			payload[0] ^= 1
		}
		return true
	})
	write := w.Process(format.ProcessID(read.Peer)).Event(read.Sent)
	if d := failure[*Divergence](t, wrong, Options{}); d.Event != write || !strings.Contains(d.Recorded, s.Process.Name+" cached") {
		t.Errorf("want %v to differ from what was cached, and got: %v", write, d)
	}
}
