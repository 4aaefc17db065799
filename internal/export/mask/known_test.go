//go:build knownissues

package mask

import (
	"encoding/base32"
	"strings"
	"testing"
)

// See journal/bugs/N-mask-misses-a-value-apart-from-its-name.md.
func TestKnownIssueTheMaskMissesAValueInALaterWriteOrAnUnknownEncoding(t *testing.T) {
	for _, writes := range [][]string{
		{"password = first line", "SECRET"},
		{"2027/01/01 10:00:00 UPDATE u SET password=$1", "2027/01/01 10:00:00 with [SECRET]"},
	} {
		if got := outputOf(writes...); strings.Contains(got, "SECRET") {
			t.Errorf("%q became %q", writes, got)
		}
	}
	if text := base32.StdEncoding.EncodeToString([]byte("password=SECRET")); strings.Contains(outputOf(text), text) {
		t.Error("base32 was shown")
	}
}
