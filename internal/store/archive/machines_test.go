package archive

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// withMachines returns a history of one host, under whose name some machines run.
func withMachines(t *testing.T, ids ...uint64) *history {
	h := newHistory(t)
	h.live.Roster, h.live.Chains = roster.Roster{}, map[string]int64{}
	for _, id := range ids {
		h.live.Roster = h.live.Roster.Admit(roster.Applicant{Host: "a", Incarnation: id, Asked: began + 1}, began-1)
	}
	h.live.Roster = h.live.Roster.Close(began + 60*minute)
	return h
}

// promiseAs has one machine account for the time between two minutes.
func (h *history) promiseAs(id uint64, since, through int64) {
	log := fmt.Append(nil, "log ", len(h.summaries))
	s := &format.Summary{Host: "a", Cluster: "us", Incarnation: id, Since: began + since*minute, Time: began + through*minute, Log: format.Sum(log)}
	must.Do(h, h.fleet.DialPrivileged().Cluster("us").Put(h.Context(), client.Item{ID: s.Log, Body: log}, client.Note(client.TopicSummaries, s.Time, s.Encode())))
	h.summaries = append(h.summaries, s)
	h.live.Stored["a"], h.live.Chains[roster.Key("a", id)] = max(h.live.Stored["a"], s.Time), s.Time
}

func through(minutes int64) func(Mark) bool {
	return func(m Mark) bool { return m.Through >= began+minutes*minute }
}

func TestTwoMachinesOfOneNameAreBothCopied(t *testing.T) {
	h := withMachines(t, 1, 2)
	h.promiseAs(1, 0, 1)
	h.promiseAs(2, 0, 1)
	h.promiseAs(2, 1, 9)
	if m := h.copyUntil(func(m Mark) bool { return m.Sure["a"] == began+9*minute }); m.Through != began+minute {
		t.Errorf("all is said to be copied through %d, while one machine has shipped only through %d", m.Through, began+minute)
	}
	h.promiseAs(1, 1, 1)
	h.promiseAs(1, 1, 2)
	h.promiseAs(1, 2, 10)
	h.promiseAs(2, 9, 10)
	h.copyUntil(through(10))
}

// Marks of 0.6 have a position only for each name.
func TestCopyingGoesOnFromAMarkOfAnEarlierRelease(t *testing.T) {
	h := withMachines(t, 1, 2)
	h.promiseAs(1, 0, 1)
	h.promiseAs(2, 0, 9)
	m := h.copyUntil(func(m Mark) bool { return m.Sure["a"] == began+9*minute })
	h.remove("marks/")
	h.remove("witness/")
	old := must.Get(json.Marshal(map[string]any{"turn": 1, "manifest": h.live, "sure": h.live.Stored, "through": m.Through}))
	must.Do(t, h.copier.writeInto(t.Context(), marksOf(1), client.Note(client.TopicMarks, 1, old)))
	packs := len(h.keys("packs/"))

	h.promiseAs(1, 1, 2)
	h.copyUntil(through(2))
	if added := len(h.keys("packs/")) - packs; added != 1 || len(h.copier.known) != 1 {
		t.Errorf("one new chunk took %d packs of %d chunks", added, len(h.copier.known))
	}
}

// The recorders lost the third minute and the next four before they were copied, and the agent goes on after them.
func TestAMarkListsTheTimeThatAMachinesPromisesSkip(t *testing.T) {
	h := withMachines(t, 1)
	h.promiseAs(1, 0, 2)
	h.copyUntil(through(2))
	h.promiseAs(1, 7, 8)
	h.promiseAs(1, 8, 15)
	want := seal.Stretches{{From: began + 2*minute + 1, To: began + 7*minute}}
	if got := h.copyUntil(through(15)).Skipped; !slices.Equal(got, want) {
		t.Errorf("it lacks %v, not %v", got, want)
	}
}
