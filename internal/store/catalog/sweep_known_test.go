//go:build knownissues

package catalog

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/store/caches"
)

// O22-history-stops-at-a-silence in journal/bugs.
func TestKnownIssueALostCacheBeyondASilenceIsNotReplayed(t *testing.T) {
	p := newPast(t)
	got := p.swept(t, 10.5, 10, &fakeCaches{hits: []caches.Hit{p.hitAt(10.5)}, covered: caches.Ranges{{Last: 1740}}})
	if !slices.Contains(got.minutes, 18) {
		t.Errorf("minute 18 is neither scanned nor replayed: %q", got.unswept)
	}
}
