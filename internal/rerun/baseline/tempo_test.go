package baseline

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

const ms = 1000

// after adds an event that comes so long after the last of any process.
func after(b *windowtest.Builder, p *windowtest.Process, long int64, op abi.Op) int64 {
	kind := abi.Poll
	if op == abi.OpClock {
		kind = abi.Clock
	}
	return p.Add(abi.Record{Kind: kind, Op: op, Time: b.Now + long}).Time
}

// studied returns the lives of all that was built, by name, for a rerun between two times.
func studied(t *testing.T, b *windowtest.Builder, from, until int64) []*Life {
	t.Helper()
	w := b.Window()
	lives, err := Lives(w, from, until)
	if err == nil {
		err = Study(w, lives, from, until)
	}
	if err != nil {
		t.Fatal(err)
	}
	return lives
}

func TestOnlyAProcessWithWorkIsStalled(t *testing.T) {
	b := windowtest.New(t)
	p, near, far := b.Start("a", 1), b.Start("near", 1), b.Start("far", 1)
	far.Cluster = "another"
	change := near.Write(p, "quick").Read().Time
	far.Write(p, "quick").Read()

	after(b, p, 300*ms, abi.OpWait) // idle
	held := far.Write(p, "behind a cut")
	after(b, p, 300*ms, abi.OpWait)
	held.Read()
	descheduled := after(b, p, 200*ms, abi.OpClock)
	b.Now += 100 * ms
	unread := near.Write(p, "waiting")
	woke := after(b, p, 400*ms, abi.OpWait)
	unread.Read()

	tempo, at := studied(t, b, change, b.Now)[0].Tempo, change
	for _, want := range []Stall{{descheduled - 200*ms + longestStep, descheduled}, {woke - 400*ms + 10, woke}, {}} {
		got, _ := tempo.NextStall(at)
		if at = got.To; got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestThePaceIsThatOfTheTime(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("a", 1)
	change := b.Now
	for _, pace := range []int64{10, 40, 10} {
		for range beat / pace {
			after(b, p, pace, abi.OpClock)
		}
	}
	tempo := studied(t, b, change, b.Now)[0].Tempo
	for i, want := range []int64{10, 40, 10, 13, 13} {
		if got := tempo.Pace(change + int64(i)*beat + beat/2); got != want {
			t.Errorf("beat %d: %d µs, want %d", i, got, want)
		}
	}
}

func TestOverloads(t *testing.T) {
	for _, c := range []struct {
		name           string
		stall, idle    int64 // in turn, for 6 s
		change, follow int64 // from their start
		want           time.Duration
	}{
		{"a ninth of a core", 90 * ms, 10 * ms, 0, 9 * second, 6 * time.Second},
		{"half a core", 50 * ms, 50 * ms, 0, 9 * second, 0},
		{"one pause", 6 * second, 0, 0, 9 * second, 0},
		{"a short rerun in the midst", 90 * ms, 10 * ms, 3 * second, second, 5 * time.Second},
		{"one that ends before", 90 * ms, 10 * ms, -second, second, 0},
		{"one that begins after", 90 * ms, 10 * ms, 6 * second, second, 0},
	} {
		b := windowtest.New(t)
		p := b.Start("a", 1)
		start := after(b, p, 5*second, abi.OpWait)
		for b.Now < start+6*second {
			after(b, p, c.stall, abi.OpClock)
			after(b, p, c.idle, abi.OpWait)
		}
		after(b, p, 5*second, abi.OpWait)
		from := start + c.change
		var got time.Duration
		if o := LongestOverload(studied(t, b, from, from+c.follow), from, from+c.follow); o != nil {
			got = o.For
		}
		if got != c.want {
			t.Errorf("%s: overloaded for %v, want %v", c.name, got, c.want)
		}
	}
}

// The latency that a message copies holds its reader's waking already.
func TestAShortWaitForACoreIsNoStall(t *testing.T) {
	b := windowtest.New(t)
	p, peer := b.Start("a", 1), b.Start("b", 1)
	change := peer.Write(p, "quick").Read().Time
	unread := peer.Write(p, "waiting")
	after(b, p, 10*ms, abi.OpWait)
	unread.Read()
	if stall, ok := studied(t, b, change, b.Now)[0].Tempo.NextStall(change); ok {
		t.Errorf("got the stall %v", stall)
	}
}

// One that was still paused when the window ended once passed for idle, and a rerun woke it.
func TestAStallMayOutlastTheWindow(t *testing.T) {
	b := windowtest.New(t)
	paused, idle, busy := b.Start("paused", 1), b.Start("idle", 1), b.Start("busy", 1)
	busy.Write(idle, "heard").Read()
	change := busy.Write(paused, "heard").Read().Time
	busy.Write(paused, "never read")
	end := after(b, busy, 3000*ms, abi.OpWait)
	lives := studied(t, b, change, end)
	for _, l := range lives { // a builder's descriptors are of no type, and only streams are paired
		for _, w := range l.Writes {
			if w.To != nil {
				w.From.Peer = w.To
			}
		}
	}
	findLastStalls(lives)
	for _, l := range lives {
		stall, _ := l.Tempo.NextStall(end - ms)
		if name := l.Process.Name; (stall.To > end) != (name == "paused") || (l.SilentFrom == 0) != (name == "busy") {
			t.Errorf("%s is silent from %d, and stalls for %v", name, l.SilentFrom, stall)
		}
	}
}

func TestComputingTakesAsLongAsItDidLive(t *testing.T) {
	const checks = 320 // in each slice
	var tempo Tempo
	for now := int64(0); now < 1000*(SliceTime+10); now += SliceTime + 10 {
		tempo.step(now, &abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Time: now + SliceTime, Checks: checks}, 1e9)
		tempo.step(now+SliceTime, &abi.Record{Kind: abi.Write, Time: now + SliceTime + 10}, 1e9)
	}
	if got, pace := tempo.SliceChecks(), tempo.Pace(100_000); got < checks || got > checks*11/10 || pace != 10 {
		t.Errorf("a slice has %d checks, and a write takes %d µs; want %d and 10", got, pace, checks)
	}
}
