package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A poller reads the clock for ever, and makes one preemption check between readings.
type poller struct {
	Actor
	limit uint64 // as its last answer set it
	polls []int64
}

func (*poller) Mapped() (tracee.Mapped, error) { return tracee.Mapped{}, nil }

func (*poller) Rest() error { return nil }

func (p *poller) Question() (*Question, error) {
	if p.limit == 1 {
		return &Question{Record: abi.Record{Op: abi.OpPreempt, Checks: 1}}, nil
	}
	return &Question{Record: abi.Record{Op: abi.OpClock}}, nil
}

func (p *poller) Happen(r *abi.Record, _ []byte, checks uint64) error {
	if p.limit = checks; r.Kind == abi.Poll {
		p.polls = append(p.polls, r.Time)
	}
	return nil
}

func (p *poller) Offer(events []abi.Record, checks uint64) (int, error) {
	if p.limit == 1 || len(events) == 0 {
		return 0, nil
	}
	p.limit = checks
	return len(events), nil
}

func TestAGoroutineThatKeepsAskingIsPreemptedEachSlice(t *testing.T) {
	const pace, steps = 10, 10_000
	b := windowtest.New(t)
	recorded := b.Start("a", 1)
	spin := func() {
		for range steps {
			recorded.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + pace})
		}
	}
	spin()
	change := b.Now
	spin()
	logs := b.Window()
	lives, err := baseline.Lives(logs, change, b.Now)
	if err != nil || baseline.Study(logs, lives, change, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}

	p := new(poller)
	w := New(lives, []Actor{p}, nil)
	w.processes[0].seq = lives[0].Resumes
	w.processes[0].leave(change, "")
	if _, err := w.Run(t.Context(), b.Now, func(processes []int, take func(int)) {
		for _, i := range processes {
			take(i)
		}
	}, func(int64) {}); err != nil {
		t.Fatal(err)
	}
	const slice = 300 // µs, as live
	if want := pace * steps / (slice + 2*pace); len(p.polls) < want {
		t.Fatalf("it was preempted %d times, want at least %d", len(p.polls), want)
	}
	for i, at := range p.polls[1:] {
		if ran := at - p.polls[i]; ran < slice || ran > slice+2*pace {
			t.Fatalf("slice %d lasted %d µs", i, ran)
		}
	}
}
