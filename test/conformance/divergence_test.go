package conformance

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// motto sends words from its memory and a line from a file, so tests know what to tamper with.
var motto = program{name: "motto", from: plain}

type divergence struct {
	Event, Recorded, Replayed string
	Memory                    *struct {
		After, Before string
		Bytes         int
		Words         []struct{ Region string }
	}
}

// diverges requires that a tampered copy of a window exits 4, and says why.
func diverges(t *testing.T, w *window.Window, edit windowtest.Edit) (d divergence) {
	t.Helper()
	dir := windowtest.Rewrite(t, w.Dir(), edit)
	reprise(t, "replay", dir, "--json").expect(t, 4).decode(t, &d)
	if d.Recorded == "" || d.Replayed == "" || d.Recorded == d.Replayed {
		t.Errorf("want the recorded event beside the replayed one, got %+v", d)
	}
	reprise(t, "replay", dir).expect(t, 4, d.Event, d.Recorded, d.Replayed)
	return d
}

// following lists the ids of the events of one kind that come after number seq.
func following(t *testing.T, w *window.Window, seq uint64, kind abi.Kind) (ids []string) {
	p := w.Processes[0]
	for r := range events(t, w, p) {
		if r.Seq > seq && r.Kind == kind {
			ids = append(ids, p.Event(r.Seq).String())
		}
	}
	return ids
}

// midRun records a program, and keeps what follows its second checkpoint.
func midRun(t *testing.T, p program, stock string) *window.Window {
	t.Helper()
	_, w := p.record(t, usual, stock)
	return rewritten(t, w, dropFirstEpochs)
}

// flip changes one byte of some words in the window's first image.
func flip(t *testing.T, w *window.Window, words string) windowtest.Edit {
	flipped := false
	t.Cleanup(func() {
		if !flipped {
			t.Errorf("the image does not hold %q", words)
		}
	})
	return windowtest.Edit{Page: func(s *window.Segment, address uint64, page []byte) {
		at := bytes.Index(page, []byte(words))
		if !flipped && at >= 0 && address < abi.HeapBase && s.Checkpoint == w.Processes[0].Segments[0].Checkpoint {
			page[at] ^= 'a' - 'A'
			flipped = true
		}
	}}
}

func TestChangedInputIsCaught(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		program program
		stock   string
		change  func(*abi.Record) bool // reports whether it did
		seenAt  abi.Kind
	}{
		"file": {program: motto, seenAt: abi.Write, change: func(r *abi.Record) bool {
			at := bytes.Index(r.Data, []byte("a line from a file"))
			if at >= 0 {
				r.Data[at] = 'A'
			}
			return at >= 0
		}},
		"socket": {program: named("tcp"), stock: "client", seenAt: abi.Output, change: func(r *abi.Record) bool {
			payload, _, _ := abi.NextPiece(r.Data)
			if r.Kind != abi.Read || len(payload) == 0 {
				return false
			}
			payload[0]++
			return true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := midRun(t, c.program, c.stock)
			var changed uint64
			d := diverges(t, w, windowtest.Edit{Record: func(_ *window.Segment, r *abi.Record) {
				if changed == 0 && c.change(r) {
					changed = r.Seq
				}
			}})
			if want := following(t, w, changed, c.seenAt)[0]; d.Event != want {
				t.Errorf("changed event %d, and want a divergence at %s, got %+v", changed, want, d)
			}
		})
	}
}

func TestChangedMemoryIsCaughtAtTheSend(t *testing.T) {
	t.Parallel()
	w := midRun(t, motto, "")
	d := diverges(t, w, flip(t, w, "same order"))
	if !strings.Contains(d.Replayed, "Same order") || !strings.Contains(d.Recorded, "write") {
		t.Errorf("want the changed words beside the recorded write, got %+v", d)
	}
	// One message may have been made, and not yet sent, when the checkpoint was taken.
	if first := following(t, w, 0, abi.Write)[:2]; !slices.Contains(first, d.Event) {
		t.Errorf("want a divergence at one of %v, got %+v", first, d)
	}
}

func TestDifferenceOnlyInMemoryIsCaught(t *testing.T) {
	t.Parallel()
	w := midRun(t, motto, "")
	d := diverges(t, w, flip(t, w, "never read"))
	p := w.Processes[0]
	after, before := p.Event(p.Segments[0].Checkpoint).String(), p.Event(p.Segments[1].Checkpoint).String()
	if m := d.Memory; m == nil || m.After != after || m.Before != before || m.Bytes != 1 || !strings.Contains(m.Words[0].Region, "main.spare") {
		t.Errorf("want one byte of main.spare, between %s and %s; got %+v, %+v", after, before, d, m)
	}
}
