package window_test

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAnAbridgedStubLeadsToTheSameStoryAsAWholeOne(t *testing.T) {
	c := newChain(t)
	plan := func(from int) *window.Manifest {
		return window.Plan(c.summaries[from:], window.Span{From: c.whole.From, To: c.whole.To})
	}
	m, dir := plan(0), filepath.Join(t.TempDir(), "w")
	m.SearchedFrom = m.From + 1
	m.Choose(window.Choice{Segments: func(s *window.Segment) bool { return s.Process.Name == "d" && s.Epoch == 1 }, Imageless: true, KeepPlan: true})
	_, err := window.Write(t.Context(), dir, m, windowtest.Source(c.whole.Chunk))
	ok(t, err)
	stubPlan := func(mostParts int) *window.Manifest {
		encoded, err := windowtest.Open(t, dir).StubPlan(window.Story{}, mostParts)
		ok(t, err)
		parsed, err := window.ParsePlan(encoded)
		ok(t, err)
		stub, err := window.WriteStub(t.Context(), filepath.Join(t.TempDir(), "stub"), parsed)
		ok(t, err)
		if !stub.IsStub() || !stub.IsLazy() || len(stub.Missing) == 0 {
			t.Errorf("with %d parts, the stub does not say that it lacks its processes", mostParts)
		}
		kept, err := stub.WholePlan()
		ok(t, err)
		return kept
	}
	whole, abridged := stubPlan(threshold.Of.MostPartsOfStub), stubPlan(0)
	if whole.IsAbridged() || !abridged.IsAbridged() || len(abridged.Processes) > 0 {
		t.Fatal("only the second plan is to be abridged")
	}
	if abridged.Unabridge(plan(len(c.summaries)-1)) == nil {
		t.Error("a plan that lacks the story was taken")
	}
	ok(t, abridged.Unabridge(plan(0)))
	want, err := whole.EncodePlan()
	ok(t, err)
	if got, err := abridged.EncodePlan(); err != nil || string(got) != string(want) {
		t.Errorf("the plan that was made again differs: %v", err)
	}
}
