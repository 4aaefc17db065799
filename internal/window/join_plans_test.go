package window_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// The hole is within the earlier plan's time, and in the later one's run-up.
func TestAHoleThatAGapStandsForDoesNotBreakAJoinedPlan(t *testing.T) {
	p, hole := format.Process{ID: 7, Name: "a", Host: "h", Cluster: "us"}, format.Hole{First: 10, Last: 19, From: 150, To: 160, Cause: "it was off"}
	image := func(seq uint64) format.Image { return format.Image{Seq: seq, Pieces: []format.Hash{{1}}} }
	summaries := []*format.Summary{{Host: "h", Cluster: "us", Since: 1, Time: 400, Reports: []format.Report{{
		Process: p, Next: 30, Images: []format.Image{image(1), image(20)},
		Runs: []format.Run{
			{First: 1, Last: 9, From: 90, To: 149, Segment: 1, Epoch: 1},
			{First: 10, Last: 19, From: 150, To: 160, Hole: &hole},
			{First: 20, Last: 29, From: 161, To: 350, Segment: 20, Epoch: 2},
		},
	}}}}
	plan := func(from, to int64, gaps ...window.Gap) *window.Manifest {
		return window.Plan(summaries, window.Span{From: from, To: to, Sealed: true, Missing: gaps})
	}
	gap := window.NewGap(p, hole.From, hole.To, format.LevelMissing, hole.Cause)
	if later := plan(200, 300); len(later.Holes) != 1 || later.Whole() != nil {
		t.Fatalf("the later plan has the holes %v", later.Holes)
	}
	if joined := plan(100, 200, gap).Then(plan(200, 300)); joined == nil || len(joined.Holes) != len(plan(100, 300, gap).Holes) || len(joined.Missing) != 1 {
		t.Errorf("the joined plan is %+v", joined)
	}
	if joined := plan(170, 200).Then(plan(200, 300)); joined == nil || len(joined.Holes) != 1 {
		t.Errorf("with the hole in its run-up, the joined plan is %+v", joined)
	}
	if joined := plan(100, 200).Then(plan(200, 300)); joined != nil {
		t.Errorf("with no gap for the hole, the plans were joined: %v", joined.Holes)
	}
}
