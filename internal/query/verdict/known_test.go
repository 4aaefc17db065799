//go:build knownissues

package verdict

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// SD3-a-sleeping-retry-was-absent: the order's call fails and is put in a slice. The sweep's period is longer than the window.
func TestKnownIssueARetryWaitsForASweepThatTheWindowLacks(t *testing.T) {
	was, is := newStory(), newStory()
	was.add(was.add(nil, "POST /order", "2", true), "POST /post", "2", false)
	is.add(is.add(nil, "POST /order", "2", true), "POST /post", "", false)
	if silenceOf(was, is).mayBeParked() == nil {
		t.Error("the story is taken to have finished")
	}
}

// KB25-a-stall-stayed-when-its-work-moved: a bystander's work held the process for 290 ms. It is delayed, and the story came in that time.
func TestKnownIssueABystandersStallStaysWhenItsWorkMoves(t *testing.T) {
	const own, other = "POST /order?id=SHP-1", "POST /export?id=SHP-2"
	story := []entry{{305, abi.Deliver, 6, own}, {306, abi.Send, 6, own}}
	was := append([]entry{{10, abi.Deliver, 5, other}, {300, abi.Send, 5, other}}, story...)
	e := delayed(t, "SHP-1", was, append([]entry{{110, abi.Deliver, 5, other}, {301, abi.Send, 5, other}}, story...))
	desk := e.recorded.in.Processes[0]
	left := simkernel.Departure{Process: desk.Name, Life: desk.ID, Time: window.Time(e.change.At)}
	e.report.Standstills = []simkernel.Standstill{{Stall: baseline.Stall{From: e.change.At, To: e.change.At + 290_000}, Departure: left}}
	if o, err := e.objection(Absent); err == nil && o == nil {
		t.Error("the story is served on time, though that work would now hold it up")
	}
}

// KB66, in journal/profile-verdicts.md: a bystander has called the ledger once, and sends it nothing after its guess in either run.
func TestKnownIssueABystandersGuessReachesAllThatItEverCalled(t *testing.T) {
	b := windowtest.New(t)
	bystander, ledger := b.Start("bystander", 1), b.Start("ledger", 1)
	began := b.Now
	ledger.Add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: 5, Flags: abi.Tagged, Peer: uint64(bystander.ID), Stream: 1 << 32, Data: []byte("/Post")})
	e := &experiment{recorded: newRun(inspect.New(b.Window()), began), report: &rerun.Report{Outcome: new(simkernel.Outcome)}}
	line := must.Get(e.recorded.readTimeline())
	e.changed, e.was, e.is = e.recorded, line, line
	if e.reaches(simkernel.Guess{Doubt: window.Doubt{Process: "bystander", Time: window.Time(began + 100_000)}}, map[string]bool{"ledger": true}, never) {
		t.Error("the guess spoils a verdict about the ledger")
	}
}
