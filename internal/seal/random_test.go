package seal_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

var seeds = flag.Uint64("seeds", 24, "how many random fleets to run, besides those that have shown bugs")

// eachStorm runs a test on every seed, on all cores.
func eachStorm(t *testing.T, shownBugs []uint64, test func(*storm) error) {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range max(*seeds, slices.Max(shownBugs)+1) {
		if seed < *seeds || slices.Contains(shownBugs, seed) {
			g.Go(func() error {
				if err := test(newStorm(seed)); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				return nil
			})
		}
	}
	_ = g.Wait() // failures have been reported
}

// A twin is the obvious way to judge a window: go through what truly happened, one event at a time.
type twin struct {
	*world
	verdict        *seal.Verdict
	only           seal.Selection
	stored, imaged [][]bool // by process and event
	uploaded       [][]bool
}

// marks returns a false for every event.
func (w *world) marks() [][]bool {
	marks := make([][]bool, len(w.processes)+1)
	for _, p := range w.processes {
		marks[p.ID] = make([]bool, len(p.events))
	}
	return marks
}

func (w *world) twin(v *seal.Verdict) twin {
	t := twin{world: w, verdict: v, stored: w.marks(), imaged: w.marks(), uploaded: w.marks()}
	for _, s := range v.Summaries() {
		for _, u := range s.Uploads {
			for seq := u.First; seq <= u.Last; seq++ {
				t.uploaded[u.Process][seq] = true
			}
		}
		for _, r := range s.Reports {
			for _, run := range r.Runs {
				for seq := run.First; seq <= run.Last; seq++ {
					t.stored[r.ID][seq] = true
				}
			}
			for _, image := range r.Images {
				t.imaged[r.ID][image.Seq] = image.Lost == ""
			}
		}
	}
	return t
}

// replay returns the first event that a window of this span should hold, and could not replay. The window may lack
// only what its gaps list, and it may have those only if the span is not sealed.
func (t twin) replay(span seal.Span) error {
	closure, replayed := t.verdict.Closure(span.From, span.To), t.marks()
	var gaps []window.Gap
	for _, g := range t.verdict.Gaps(span.From, span.To) {
		gap := window.NewGap(g.Process, g.From, g.To, g.Level, g.Cause)
		unasked := !t.only.Has(gap.Process) || gap.Process == "" && t.only != nil
		if span.State <= seal.Partial && !unasked && !slices.Contains(t.verdict.Lacks(span), cmp.Or(gap.Host, gap.Cluster)) && (len(span.Holes) == 0 || g.Level != format.LevelMessages) {
			return fmt.Errorf("%v has the gap %+v", span, gap)
		}
		gaps = append(gaps, gap)
	}
	listed := func(e *event, level format.Level) bool {
		return slices.ContainsFunc(gaps, func(g window.Gap) bool { return g.Level >= level && g.Of(e.of.Process) && g.Overlaps(e.Time, e.Time) })
	}
	for _, e := range t.history {
		if e.Time > span.To {
			break
		}
		id := e.of.ID
		if !t.stored[id][e.Seq] || e.lost || e.segment != 0 && e.Time > closure.Through(id, e.segment) {
			if e.Time >= span.From && t.only.Has(e.of.Name) && !listed(e, format.LevelMissing) {
				return fmt.Errorf("%v: the window lacks event %d of %s, at %d", span, e.Seq, e.of.Name, e.Time)
			}
			continue
		}
		if e.segment == 0 {
			continue
		}
		if e.level == format.LevelMessages {
			if e.Time >= span.From && !listed(e, format.LevelMessages) {
				return fmt.Errorf("%v: event %d of %s, at %d, is taken for exact", span, e.Seq, e.of.Name, e.Time)
			}
			continue
		}
		follows := t.imaged[id][e.Seq] || replayed[id][e.Seq-1]
		fed := e.Kind != abi.Read || e.Flags&abi.Kept != 0 || t.uploaded[id][e.Seq] || replayed[e.Peer][e.Sent]
		if replayed[id][e.Seq] = true; !follows || !fed {
			return fmt.Errorf("%v: event %d of %s, at %d, cannot replay (follows: %v, fed: %v)", span, e.Seq, e.of.Name, e.Time, follows, fed)
		}
	}
	m := window.Plan(t.verdict.Summaries(), window.Span{
		From: span.From, To: span.To, Sealed: true, Absent: span.Absent, Missing: gaps,
		Chosen: t.only.Has, Holds: closure.Holds, Through: closure.Through,
	})
	return errors.Join(m.Whole(), m.Ended())
}

// A storm drives a world at random.
type storm struct {
	world
	*rand.Rand
	picks    *rand.Rand // for partial windows and the messages level, so that the rest of a seed's storm stays as it was
	busy     bool       // processes fall back to the messages level now and then
	inFlight map[*process][]message
	asleep   map[any]int64 // until when a process is paused, an agent down, or a cluster silent
	uploads  bool          // hosts upload what each verdict wants
}

const tick = second / 4

func newStorm(seed uint64) *storm {
	s := &storm{Rand: rand.New(rand.NewPCG(seed, 0)), picks: rand.New(rand.NewPCG(seed, 1)), inFlight: map[*process][]message{}, asleep: map[any]int64{}}
	for i := range 2 + s.IntN(3) {
		s.join(fmt.Sprint("h", i), fmt.Sprint("c", i%2))
	}
	return s
}

// chance reports whether something that happens about every so many seconds happens in this tick.
func (s *storm) chance(every float64) bool { return s.Float64()*every*float64(second) < float64(tick) }

func (s *storm) awake(x any) bool { return s.asleep[x] <= s.now }

func (s *storm) doze(x any, every float64) {
	if s.awake(x) && s.chance(every) {
		s.asleep[x] = s.now + s.Int64N(15*second)
	}
}

// The weather says which faults strike. Mild ones may cost time, and harsh ones events too.
type weather int

const (
	calm weather = iota
	mild
	harsh
)

func (s *storm) step(w weather) {
	s.now += tick
	live := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.dead })
	if len(live) < 6 {
		s.start(fmt.Sprint("p", len(s.processes)), s.hosts[s.IntN(len(s.hosts))])
	}
	for _, p := range live {
		if s.awake(p) {
			s.stepProcess(p, live[s.IntN(len(live))], w)
		}
	}
	for _, p := range s.processes {
		if len(p.pending) == 0 || !s.chance(1) {
			continue
		}
		// An image is lost only now and then in mild weather, and never a process's first.
		cause := ""
		if w == harsh && s.IntN(6) == 0 || w == mild && p.pending[0] > 1 && s.now/epoch%3 == 0 && s.IntN(3) == 0 {
			cause = "it was lost"
		} else if len(p.pending) == 1 {
			s.written(p)
		}
		s.settle(p, cause)
	}
	for _, h := range s.hosts {
		s.stepHost(h, w)
	}
	for _, m := range s.manifests {
		if w > calm {
			s.doze(m.Cluster, 60)
		}
		if s.awake(m.Cluster) && s.chance(0.5) {
			s.publish(m.Cluster)
		}
	}
}

func (s *storm) stepProcess(p, peer *process, w weather) {
	if s.chance(0.7) {
		s.inFlight[peer] = append(s.inFlight[peer], s.write(p))
	}
	for len(s.inFlight[p]) > 0 && s.chance(0.5) {
		s.read(p, s.inFlight[p][0])
		s.inFlight[p] = s.inFlight[p][1:]
	}
	if (p.gap != nil || p.position.Epoch < s.now/epoch) && s.chance(0.5) {
		s.checkpoint(p)
	} else if len(p.pending) == 1 && s.chance(1) {
		s.written(p)
	}
	if s.busy && w > calm && s.picks.IntN(80) == 0 {
		s.fallBack(p)
	}
	if w > calm {
		s.doze(p, 80)
	}
	if w == harsh && s.chance(200) {
		s.overflow(p)
	}
	if w > calm && s.chance(40) {
		s.kill(p)
	}
}

func (s *storm) stepHost(h *host, w weather) {
	if w > calm {
		s.doze(h, 30)
	}
	switch {
	case w == harsh && s.chance(150):
		s.loseSpool(h)
	case w == harsh && s.chance(300):
		s.loseHost(h)
	case !s.awake(h):
		if w == harsh && s.chance(30) {
			s.fence(h)
		}
	case h.repeats:
		h.repeats = false
		s.flush(h, h.promised)
	case s.chance(5):
		s.flush(h, h.promised)
	case s.chance(0.7):
		// Runs reach a little beyond the promise, as they do when a process writes during a flush.
		s.flush(h, max(h.promised, s.now-s.Int64N(8)))
	case s.chance(0.7):
		s.rejoin(h)
		s.ship(h)
	}
}

// sample judges some windows of each span that can be pulled, against the twin.
func (s *storm) sample(v *seal.Verdict, from int64) (sealed seal.Stretches, err error) {
	twin := s.twin(v)
	if err := s.samplePartial(twin, from); err != nil {
		return nil, err
	}
	for _, span := range v.Spans(from, s.now) {
		if span.State > seal.Partial {
			continue
		}
		if span.State == seal.Sealed {
			sealed = sealed.With(seal.Stretch{From: span.From, To: span.To})
		}
		inner := span.From + s.Int64N(span.To-span.From+1)
		for _, w := range [][2]int64{{span.From, span.To}, {span.From, inner}, {inner, span.To}} {
			if err := twin.replay(v.Span(w[0], w[1])); err != nil {
				return nil, err
			}
		}
	}
	return sealed, nil
}

// samplePartial judges some windows of any time, of all processes and of a few.
func (s *storm) samplePartial(all twin, from int64) error {
	some := all
	some.only = seal.Selection{fmt.Sprint("p*", s.picks.IntN(10))}
	some.verdict = all.verdict.Only(some.only)
	for _, t := range []twin{all, all, some, some} {
		first := from + s.picks.Int64N(s.now-from+1)
		last := min(s.now, first+s.picks.Int64N(3*epoch))
		if t.verdict.WantsEarlier(first, last) { // a pull would read further back
			continue
		}
		if err := t.replay(t.verdict.Span(first, last)); err != nil {
			return fmt.Errorf("of %v: %w", t.only, err)
		}
	}
	return nil
}

// blow runs a storm, checking each verdict on the way, and returns the last.
func (s *storm) blow(w weather, stormy, quiet int64) (*seal.Verdict, error) {
	var v *seal.Verdict
	var before seal.Stretches
	for end := stormy + quiet; s.now < end; {
		for range 1 + s.IntN(60) {
			if s.now > stormy {
				w = calm
			}
			s.step(w)
		}
		e := s.evidence(0)
		v = seal.Judge(e)
		sealed, err := s.sample(v, 1)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(sealed.With(before...), sealed) {
			return nil, fmt.Errorf("more evidence unsealed something: %v became %v", before, sealed)
		}
		before = sealed
		if s.uploads {
			s.upload(v, s.now)
		}

		// A listing may lack anything. That must never seal more.
		e.Summaries = slices.DeleteFunc(e.Summaries, func(*format.Summary) bool { return s.IntN(100) == 0 })
		if _, err := s.sample(seal.Judge(e), 1); err != nil {
			return nil, fmt.Errorf("with summaries withheld: %w", err)
		}

		// A verdict that asks for no earlier evidence must not need any.
		horizon := s.Int64N(s.now)
		recent, from := seal.Judge(s.evidence(horizon)), min(s.now, horizon+2*epoch)
		if sealed, err = s.sample(recent, from); err != nil {
			return nil, fmt.Errorf("from a horizon of %d: %w", horizon, err)
		}
		if all := before.Around(from, s.now); w < harsh && quiet == 0 && !recent.WantsEarlier(from, s.now) && !slices.Equal(sealed.Around(from, s.now), all) {
			return nil, fmt.Errorf("from a horizon of %d, %v is unsealed, and not %v", horizon, sealed.Around(from, s.now), all)
		}
	}
	return v, nil
}

// Kills, pauses, silent agents and clusters, and late or lost checkpoints cost time, and nothing else.
func TestMildWeatherSpoilsNothing(t *testing.T) {
	eachStorm(t, []uint64{30, 78}, func(s *storm) error {
		if _, err := s.blow(mild, 100*second, 0); err != nil {
			return err
		}
		end := s.now
		for s.now < end+40*second {
			s.step(calm)
		}
		if span := seal.Judge(s.evidence(0)).Span(1, end); span.State != seal.Sealed {
			return fmt.Errorf("%+v", span)
		}
		return nil
	})
}

func TestHarshWeatherSealsNothingFalse(t *testing.T) {
	var reached [seal.Broken + 1]atomic.Bool
	eachStorm(t, []uint64{16, 31, 172, 265, 591, 829, 2772, 3631}, func(s *storm) error {
		v, err := s.blow(harsh, 100*second, 70*second)
		if err != nil {
			return err
		}
		for _, span := range v.Spans(1, 100*second) {
			reached[span.State].Store(true)
			if span.State == seal.Open || span.State == seal.Broken && len(span.Holes) == 0 {
				return fmt.Errorf("long after the storm, %+v", span)
			}
		}
		// The last sleeper wakes within 15 s, and what it spoils ends with the epoch after that.
		if span := v.Span(140*second, 150*second); span.State != seal.Sealed {
			return fmt.Errorf("sealing did not resume: %+v", span)
		}

		shuffled := s.evidence(0)
		s.Shuffle(len(shuffled.Summaries), reflect.Swapper(shuffled.Summaries))
		alike := func(a, b seal.Span) bool { return a.State == b.State && a.To == b.To }
		if got, want := seal.Judge(shuffled).Spans(1, s.now), v.Spans(1, s.now); !slices.EqualFunc(got, want, alike) {
			return fmt.Errorf("the order of the evidence changed %+v to %+v", want, got)
		}
		return nil
	})
	for _, state := range []seal.State{seal.Sealed, seal.Partial, seal.Broken} {
		if !reached[state].Load() {
			t.Errorf("no span was %v", state)
		}
	}
}

func TestTheMessagesLevelIsNeverTakenForExact(t *testing.T) {
	var reached atomic.Bool
	eachStorm(t, []uint64{0}, func(s *storm) error {
		s.busy = true
		v, err := s.blow(harsh, 100*second, 0)
		if err == nil && slices.ContainsFunc(v.Gaps(1, s.now), func(g seal.Gap) bool { return g.Level == format.LevelMessages }) {
			reached.Store(true)
		}
		return err
	})
	if !reached.Load() {
		t.Error("no process was at the messages level")
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(newStorm(1).manifests[0].Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := seal.ParseManifest(b); err == nil {
			seal.Judge(seal.Evidence{Manifests: []seal.Manifest{m}}).Spans(0, second)
		}
	})
}

// FuzzSummary swaps one summary of a run for any that can be parsed.
func FuzzSummary(f *testing.F) {
	s := newStorm(1)
	for s.now < 2*epoch {
		s.step(harsh)
	}
	for i, summary := range s.stored[:8] {
		f.Add(uint(i), summary.Encode())
	}
	f.Fuzz(func(t *testing.T, i uint, b []byte) {
		if summary, err := format.ParseSummary(b); err == nil {
			e := s.evidence(0)
			e.Summaries[i%uint(len(e.Summaries))] = summary
			v := seal.Judge(e)
			v.Spans(0, s.now)
			v.Closure(0, s.now)
		}
	})
}
