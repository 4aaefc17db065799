package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// A process that no summary names is heard from while the agent of host b is away.
func TestASenderThatMayBeOnAFencedHostIsAwaited(t *testing.T) {
	for fate, want := range map[string]seal.State{
		"fenced": seal.Open, "removed": seal.Broken, "back with a loss": seal.Broken, "back, and then removed": seal.Broken,
	} {
		f := newFleet("a", "b")
		f.say("b", 1, 100)
		f.say("a", 1, 900, born(7, "a", 400, 410, format.Heard{Sender: 8, Highest: 5, FirstNeeded: 5, LastNeeded: 5}))
		f.Roster = f.Roster.Fence("b", 100)
		switch fate {
		case "removed":
			f.Roster = f.Roster.Remove("b", 800, false)
		case "back, and then removed":
			f.Roster = f.Roster.Join("b", 600).Remove("b", 800, false)
		case "back with a loss":
			f.Roster = f.Roster.Join("b", 800)
			f.say("b", 800, 900).Lost = "the host restarted"
		}
		if span := f.judge(0).Span(405, 410); span.State != want {
			t.Errorf("%s: got %+v, want it %v", fate, span, want)
		}
	}
}

// The host's first summaries were on recorders that have lost every disk, and so was its later checkpoints' base.
func TestAFencedHostsUnreplayableLogKeepsNothingOpen(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 900, born(7, "a", 400, 410))
	survivor := born(8, "b", 400, 410)
	survivor.Images, survivor.Runs = nil, []format.Run{{First: 5, Last: 9, From: 400, To: 410, Segment: 1, Epoch: 1}}
	f.say("b", 300, 900, survivor)
	f.Roster = f.Roster.Fence("b", 1).Join("b", 800)
	v := f.judge(0)
	if span := v.Span(400, 410); span.State != seal.Partial || len(span.Absent) != 1 || span.Absent[0] != "b" {
		t.Errorf("got %+v", span)
	}
	if closure := v.Closure(400, 410); !closure.Holds(7, 1) || closure.Holds(8, 1) {
		t.Errorf("the window holds %v", closure)
	}
}

// Host a was fenced for a while, and came back with all its logs. Its process needs a write of b, which is still away.
func TestAHostThatCameBackIsNotAbsentForWantOfAnother(t *testing.T) {
	f := newFleet("a", "b")
	f.say("b", 1, 100, born(8, "b", 10, 20))
	f.say("a", 1, 900, born(7, "a", 400, 410, format.Heard{Sender: 8, Highest: 15, FirstNeeded: 15, LastNeeded: 15}))
	f.Roster = f.Roster.Fence("b", 100).Fence("a", 300).Join("a", 800)
	if span := f.judge(0).Span(405, 410); span.State != seal.Open || len(span.Absent) != 1 || span.Absent[0] != "b" {
		t.Errorf("got %+v", span)
	}
}
