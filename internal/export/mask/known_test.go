//go:build knownissues

package mask

import (
	"strings"
	"testing"
)

// See journal/bugs/N-mask-misses-a-value-apart-from-its-name.md.
func TestKnownIssueTheMaskMissesAValueInALaterWriteOrAnUnknownEncoding(t *testing.T) {
	for _, writes := range [][]string{
		{"password = first line", "second=SECRET"},
		{"2027/01/01 10:00:00 changing the password", "2027/01/01 10:00:00 to SECRET"},
	} {
		if got := outputOf(writes...); strings.Contains(got, "SECRET") {
			t.Errorf("%q became %q", writes, got)
		}
	}
	if got := outputOf("cnffjbeq=FRPERG"); strings.Contains(got, "FRPERG") {
		t.Error("ROT13 was shown")
	}
}
