package baseline

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func stalledAt(l *Life, at int64) bool {
	stall, ok := l.Tempo.NextStall(at)
	return ok && stall.From < at
}

func TestAWaitThatOutlastsItsDeadlineIsAStall(t *testing.T) {
	for _, c := range []struct {
		name              string
		checkpoint, short bool
	}{{"plainly", false, false}, {"across a checkpoint", true, false}, {"which the rerun ends before", true, true}} {
		b := windowtest.New(t)
		p := b.Start("a", 1)
		began := after(b, p, ms, abi.OpClock)
		if b.Now += 1000 * ms; c.checkpoint {
			p.Checkpoint(2)
		}
		until := p.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Offset: 800 * ms}).Time
		if c.short {
			until = began + 600*ms
		}
		if l := studied(t, b, began, until)[0]; stalledAt(l, began+100*ms) || !stalledAt(l, began+201*ms) {
			t.Errorf("%s: a wait of 200 ms that took 1 s gives the stalls %v from %d", c.name, l.Tempo.stalls, began)
		}
	}
}

// pairStreams does for a builder's descriptors, which have no type, what the study does for streams.
func pairStreams(lives []*Life) {
	for _, l := range lives {
		for _, w := range l.Writes {
			if w.To != nil && w.From != nil {
				w.From.Peer = w.To
			}
		}
	}
	findLastStalls(lives)
}

func TestAPauseInTheLastSecondIsFoundByAnUnreadMessage(t *testing.T) {
	b := windowtest.New(t)
	paused, busy := b.Start("a", 1), b.Start("busy", 1)
	change := busy.Write(paused, "heard").Read().Time
	busy.Write(paused, "never read")
	end := after(b, busy, 300*ms, abi.OpWait)
	lives := studied(t, b, change, end)
	if pairStreams(lives); !stalledAt(lives[0], end) {
		t.Error("it is taken to be idle")
	}
}

// The read is in a segment that the rerun does not need, so the message once passed for unread.
func TestAProcessThatIsIdleUntilItsNextCheckpointIsNotPaused(t *testing.T) {
	b := windowtest.New(t)
	idle, busy := b.Start("a", 1), b.Start("busy", 1)
	change := busy.Write(idle, "heard").Read().Time
	until := after(b, busy, 300*ms, abi.OpWait)
	idle.Checkpoint(2)
	after(b, idle, ms, abi.OpWait)
	busy.Write(idle, "heard later").Read()
	after(b, busy, 3000*ms, abi.OpWait)
	lives := studied(t, b, change, until)
	if pairStreams(lives); stalledAt(lives[0], until) {
		t.Error("it is taken to be paused")
	}
}

func TestTheLastQuestionTellsAPauseFromIdleness(t *testing.T) {
	for _, c := range []struct {
		op      abi.Op
		timeout int64 // in ms
		paused  bool
	}{{abi.OpWait, 50, true}, {abi.OpWait, 60_000, false}, {abi.OpWait, -1, false}, {abi.OpClock, 0, true}} {
		b := windowtest.New(t)
		silent, busy := b.Start("a", 1), b.Start("busy", 1)
		change := after(b, silent, ms, abi.OpClock)
		end := after(b, busy, 300*ms, abi.OpWait)
		lives := studied(t, b, change, end)
		if !lives[0].MayBePaused(end) || lives[1].MayBePaused(end) {
			t.Fatal("the wrong process would be asked")
		}
		if lives[0].NoteLastQuestion(c.op, c.timeout*1e6); stalledAt(lives[0], end) != c.paused {
			t.Errorf("%+v: its stalls are %v", c, lives[0].Tempo.stalls)
		}
	}
}

func TestATimerIsAsLateAsItWas(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("a", 1)
	began := after(b, p, ms, abi.OpClock)
	deadline := began + 20*ms
	woke := p.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: deadline + 300, Offset: 300}).Time
	tempo := studied(t, b, began, woke)[0].Tempo
	for asked, want := range map[int64]int64{deadline: woke, deadline - 100: woke, deadline + 100: woke, deadline - ms: deadline - ms, woke + 1: woke + 1} {
		if got := tempo.Timeout(asked); got != want {
			t.Errorf("a wait until %d µs ends at %d µs, not %d", asked-began, got-began, want-began)
		}
	}
}

func TestALifeEndsInAssemblyOnlyAfterSeveralSlicesOfFewChecks(t *testing.T) {
	slow, quick, wait := abi.Record{Op: abi.OpPreempt, Checks: 1}, abi.Record{Op: abi.OpPreempt, Checks: 2000}, abi.Record{Op: abi.OpWait}
	for name, c := range map[string]struct {
		events []abi.Record
		want   bool
	}{
		"hashing":      {[]abi.Record{quick, slow, slow, {Op: abi.OpClock}, slow}, true},
		"stalled":      {[]abi.Record{quick, quick, slow}, false},
		"computing":    {[]abi.Record{slow, slow, slow, quick}, false},
		"done hashing": {[]abi.Record{slow, slow, slow, wait}, false},
	} {
		st := lifeScan{Life: new(Life), fleetScan: new(fleetScan)}
		for i, r := range c.events {
			r.Kind, r.Time = abi.Poll, int64(i+1)*1500
			st.read(&r)
		}
		if st.EndsInAssembly() != c.want {
			t.Errorf("%s: got %v", name, !c.want)
		}
	}
}
