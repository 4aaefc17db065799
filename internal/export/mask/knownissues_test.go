//go:build knownissues

package mask

import (
	"strings"
	"testing"
)

// N-mask-ends-at-a-quoted-log-line in journal/bugs.
func TestKnownIssueALogLineInsideABracketedValueGetsOut(t *testing.T) {
	for _, start := range []string{"note=[first", "{Note:{Text:first", `note "first`} {
		text := "2027/01/05 12:00:01 " + start + "\n2027/01/05 12:00:02 SECRET\n"
		if got := New([]string{"note"}).Stream().Output(text); strings.Contains(got, "SECRET") {
			t.Errorf("%q became %q", text, got)
		}
	}
}
