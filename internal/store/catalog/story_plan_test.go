package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
)

// outlineOf lists all that a plan says of its processes, and what it lacks.
func outlineOf(m *window.Manifest) string {
	var lines []string
	for _, p := range m.Processes {
		lines = append(lines, fmt.Sprint(p.Name, " vanished at ", p.Vanished))
		for _, s := range p.Segments {
			if s.To >= m.From { // the summaries of a longer time may give it a longer run-up
				lines = append(lines, fmt.Sprint(p.Name, s.First, s.Last, s.Epoch, s.From, s.To, s.Identity()))
			}
		}
	}
	for _, g := range m.Missing {
		lines = append(lines, fmt.Sprint(g.Whose(), g.From, g.To, g.Level))
	}
	slices.Sort(lines)
	return fmt.Sprintln(m.From, m.To, m.Absent, m.Hosts, m.Clocks.Unmeasured) + strings.Join(lines, "\n")
}

// Hosts fall silent, one loses a summary, one retires and one is lost.
func TestJoinedPlansHaveTheSegmentsAndGapsOfTheSummaries(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(seed, 2))
				careers := newCareers(dice)
				careers[1].loses = 4*minute + dice.Int64N(60)*flushEvery
				p := storeCareers(t, careers)
				p.planAll(t)
				joined := 0
				for minutes := range 10 {
					from, to, _ := p.epochs(p.at(float64(minutes)+0.5), 0, 1+dice.IntN(2))
					r := Request{Span: between(from, min(to, p.began+careersLast-5*second)), Partial: true, followsCheckpoints: true}
					want, _, err := p.plan(t.Context(), r)
					must.Do(t, err)
					p.parsed, r.takesStored = nil, true
					got, _, err := p.plan(t.Context(), r)
					must.Do(t, err)
					if p.parsed != nil {
						continue
					}
					joined++
					if got = must.Get(window.ParsePlan(must.Get(got.EncodePlan()))); outlineOf(got) != outlineOf(want) {
						t.Fatalf("from minute %d, the joined plan has\n%s\nand the summaries\n%s", minutes, outlineOf(got), outlineOf(want))
					}
					for at := got.From; at < got.To; at += second {
						if claimed, proved := got.Clocks.Watermarks.Latest(at), want.Clocks.Watermarks.Latest(at); claimed < proved-2*second {
							t.Fatalf("from minute %d, the joined plan says that all at %d precedes %d, and the summaries %d", minutes, at, claimed, proved)
						}
					}
				}
				if joined < 5 {
					t.Errorf("only %d spans of 10 were joined from stored plans", joined)
				}
			})
		})
	}
}

// A removal moves a host's fence back to when it joined, and its time was then taken for one in which it ran nothing.
func TestAHostIsSearchedOrNamedUntilItWasRemoved(t *testing.T) {
	r := roster.Roster{Members: []roster.Member{{Host: "fenced", Since: 10}, {Host: "left", Since: 10}, {Host: "removed", Since: 10}}}
	r = r.Fence("fenced", 50).Remove("left", 60, true).Remove("removed", 70, false)
	sc := &scanner{manifests: []seal.Manifest{{Cluster: "us", Roster: r}}}
	for name, until := range map[string]int64{"fenced": 100, "left": 60, "removed": 70} {
		if got := sc.members(20, 100)[hostid.ID{Cluster: "us", Name: name}]; !slices.Equal(got, seal.Stretches{{From: 20, To: until}}) {
			t.Errorf("the host that was %s may have run in %v", name, got)
		}
	}
}

// Each instant of the time that was asked about is swept, and is named unless encodings were undone there.
func TestABusyFleetsSweepCoversAllTheTimeAndNamesWhatItDidNotDecode(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 3))
		whole := seal.Stretch{From: 100 * minute, To: 100*minute + dice.Int64N(30*minute)}
		at := whole.From + dice.Int64N(whole.To-whole.From+1)
		w := &Widening{Thorough: seed%10 == 0, limit: whole, stretch: seal.Stretch{From: at, To: at}}
		w.swept.parts = []sweepPart{{Query: caches.Query{From: whole.From, To: whole.To}}}
		var plain []*scan
		for from := whole.From + dice.Int64N(10*minute); len(plain) < 3; from = plain[len(plain)-1].To + 1 {
			accounts := map[hostid.ID]*caches.Account{{Name: "h"}: {}}
			plain = append(plain, &scan{Coverage: &caches.Coverage{From: from, To: from + dice.Int64N(3*minute), Work: dice.IntN(200 << 20), Accounts: accounts}})
		}
		w.divideSweep(w.stretch, plain)
		var swept, undecoded seal.Stretches
		for _, part := range w.swept.parts {
			time := seal.Stretch{From: part.Query.From, To: part.Query.To}
			if swept = swept.With(time); part.Plain {
				undecoded = undecoded.With(time)
			}
			if part.scan != nil && (time.From < part.scan.From || time.To > part.scan.To) {
				t.Fatalf("seed %d: a scan of other time stands for %v", seed, time)
			}
		}
		if len(swept.Around(whole.From, whole.To)) > 0 || len(undecoded.Within(at, at)) > 0 || w.Thorough && len(undecoded) > 0 {
			t.Fatalf("seed %d: of %v it sweeps %v, and does not decode %v", seed, whole, swept, undecoded)
		}
		said := w.undecoded()
		for i, s := range undecoded {
			if len(said) != len(undecoded) || !strings.Contains(said[i], window.Time(s.From).Format(TimeLayout)+" to "+window.Time(s.To).Format(TimeLayout)) {
				t.Fatalf("seed %d: it does not decode %v, and says %q", seed, undecoded, said)
			}
		}
	}
}
