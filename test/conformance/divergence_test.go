package conformance

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"syscall"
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

// midRun records a program, and keeps what follows its second checkpoint and its first output.
// An epoch may end just after a process begins, and so before its main function has set anything up.
func midRun(t *testing.T, p program, stock string) *window.Window {
	t.Helper()
	_, w := p.recordCheckpoints(t, stock)
	var printed uint64
	for r := range events(t, w, w.Processes[0]) {
		if r.Kind == abi.Output {
			printed = r.Seq
			break
		}
	}
	return rewritten(t, w, func(m *window.Manifest) {
		dropFirstEpochs(m)
		p := m.Processes[0]
		p.Segments = slices.DeleteFunc(p.Segments, func(s *window.Segment) bool { return s.Checkpoint < printed })
	})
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

func TestAChangedFileIsCaught(t *testing.T) {
	t.Parallel()
	w := midRun(t, motto, "")
	var changed uint64
	d := diverges(t, w, windowtest.Edit{Record: func(_ *window.Segment, r *abi.Record) {
		if at := bytes.Index(r.Data, []byte("a line from a file")); changed == 0 && at >= 0 {
			r.Data[at], changed = 'A', r.Seq
		}
	}})
	if want := following(t, w, changed, abi.Write)[0]; d.Event != want {
		t.Errorf("changed event %d, and want a divergence at %s, got %+v", changed, want, d)
	}
}

// The server prints the checksum of each read. Another connection's line may get out first, so
// the one output that must differ is known by what it says, and not by its place.
func TestAChangedReadIsCaught(t *testing.T) {
	t.Parallel()
	w := midRun(t, named("tcp"), "client")
	var changed uint64
	var line string
	d := diverges(t, w, windowtest.Edit{Record: func(_ *window.Segment, r *abi.Record) {
		if payload, _, _ := abi.NextPiece(r.Data); changed == 0 && r.Kind == abi.Read && len(payload) > 0 {
			payload[0]++
			changed, line = r.Seq, fmt.Sprintf(" %d:%08x", len(payload), crc32.ChecksumIEEE(payload))
		}
	}})
	if !slices.Contains(following(t, w, changed, abi.Output), d.Event) || !strings.Contains(d.Replayed, line) {
		t.Errorf("changed event %d, and want a divergence at the output of%s, got %+v", changed, line, d)
	}
}

// sendsAfresh reports whether motto's first segment sends a message that it has made itself, which it does after a close.
func sendsAfresh(t *testing.T, w *window.Window) bool {
	closed := false
	for r := range events(t, w, w.Processes[0]) {
		closed = closed || r.Op == syscall.SYS_CLOSE
		if closed && r.Kind == abi.Write {
			return r.Seq <= w.Processes[0].Segments[0].Last
		}
	}
	t.Fatal("nothing was sent")
	return false
}

func TestChangedMemoryIsCaughtAtTheSend(t *testing.T) {
	t.Parallel()
	w := midRun(t, motto, "")
	for !sendsAfresh(t, w) { // a stall has left this segment no send that must change, so its end may catch the change
		d := diverges(t, w, flip(t, w, "same order"))
		if d.Memory == nil && d.Event != following(t, w, 0, abi.Write)[0] || d.Memory != nil && !strings.Contains(d.Memory.Words[0].Region, "main.words") {
			t.Errorf("want a divergence at the first send or in main.words, got %+v", d)
		}
		w = rewritten(t, w, func(m *window.Manifest) { m.Processes[0].Segments = m.Processes[0].Segments[1:] })
	}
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
