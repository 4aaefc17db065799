package promises

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"reprise.dev/promises/fact"
)

// questions is how many times `reprise why` is asked about each window.
const questions = 9

// An event is a line of `reprise events`, with the fact that it printed.
type event struct {
	ID, Process, Kind, Text string
	Time                    time.Time
	RunUp                   bool `json:"run_up"`
	said                    fact.Fact
}

// checkOrder checks the stored order, and the cut, against the witnesses' own vector clocks.
func (f *fleet) checkOrder(w window, live, replayed map[string]*testimony) {
	o := run("events", w.dir, "--kind", "output")
	if o.code != 0 {
		f.Errorf("NOT EXACT: %v", o)
		return
	}
	var events []event
	place := map[fact.ID]int{}
	for _, e := range list[event](f.T, o) {
		if json.Unmarshal([]byte(e.Text), &e.said) == nil { // or else it is on stderr
			place[e.said.ID], events = len(events), append(events, e)
		}
	}
	for name, t := range replayed {
		if i := slices.IndexFunc(t.facts, func(said fact.Fact) bool { _, listed := place[said.ID]; return !listed }); i >= 0 {
			f.Errorf("FALSE STORY: the events of %s in %v lack %v", name, w, t.facts[i].ID)
		}
	}
	for i, e := range events {
		for name, known := range e.said.Clock {
			cause := fact.ID{Name: name, Life: known[0], N: known[1]}
			if name == e.said.Name {
				cause.N--
			}
			if at, listed := place[cause]; listed && (at > i || events[at].Time.After(e.Time)) {
				f.Errorf("INVERSION: in %v, %s (%v) is before its cause %s (%v)", w, e.ID, e.said.ID, events[at].ID, cause)
				return
			} else if listed {
				f.count("causes", 1)
			} else if t := replayed[name]; t != nil && len(t.facts) > 0 && !slices.Contains(w.Absent, hostOf(name)) &&
				live[name].place[cause] > live[name].place[t.facts[0].ID] {
				f.Errorf("FALSE SEAL: %v is not closed: it holds %s (%v), but not its cause %v", w, e.ID, e.said.ID, cause)
				return
			}
		}
	}
	f.checkWhy(w, slices.DeleteFunc(events, func(e event) bool { return e.RunUp }), live)
}

// checkWhy asks about pairs of events that are close in time, where a mistake is likeliest.
func (f *fleet) checkWhy(w window, events []event, live map[string]*testimony) {
	type answer struct {
		Relation string
		Chain    []event
	}
	// sooner reports whether a was surely written before b was begun, by the true clock.
	sooner := func(a, b event) bool {
		t := live[a.said.Name]
		return t.written(t.place[a.said.ID]).To.Add(f.blur).Before(wall(b.said.At))
	}
	// A cause may pass through the client from an answer to a request that is made after it.
	viaClient := func(a, b event) bool {
		return a.said.Did == "answered" && b.said.Did == "got" && !strings.Contains(a.said.Message+b.said.Message, ">") && sooner(a, b)
	}
	sorts := []func(a, b event) bool{
		func(a, b event) bool { return b.said.Clock.Knows(a.said.ID) },
		func(a, b event) bool { return !b.said.Clock.Knows(a.said.ID) },
		viaClient,
	}
	dice := f.dice(w.dir[len(f.dir):])
	for asked, tries := 0, 0; asked < questions && tries < 100*len(events); tries++ {
		i := dice.IntN(len(events))
		a, b := events[i], events[min(i+dice.IntN(200), len(events)-1)]
		if a.Process == b.Process || !sorts[asked%len(sorts)](a, b) {
			continue
		}
		asked++
		o := run("why", w.dir, a.ID, b.ID)
		got := one[answer](f.T, o)
		f.count("why "+got.Relation, 1)
		carried := b.said.Clock.Knows(a.said.ID)
		switch {
		case o.code != 0, got.Relation == "after": // the stored order has been checked, and a is first in it
			f.Errorf("INVERSION: %v", o)
		case got.Relation == "before" && (sooner(b, a) || len(got.Chain) < 2 || got.Chain[0].ID != a.ID || got.Chain[len(got.Chain)-1].ID != b.ID):
			f.Errorf("FALSE STORY: %v is no cause of %v by this chain: %v", a.said.ID, b.said.ID, o)
		case got.Relation == "concurrent" && (carried || viaClient(a, b)):
			f.Errorf("DENIED: %v may be a cause of %v: %v", a.said.ID, b.said.ID, o)
		case got.Relation != "before" && carried && len(w.Absent) == 0:
			f.Errorf("DENIED: recorded messages carried %v to %v: %v", a.said.ID, b.said.ID, o)
		}
	}
}
