package verdict

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// Processes read from each other at random, on calls that began before their logs. Whoever's bytes could come of a guess must be reached by it.
func TestAGuessReachesAllThatItCouldHaveAltered(t *testing.T) {
	for seed := range uint64(40) {
		rng, b := rand.New(rand.NewPCG(seed, 0)), windowtest.New(t)
		var logs []*windowtest.Process
		for i := range 5 {
			logs = append(logs, b.Start(fmt.Sprint("p", i), 1))
		}
		began, guessed := b.Now, rng.Int64N(5)*10_000+5000
		isAltered := map[int]bool{0: true}
		for at := int64(10_000); at <= 100_000; at += 10_000 {
			from := rng.IntN(len(logs))
			to := (from + 1 + rng.IntN(len(logs)-1)) % len(logs)
			r := abi.Record{Kind: abi.Read, FD: int32(5 + from), Flags: abi.Tagged | abi.Carrier, Peer: uint64(logs[from].ID), Time: began + at, Result: 1}
			if rng.IntN(2) == 0 {
				r.Kind, r.Op, r.Flags, r.Stream, r.Data = abi.Deliver, abi.OpDeliver, abi.Tagged|abi.Reply, 1<<32|rng.Uint64N(3), []byte("/feed.Feed/Watch")
			}
			logs[to].Add(r)
			isAltered[to] = isAltered[to] || isAltered[from] && at > guessed
		}
		e := &experiment{recorded: newRun(inspect.New(b.Window()), began), report: &rerun.Report{Outcome: new(simkernel.Outcome)}}
		line, err := e.recorded.readTimeline()
		if err != nil {
			t.Fatal(err)
		}
		e.changed, e.was, e.is = e.recorded, line, line
		guess := simkernel.Guess{Doubt: window.Doubt{Process: "p0", Time: window.Time(began + guessed)}}
		for i := range logs {
			if isAltered[i] && !e.reaches(guess, map[string]bool{fmt.Sprint("p", i): true}, never) {
				t.Errorf("seed %d: the guess does not reach p%d", seed, i)
			}
		}
	}
}

// An order leaves some work in both runs, and in the rerun may leave more. Each piece lasts for a random time, and the window is cut at another.
// New work that outlasts the window could yet raise the symptom, so there is a verdict just if none does.
func TestNoWindowThatCutsTheStorysNewWorkShortGivesAVerdict(t *testing.T) {
	const order = "POST /order?id=SHP-1"
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		e := delayed(t, "SHP-1", []entry{{10, abi.Deliver, 5, order}, {20, abi.Send, 5, order}}, []entry{{110, abi.Deliver, 5, order}, {120, abi.Send, 5, order}})
		ends, isCutShort := rng.IntN(100), false
		for range rng.IntN(5) {
			w := trace.Work{State: []work.State{work.Running, work.Queued, work.Armed, work.Registered, work.Lost}[rng.IntN(5)], Function: fmt.Sprint("main.f", rng.IntN(2))}
			runs := []*run{e.changed, e.recorded}[:1+rng.IntN(2)]
			if rng.IntN(100) <= ends {
				continue
			}
			isCutShort = isCutShort || len(runs) == 1
			for _, r := range runs {
				line, err := r.readTimeline()
				if err != nil {
					t.Fatal(err)
				}
				line.pending = append(line.pending, pendingWork{line.calls[0].request, w})
			}
		}
		if o, err := e.objection(Absent); err != nil || (o != nil) != isCutShort {
			t.Errorf("seed %d: the objection is %v, %v", seed, o, err)
		}
	}
}

// A premise that nothing checks may be false, and so may any verdict whose story rests on it.
func TestNoVerdictThatAPremiseCouldTurnIsConfirmed(t *testing.T) {
	const order = "POST /order?id=SHP-1"
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		log := func(at int64) []entry {
			says := []string{"booked", "DOUBLE BOOKING"}[rng.IntN(2)]
			return []entry{{at, abi.Deliver, 5, order}, {at + 5, abi.Output, 1, says + " SHP-1\n"}, {at + 10, abi.Send, 5, order}}
		}
		about := []string{"", "SHP-1"}[rng.IntN(2)]
		e := delayed(t, about, log(10), log(110))
		e.report.FirstDifference = nil // so that it has no controls
		for i := range rng.IntN(3) {
			c := simkernel.Condition{Process: []string{"desk", "a bystander"}[rng.IntN(2)], Premise: fmt.Sprint("premise ", i)}
			e.report.Conditions = append(e.report.Conditions, c)
		}
		couldTurn := slices.ContainsFunc(e.report.Conditions, func(c simkernel.Condition) bool { return c.Process == "desk" || about == "" })
		o, err := e.decide(nil, true)
		if err != nil || o.Verdict == Inconclusive || o.Confirmed == couldTurn || (o.Condition() != "") != couldTurn {
			t.Errorf("seed %d: with %v, the outcome is %+v, %v", seed, e.report.Conditions, o, err)
		}
	}
}
