//go:build knownissues

package archive

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
)

// See journal/bugs/O3-scrub-skips-pinned-time.md.
func TestKnownIssueAnOldObjectThatIsDeletedCountsAsCopied(t *testing.T) {
	h := newHistory(t)
	h.advance(minute)
	first := h.summaries[0]
	h.advance(minute)
	h.expired = seal.Stretches{{From: 1, To: first.Time}}
	must.Do(t, h.copier.bucket.Delete(t.Context(), packKey(h.copier.known[first.Log].Pack)))
	must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	mark := must.Get(h.reader.Mark(t.Context()))
	if _, err := h.reader.Chunks(first.Time, first.Time).Get(t.Context(), first.Log); err != nil && mark.Through >= first.Time && len(mark.Gaps) == 0 {
		t.Errorf("the mark vouches for a chunk that cannot be read: %v", err)
	}
}
