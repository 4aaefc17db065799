package verdict

import (
	"cmp"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// bookings returns a run of one story: two requests that each take 100 ms, the second some ms after the first.
func bookings(t *testing.T, gap int64, prints string) *run {
	const book = "POST /book"
	entries := []entry{{10, abi.Deliver, 5, book + "?who=ann"}, {110, abi.Send, 5, book}, {10 + gap, abi.Deliver, 6, book + "?who=bob"}, {109 + gap, abi.Output, 1, prints}, {110 + gap, abi.Send, 6, book}}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	r, events := scripted(t, entries)
	for _, e := range events {
		r.story[e.ID] = e.Record.Time
	}
	if _, err := r.readTimeline(); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestABuildThatNeverMeetsTheRaceHasNotCuredIt(t *testing.T) {
	recorded := bookings(t, 40, "DOUBLE BOOKING\n")
	for gap, objects := range map[int64]bool{41: false, 10: false, 150: true} {
		e := &experiment{Predicate: Predicate{About: "seat"}, recorded: recorded, was: recorded.timeline, changed: bookings(t, gap, "refused\n")}
		e.change.Builds = []rerun.Build{{Service: recorded.in.Processes[0].Service}}
		if o := e.raceWidened(recorded); (o != nil) != objects {
			t.Errorf("with the requests %d ms apart, the objection is %v", gap, o)
		}
	}
}

func TestAnOverloadCountsIfItTouchesTheStory(t *testing.T) {
	r := bookings(t, 40, "DOUBLE BOOKING\n")
	at := r.symptoms[0].Record.Time
	for process, objects := range map[string]bool{r.in.Processes[0].Name: true, "bystander": false} {
		// The longest overload comes after the symptom.
		overload := &baseline.Overload{Process: process, From: window.Time(at + 5e6), Began: map[string]int64{process: at - 1000}}
		e := &experiment{Predicate: Predicate{About: "seat"}, recorded: r, changed: r, report: &rerun.Report{Overload: overload}}
		if o := e.overload(at); (o != nil) != objects {
			t.Errorf("with %s overloaded, the objection is %v", process, o)
		}
	}
}

func TestACureByABuildMustSurviveMovingTheRivalsBothWays(t *testing.T) {
	recorded := bookings(t, 40, "DOUBLE BOOKING\n")
	e := &experiment{Predicate: Predicate{About: "seat"}, recorded: recorded, was: recorded.timeline, changed: bookings(t, 40, "refused\n")}
	e.change.Builds, e.report = []rerun.Build{{Service: recorded.in.Processes[0].Service}}, &rerun.Report{Outcome: new(simkernel.Outcome)}
	var widened []int64
	for _, c := range e.controls() {
		widened = append(widened, c.change.Stagger[e.was.calls[1].request.id()]-c.change.Stagger[e.was.calls[0].request.id()])
	}
	if !slices.Equal(widened, []int64{0, 2000, -2000}) {
		t.Errorf("the controls put the rivals further apart by %v µs", widened)
	}
}
