package simkernel

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A spinner has left its log, and reads the clock for ever.
type spinner struct {
	Actor
	times []int64
}

func (*spinner) Mapped() (tracee.Mapped, error) { return tracee.Mapped{}, nil }

func (*spinner) Rest() error { return nil }

func (*spinner) Question() (*Question, error) {
	return &Question{Record: abi.Record{Op: abi.OpClock}}, nil
}

func (s *spinner) Happen(r *abi.Record, _ []byte, _ uint64) error {
	s.times = append(s.times, r.Time)
	return nil
}

func (s *spinner) Offer(events []abi.Record, _ uint64) (int, error) {
	for _, r := range events {
		s.times = append(s.times, r.Time)
	}
	return len(events), nil
}

// It once went at its life's average pace, as if it had a core to itself, and so caught up with any backlog.
func TestAProcessGetsNoMoreDoneThanItDidLive(t *testing.T) {
	b := windowtest.New(t)
	recorded := b.Start("a", 1)
	spin := func(steps int, pace int64) {
		for range steps {
			recorded.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + pace})
		}
	}
	spin(50_000, 10)
	change := b.Now
	for range 5 {
		spin(1000, 30)
		spin(1, 170_000)
	}
	logs := b.Window()
	lives, err := baseline.Lives(logs, change, b.Now)
	if err != nil || baseline.Study(logs, lives, change, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}

	s := new(spinner)
	w := New(lives, []Actor{s}, nil)
	w.processes[0].seq = lives[0].Resumes
	w.processes[0].leave(change, "")
	outcome, err := w.Run(t.Context(), b.Now, func(processes []int, take func(int)) {
		for _, i := range processes {
			take(i)
		}
	}, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	if n := len(s.times); n < 4750 || n > 5250 {
		t.Errorf("it took %d steps, where it had taken 5005", n)
	}
	if !slices.ContainsFunc(outcome.Assumed, func(d *Doubt) bool { return d.Peer == "its host" && d.Count == 5 }) {
		t.Errorf("its five stalls are not owned up to: %v", outcome.Assumed)
	}
}

// A rerun's checkpoint may not know a file's size. A rerun of that once took the file for a run of zeros.
func TestAFileOfUnknownSizeIsReadAsRecorded(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	lives, err := baseline.Lives(b.Window(), b.Now, b.Now)
	if err != nil {
		t.Fatal(err)
	}
	p := New(lives, []Actor{nil}, nil).processes[0]
	for _, size := range []int64{4, -1} { // as the recording went on to find it
		o := &baseline.Opening{Descriptor: abi.Descriptor{Type: abi.File, Size: -1}, KnownSize: size}
		o.Known.Write(0, []byte("rate"))
		var r abi.Record
		inheritFile(p, o).read(&Question{Record: abi.Record{Result: 100}}, &r)
		if got, _, _ := abi.NextPiece(r.Data); string(got) != "rate" {
			t.Errorf("it read %q", got)
		}
	}
}
