package past

import (
	"math"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A process that was lost with its host, in the run-up, once ran on in a rerun beside its own next life.
func TestAProcessThatDiedWithItsHostStaysDead(t *testing.T) {
	b := windowtest.New(t)
	lost, peer := b.Start("a", 1), b.Start("b", 1)
	lost.Write(peer, "last words").Read()
	next := b.Start("a", 1)
	soon := next.Write(peer, "back").Read()
	next.Checkpoint(2)
	peer.Checkpoint(2)
	later := next.Write(peer, "still here").Read()
	w := b.Finish(window.Plan(b.Summaries(), window.Span{From: soon.Time, To: later.Time}))

	if _, err := Lives(w, soon.Time, math.MaxInt64); err == nil || !strings.Contains(err.Error(), "too soon after a hole") {
		t.Errorf("a change in the epoch of the loss: %v", err)
	}
	if lives, err := Lives(w, later.Time, math.MaxInt64); err != nil || len(lives) != 2 {
		t.Errorf("a change an epoch later runs %d lives: %v", len(lives), err)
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
