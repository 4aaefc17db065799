package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// overdue runs two processes that talk to each other for five run-ups. The large one takes its first checkpoint and
// no other, or takes others whose images are all lost. It returns the evidence, with the run-up that is then published,
// as a multiple of a usual one.
func overdue(losesImages bool, usual int64) (*world, seal.Evidence) {
	w, ages := new(world), seal.Ages{Epoch: epoch, RunUp: usual}
	a, b := w.join("a", "us"), w.join("b", "us")
	large, small := w.start("large", a), w.start("small", b)
	for _, p := range w.processes {
		w.written(p)
		w.settle(p, "")
	}
	for added := 0; w.now < 5*runUp; w.now += second {
		if small.position.Epoch < w.now/epoch {
			w.checkpoint(small)
			w.written(small)
			w.settle(small, "")
			if losesImages {
				w.checkpoint(large)
				w.settle(large, "it took too long")
			}
		}
		w.read(large, w.write(small))
		w.read(small, w.write(large))
		for _, h := range w.hosts {
			w.flush(h, w.now)
			w.ship(h)
		}
		for ; added < len(w.stored); added++ {
			ages.Add(w.stored[added])
		}
		w.publish("us")
		w.manifests[0].NoteRunUp(max(runUp, ages.Wanted(w.now)))
	}
	e := w.evidence(0)
	e.RunUp = w.manifests[0].LongestRunUp(4 * runUp)
	return w, e
}

func TestAProcessWithNoRecentCheckpointStaysExact(t *testing.T) {
	for _, losesImages := range []bool{false, true} {
		w, e := overdue(losesImages, runUp)
		v := seal.Judge(e)
		span := v.Span(4*runUp+second, 4*runUp+5*second)
		if err := w.twin(v).replay(span); span.State != seal.Sealed || err != nil {
			t.Fatalf("losing images %v: %+v, %v", losesImages, span, err)
		}
		// Of the other process, the window needs the first epoch and its own.
		closure, held := v.Closure(span.From, span.To), 0
		for _, event := range w.processes[1].events {
			if closure.Holds(event.of.ID, event.Seq) {
				held++
			}
		}
		if held > 4 {
			t.Errorf("losing images %v: the window has %d of the other process's 30 segments", losesImages, held)
		}
	}
}

func TestBeyondTheLongestRunUpOnlyThatProcessIsMissing(t *testing.T) {
	w, e := overdue(false, runUp/64)
	v := seal.Judge(e)
	from, to := 4*runUp+second, 4*runUp+5*second
	gaps := v.Gaps(from, to)
	if e.RunUp != runUp || len(gaps) != 1 || gaps[0].Process.Name != "large" || gaps[0].Level != format.LevelMissing {
		t.Errorf("with a run-up of %d, the gaps are %+v", e.RunUp, gaps)
	}
	if span := v.Only(seal.Selection{"small"}).Span(from, to); span.State != seal.Sealed {
		t.Errorf("the other process has %+v", span)
	}
	if err := w.twin(v).replay(v.Span(from, to)); err != nil {
		t.Error(err)
	}
}

func TestTheUsualRunUpReturnsWithACheckpoint(t *testing.T) {
	ages := seal.Ages{Epoch: epoch, RunUp: runUp}
	report := func(at int64, r format.Report) int64 {
		r.ID = 1
		ages.Add(&format.Summary{Time: at, Reports: []format.Report{r}})
		return ages.Wanted(at)
	}
	old := format.Report{Runs: []format.Run{{Segment: 1}}}
	fresh := format.Report{Runs: []format.Run{{Segment: 9, Epoch: 20}}, Images: []format.Image{{Seq: 9}}}
	got := [...]int64{report(40*second, old), report(50*second, old), report(100*second, format.Report{}), report(201*second, fresh)}
	if want := [...]int64{runUp, 2 * runUp, 4 * runUp, runUp}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
