package catalog

import (
	"context"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// swept is search, with a limit on what may be replayed.
func (p past) swept(t *testing.T, around float64, spare uint64, hosts *fakeCaches) told {
	return p.search(t, &Widening{Around: p.at(around), SpareEvents: spare}, p.accounting(hosts))
}

func TestOnlyTheEpochOfTheHitsIsPlanned(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := newPast(t)
		got := p.swept(t, 10.5, 0, &fakeCaches{hits: []caches.Hit{p.hitAt(19.5)}, covered: caches.Ranges{{Last: 1 << 40}}})
		if len(got.plans) != 1 || got.plans[0].From < p.at(18.4) || len(p.parsed) > 40 || len(got.unswept) > 0 {
			t.Errorf("nine minutes off, it plans %v from %d summaries, and says %q", got.plans, len(p.parsed), got.unswept)
		}
	})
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
		got := p.swept(t, 10.5, 1e6, hosts)
		if !slices.Contains(got.minutes, 3) || !slices.Contains(got.minutes, 17) || got.From > p.at(3.5) || got.To < p.at(17.5) || len(got.unswept) > 0 {
			t.Errorf("%s: the suspects are %v, and it says %q", name, got.minutes, got.unswept)
		}
	}
	if got := p.swept(t, 10.5, 1e6, &fakeCaches{hits: first, covered: everything}); got.To-got.From > 12e6 || len(got.unswept) > 0 {
		t.Errorf("a story of one moment takes %+v", got.Scanned)
	}
}

func TestWhatIsTooMuchToReplayBeyondASilenceIsNamed(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatIsTooMuchToReplayBeyondASilenceIsNamed)
}

func testWhatIsTooMuchToReplayBeyondASilenceIsNamed(t *testing.T) {
	p := newPast(t)
	hosts := &fakeCaches{hits: []caches.Hit{p.hitAt(10.5)}, covered: caches.Ranges{{Last: 1740}}}
	got := p.swept(t, 10.5, 10, hosts)
	end := window.Time(p.at(20.5)).Format(TimeLayout)
	if len(got.unswept) != 1 || !strings.HasPrefix(got.unswept[0], "later: ") || !strings.Contains(got.unswept[0], end) {
		t.Errorf("it says %q", got.unswept)
	}
	if got := p.search(t, &Widening{Around: p.at(10.5), SpareEvents: 10, Thorough: true}, hosts); !slices.Contains(got.minutes, 18) || len(got.unswept) > 0 {
		t.Errorf("a thorough search replays %v, and says %q", got.minutes, got.unswept)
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
	hosts := splitCaches{p.accounting(&fakeCaches{covered: caches.Ranges{{Last: 1 << 40}}}), p.hitAt(10.5)}
	hosts.split.Began = p.at(8.2)
	if got := p.search(t, &Widening{Around: p.at(10.5)}, hosts); !slices.Contains(got.minutes, 8) || !slices.Contains(got.minutes, 10) || got.From > p.at(8.2) {
		t.Errorf("the suspects are %v", got.minutes)
	}
}

func TestAGapBeyondASilenceIsNamed(t *testing.T) {
	recordertest.InVirtualTime(t, testAGapBeyondASilenceIsNamed)
}

func testAGapBeyondASilenceIsNamed(t *testing.T) {
	p := newPast(t)
	hosts := p.accounting(&fakeCaches{hits: []caches.Hit{p.hitAt(85.5)}, covered: caches.Ranges{{Last: 1 << 40}}})
	hosts.account.Listed = hosts.account.Listed.Without(seal.Stretches{{From: p.at(90), To: p.at(91)}})
	got := p.search(t, &Widening{Around: p.at(85.5), SpareEvents: 1e6}, hosts)
	if len(got.unswept) != 1 || !strings.HasPrefix(got.unswept[0], "later: from "+window.Time(p.at(90)).Format(TimeLayout)) {
		t.Errorf("minute 90 is lost, and it says %q", got.unswept)
	}
}
