package catalog

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// fakeCaches have some hits, and cover some events of a past's process.
type fakeCaches struct {
	caches.Source
	hits    []caches.Hit
	encoded []caches.Hit // which a plain scan does not find
	covered caches.Ranges
	account *caches.Account

	mu   sync.Mutex
	full []caches.Query // but for sweeps
}

func (f *fakeCaches) Search(_ context.Context, q caches.Query, each func(caches.Hit)) (*caches.Coverage, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	hits := f.hits
	if !q.Plain {
		hits = slices.Concat(hits, f.encoded)
	}
	if !q.Plain && !q.HitsOnly {
		f.full = append(f.full, q)
	}
	for _, h := range hits {
		if q.From <= h.Time && h.Time <= q.To {
			each(h)
		}
	}
	return &caches.Coverage{
		From: q.From, To: q.To, Scanned: map[format.ProcessID]caches.Ranges{1: slices.Clone(f.covered)},
		Accounts: map[hostid.ID]*caches.Account{{Cluster: "us", Name: "h"}: f.account},
	}, nil
}

// accounting gives some caches the account of what they cover, as if all before and after that had been deleted.
func (p past) accounting(f *fakeCaches) *fakeCaches {
	f.account = new(caches.Account)
	timeOf := func(seq uint64) int64 { return p.at(float64(min(seq, 1e6)) / 100) }
	for i, r := range f.covered {
		f.account.Listed = seal.Stretches{{From: timeOf(f.covered[0].First), To: timeOf(r.Last)}}
		if i > 0 {
			f.account.AddLack(1, seal.Stretch{From: timeOf(f.covered[i-1].Last), To: timeOf(r.First - 1)})
		}
	}
	return f
}

// hitAt is a hit in the first half hour, in which the process has a hundred events a minute.
func (p past) hitAt(minutes float64) caches.Hit {
	return caches.Hit{Process: 1, Seq: 1 + uint64(100*minutes), Time: p.at(minutes)}
}

// A told is what the first step of a search comes to.
type told struct {
	*Scanned
	minutes []int // whose segments are to be replayed
	unswept []string
	plans   []seal.Stretch
}

// search takes the first step of a search, and repeats it for as long as Follow says so.
func (p past) search(t *testing.T, w *Widening, hosts caches.Source) (got told) {
	p.caches = hosts
	w.Text, w.Within, w.Gap = "id", 10*time.Minute, 5*time.Second
	w.prepareSweep(t.Context())
	must.Do(t, p.locate(t.Context(), w))
	for again := true; again; {
		var m *window.Manifest
		holds := must.Get(p.widen(w, p.step(w, 0, 0), p.step(w, 1, 0), func(r Request) (_ *window.Manifest, err error) {
			m, err = p.planAndScan(t.Context(), w, r)
			return m, err
		}))
		got = told{Scanned: w.choose(m, holds), plans: append(got.plans, seal.Stretch{From: m.From, To: m.To})}
		for _, s := range m.Processes[0].Segments {
			if w.suspects.chosen[idOf(s)] {
				got.minutes = append(got.minutes, int(s.Checkpoint/100))
			}
		}
		var err error
		again, got.unswept, err = p.Follow(t.Context(), w, nil)
		must.Do(t, err)
	}
	return got
}

// suspects is search, in a fleet that is small enough for all to be replayed.
func (p past) suspects(t *testing.T, around float64, hosts *fakeCaches) (scanned *Scanned, minutes []int) {
	got := p.search(t, &Widening{Around: p.at(around), SpareEvents: 1e6}, p.accounting(hosts))
	return got.Scanned, got.minutes
}

func TestASearchSuspectsItsHitsAndWhatWasNotScanned(t *testing.T) {
	recordertest.InVirtualTime(t, testASearchSuspectsItsHitsAndWhatWasNotScanned)
}

func testASearchSuspectsItsHitsAndWhatWasNotScanned(t *testing.T) {
	p := newPast(t)
	everything := caches.Ranges{{Last: 1 << 40}}

	far := &fakeCaches{hits: []caches.Hit{p.hitAt(12.5)}, covered: everything}
	scanned, minutes := p.suspects(t, 5.5, far)
	if !slices.Equal(minutes, []int{12}) || len(scanned.Unscanned) > 0 {
		t.Errorf("for a hit in minute 12, the suspects are %v, and %q are unscanned", minutes, scanned.Unscanned)
	}
	far.full = nil
	p.suspects(t, 12.5, far)
	if q := far.full[0]; len(far.full) != 1 || q.From > p.at(12.5)-5e6 || q.To < p.at(12.5)+5e6 || q.To-q.From > 12e6 {
		t.Errorf("the full scans are %+v", far.full)
	}

	// A nearer story may be in what the host has lost.
	holed := &fakeCaches{hits: far.hits, covered: caches.Ranges{{Last: 740}, {First: 751, Last: 1 << 40}}}
	if scanned, minutes = p.suspects(t, 5.5, holed); !slices.Contains(minutes, 7) || slices.Contains(minutes, 9) || len(scanned.Unscanned) != 1 {
		t.Errorf("with a frame of minute 7 lost, the suspects are %v, and %q are unscanned", minutes, scanned.Unscanned)
	}

	long := &fakeCaches{covered: everything}
	for at := 5.5; at < 9; at += 0.05 {
		long.hits = append(long.hits, p.hitAt(at))
	}
	if p.suspects(t, 5.5, long); long.full[0].To < p.at(9) {
		t.Errorf("a story that goes on until %d is scanned until %d", p.at(9), long.full[0].To)
	}
}

func TestASearchFromBeforeTheRecordingBeginsWhereThatDoes(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := newPast(t)
		got := p.search(t, &Widening{Around: p.at(-2), SpareEvents: 1e6}, p.accounting(&fakeCaches{covered: caches.Ranges{{Last: 1 << 40}}}))
		if first := got.plans[0]; first.From > p.at(0.1) || first.To <= p.at(0) {
			t.Errorf("the recording begins at %d, and the search with %v", p.at(0), first)
		}
	})
}

func TestAnEncodedTextIsNotPassedOverForAPlainOneFurtherAway(t *testing.T) {
	recordertest.InVirtualTime(t, testAnEncodedTextIsNotPassedOverForAPlainOneFurtherAway)
}

func testAnEncodedTextIsNotPassedOverForAPlainOneFurtherAway(t *testing.T) {
	p := newPast(t)
	for _, at := range []float64{7.5, 10.5, 12.5} {
		hosts := &fakeCaches{hits: []caches.Hit{p.hitAt(15.5)}, encoded: []caches.Hit{p.hitAt(at)}, covered: caches.Ranges{{Last: 1 << 40}}}
		if _, minutes := p.suspects(t, 10.5, hosts); !slices.Contains(minutes, int(at)) {
			t.Errorf("with the text encoded at minute %v, the suspects are %v", at, minutes)
		}
	}
}

func TestASearchDoesNotDependOnHowEpochsWereNumbered(t *testing.T) {
	recordertest.InVirtualTime(t, testASearchDoesNotDependOnHowEpochsWereNumbered)
}

func testASearchDoesNotDependOnHowEpochsWereNumbered(t *testing.T) {
	p := newPast(t)
	for name, number := range map[string]func(from int64) int64{
		"shorter epochs": func(from int64) int64 { return from / (minute / 2) },
		"longer epochs":  func(from int64) int64 { return from / (2 * minute) },
		"falling":        func(from int64) int64 { return 1<<40 - from/minute },
	} {
		var m *window.Manifest
		holds := must.Get(p.widen(&Widening{Around: p.at(10.5)}, 1, 1, func(r Request) (_ *window.Manifest, err error) {
			m, _, err = p.plan(t.Context(), r)
			for _, s := range m.Processes[0].Segments {
				s.Epoch = number(s.From)
			}
			return m, err
		}))
		if from, to := m.SpanOf(holds); from > p.at(10.5) || to < p.at(10.5) || !holds(m.Processes[0].Segment(p.hitAt(10.5).Seq)) {
			t.Errorf("%s: a search around %d covers %d to %d", name, p.at(10.5), from, to)
		}
	}
}

func TestASearchStaysWithinAPin(t *testing.T) {
	recordertest.InVirtualTime(t, testASearchStaysWithinAPin)
}

func testASearchStaysWithinAPin(t *testing.T) {
	p := newPast(t)
	pin := seal.Stretch{From: p.at(10.5) - 10, To: p.at(10.5) + 10}
	v := &view{expired: seal.Stretches{pin}.Around(p.began, p.at(20))}
	w := &Widening{Around: p.at(10.5)}
	w.limitTo(v, w.Around)
	plan := func(r Request) (*window.Manifest, error) {
		from, to := r.Span(p.at(120))
		if (seal.Stretch{From: from, To: to}) != pin {
			t.Errorf("it pulls %d to %d, and the pin is %v", from, to, pin)
		}
		return &window.Manifest{From: from, To: to}, nil
	}
	must.Get(p.widen(w, 1, 1, plan))
	for _, epochs := range [][2]int{{2, 1}, {1, 2}} {
		if _, err := p.widen(w, epochs[0], epochs[1], plan); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("a step beyond the pin ends with %v", err)
		}
	}
}
