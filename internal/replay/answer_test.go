package replay

import (
	"testing"

	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAnAnswerCountsTheChecksThatFollowIt(t *testing.T) {
	for name, c := range map[string]struct {
		next abi.Record
		want uint64
	}{
		"a preemption":        {abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 9}, 9},
		"a checkpoint in one": {abi.Record{Kind: abi.Checkpoint, Checks: 9}, 9},
		"a plain checkpoint":  {abi.Record{Kind: abi.Checkpoint}, 0},
		"a read":              {abi.Record{Kind: abi.Read}, 0},
		"an exit":             {abi.Record{Kind: abi.Exit, Op: abi.OpExit}, 0},
		// A process that was busy at these once ran on, and was reported as spinning.
		"the cut": {abi.Record{}, 1},
		"a kill":  {abi.Record{Kind: abi.Exit, Result: -9}, 1},
	} {
		if got := driver.ChecksBefore(&c.next); got != c.want {
			t.Errorf("before %s: %d checks, want %d", name, got, c.want)
		}
	}
}

// An idle process that passed a check on its way to a wait was preempted there, and so seemed not to be waiting.
func TestAProcessThatRunsOnIsNotPreemptedWhereItsLogEnds(t *testing.T) {
	for name, c := range map[string]struct {
		next abi.Record
		want uint64
	}{
		"the cut":      {abi.Record{}, runOnChecks},
		"a kill":       {abi.Record{Kind: abi.Exit, Result: -9}, runOnChecks},
		"a preemption": {abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 1}, 1},
		"a checkpoint": {abi.Record{Kind: abi.Checkpoint, Checks: 9}, 9},
		"a read":       {abi.Record{Kind: abi.Read}, 0},
	} {
		if got := (&Stop{RunOn: true}).checksBefore(&c.next); got != c.want {
			t.Errorf("before %s: %d checks, want %d", name, got, c.want)
		}
	}
}
