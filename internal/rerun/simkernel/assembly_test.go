package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A fuelled actor keeps how many preemption checks it was last given.
type fuelled struct {
	scripted
	checks uint64
}

func (f *fuelled) Follow(_ []byte, checks uint64, _ *[]byte) error {
	f.checks = checks
	return nil
}

// hashing returns a process whose log ends in slices that each took 1.2 ms for two preemption checks, and the last of them.
func hashing(t *testing.T) (*process, abi.Record) { return hashingFor(t, 10) }

func hashingFor(t *testing.T, count int) (*process, abi.Record) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	change, last := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}), abi.Record{}
	for range count {
		last = log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 2, Time: b.Now + 1200})
	}
	_, ps := studied(t, b, change)
	return ps[0], last
}

func TestAProcessWhoseLogEndsInAssemblyIsStoppedAtItsNextCheck(t *testing.T) {
	p, last := hashing(t)
	actor := new(fuelled)
	p.actor, p.leftLog = actor, false
	if err := p.follow(&last); err != nil || actor.checks != 1 {
		t.Errorf("it runs on for %d checks: %v", actor.checks, err)
	}
}

func TestOnlyASliceInAssemblyLastsAsLongAsItDidLive(t *testing.T) {
	p, last := hashing(t)
	for _, c := range []struct {
		name      string
		slow      uint64
		at, lasts int64
	}{
		{"in assembly", 1, last.Time - 5000, 1200},
		{"another goroutine", 0, last.Time - 5000, 1},
		{"long after the recorded slices", 1, last.Time + 1e6, 1},
	} {
		p.last.Time = c.at
		if got := p.dueFor(&Question{Record: abi.Record{Op: abi.OpPreempt, Checks: 2, Sent: c.slow}}) - c.at; got != c.lasts {
			t.Errorf("%s: the slice lasts %d µs, want %d", c.name, got, c.lasts)
		}
	}
}

func TestNewWorkInAssemblyTakesTimeAndIsAGuess(t *testing.T) {
	const megabyte = 1 << 20
	for name, c := range map[string]struct {
		op           abi.Op
		bytes, apart int64 // between two questions
		isGuess      bool
	}{
		"a little":                       {abi.OpClock, 16 << 10, 20, false},
		"much, before a wait":            {abi.OpWait, 8 * megabyte, 100 * ms, true},
		"much, in a recorded stall":      {abi.OpClock, 8 * megabyte, 10 * ms, false},
		"much, in pieces":                {abi.OpClock, megabyte, 20, true},
		"a little for each request":      {abi.OpWait, megabyte, 5 * ms, false},
		"in slices that the model timed": {abi.OpPreempt, 8 * megabyte, 9 * ms, true},
	} {
		_, ps := changed(lifeOf("a", "h"))
		for i := range int64(20) {
			ps[0].noteComputing(&Question{Record: abi.Record{Op: c.op, Mono: i * c.bytes}}, &abi.Record{Time: ms + i*c.apart})
		}
		if guessOf(ps[0]) != "" != c.isGuess {
			t.Errorf("after %s, the guess is %q", name, guessOf(ps[0]))
		}
	}
	_, ps := changed(lifeOf("a", "h"))
	if lasts := ps[0].dueFor(&Question{Record: abi.Record{Op: abi.OpPreempt, Checks: 1, Mono: 64e6}}); lasts != 64*ms {
		t.Errorf("a slice of 64 MB lasts %d µs", lasts)
	}
}

func TestLongWorkInAssemblyAfterTheChangeIsAssumed(t *testing.T) {
	for count, assumed := range map[int]bool{4: false, 40: true} {
		p, last := hashingFor(t, count)
		if p.last.Time = last.Time; p.world.assumes("assembly") != assumed {
			t.Errorf("after %d slow slices the rerun assumes %v", count, p.world.outcome.Assumed)
		}
	}
}

// Between two slow slices, the host held up another goroutine twice.
func TestAStallDoesNotTakeAGoroutineOutOfAssembly(t *testing.T) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 2, Time: b.Now + 1200})
	between := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + 50*ms})
	log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + 50*ms})
	log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 2, Time: b.Now + 1200})
	_, ps := studied(t, b, change)
	if _, slow := ps[0].Tempo.SlowSlice(between.Time); !slow {
		t.Error("between the stalls, a slice has its usual count of checks")
	}
}

func TestASlowCollectionIsNotTakenForAssembly(t *testing.T) {
	// In the second case a goroutine in assembly has every other slice.
	for other, assumed := range map[abi.Flags]bool{abi.Collecting: false, 0: true} {
		b := windowtest.New(t)
		log := b.Start("a", 1)
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		for range 20 {
			log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Flags: abi.Collecting, Checks: 2, Time: b.Now + 1200})
			log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Flags: other, Checks: 2, Time: b.Now + 1200})
		}
		w, ps := studied(t, b, change)
		if ps[0].last.Time = b.Now; w.assumes("assembly") != assumed {
			t.Errorf("the rerun assumes %v", w.outcome.Assumed)
		}
	}
}

func TestGoCodeOnASlowCoreIsNotTakenForAssembly(t *testing.T) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	for range 40 {
		log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 41, Time: b.Now + 310})
	}
	w, ps := studied(t, b, change)
	ps[0].last.Time = b.Now
	if w.assumes("assembly") {
		t.Errorf("the rerun assumes %v", w.outcome.Assumed)
	}
}
