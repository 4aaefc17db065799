package causal_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/causal/causaltest"
)

const skew = 40 // the most that two clocks of a random run differ by

// A run is random traffic among processes with skewed clocks. The outside is process 0, which
// tags nothing.
type run struct {
	events []causal.Stamp
	steps  []causal.Step
	tagged *causaltest.Vectors // knows only what tags carry
	truth  *causaltest.Vectors // knows the outside too
}

func newRun(rng *rand.Rand, processes, length int, outside float64) *run {
	type process struct {
		causal.Stamp
		offset int64
		inbox  []causal.Stamp
	}
	ps := make([]process, processes+1)
	for i := range ps {
		ps[i].Process, ps[i].offset = uint64(i), rng.Int64N(skew+1)
	}
	r := &run{tagged: causaltest.NewVectors(), truth: causaltest.NewVectors()}
	world, now := &ps[0], int64(1000)
	for range length {
		now += rng.Int64N(2) // many events share a time
		p := &ps[1+rng.IntN(processes)]
		p.Seq++
		p.Time = max(p.Time, now+p.offset)
		var step causal.Step
		var tagged, untagged []causal.ID
		switch dice := rng.Float64(); {
		case dice < outside:
			step.Kind = causal.Leave
		case dice < 2*outside:
			step.Kind, untagged = causal.Return, []causal.ID{world.ID}
		case dice < 0.5 && len(p.inbox) > 0:
			i := rng.IntN(len(p.inbox))
			write := p.inbox[i]
			p.inbox = slices.Delete(p.inbox, i, i+1)
			p.Time = max(p.Time, write.Time+1)
			step.Kind, step.From, tagged = causal.Hear, write.ID, []causal.ID{write.ID}
		case dice < 0.8:
			to := &ps[1+rng.IntN(processes)]
			to.inbox = append(to.inbox, p.Stamp)
		}
		r.events = append(r.events, p.Stamp)
		r.tagged.Add(p.ID, tagged...)
		r.truth.Add(p.ID, append(tagged, untagged...)...)
		if step.Kind == causal.Leave {
			world.Seq++
			r.truth.Add(world.ID, p.ID)
		}
		if step.Kind != 0 {
			step.Stamp = p.Stamp
			r.steps = append(r.steps, step)
		}
	}
	slices.SortFunc(r.steps, func(a, b causal.Step) int { return causal.Compare(a.Stamp, b.Stamp) })
	return r
}

// history is the run as far as a cut.
func (r *run) history(cut int64) causal.History {
	end := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].Time > cut })
	l := logs{}
	for _, s := range r.steps[:end] {
		l[s.Process] = append(l[s.Process], s)
	}
	return causal.History{Logs: l, Through: cut, Uncertainty: 2 * skew}
}

// logs are each process's steps.
type logs map[uint64][]causal.Step

func (l logs) in(span causal.Span, kind causal.StepKind) []causal.Step {
	return slices.DeleteFunc(slices.Clone(l[span.Process]), func(s causal.Step) bool {
		return s.Kind != kind || s.Seq < span.First || s.Seq > span.Last || s.Time < span.Since || s.Time > span.Through
	})
}

func (l logs) Processes() []uint64 { return slices.Sorted(maps.Keys(l)) }

func (l logs) Heard(spans []causal.Span) [][]causal.ID {
	heard := make([][]causal.ID, len(spans))
	for i, span := range spans {
		for _, s := range l.in(span, causal.Hear) {
			heard[i] = append(heard[i], s.From)
		}
	}
	return heard
}

func (l logs) Hearing(process uint64, of causal.ID, since int64) causal.Step {
	return l[process][slices.IndexFunc(l[process], func(s causal.Step) bool {
		return s.Time >= since && s.From.Process == of.Process && s.From.Seq >= of.Seq
	})]
}

func (l logs) Last(kind causal.StepKind, spans []causal.Span) (last []causal.Step) {
	for _, span := range spans {
		steps := l.in(span, kind)
		last = append(last, steps[max(len(steps)-1, 0):]...)
	}
	return last
}

// pair picks two events, mostly close together, where the answer is least obvious.
func (r *run) pair(rng *rand.Rand) (a, b causal.Stamp) {
	i := rng.IntN(len(r.events))
	j := min(max(i+int(rng.NormFloat64()*150), 0), len(r.events)-1)
	return r.events[i], r.events[j]
}

func TestAgreesWithVectorClocks(t *testing.T) {
	seen := map[causal.Relation]int{}
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRun(rng, 2+rng.IntN(20), 1500, 0)
		h := r.history(math.MaxInt64 / 2)
		for range 500 {
			a, b := r.pair(rng)
			got, want := h.Relate(a, b), r.tagged.Relate(a.ID, b.ID)
			if got.Relation != want {
				t.Fatalf("seed %d: %v is %s %v, want %s", seed, a, got.Relation, b, want)
			}
			seen[want]++
			switch want {
			case causal.Before:
				checkChain(t, r, got.Chain, a.ID, b.ID)
			case causal.After:
				checkChain(t, r, got.Chain, b.ID, a.ID)
			}
		}
	}
	t.Log(seen)
	if min(seen[causal.Before], seen[causal.After], seen[causal.Concurrent]) < 10000 {
		t.Errorf("the sample is lopsided: %v", seen)
	}
}

func checkChain(t *testing.T, r *run, chain []causal.Step, at, b causal.ID) {
	t.Helper()
	for _, s := range chain {
		if s.From.Process != at.Process || s.From.Seq < at.Seq || !slices.Contains(r.steps, s) {
			t.Fatalf("chain %v breaks after %v", chain, at)
		}
		at = s.ID
	}
	if at.Process != b.Process || at.Seq > b.Seq {
		t.Fatalf("chain %v ends short of %v", chain, b)
	}
}

// The history ends at a cut, so the way out may be stamped beyond what it holds.
func TestNeverDeniesACauseThatPassedOutside(t *testing.T) {
	hidden, concurrent := 0, 0
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 1))
		r := newRun(rng, 2+rng.IntN(20), 1500, 0.02*rng.Float64())
		for range 500 {
			a, b := r.pair(rng)
			got := r.history(max(a.Time, b.Time)+rng.Int64N(4*skew)).Relate(a, b).Relation
			tagged, truth := r.tagged.Relate(a.ID, b.ID), r.truth.Relate(a.ID, b.ID)
			switch {
			case tagged == causal.Concurrent && got == causal.Unknown:
				if truth != tagged {
					hidden++
				}
			case got != truth:
				t.Fatalf("seed %d: %v is %s %v, but in truth %s", seed, a, got, b, truth)
			case got == causal.Concurrent:
				concurrent++
			}
		}
	}
	t.Logf("%d hidden causes, %d concurrent pairs", hidden, concurrent)
	if min(hidden, concurrent) < 500 {
		t.Errorf("only %d hidden causes and %d concurrent pairs", hidden, concurrent)
	}
}

// A's clock is ahead, so the write by which it causes B is stamped after the cut, and is not in the history.
func TestWayOutMayLieBeyondTheCut(t *testing.T) {
	a := causal.Stamp{ID: causal.ID{Process: 1, Seq: 1}, Time: 990}
	b := causal.Stamp{ID: causal.ID{Process: 2, Seq: 1}, Time: 995}
	r := &run{steps: []causal.Step{{Stamp: b, Kind: causal.Return}}}
	for cut, want := range map[int64]causal.Relation{1000: causal.Unknown, 2000: causal.Concurrent} {
		if got := r.history(cut).Relate(a, b).Relation; got != want {
			t.Errorf("with a cut at %d, got %s, want %s", cut, got, want)
		}
	}
}

// BenchmarkSweep is the worst case: 2,400 processes, and a second event that is never reached.
func BenchmarkSweep(b *testing.B) {
	const processes, messages = 2400, 180_000
	rng := rand.New(rand.NewPCG(1, 2))
	seqs, steps := make([]uint64, processes), make([]causal.Step, messages)
	for i := range steps {
		from, to := rng.Uint64N(processes), rng.Uint64N(processes)
		seqs[from]++
		steps[i].From = causal.ID{Process: from, Seq: seqs[from]}
		seqs[to]++
		steps[i].Kind, steps[i].ID = causal.Hear, causal.ID{Process: to, Seq: seqs[to]}
	}
	for b.Loop() {
		causal.Chain(slices.Values(steps), causal.ID{}, causal.ID{Process: processes}, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/messages, "ns/message")
}
