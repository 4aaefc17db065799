package replay

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestMain(m *testing.M) { replaytest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// find returns a process's nth event of some sort, counted from 1, that is past its first segment.
func find(t *testing.T, w *window.Window, process, nth int, is func(*abi.Record) bool) (*window.Segment, abi.Record) {
	t.Helper()
	for _, s := range w.Processes[process].Segments[1:] {
		for c := w.Records(s); c.Next(); {
			if is(&c.Record) {
				if nth--; nth == 0 {
					return s, c.Record
				}
			}
		}
	}
	t.Fatal("the recording has no such event")
	return nil, abi.Record{}
}

func isOutput(r *abi.Record) bool { return r.Kind == abi.Output }

// altered returns a copy of a window with one event changed.
func altered(t *testing.T, w *window.Window, at *window.Segment, seq uint64, change func(*abi.Record)) *window.Window {
	return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Record: func(s *window.Segment, r *abi.Record) {
		if s.Process.ID == at.Process.ID && r.Seq == seq {
			change(r)
		}
	}}))
}

// failure replays a window, and requires an error of some type.
func failure[E error](t *testing.T, w *window.Window, o Options) E {
	t.Helper()
	_, err := Run(t.Context(), w, o)
	e, ok := errors.AsType[E](err)
	if !ok {
		t.Fatalf("got %v, want a %T", err, e)
	}
	return e
}

func TestReplayIsExactHoweverItIsRun(t *testing.T) {
	w := replaytest.Relay(t)
	find(t, w.Window, 0, 20, needsWrite) // or nothing here is regenerated
	var first *Report
	for _, o := range []Options{{}, {Epochs: 1}, {Observe: func(*window.Segment, *abi.Record, []byte) error { return nil }}} {
		o.Logs = t.TempDir()
		report, err := Run(t.Context(), w.Window, o)
		must(t, err)
		for i, p := range report.Processes {
			if want := len(w.Processes[i].Segments) - 1; p.Checkpoints != want || want < 2 {
				t.Errorf("%s: %d checkpoints verified of %d", p.Name, p.Checkpoints, want)
			}
			if p.MessageDigest != p.LiveMessageDigest || p.MessageDigest == (Digest{}) || p.StateDigest.IsZero() {
				t.Errorf("wrong digests: %+v", p)
			}
			for _, file := range []string{p.Name + ".out", p.Name + ".err"} {
				got, err := os.ReadFile(filepath.Join(o.Logs, file))
				if must(t, err); string(got) != w.Live(t, file) || len(got) == 0 {
					t.Errorf("%s is not what was written live", file)
				}
			}
		}
		if report.Cost = (Cost{}); first == nil {
			first = report
		}
		if diff := cmp.Diff(first, report); diff != "" || len(report.Processes) != 3 {
			t.Errorf("two replays differ: %s", diff)
		}
	}
}

func TestOneSegmentBringsInItsPast(t *testing.T) {
	w := replaytest.Relay(t)
	only, _ := find(t, w.Window, 1, 1, needsWrite)
	next := only.First
	_, err := Run(t.Context(), w.Window, Options{
		Only: func(s *window.Segment) bool { return s == only },
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			if s != only || r.Seq != next || r.Kind == abi.Read && int64(len(bytes)) != r.Result {
				t.Errorf("observed %v with %d bytes, want event %d", s.Process.Event(r.Seq), len(bytes), next)
			}
			next++
			return nil
		},
	})
	if must(t, err); next != only.Last+1 {
		t.Errorf("observed up to %d of %d", next, only.Last)
	}
}

func TestTheEarliestDivergenceIsReported(t *testing.T) {
	w := replaytest.Relay(t).Window
	var want format.EventID
	earliest := w.To
	for process, nth := range []int{90, 7, 8} {
		s, r := find(t, w, process, nth, isOutput)
		if r.Time < earliest {
			want, earliest = s.Process.Event(r.Seq), r.Time
		}
		w = altered(t, w, s, r.Seq, func(r *abi.Record) { r.Digest++ })
	}
	for range 5 {
		if d := failure[*Divergence](t, w, Options{}); d.Event != want || !strings.Contains(d.Replayed, "came with") {
			t.Fatalf("got %v, want a divergence at %v that shows what was written", d, want)
		}
	}
}

// poked returns a copy of a window with a variable overwritten in one image.
func poked(t *testing.T, w *window.Window, at *window.Segment, symbol string, with []byte) *window.Window {
	executable, err := io.ReadAll(w.Executable(at.Process))
	must(t, err)
	f, err := elf.NewFile(bytes.NewReader(executable))
	must(t, err)
	symbols, err := f.Symbols()
	must(t, err)
	return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Page: func(s *window.Segment, address uint64, page []byte) {
		for _, v := range symbols {
			if s.Process.ID == at.Process.ID && s.First == at.First && v.Value-address < abi.PageSize && v.Name == symbol {
				copy(page[v.Value-address:], with)
			}
		}
	}}))
}

func TestADifferenceInMemoryAloneIsNamed(t *testing.T) {
	w := replaytest.Relay(t).Window
	segments := w.Processes[2].Segments
	d := failure[*Divergence](t, poked(t, w, segments[1], "main.unused", []byte{1}), Options{})
	p := segments[0].Process
	want := &Difference{After: p.Event(1), Before: p.Event(segments[1].Checkpoint), Bytes: 1, Words: []Word{
		{Region: "the variable main.unused+0", Recorded: 0x0123456789abcd01, Replayed: 0x0123456789abcdef},
	}}
	if d.Memory != nil {
		want.Words[0].Address = d.Memory.Words[0].Address
	}
	if diff := cmp.Diff(want, d.Memory); diff != "" || d.Event != want.Before {
		t.Errorf("%v\n%s", d, diff)
	}
}

func TestEveryLookAtMemoryThatGoesWrongIsWarned(t *testing.T) {
	w := replaytest.Relay(t).Window
	wrong := poked(t, w, w.Processes[2].Segments[1], "main.unused", []byte{1})
	s := wrong.Processes[2].Segments[0]
	for look, in := range []*window.Window{wrong, wrong, w} {
		player, err := NewPlayer(in, Options{})
		must(t, err)
		defer player.Close()
		at, err := player.Seek(t.Context(), s.Process.Event(s.Last))
		if must(t, err); (at.Doubt != nil) != (in == wrong) {
			t.Errorf("look %d has the doubt %v", look, at.Doubt)
		}
	}
}

func TestMemoryThatCouldNotBeComparedIsNotVerified(t *testing.T) {
	w := replaytest.Relay(t).Window
	s := w.Processes[2].Segments[0]
	wrong := windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) {
		next := m.Processes[2].Segments[1]
		next.Image = []format.Hash{next.Logs[0].Chunk} // which is no image
	}}))
	player, err := NewPlayer(wrong, Options{})
	must(t, err)
	defer player.Close()
	at, err := player.Seek(t.Context(), s.Process.Event(s.Last))
	if must(t, err); at.Unverified == nil {
		t.Error("the memory is taken for the live process's")
	}
}

func TestADeliveryWithoutItsSendIsDamage(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, read := find(t, w, 0, 3, needsWrite)
	for name, change := range map[string]func(*abi.Record){
		"no such process": func(r *abi.Record) { r.Peer++ },
		"no such event":   func(r *abi.Record) { r.Sent += 1 << 40 },
		"not a write":     func(r *abi.Record) { r.Sent = w.Process(format.ProcessID(r.Peer)).Segment(r.Sent).First },
		"past its end":    func(r *abi.Record) { r.Offset += 1 << 30 },
		"a later write": func(r *abi.Record) {
			_, later := find(t, w, 0, 30, needsWrite)
			r.Sent = later.Sent
		},
	} {
		t.Run(name, func(t *testing.T) { _ = failure[*window.Damaged](t, altered(t, w, s, read.Seq, change), Options{}) })
	}
}

func TestALostImageIsPassedOver(t *testing.T) {
	w := replaytest.Relay(t)
	lost := windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) {
		s := m.Processes[0].Segments
		s[1].Last, s[1].To, s[1].Logs = s[2].Last, s[2].To, append(s[1].Logs, s[2].Logs...)
		m.Processes[0].Segments = append(s[:2], s[3:]...)
	}}))
	want, err := Run(t.Context(), w.Window, Options{})
	must(t, err)
	got, err := Run(t.Context(), lost, Options{})
	must(t, err)
	want.Processes[0].Checkpoints--
	if diff := cmp.Diff(want.Processes, got.Processes); diff != "" {
		t.Error(diff)
	}
}

// Epochs that a lost image has joined must fit in the memory of one.
func TestJoinedEpochsRunOneAfterAnother(t *testing.T) {
	w := replaytest.Relay(t).Window
	want, err := Run(t.Context(), w, Options{})
	must(t, err)
	joined := windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) {
		for _, p := range m.Processes {
			for _, s := range p.Segments {
				s.Epoch = 1
			}
		}
	}}))
	s, err := newSession(joined, Options{})
	must(t, err)
	defer s.Close()
	var pids sync.Map
	must(t, s.run(t.Context(), job{goals: s.epochs()[0], begin: func(*task) {}, end: func(l *task) error {
		if pid, _ := pids.LoadOrStore(l.segment.Process, l.process.Pid()); pid != l.process.Pid() {
			t.Errorf("%s was restored again", l.segment.Process.Name)
		}
		return s.verify(l)
	}}))
	got, err := Run(t.Context(), joined, Options{})
	must(t, err)
	if diff := cmp.Diff(want.Processes, got.Processes); diff != "" {
		t.Error(diff)
	}
}

func TestRefusals(t *testing.T) {
	w := replaytest.Relay(t).Window
	if _, err := Run(t.Context(), w, Options{Memory: 1 << 20}); err == nil || !strings.Contains(err.Error(), "more memory") {
		t.Errorf("with too little memory: %v", err)
	}
	edited := func(edit func(*window.Manifest)) *window.Window {
		return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: edit}))
	}
	future := edited(func(m *window.Manifest) { m.Processes[0].Features = ^abi.Features(0) })
	if _, err := Run(t.Context(), future, Options{}); err == nil || !strings.Contains(err.Error(), "processor lacks") {
		t.Errorf("with unknown features: %v", err)
	}
	_ = failure[*window.Broken](t, edited(func(m *window.Manifest) {
		m.Holes = []window.Hole{{Process: "a", From: window.Time(m.From + 1), To: window.Time(m.To)}}
	}), Options{})
	_ = failure[*window.Damaged](t, edited(func(m *window.Manifest) {
		m.Processes[0].Executable = m.Processes[0].Executable[1:]
	}), Options{})
}

// A process that fails says nothing of where it was, so the replay must work that out.
func TestAProcessThatDiesOrSpinsDivergesAtOneEvent(t *testing.T) {
	w := replaytest.Relay(t).Window
	first := w.Processes[0].Segments[0]
	for want, code := range map[string][]byte{
		"spun":        {0xeb, 0xfe},
		"system call": {0xb8, 2, 0, 0, 0, 0x0f, 0x05},
	} {
		var events []format.EventID
		for _, observer := range []Observer{nil, func(*window.Segment, *abi.Record, []byte) error { return nil }} {
			s, err := newSession(w, Options{HangTimeout: 300 * time.Millisecond})
			must(t, err)
			binary := patched(t, w, "main.stamp", code)
			_, err = s.binaries.load(first.Process, func() (*tracee.Binary, error) { return binary, nil })
			must(t, err)
			err = s.run(t.Context(), job{
				goals: []goal{{segment: first, through: first.Last}, {segment: first.Next, through: first.Next.Last}},
				begin: func(l *task) { l.observer = observer }, end: s.verify,
			})
			s.Close()
			d, ok := errors.AsType[*Divergence](err)
			if !ok || !strings.Contains(d.Replayed, want) {
				t.Fatalf("got %v, want a process that %s", err, want)
			}
			events = append(events, d.Event)
		}
		if events[0] != events[1] {
			t.Errorf("%s: reported at %v", want, events)
		}
	}
}

// patched loads the recording's binary, with a function overwritten.
func patched(t *testing.T, w *window.Window, function string, code []byte) *tracee.Binary {
	executable, err := io.ReadAll(w.Executable(w.Processes[0]))
	must(t, err)
	f, err := elf.NewFile(bytes.NewReader(executable))
	must(t, err)
	symbols, err := f.Symbols()
	must(t, err)
	for _, s := range symbols {
		if text := f.Section(".text"); s.Name == function {
			copy(executable[s.Value-text.Addr+text.Offset:], code)
		}
	}
	b, err := tracee.Load(bytes.NewReader(executable))
	must(t, err)
	return b
}

func TestAPlayerArrivesAtTheLiveImage(t *testing.T) {
	w := replaytest.Relay(t).Window
	s := w.Processes[1].Segments[1]
	player, err := NewPlayer(w, Options{})
	must(t, err)
	defer player.Close()
	at, err := player.Seek(t.Context(), s.Process.Event(s.Checkpoint))
	must(t, err)
	live, err := format.StateDigest(w.Image(s))
	must(t, err)
	if got, err := at.Process.Digest(); err != nil || got != live {
		t.Errorf("at its checkpoint its digest is %v (%v), and was %v live", got, err, live)
	}

	// An image written mid-segment makes the same process again.
	at, err = player.Seek(t.Context(), s.Process.Event((s.First+s.Last)/2))
	must(t, err)
	var image bytes.Buffer
	must(t, at.Process.WriteImage(&image, at.Record.Seq))
	twin, question, err := tracee.Start(t.Context(), at.Binary, bytes.NewReader(image.Bytes()))
	must(t, err)
	defer twin.Close()
	want, err := at.Process.Digest()
	must(t, err)
	if got, err := twin.Digest(); err != nil || got != want || got == live || question.Op != at.Record.Op {
		t.Errorf("its twin has digest %v (%v) and asks %v, want %v and %v", got, err, question.Op, want, at.Record.Op)
	}

	for name, damage := range map[string]func([]byte) []byte{
		"empty":          func([]byte) []byte { return nil },
		"another binary": func(b []byte) []byte { b[32]++; return b },
		"no stack":       func(b []byte) []byte { clear(b[40:72]); return b },
		"cut short":      func(b []byte) []byte { return b[:len(b)/2] },
	} {
		if _, _, err := tracee.Start(t.Context(), at.Binary, bytes.NewReader(damage(bytes.Clone(image.Bytes())))); !errors.Is(err, tracee.ErrUnfit) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAPlayerGoesAsFarAsADivergence(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, r := find(t, w, 0, 5, isOutput)
	player, err := NewPlayer(altered(t, w, s, r.Seq, func(r *abi.Record) { r.Digest++ }), Options{})
	must(t, err)
	defer player.Close()
	if at, err := player.Seek(t.Context(), s.Process.Event(r.Seq)); err != nil || !at.Diverges {
		t.Errorf("at the divergence: %+v, %v", at, err)
	}
	if _, err := player.Seek(t.Context(), s.Process.Event(r.Seq+1)); !errors.As(err, new(*Divergence)) {
		t.Errorf("past the divergence: %v", err)
	}
}

func TestAPlayerGoesBackFromItsMarks(t *testing.T) {
	w := replaytest.Relay(t).Window
	s := w.Processes[1].Segments[1]
	digest := func(player *Player, seq uint64) format.Hash {
		at, err := player.Seek(t.Context(), s.Process.Event(seq))
		must(t, err)
		sum, err := at.Process.Digest()
		must(t, err)
		return sum
	}
	player, err := NewPlayer(w, Options{})
	must(t, err)
	defer player.Close()
	var path []format.Hash
	step := (s.Last - s.First) / 8
	for i := range uint64(8) {
		if path = append(path, digest(player, s.First+i*step)); i%2 == 1 {
			must(t, player.seekers[0].snapshot(&player.seekers[0].current, 0))
		}
	}
	for i, want := range slices.Backward(path) {
		if got := digest(player, s.First+uint64(i)*step); got != want {
			t.Errorf("stop %d has the digest %v on the way back, and had %v", i, got, want)
		}
	}
}

func TestAPlayerMakesDamagedInputsAgain(t *testing.T) {
	w := replaytest.Relay(t).Window
	s, r := find(t, w, 1, 5, needsWrite)
	w = altered(t, w, s, r.Seq, func(*abi.Record) {}) // a copy, with a cache of its own
	payload := func() string {
		player, err := NewPlayer(w, Options{})
		must(t, err)
		defer player.Close()
		at, err := player.Seek(t.Context(), s.Process.Event(r.Seq))
		must(t, err)
		return string(at.Bytes)
	}
	want := payload()
	files, _ := filepath.Glob(filepath.Join(w.Cache("inputs"), "*"))
	if got := payload(); len(files) == 0 || got != want || want == "" {
		t.Fatalf("%d files were remembered, and gave %q for %q", len(files), got, want)
	}
	for _, file := range files {
		frames, err := os.ReadFile(file)
		must(t, err)
		frames[len(frames)/2] ^= 1
		must(t, os.WriteFile(file, frames, 0o600))
	}
	if got := payload(); got != want {
		t.Errorf("with a bit flipped the payload is %q, and was %q", got, want)
	}
}
