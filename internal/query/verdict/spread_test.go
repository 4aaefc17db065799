package verdict

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The feed guesses at 100 ms. The watcher's call began before its log does.
func TestAGuessReachesWhoeverReadsFromTheGuesserOrStillWaitsTo(t *testing.T) {
	for name, c := range map[string]struct {
		kind    abi.Kind
		at      int64
		place   uint64
		reaches bool
	}{
		"a later item of a stream":           {abi.Deliver, 200, 7, true},
		"a stream that has since been quiet": {abi.Deliver, 50, 7, true},
		"more of an HTTP body":               {abi.Read, 200, 0, true},
		"a late reply":                       {abi.Deliver, 200, 0, true},
		"an earlier reply":                   {abi.Deliver, 50, 0, false},
		"a connection that is now idle":      {abi.Read, 50, 0, false},
	} {
		b := windowtest.New(t)
		feed, watcher := b.Start("feed", 1), b.Start("watcher", 1)
		began := b.Now
		r := abi.Record{Kind: c.kind, FD: 5, Flags: abi.Tagged | abi.Carrier, Peer: uint64(feed.ID), Time: began + c.at*1000, Result: 1}
		if c.kind == abi.Deliver {
			r.Op, r.Flags, r.Stream, r.Data = abi.OpDeliver, abi.Tagged|abi.Reply, 1<<32|c.place, []byte("/feed.Feed/Watch")
		}
		watcher.Add(r)
		e := &experiment{recorded: newRun(inspect.New(b.Window()), began), report: &rerun.Report{Outcome: new(simkernel.Outcome)}}
		line, err := e.recorded.readTimeline()
		if err != nil {
			t.Fatal(err)
		}
		e.changed, e.was, e.is = e.recorded, line, line
		guess := simkernel.Guess{Doubt: window.Doubt{Process: "feed", Time: window.Time(began + 100_000)}}
		if got := e.reaches(guess, map[string]bool{"watcher": true}, never); got != c.reaches {
			t.Errorf("%s: the guess reaches the watcher: %v", name, got)
		}
	}
}

func TestACheckOfHealthThatIsAnsweredOtherwiseIsAGuess(t *testing.T) {
	const check, track = "GET /health", "POST /track"
	log := func(status string, took int64) []entry {
		return []entry{
			{10, abi.Deliver, 5, track}, {11, abi.Send, 5, "200 OK"}, {200, abi.Deliver, 6, check}, {201, abi.Send, 6, "200 OK"},
			{400, abi.Deliver, 6, check}, {400 + took, abi.Send, 6, status}, {2000, abi.Deliver, 5, track}, {2001, abi.Send, 5, "200 OK"},
		}
	}
	for _, c := range []struct {
		status              string
		took                int64
		isBalanced, isGuess bool
	}{{"200 OK", 20, true, false}, {"503 Service Unavailable", 1, true, true}, {"200 OK", 500, true, true}, {"503 Service Unavailable", 1, false, false}} {
		e := delayed(t, "", log("200 OK", 1), log(c.status, c.took))
		if c.isBalanced {
			e.report.Balanced = []string{"desk"}
		}
		line, err := e.changed.readTimeline()
		if err != nil {
			t.Fatal(err)
		}
		line.calls[len(line.calls)-1].peer = format.ProcessID(9)
		if o, err := e.objection(Absent); err != nil || (o != nil) != c.isGuess || o != nil && !strings.Contains(o.why, "health") {
			t.Errorf("%+v: the objection is %v, %v", c, o, err)
		}
	}
}

func TestAChangeThatTurnsWhoLosesARaceIsNoCure(t *testing.T) {
	const first, second, other = "POST /book?id=ORD-1", "POST /book?id=ORD-2", "POST /book?id=ORD-3"
	race := func(loser string, late int64) []entry {
		return []entry{
			{10 + late, abi.Deliver, 5, first}, {150, abi.Deliver, 6, second}, {400, abi.Send, 5, first},
			{450, abi.Output, 1, loser + "\n"}, {451, abi.Send, 6, second}, {900, abi.Deliver, 7, other}, {901, abi.Send, 7, other},
		}
	}
	for alarm, isCure := range map[string]bool{"nothing": true, "DOUBLE BOOKING of ORD-2": false, "DOUBLE BOOKING of ORD-3": true} {
		if why := objectionAbout(t, "ORD-1", race("DOUBLE BOOKING of ORD-1", 0), race(alarm, 100)); (why == "") != isCure {
			t.Errorf("with %q the objection is %q", alarm, why)
		}
	}
}

func TestAnotherRaceDoesNotSpoilTheCureOfAStoryThatHasBothRivals(t *testing.T) {
	const own, other = "POST /book?id=SHP-1", "POST /book?id=SHP-2"
	race := func(alarm string, late int64) []entry {
		return []entry{
			{10 + late, abi.Deliver, 5, own}, {150, abi.Deliver, 6, own}, {200, abi.Deliver, 7, other}, {400, abi.Send, 5, own},
			{410, abi.Send, 6, own}, {450, abi.Output, 1, alarm + "\n"}, {451, abi.Send, 7, other},
		}
	}
	if why := objectionAbout(t, "SHP-1", race("DOUBLE BOOKING of SHP-1", 0), race("DOUBLE BOOKING of SHP-2", 100)); why != "" {
		t.Error(why)
	}
}

func TestAPremiseAboutTheStorysOwnProcessLeavesAVerdictUnconfirmed(t *testing.T) {
	const order = "POST /order?id=SHP-1"
	for process, isConfirmed := range map[string]bool{"desk": false, "a bystander": true} {
		e := delayed(t, "SHP-1", []entry{{10, abi.Deliver, 5, order}, {20, abi.Send, 5, order}}, []entry{{110, abi.Deliver, 5, order}, {120, abi.Send, 5, order}})
		e.report.FirstDifference, e.report.Conditions = nil, []simkernel.Condition{{Process: process, Premise: "it had no data race"}}
		o, err := e.decide(nil, true)
		if err != nil || o.Verdict != Absent || o.Confirmed != isConfirmed || strings.Contains(o.Condition(), "ONLY IF it had no data race") == isConfirmed {
			t.Errorf("with a premise about %s, the outcome is %+v, %v", process, o, err)
		}
	}
}
