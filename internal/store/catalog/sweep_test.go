package catalog

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// swept is suspects, with a sweep.
func (p past) swept(t *testing.T, around float64, spare uint64, hosts caches.Source) (scanned *Scanned, minutes []int) {
	p.caches = hosts
	w := &Widening{Around: p.at(around), Text: "id", Within: 10 * time.Minute, Gap: 5 * time.Second, SpareEvents: spare}
	must.Do(t, p.locate(t.Context(), w))
	must.Do(t, p.sweep(t.Context(), w))
	return p.firstStep(t, w)
}

func TestAStoryResumesAfterAnySilence(t *testing.T) {
	recordertest.InVirtualTime(t, testAStoryResumesAfterAnySilence)
}

func testAStoryResumesAfterAnySilence(t *testing.T) {
	p := newPast(t)
	first, everything := []caches.Hit{p.hitAt(10.5)}, caches.Ranges{{Last: 1 << 40}}
	others := []caches.Hit{p.hitAt(3.5), p.hitAt(17.5)}
	for name, hosts := range map[string]*fakeCaches{
		"plain":        {hits: slices.Concat(first, others), covered: everything},
		"encoded":      {hits: first, encoded: others, covered: everything},
		"only encoded": {encoded: slices.Concat(first, others), covered: everything},
		"not cached":   {hits: first, covered: caches.Ranges{{First: 360, Last: 1740}}},
		"no cache":     {},
	} {
		scanned, minutes := p.swept(t, 10.5, 1e6, hosts)
		if !slices.Contains(minutes, 3) || !slices.Contains(minutes, 17) || scanned.From > p.at(3.5) || scanned.To < p.at(17.5) || len(scanned.Unswept) > 0 {
			t.Errorf("%s: the suspects are %v, and it says %q", name, minutes, scanned.Unswept)
		}
	}
	if scanned, _ := p.swept(t, 10.5, 1e6, &fakeCaches{hits: first, covered: everything}); scanned.To-scanned.From > 12e6 || len(scanned.Unswept) > 0 {
		t.Errorf("a story of one moment takes %+v", scanned)
	}
}

func TestWhatIsTooMuchToReplayBeyondASilenceIsNamed(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatIsTooMuchToReplayBeyondASilenceIsNamed)
}

func testWhatIsTooMuchToReplayBeyondASilenceIsNamed(t *testing.T) {
	p := newPast(t)
	scanned, _ := p.swept(t, 10.5, 10, &fakeCaches{hits: []caches.Hit{p.hitAt(10.5)}, covered: caches.Ranges{{Last: 1740}}})
	end := window.Time(p.at(20.5)).Format(TimeLayout)
	if len(scanned.Unswept) != 1 || !strings.HasPrefix(scanned.Unswept[0], "later: ") || !strings.Contains(scanned.Unswept[0], end) {
		t.Errorf("it says %q", scanned.Unswept)
	}
}

// splitCaches also have a text in two pieces, which only a full scan of both finds.
type splitCaches struct {
	*fakeCaches
	split caches.Hit
}

func (s splitCaches) Search(ctx context.Context, q caches.Query, each func(caches.Hit)) (*caches.Coverage, error) {
	if !q.Plain && q.From <= s.split.Began && s.split.Time <= q.To {
		each(s.split)
	}
	return s.fakeCaches.Search(ctx, q, each)
}

func TestAnEncodedTextThatBeganLongBeforeItsEndIsReplayed(t *testing.T) {
	recordertest.InVirtualTime(t, testAnEncodedTextThatBeganLongBeforeItsEndIsReplayed)
}

func testAnEncodedTextThatBeganLongBeforeItsEndIsReplayed(t *testing.T) {
	p := newPast(t)
	hosts := splitCaches{&fakeCaches{covered: caches.Ranges{{Last: 1 << 40}}}, p.hitAt(10.5)}
	hosts.split.Began = p.at(8.2)
	if scanned, minutes := p.swept(t, 10.5, 0, hosts); !slices.Contains(minutes, 8) || !slices.Contains(minutes, 10) || scanned.From > p.at(8.2) {
		t.Errorf("the suspects are %v", minutes)
	}
}

func TestAGapBeyondASilenceIsNamed(t *testing.T) {
	recordertest.InVirtualTime(t, testAGapBeyondASilenceIsNamed)
}

func testAGapBeyondASilenceIsNamed(t *testing.T) {
	p := newPast(t)
	scanned, _ := p.swept(t, 85.5, 1e6, &fakeCaches{hits: []caches.Hit{p.hitAt(85.5)}, covered: caches.Ranges{{Last: 1 << 40}}})
	if len(scanned.Unswept) != 1 || !strings.HasPrefix(scanned.Unswept[0], "later: the record lacks ") {
		t.Errorf("minute 90 is lost, and it says %q", scanned.Unswept)
	}
}
