//go:build knownissues

package window_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestKnownIssueAWindowCanBeReadWithNoKey(t *testing.T) {
	w, err := window.Open(chat(t).Window().Dir())
	if err == nil {
		_, err = format.StateDigest(w.Image(w.Processes[0].Segments[0]))
	}
	if err == nil {
		t.Error("all of a process's memory was read, given only the folder")
	}
}

func TestKnownIssueAWindowThatWasAlteredConsistentlyIsBelieved(t *testing.T) {
	dir := windowtest.Rewrite(t, chat(t).Window().Dir(), windowtest.Edit{Page: func(_ *window.Segment, _ uint64, page []byte) { page[100]++ }})
	if w, err := window.Open(dir); err == nil && w.Verify(t.Context()) == nil {
		t.Error("a window with other memory passes as sound")
	}
}
