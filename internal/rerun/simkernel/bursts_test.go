package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// stalledOnce returns a process that woke, took one step of 10 µs, was preempted, and then took 5 ms for its next.
// It has left its log at the waking.
func stalledOnce(t *testing.T) (p *process, woke, resumed abi.Record) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	woke = log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait})
	log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + 10})
	log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 1, Time: b.Now + 10})
	resumed = log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: b.Now + 5*ms})
	_, ps := studied(t, b, woke)
	ps[0].pass(&woke)
	return ps[0], woke, resumed
}

// The second reading once slipped in ahead of the stall, so the timer that it set was early, and every one after it.
func TestAStallHoldsUpTheSameStepAsLive(t *testing.T) {
	p, woke, resumed := stalledOnce(t)
	s := new(spinner)
	for p.actor = s; len(s.times) < 2; {
		if err := p.plan(); err != nil {
			t.Fatal(err)
		}
		if err := p.step(); err != nil {
			t.Fatal(err)
		}
	}
	if s.times[0] >= woke.Time+ms || s.times[1] != resumed.Time {
		t.Errorf("it woke at %d and read the clock at %v; want once at once, and then at %d", woke.Time, s.times[:2], resumed.Time)
	}
}

func TestAMessageOnTheOtherSideOfAStallIsAssumed(t *testing.T) {
	for after, assumed := range map[int64]bool{ms: false, 5 * ms: true, 50 * ms: false} {
		p, woke, _ := stalledOnce(t)
		if p.doubtOrder(new(socket), &frame{recordedAt: woke.Time}, woke.Time+after); p.world.assumes("other side of a stall") != assumed {
			t.Errorf("read %d µs later than live: the rerun assumes %v", after, p.world.outcome.Assumed)
		}
	}
}

// Live it computed for 0.1 s after it woke. In a rerun it may be asked something meanwhile.
func TestComputingHoldsUpNoStep(t *testing.T) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	woke := log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait})
	for range 100 {
		log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 2, Time: b.Now + 900})
	}
	_, ps := studied(t, b, woke)
	ps[0].pass(&woke)
	if at := ps[0].afterStalls(&Question{Record: abi.Record{Op: abi.OpClock}}, woke.Time+10); at > woke.Time+5*ms {
		t.Errorf("a reading of the clock waits for %d µs", at-woke.Time)
	}
}

// The burst has one step fewer than live, so it is over before the stall, and its next timer is 5 ms early.
func TestABurstOfOtherStepsThatMissesItsStallIsAssumed(t *testing.T) {
	for took, assumed := range map[int64]bool{10: true, 5 * ms: false} {
		p, woke, _ := stalledOnce(t)
		p.pass(&abi.Record{Kind: abi.Clock, Op: abi.OpClock, Seq: p.seq, Time: woke.Time + took, Mono: woke.Mono + took})
		p.dueFor(question(abi.OpWait, 20*ms*1000, ""))
		if p.world.assumes("missed a stall") != assumed {
			t.Errorf("after a burst of %d µs, the rerun assumes %v", took, p.world.outcome.Assumed)
		}
	}
}

func TestAStallThatIsMissedOrCrossedIsNamed(t *testing.T) {
	p, woke, resumed := stalledOnce(t)
	p.noteMissedStall()
	p.moved(woke.Time, resumed.Time)
	if len(p.doubts) != 2 {
		t.Fatalf("it has %d doubts", len(p.doubts))
	}
	for _, d := range p.doubts {
		if d.StallEnded.UnixMicro() != resumed.Time {
			t.Errorf("%q names the stall that ended at %v", d.Why, d.StallEnded)
		}
	}
}
