package archive

import (
	"context"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// advance has both hosts promise some more time, and waits until a mark vouches for it.
func (h *history) advance(length int64) Mark {
	h.promise("a", length)
	h.promise("b", length)
	return h.copyUntil(func(m Mark) bool { return m.Through == h.live.Stored["a"] })
}

// remove deletes the objects under a prefix, but for some.
func (h *history) remove(prefix string, kept ...string) {
	for _, key := range h.keys(prefix) {
		if !slices.Contains(kept, key) {
			must.Do(h, h.copier.bucket.Delete(h.Context(), key))
		}
	}
}

// copyUntil checks each mark against all that the bucket holds.
func TestWhatTheBucketLosesIsCopiedAgainBeforeItIsVouchedFor(t *testing.T) {
	during := func(h *history, lose func()) {
		latest := h.copier.Latest
		h.copier.Latest = func(ctx context.Context, c *client.Cluster) (seal.Manifest, error) {
			lose()
			h.copier.Latest = latest
			return latest(ctx, c)
		}
	}
	restart := func(h *history) {
		h.copier = &Copier{Archive: h.copier.Archive, Log: h.copier.Log, Latest: h.copier.Latest, Expired: h.copier.Expired}
	}
	for name, lose := range map[string]func(h *history, backup []string){
		"emptied":                   func(h *history, _ []string) { h.remove("") },
		"emptied during a turn":     func(h *history, _ []string) { restart(h); during(h, func() { h.remove("") }) },
		"rolled back":               func(h *history, backup []string) { h.remove("", backup...) },
		"rolled back during a turn": func(h *history, backup []string) { restart(h); during(h, func() { h.remove("", backup...) }) },
		"its packs are deleted":     func(h *history, _ []string) { h.remove("packs/") },
		"its index is deleted":      func(h *history, _ []string) { h.remove("index/") },
		"its summaries are deleted": func(h *history, _ []string) { h.remove("summaries/") },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.advance(1)
			backup := h.keys("")
			h.advance(1)
			h.advance(1)
			lose(h, backup)
			h.advance(1)
		})
	}
}

func TestExpiredTimeThatTheBucketLosesIsAGap(t *testing.T) {
	h := newHistory(t)
	h.advance(minute)
	early := h.keys("")
	h.advance(2 * minute)
	h.advance(2 * minute)
	h.expired = seal.Stretches{{From: 1, To: began + 4*minute}}
	for _, key := range early { // as a rule that deletes by age does
		must.Do(t, h.copier.bucket.Delete(t.Context(), key))
	}
	must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	mark := must.Get(h.reader.Mark(t.Context()))
	if want := (seal.Stretches{{From: began + 1, To: began + 3*minute - 1}}); !slices.Equal(mark.Gaps, want) || mark.Through != began+4*minute {
		t.Errorf("it is copied through %d but for %v, and not through %d but for %v", mark.Through, mark.Gaps, began+4*minute, want)
	}
}

func TestWhatIsDeletedOfTheOldestMinuteIsAGapToo(t *testing.T) {
	const third = minute / 3
	h := newHistory(t)
	h.advance(minute + third)
	early := h.keys("")
	h.advance(third)
	h.advance(2 * minute)
	h.expired = seal.Stretches{{From: 1, To: began + 3*minute}}
	for _, key := range early {
		must.Do(t, h.copier.bucket.Delete(t.Context(), key))
	}
	must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	if gaps, want := must.Get(h.reader.Mark(t.Context())).Gaps, (seal.Stretches{{From: began + 1, To: began + minute + third}}); !slices.Equal(gaps, want) {
		t.Errorf("the gaps are %v, and not %v", gaps, want)
	}
}
