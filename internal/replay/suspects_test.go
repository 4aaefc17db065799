package replay

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

func TestAHeadStartsDivergenceIsReported(t *testing.T) {
	w := replaytest.Relay(t).Window
	f, span := newFakeFleet(t, w, w), seal.Stretch{From: w.From, To: w.To + 1e9}
	ahead, err := StartAhead(t.Context(), f.dealer(t, true), span, []seal.Stretch{{From: w.From, To: w.To}}, Options{})
	must(t, err)
	defer ahead.Stop()
	<-ahead.ended
	_, plan := f.ordered(t, w.From, w.To)
	report, err := f.deal(t, plan, Options{Ahead: ahead}, false, false)
	must(t, err)
	if all := report.Dealt.Unrepeated; len(all) == 0 || all[0].Worker != "worker-0" {
		t.Errorf("these are unrepeated: %+v", all)
	}
}

func TestADivergenceIsReportedThoughItsRepeatHasNoFrames(t *testing.T) {
	w := replaytest.Relay(t).Window
	f := newFakeFleet(t, w, w)
	_, plan := f.ordered(t, w.From, w.To)
	dealer := f.dealer(t, true)
	d := newDealing(dealer, plan, Options{})
	for _, s := range d.segments {
		d.pending[s] = true
	}
	must(t, d.replayPending(t.Context()))
	suspects := len(d.suspects)
	f.lost = func(format.Hash) bool { return true }
	must(t, d.settle(t.Context()))
	if all := d.unrepeated(); suspects == 0 || len(all) != suspects {
		t.Errorf("%d tasks diverged, and these are unrepeated: %+v", suspects, all)
	}
}

func TestAMergeDropsNoDivergence(t *testing.T) {
	at := func(seq uint64) *Divergence { return &Divergence{Event: format.EventID{Seq: seq}} }
	exact := func(part int, u ...Unrepeated) *Verdict {
		return &Verdict{Version: verdictVersion, Part: window.Share{Index: part, Of: 2}, Exact: &Report{Dealt: &Dealt{Unrepeated: u}}}
	}
	one, two := Unrepeated{"worker-1", at(1)}, Unrepeated{"worker-2", at(2)}
	merged, err := Merge([]*Verdict{exact(1, one), exact(2, two)})
	if err != nil || merged.Dealt == nil || !slices.Equal(merged.Dealt.Unrepeated, []Unrepeated{one, two}) {
		t.Errorf("the merge is %+v, %v", merged, err)
	}
}

func TestADataRaceStopsNoOutputOfADealtReplay(t *testing.T) {
	sound := replaytest.Relay(t).Window
	w, races := sound, 0
	for _, s := range slices.Concat(sound.Processes[0].Segments, sound.Processes[1].Segments, sound.Processes[2].Segments) {
		var last abi.Record
		for c := sound.Records(s); c.Next(); {
			if needsReplay(&c.Record) {
				last = c.Record
			}
		}
		if last.Kind != abi.Output || s.Next == nil {
			continue
		}
		races++
		w = altered(t, w, s, last.Seq, func(r *abi.Record) { // the live process printed something else, after it began to offload
			r.Flags, r.Data = r.Flags|abi.Offloaded|abi.FirstOffloaded, []byte("raced\n")
			r.Result, r.Digest = int64(len(r.Data)), tracee.Checksum(r.Data)
		})
	}
	f := newFakeFleet(t, w, sound)
	pulled, plan := f.ordered(t, w.From, w.To)
	wantLogs, gotLogs := t.TempDir(), t.TempDir()
	want := failure[*Divergence](t, pulled, Options{Logs: wantLogs})
	_, err := f.deal(t, plan, Options{Logs: gotLogs}, false, false)
	if got, _ := errors.AsType[*Divergence](err); !want.Offloaded || !cmp.Equal(got, want) {
		t.Errorf("of %d races, workers found %v, and not %v", races, err, want)
	}
	if !cmp.Equal(filesIn(t, wantLogs), filesIn(t, gotLogs)) {
		t.Error("the output differs")
	}
}

func TestAnOutcomeHasItsStateWhateverFollowsItInItsTask(t *testing.T) {
	w := replaytest.Relay(t).Window
	f, all := newFakeFleet(t, w, w), w.Processes[0].Segments
	_, whole := f.ordered(t, w.From, w.To)
	_, plan := f.ordered(t, w.From, (all[1].From+all[1].To)/2)
	p := plan.Processes[0]
	both := []*window.Segment{p.Segments[len(p.Segments)-1], whole.Processes[0].Segments[len(all)-1]} // a hole is between them
	task, err := newDealing(nil, whole, Options{}).taskOf(bundle{both, Group{Run: both}}, 1)
	must(t, err)
	r, err := replayBatch.One(t.Context(), f.dealer(t), task)
	must(t, err)
	if len(r.Outcomes) != 2 || slices.ContainsFunc(r.Outcomes, func(o segmentOutcome) bool { return o.State.IsZero() }) {
		t.Errorf("the outcomes are %+v", r.Outcomes)
	}
}

// A failingSource is a worker that can plan, and cannot fetch.
type failingSource struct{ *fakeWorker }

func (failingSource) SourceOf(context.Context, *window.Manifest, func(int, int, int64)) (window.Source, error) {
	return nil, errors.New("a fault of this machine")
}

func TestAHeadStartsFailureIsTold(t *testing.T) {
	w := replaytest.Relay(t).Window
	fleet, said := failingSource{&fakeWorker{fakeFleet: newFakeFleet(t, w, w)}}, ""
	dealer := tasks.NewDealer(tasks.Options{Fleet: func(tasks.Priority) (tasks.Fleet, error) { return fleet, nil }, Say: func(text string) { said += text }})
	defer dealer.Close()
	ahead, err := StartAhead(t.Context(), dealer, seal.Stretch{From: w.From, To: w.To + 1e9}, []seal.Stretch{{From: w.From, To: w.To}}, Options{})
	must(t, err)
	defer ahead.Stop()
	if <-ahead.ended; !strings.Contains(said, "a fault of this machine") {
		t.Errorf("it said %q", said)
	}
}
