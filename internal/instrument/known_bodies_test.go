//go:build knownissues

package instrument

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/inspect"
)

func TestKnownIssueARefusedRequestUnderTLSIsNotSearched(t *testing.T) {
	h, err := recordBodies(t, "local").History(t.Context(), inspect.Search{Text: "secretly-hostless"})
	if err != nil {
		t.Fatal(err)
	}
	if len(h.Events) == 0 && !strings.Contains(strings.Join(h.Unsearched, "\n"), "refused request") {
		t.Errorf("the request is neither found nor named: %q", h.Unsearched)
	}
}
