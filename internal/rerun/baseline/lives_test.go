package baseline

import (
	"math"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A process that was lost with its host, in the run-up, once ran on in a rerun beside its own next life.
func TestAProcessThatDiedWithItsHostStaysDead(t *testing.T) {
	b := windowtest.New(t)
	lost, peer := b.Start("a", 1), b.Start("b", 1)
	lost.Write(peer, "last words").Read()
	lost.Vanish()
	next := b.Start("a", 1)
	soon := next.Write(peer, "back").Read()
	next.Checkpoint(2)
	peer.Checkpoint(2)
	later := next.Write(peer, "still here").Read()
	w := b.Finish(window.Plan(b.Summaries(), window.Span{From: soon.Time, To: later.Time}))

	lives, err := Lives(w, soon.Time, math.MaxInt64)
	if err != nil || len(lives) != 2 || slices.ContainsFunc(lives, func(l *Life) bool { return l.Process.ID == lost.ID }) {
		t.Errorf("a change in the epoch of the loss runs %d lives: %v", len(lives), err)
	}
	if absent := Absent(w, soon.Time, math.MaxInt64); len(absent) != 1 || absent[0].ID != lost.ID {
		t.Errorf("its peers are not told that it is absent: %v", absent)
	}
	if lives, err := Lives(w, later.Time, math.MaxInt64); err != nil || len(lives) != 2 {
		t.Errorf("a change an epoch later runs %d lives: %v", len(lives), err)
	}
}

// With no next life to show that it had died, it once passed for idle.
func TestAProcessThatWasNeverStartedAgainStaysDead(t *testing.T) {
	for name, lose := range map[string]func(*windowtest.Process){
		"its host said no more": (*windowtest.Process).Vanish,
		"its host came back without its ring": func(p *windowtest.Process) {
			p.Hole(1, "the host folder was lost")
			p.Add(abi.Record{Kind: abi.Exit, Result: -9})
		},
	} {
		b := windowtest.New(t)
		lost, idle, a, c := b.Start("lost", 1), b.Start("idle", 1), b.Start("a", 1), b.Start("c", 1)
		lost.Write(a, "last words").Read()
		lose(lost)
		soon := a.Write(c, "where is it?").Read()
		for _, p := range []*windowtest.Process{idle, a, c} {
			p.Checkpoint(2)
		}
		later := a.Write(c, "gone").Read()
		w := b.Finish(window.Plan(b.Summaries(), window.Span{From: soon.Time, To: later.Time}))

		for when, at := range map[string]int64{"in the epoch of the loss": soon.Time, "an epoch later": later.Time} {
			lives, err := Lives(w, at, w.To)
			var names []string
			for _, l := range lives {
				names = append(names, l.Process.Name)
			}
			if err != nil || !slices.Equal(names, []string{"a", "c", "idle"}) {
				t.Errorf("%s: a change %s runs %v: %v", name, when, names, err)
			}
		}
		if absent := Absent(w, soon.Time, w.To); len(absent) != 1 || absent[0].ID != lost.ID {
			t.Errorf("%s: its peers are not told that it is absent: %v", name, absent)
		}
	}
}

func TestNoRerunGoesOnAfterAHostFallsSilent(t *testing.T) {
	b := windowtest.New(t)
	lost, peer := b.Start("a", 1), b.Start("b", 1)
	change := peer.Write(lost, "first").Read()
	last := peer.Write(lost, "second").Read()
	lost.Vanish()
	peer.Write(lost, "unheard")
	w := b.Finish(window.Plan(b.Summaries(), window.Span{From: change.Time, To: b.Now, Absent: []string{"host"}}))

	if _, err := Lives(w, change.Time, w.To); err == nil || !strings.Contains(err.Error(), "nothing is known of a from 20µs after") {
		t.Errorf("a rerun to the end: %v", err)
	}
	if lives, err := Lives(w, change.Time, last.Time); err != nil || len(lives) != 2 {
		t.Errorf("one that ends in time runs %d lives: %v", len(lives), err)
	}
}

// The reads of what was written in a hole once got ahead of those before it, and the rerun failed.
func TestNoRerunCrossesAHole(t *testing.T) {
	b := windowtest.New(t)
	full, peer := b.Start("a", 1), b.Start("b", 1)
	full.Write(peer, "before").Read()
	full.Hole(5, "the ring overflowed")
	full.Checkpoint(1)
	soon := full.Write(peer, "after").Read()
	w := b.Finish(window.Plan(b.Summaries(), window.Span{From: soon.Time, To: soon.Time}))
	if _, err := Lives(w, soon.Time, math.MaxInt64); err == nil || !strings.Contains(err.Error(), "too soon after a hole") {
		t.Errorf("a change in the epoch of the hole: %v", err)
	}
}

// A window has the epoch of a paused process's last checkpoint, and leaves out the others' next epochs. That was once taken for a hole.
func TestEpochsThatAWindowLeavesOutAreNoHole(t *testing.T) {
	b := windowtest.New(t)
	busy, paused := b.Start("busy", 1), b.Start("paused", 1)
	busy.Write(paused, "before").Read()
	var leftOut []uint64
	for epoch := int64(2); epoch < 5; epoch++ {
		leftOut = append(leftOut, busy.Checkpoint(epoch).Seq)
		busy.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	}
	latest := busy.Checkpoint(5)
	change := busy.Write(paused, "after").Read()
	holds := func(id format.ProcessID, checkpoint uint64) bool {
		return id != busy.ID || !slices.Contains(leftOut, checkpoint)
	}
	w := b.Finish(window.Plan(b.Summaries(), window.Span{From: latest.Time, To: change.Time, Sealed: true, Holds: holds}))

	lives, err := Lives(w, change.Time, w.To)
	if err != nil || len(lives) != 2 {
		t.Fatalf("it runs %d lives: %v", len(lives), err)
	}
	if a, b := lives[0].Segments[0].Epoch, lives[1].Segments[0].Epoch; a != 5 || b != 1 {
		t.Errorf("the lives begin in epochs %d and %d, want 5 and 1", a, b)
	}
}
