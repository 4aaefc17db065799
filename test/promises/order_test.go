package promises

import (
	"encoding/json"
	"slices"
	"time"

	"reprise.dev/promises/fact"
)

// questions is how many times `reprise why` is asked about each window, of each sort of pair.
const questions = 3

// An event is a line of `reprise events`, with the fact that it printed.
type event struct {
	ID, Process, Kind, Text string
	Time                    time.Time
	RunUp                   bool `json:"run_up"`
	Unconfirmed             bool
	said                    fact.Fact
}

// outputsOf lists the facts that a window says were printed, in its stored order.
func (f *fleet) outputsOf(w window) (outputs []event) {
	o := run("events", w.dir, "--kind", "output")
	if o.code != 0 {
		f.Errorf("NOT EXACT: %v", o)
		return nil
	}
	for _, e := range list[event](f.T, o) {
		if json.Unmarshal([]byte(e.Text), &e.said) == nil { // or else it is on stderr
			outputs = append(outputs, e)
		}
	}
	return outputs
}

// causes are the latest facts of each witness that came before an event.
func (e event) causes() (causes []fact.ID) {
	for name, known := range e.said.Clock {
		cause := fact.ID{Name: name, Life: known[0], N: known[1]}
		if name == e.said.Name {
			cause.N--
		}
		causes = append(causes, cause)
	}
	return causes
}

// checkOrder checks the stored order, and the cut, against the witnesses' own vector clocks.
func (f *fleet) checkOrder(w window, live, replayed map[string]*testimony, events []event) {
	place := map[fact.ID]int{}
	for i, e := range events {
		place[e.said.ID] = i
	}
	for name, t := range replayed {
		if i := slices.IndexFunc(t.facts, func(said fact.Fact) bool { _, listed := place[said.ID]; return !listed }); i >= 0 {
			f.Errorf("FALSE STORY: the events of %s in %v lack %v", name, w, t.facts[i].ID)
		}
	}
	for i, e := range events {
		for _, cause := range e.causes() {
			name := cause.Name
			if at, listed := place[cause]; listed && (at > i || events[at].Time.After(e.Time)) {
				f.Errorf("INVERSION: in %v, %s (%v) is before its cause %s (%v)", w, e.ID, e.said.ID, events[at].ID, cause)
				return
			} else if listed {
				f.count("causes", 1)
			} else if t := replayed[name]; t != nil && len(t.facts) > 0 &&
				live[name].place[cause] > live[name].place[t.facts[0].ID] && !w.excuses(name, live[name].written(live[name].place[cause])) {
				f.Errorf("FALSE SEAL: %v is not closed: it holds %s (%v), but not its cause %v", w, e.ID, e.said.ID, cause)
				return
			}
		}
	}
	f.checkWhy(w, slices.DeleteFunc(slices.Clone(events), func(e event) bool { return e.RunUp || e.Unconfirmed }), live)
}

// auditOrder is the audit for when some host's time is far from the true time, so that only the
// order can be judged: within each sealed span, and from one to another.
func (f *fleet) auditOrder(spans []span) {
	f.Log(spans)
	sealed := map[fact.ID]event{}
	for _, s := range spans {
		if f.count("ms "+s.State, int(s.length().Milliseconds())); s.State != "sealed" {
			f.checkRefusal(s)
		} else if w, o := f.pull(s); o.code != 0 {
			f.Errorf("LOST: %v", o)
		} else if r := f.replayTwice(w); r.said != nil {
			live, outputs := f.readTruth(), f.outputsOf(w)
			f.checkOrder(w, live, f.settleDoubts(w, live, r, outputs), outputs)
			for _, e := range outputs {
				sealed[e.said.ID] = e
			}
		}
	}
	for _, e := range sealed {
		for _, id := range e.causes() {
			if cause, found := sealed[id]; found && cause.Time.After(e.Time) {
				f.Errorf("INVERSION: %s (%v) is sealed at %s, and its cause %s (%v) at %s", e.ID, e.said.ID, show(e.Time), cause.ID, id, show(cause.Time))
				return
			}
		}
	}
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
	// Only the client knows that order: a starved witness writes its answer long after it prints
	// "answered", and prints "got" long after it has read the request.
	viaClient := func(a, b event) bool {
		if a.said.Did != "answered" || b.said.Did != "got" {
			return false
		}
		answered := f.exchangeOf(a.said).answered
		return !answered.IsZero() && answered.Before(f.exchangeOf(b.said).sent)
	}
	// One message joins these, whether or not it had a tag. A request that was duplicated is passed
	// on twice under one name, so the vector clock must tell which send it was.
	direct := func(a, b event) bool {
		return a.said.Did == "sent" && b.said.Did == "got" && a.said.Message == b.said.Message && b.said.Clock.Knows(a.said.ID)
	}
	sorts := []func(a, b event) bool{
		func(a, b event) bool { return b.said.Clock.Knows(a.said.ID) },
		func(a, b event) bool { return !b.said.Clock.Knows(a.said.ID) },
		viaClient,
		direct,
	}
	dice := f.dice(w.dir[len(f.dir):])
	for asked, tries := 0, 0; asked < questions*len(sorts) && tries < 100*len(events); tries++ {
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
		case got.Relation != "before" && carried && !w.Missing.lackEvents():
			f.Errorf("DENIED: recorded messages carried %v to %v: %v", a.said.ID, b.said.ID, o)
		}
	}
}
