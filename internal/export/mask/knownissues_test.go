//go:build knownissues

package mask

import (
	"strings"
	"testing"
)

// N-mask-ends-at-a-quoted-log-line in journal/bugs.
func TestKnownIssueALogLineInsideAQuotedValueGetsOut(t *testing.T) {
	const text = "2027/01/05 12:00:01 note=\"first\n2027/01/05 12:00:02 SECRET\"\n"
	if got := New([]string{"note"}).Stream().Output(text); strings.Contains(got, "SECRET") {
		t.Errorf("%q became %q", text, got)
	}
}
