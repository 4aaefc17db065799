//go:build knownissues

package archive

import (
	"testing"

	"reprise.dev/reprise/internal/must"
)

// K23
func TestKnownIssueADamagedObjectIsRepaired(t *testing.T) {
	h := newHistory(t)
	h.promise("a", minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	log := h.summaries[0].Log
	must.Do(t, h.copier.bucket.WriteAll(t.Context(), chunkKey(log), []byte("damaged"), nil))
	for range 10 {
		must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	}
	if _, err := h.reader.Get(t.Context(), log); err != nil {
		t.Errorf("the recorders hold a sound copy, and yet: %v", err)
	}
}
