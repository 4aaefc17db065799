package catalog

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

var troubles = flag.Int("troubles", 4, "how many seeds TestProbesFindWhatAllTheSummariesShow runs")

// judgeAll returns the verdict of every summary that the crowd has stored.
func (c *crowd) judgeAll(v *view) *seal.Verdict {
	e := seal.Evidence{Manifests: v.manifests, Horizon: c.began - minute, RunUp: c.runUp(v, c.began)}
	for host := range c.hosts {
		for sec := range c.shipped(host) {
			e.Summaries = append(e.Summaries, c.summary(host, sec))
		}
	}
	return seal.Judge(e)
}

func outlineOfSpans(spans []seal.Span, began int64) (lines []string) {
	for _, s := range spans {
		lines = append(lines, fmt.Sprintln(s.From-began, s.To-began, s.State, s.Absent))
	}
	return lines
}

// A link is cut, a host is lost, and others are mute for minutes. With an odd seed, some still are.
func TestProbesFindWhatAllTheSummariesShow(t *testing.T) {
	for seed := range uint64(*troubles) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(seed, 4))
				c := &crowd{hosts: 18, groups: 1, seconds: 240 - int64(seed%2)*100, uploadedAfter: 8, trouble: troubleFrom(seed, 18, 30, 180)}
				c.lostAt = 30 + dice.Int64N(c.seconds-50)
				c.store(t)
				all := c.judgeAll(must.Get(c.look(t.Context())))
				for range 4 {
					from := c.began + 20*second + dice.Int64N(90*second)
					to, v := from+dice.Int64N(20*second), must.Get(c.look(t.Context()))
					v.thorough = true
					s := must.Get(c.survey(t.Context(), v, Request{Partial: true, outOfTime: true}, from, to))
					if got, want := outlineOfSpans(s.blocks.Spans(from, to), c.began), outlineOfSpans(all.Spans(from, to), c.began); !slices.Equal(got, want) {
						t.Errorf("with %v and a loss at %d, the probes found\n%v\nand all the summaries show\n%v", c.trouble, c.lostAt, got, want)
					}
					if want := all.End(to, s.withEarlier()); (len(s.end.Awaited) == 0) != (len(want.Awaited) == 0) || len(want.Awaited) == 0 && s.end.Through != want.Through {
						t.Errorf("with %v and a loss at %d, the cut at %d is %+v, and all the summaries give %+v", c.trouble, c.lostAt, to-c.began, s.end, want)
					}
				}
			})
		})
	}
}

// Reading the whole fleet through a silence of 200 s would take 4,800 summaries.
func TestProbesPassOverTheTimeInWhichHostsAreMute(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		c := &crowd{hosts: 24, groups: 1, seconds: 300, lostAt: 295}
		c.spells = map[int]spell{3: {from: 20, until: 240}, 7: {from: 25, until: 150, mute: true, fenced: true}, 11: {from: 90, until: 260}}
		c.store(t)
		v := must.Get(c.look(t.Context()))
		verdict := must.Get(c.evaluateStates(t.Context(), v, c.began+28*second, c.began+30*second))
		if s, read := verdict.Span(c.began+28*second, c.began+30*second), len(v.probes.found); s.State != seal.Sealed || read == 0 || read > 1500 {
			t.Errorf("the probes read %d summaries, and found %+v", read, s)
		}
	})
}

// Every epoch gets a head, and one that ends in too long a silence gets no plan.
func TestTimeInTroubleIsOpenedFromHeads(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				c := &crowd{hosts: 12, groups: 1, seconds: 280, lostAt: 100, uploadedAfter: 8, trouble: troubleFrom(seed, 12, 30, 180)}
				c.spells[1] = spell{from: 50, until: 220, fenced: seed == 0}
				c.store(t)
				fleet, planner := c.recorders.Dial(config.RoleRecorder), &Planner{Name: "us-r1", Log: slog.Default()}
				recorder := must.Get(open(fleet, c.settings))
				recorder.frugal, recorder.mostToClose = true, 12*100
				for must.Get(planner.turn(t.Context(), recorder, fleet.Cluster("us"))) == 0 {
				}
				var planned []bool
				for _, h := range must.Get(c.standingHeads(t.Context(), must.Get(c.look(t.Context())), seal.Stretch{From: c.at(0.5), To: c.at(4)})) {
					planned = append(planned, len(h.Pieces) > 0)
				}
				if !slices.Equal(planned, []bool{false, true, true, true}) {
					t.Errorf("the epochs with heads have plans: %v", planned)
				}
				for _, r := range []Request{{Span: between(c.at(0.2), c.at(4)), Partial: true}, {Span: between(c.at(0.6), c.at(1)), Partial: true}} {
					c.parsed = nil
					opened, read := verdictOf(c.overviewOf(t.Context(), r)), len(c.parsed)
					if pulled, _, err := c.plan(t.Context(), r); opened != verdictOf(pulled, err) || read > 0 {
						t.Errorf("from %d summaries, it opens as\n%s\nand pulls as\n%s", read, opened, verdictOf(pulled, err))
					}
				}
			})
		})
	}
}
