package replay

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// inParts replays each part from a copy of the window that holds no other part's chunks, and
// passes its verdict through JSON.
func inParts(t *testing.T, w *window.Window, n int) (verdicts []*Verdict) {
	for i := n; i > 0; i-- {
		part := window.Share{Index: i, Of: n}
		v, err := Judge(t.Context(), windowtest.Share(t, w, part), Options{Part: part})
		must(t, err)
		text, err := json.Marshal(v)
		must(t, err)
		verdicts = append(verdicts, new(Verdict))
		must(t, json.Unmarshal(text, verdicts[n-i]))
	}
	return verdicts
}

func TestPartsMergeIntoTheVerdictOnTheWhole(t *testing.T) {
	w := replaytest.Relay(t).Window
	want, err := Run(t.Context(), w, Options{})
	must(t, err)
	for _, n := range []int{2, len(w.Epochs()) + 1} {
		got, err := Merge(inParts(t, w, n))
		must(t, err)
		if diff := cmp.Diff(want, got, cmpopts.IgnoreFields(Report{}, "Cost")); diff != "" {
			t.Errorf("in %d parts: %s", n, diff)
		}
	}

	s, r := find(t, w, 0, 90, isOutput)
	w = altered(t, w, s, r.Seq, func(r *abi.Record) { r.Digest++ })
	w = poked(t, w, w.Processes[2].Segments[1], "main.unused", []byte{1})
	_, err = Merge(inParts(t, w, len(w.Epochs())))
	got, _ := errors.AsType[*Divergence](err)
	if diff := cmp.Diff(failure[*Divergence](t, w, Options{}), got); diff != "" {
		t.Errorf("%v: %s", err, diff)
	}
}

func TestMergeRefusesAllButEachPartOnce(t *testing.T) {
	w := replaytest.Relay(t).Window
	two, three := inParts(t, w, 2), inParts(t, w, 3)
	other := inParts(t, windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: func(m *window.Manifest) { m.From++ }})), 2)
	for want, verdicts := range map[string][]*Verdict{
		"2/3 is the first that is missing": {three[0], three[2]},
		"given twice":                      {two[0], two[0]},
		"different windows":                {two[0], other[1]},
		"differently":                      {two[1], three[0], three[1]},
		"not a verdict":                    {two[0], {}},
		"no verdicts":                      nil,
	} {
		if _, err := Merge(verdicts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
