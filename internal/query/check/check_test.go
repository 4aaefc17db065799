package check_test

import (
	"errors"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A story is a window in which a, whose wall clock is fast, talks to b through three epochs.
type story struct {
	*window.Window
	// Events of b's, by what they read.
	plain, kept, outside, rpc abi.Record
	// Events of a's.
	write, keptWrite, send abi.Record
}

func tell(t *testing.T) story {
	var s story
	w := windowtest.New(t)
	a, b := w.Start("a", 1), w.Start("b", 1)
	a.Skew = 200_000

	hello := a.Write(b, "hello")
	a.Add(abi.Record{Kind: abi.Clock})
	s.write, s.plain = hello.Write, hello.Read()
	b.Write(a, "hello yourself").Read()
	w.Flush()

	s.outside = b.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 9, Result: 2, Data: []byte("\x02\x00\x00\x00hi")})
	// This send knows no connection yet, and is delivered in the next epoch.
	s.send = a.Add(abi.Record{Kind: abi.Send, FD: 20, Stream: 1 << 32})
	a.Add(abi.Record{Kind: abi.Write, Flags: abi.Tagged | abi.Carrier, FD: 20, Conn: 77, Result: 5})
	a.Add(abi.Record{Kind: abi.Clock})
	slow := a.Write(b, "slow")
	a.Checkpoint(2)
	across := a.Write(b, "across")
	s.keptWrite, s.kept = across.Write, across.Read()
	b.Checkpoint(2)
	s.rpc = b.Add(abi.Record{Kind: abi.Deliver, Peer: uint64(a.ID), Conn: 77, Stream: 1 << 32})
	a.Checkpoint(3)
	b.Checkpoint(3)
	slow.Read()
	a.Add(abi.Record{Kind: abi.Exit})
	s.Window = w.Window()
	return s
}

func TestCounts(t *testing.T) {
	w := tell(t).Window
	report, err := check.Window(t.Context(), w, nil)
	if err != nil {
		t.Fatal(err)
	}
	// All that a sent arrives before it left, by the wall clocks; b's answer does not.
	want := check.Counts{Events: 23, Deliveries: 6, Paired: 5, Inversions: 4, Inputs: 1}
	if report.Counts != want || report.Processes != 2 || report.Epochs != 3 {
		t.Errorf("got %+v, want %+v in 2 processes and 3 epochs", report, want)
	}
	if got, err := check.ByEpoch(t.Context(), w); err != nil || got.Counts != want {
		t.Errorf("an epoch at a time: got %+v and %v", got, err)
	}
	var parts check.Counts
	for i := range 2 {
		share := window.Share{Index: i + 1, Of: 2}
		part, err := check.Window(t.Context(), windowtest.Share(t, w, share), nil)
		if err != nil || part.Part != share {
			t.Fatalf("part %v: got %+v and %v", share, part, err)
		}
		parts.Events, parts.Deliveries = parts.Events+part.Events, parts.Deliveries+part.Deliveries
	}
	if parts.Events != want.Events || parts.Deliveries != want.Deliveries {
		t.Errorf("the parts add up to %+v", parts)
	}
	if s := report.Sizes; s.Log == 0 || s.Payload == 0 || s.Checkpoint == 0 || s.Binary == 0 {
		t.Errorf("a size is missing from %+v", s)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	s := tell(t)
	at := func(name string, event abi.Record, lie func(*abi.Record)) windowtest.Edit {
		return windowtest.Edit{Record: func(in *window.Segment, r *abi.Record) {
			if in.Process.Name == name && r.Seq == event.Seq {
				lie(r)
			}
		}}
	}
	manifest := func(lie func(a, b *window.Process, m *window.Manifest)) windowtest.Edit {
		return windowtest.Edit{Manifest: func(m *window.Manifest) { lie(m.Processes[0], m.Processes[1], m) }}
	}
	unkeep := func(r *abi.Record) { r.Flags, r.Data = r.Flags&^abi.Kept, nil }
	for _, test := range []struct {
		name string
		edit windowtest.Edit
		want string
	}{
		{"a read as early as its write", at("b", s.plain, func(r *abi.Record) { r.Time = s.write.Time }), "not stamped after its cause, a.000001.2"},
		{"a kept read as early as its write", windowtest.Edit{Record: func(in *window.Segment, r *abi.Record) {
			if in.Process.Name == "b" && r.Seq == s.kept.Seq {
				r.Time = s.keptWrite.Time
				in.To = r.Time
			}
		}}, "not stamped after its cause"},
		{"a delivery before its send", at("b", s.outside, func(r *abi.Record) {
			*r = abi.Record{Kind: abi.Deliver, Seq: r.Seq, Time: r.Time, Peer: s.rpc.Peer, Conn: 77, Stream: 1 << 32}
		}), "not stamped after its cause"},
		{"time falling", at("b", s.outside, func(r *abi.Record) { r.Time = s.plain.Time }), "before the one before it"},
		{"time falling between segments", manifest(func(a, _ *window.Process, _ *window.Manifest) { a.Segments[1].From = a.Segments[0].From }), "µs before event"},
		{"a gap", at("b", s.outside, func(r *abi.Record) { r.Seq++ }), "it is not in chunk "},
		{"a missing segment", manifest(func(a, _ *window.Process, _ *window.Manifest) { a.Segments = append(a.Segments[:1], a.Segments[2]) }), "no hole says why"},
		{"a hidden hole", at("b", s.outside, func(r *abi.Record) { r.Kind, r.Sent = abi.Hole, r.Seq }), "a hole inside a segment"},
		{"life after exit", at("b", s.plain, func(r *abi.Record) { r.Kind = abi.Exit }), "after the exit"},
		{"a payload dropped across epochs", at("b", s.kept, unkeep), "though it is in epoch 1"},
		{"a payload dropped from outside", at("b", s.outside, unkeep), "lacks its payload"},
		{"a payload cut short", at("b", s.outside, func(r *abi.Record) { r.Data = []byte("\x01\x00\x00\x00h") }), "lacks its payload"},
		{"a read of no write", at("b", s.plain, func(r *abi.Record) { r.Sent++ }), "which is not a write"},
		{"a read of the future", at("b", s.plain, func(r *abi.Record) { r.Sent = 1000 }), "a.000001.1000, is not in the window"},
		{"a read past the write's end", at("b", s.plain, func(r *abi.Record) { r.Offset = 1 }), "which wrote only 5"},
		{"a missing sender", manifest(func(_, _ *window.Process, m *window.Manifest) { m.Processes = m.Processes[1:] }), "its sender"},
		{"swapped images", manifest(func(a, b *window.Process, _ *window.Manifest) { a.Segments[1].Image = b.Segments[1].Image }), "another checkpoint"},
		{"a binary for an image", manifest(func(a, _ *window.Process, _ *window.Manifest) { a.Segments[1].Image = a.Executable }), "malformed image"},
		{"a table that hides a read", manifest(func(_, b *window.Process, _ *window.Manifest) { b.Segments[0].Logs[1].Heard = nil }), "not as its table says"},
		{"a table that hides the outside", manifest(func(_, b *window.Process, _ *window.Manifest) { b.Segments[0].Logs[2].Returns = 0 }), "not as its table says"},
		{"a misplaced checkpoint", at("b", abi.Record{Seq: 1}, func(r *abi.Record) { r.Kind = abi.Clock }), "that it is a checkpoint"},
		{"a wrong time in the manifest", manifest(func(a, _ *window.Process, _ *window.Manifest) { a.Segments[0].To-- }), "the time that the manifest gives"},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := windowtest.Open(t, windowtest.Rewrite(t, s.Dir(), test.edit))
			_, whole := check.Window(t.Context(), w, nil)
			_, byEpoch := check.ByEpoch(t.Context(), w)
			for _, err := range []error{whole, byEpoch} {
				if _, ok := errors.AsType[*window.Damaged](err); !ok || !strings.Contains(err.Error(), test.want) {
					t.Errorf("got %v, want damage that says %q", err, test.want)
				}
			}
		})
	}
	honest := windowtest.Rewrite(t, s.Dir(), at("nobody", s.send, unkeep))
	if _, err := check.Window(t.Context(), windowtest.Open(t, honest), nil); err != nil {
		t.Errorf("a rewrite with no lie: %v", err)
	}
}

func TestHoleIsRefused(t *testing.T) {
	w := windowtest.New(t)
	a := w.Start("a", 1)
	a.Hole(5, "its ring was full")
	a.Checkpoint(1)
	_, err := check.Window(t.Context(), w.Window(), nil)
	if _, ok := errors.AsType[*window.Broken](err); !ok || !strings.Contains(err.Error(), "a lost events 2 to 6: its ring was full") {
		t.Errorf("got %v, want the hole", err)
	}
}
