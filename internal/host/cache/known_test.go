//go:build knownissues

package cache_test

import (
	"testing"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/caches"
)

// N-a-scan-misses-text-that-began-before-it in journal/bugs.
func TestKnownIssueAScanMissesEncodedTextThatBeganBeforeIt(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("cut ord"))
	h.add(read("er%2D42 "))
	hits := 0
	q := caches.Query{Text: "order-42", From: 2 * minute, To: 3 * minute, Hosts: []hostid.ID{h.process.HostID()}}
	coverage := must.Get(h.reader.Search(t.Context(), q, func(caches.Hit) { hits++ }))
	if hits == 0 && coverage.Covers(h.process.ID, 20, 20) {
		t.Error("the read that completes the text is covered, and is no hit")
	}
}
