package promises

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// Each check of a partial window is given an honest answer, which it must pass, and doctored ones, which it must not.
func TestDoctoredAnswersAreCaught(t *testing.T) {
	const name = "us-1a"
	at := func(line int) time.Time { return wall(int64(line) * 1e6) } // a line each second
	said := func(line int) fact.Fact {
		return fact.Fact{ID: fact.ID{Name: name, N: int64(line)}, At: int64(line) * 1e6, Did: "ticked", Message: "story."}
	}
	printed := func(f *fleet, lines ...int) (*testimony, []event) {
		all, events := newTestimony(), []event(nil)
		for _, line := range lines {
			text, err := json.Marshal(said(line))
			must(t, err)
			all.add(f, append(text, '\n'))
			events = append(events, event{Process: name, Kind: "output", Text: string(text), Time: at(line), said: said(line)})
		}
		return all, events
	}
	// The window lacks lines 3 to 5.
	honest := gap{Process: name, Host: "us-1", Cluster: "us", From: at(3), To: at(5), Level: "missing", Cause: "lost"}
	doctored := func(change func(*gap)) gaps {
		g := honest
		change(&g)
		return gaps{g}
	}
	checks := map[string]func(f *fleet, w window){
		"lines": func(f *fleet, w window) {
			replayed, _ := printed(f, 0, 1, 2, 6, 7)
			f.checkTestimony(w, name, f.truth.of[name], replayed)
		},
		"times": func(f *fleet, w window) {
			_, events := printed(f, 0, 1, 2, 6, 7)
			f.checkGapTimes(w, f.truth.of, events)
		},
		"seam": func(f *fleet, w window) { f.checkSeam(extent{name: {0, 2}}, extent{name: {6, 7}}, w) },
		"history": func(f *fleet, w window) {
			f.checkFindings(call{id: "story.", due: at(3), done: at(4)}, nil, w.Missing, outcome{})
		},
		"label": func(f *fleet, w window) { f.checkLabel(w, outcome{}, true) },
		"repeat": func(f *fleet, w window) {
			text, err := json.Marshal(object{"missing": gaps{honest}})
			must(t, err)
			f.checkRepeated(w, outcome{stdout: text})
		},
	}
	lacks := []string{"lines", "times", "seam", "history", "repeat"}
	for _, c := range []struct {
		name, state, only string
		missing           gaps
		caughtBy          []string
	}{
		{"honest", "partial", "", gaps{honest}, nil},
		{"called sealed", "sealed", "", gaps{honest}, []string{"label"}},
		{"no gap", "sealed", "", nil, lacks},
		{"said to lack only memory", "partial", "", doctored(func(g *gap) { g.Level = "messages" }), lacks},
		{"another's gap", "partial", "", doctored(func(g *gap) { g.Process = "us-1b" }), lacks},
		{"another host's gap", "partial", "", doctored(func(g *gap) { g.Process, g.Host = "", "us-2" }), lacks},
		{"a gap elsewhere", "partial", "", doctored(func(g *gap) { g.From, g.To = at(7), at(8) }), lacks},
		{"too short a gap", "partial", "", doctored(func(g *gap) { g.To = at(3) }), []string{"lines", "seam", "repeat"}},
		{"no cause", "partial", "", doctored(func(g *gap) { g.Cause = "" }), []string{"label", "repeat"}},
		{"pulled for that witness", "partial", name, gaps{honest}, []string{"lines", "seam"}},
	} {
		for check, ask := range checks {
			var complaints []string
			f := &fleet{T: t, tally: map[string]int{}, complaints: &complaints}
			live, _ := printed(f, 0, 1, 2, 3, 4, 5, 6, 7)
			f.truth = truth{of: map[string]*testimony{name: live}, final: true}
			ask(f, window{span: span{From: at(0), To: at(8), State: c.state, Missing: c.missing}, only: c.only})
			if (complaints != nil) != slices.Contains(c.caughtBy, check) {
				t.Errorf("%s: the check %q says [%s]", c.name, check, strings.Join(complaints, "; "))
			}
		}
	}
}
