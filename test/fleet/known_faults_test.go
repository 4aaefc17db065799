//go:build knownissues

package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A translated address is one that no directory lists, so the test takes the server's entries away.
func TestKnownIssueAFaultMissesASenderWhoseAddressIsTranslated(t *testing.T) {
	f, _ := sharePort(t, "a")
	entries, _ := filepath.Glob(f.node("client").HostDir + "/listeners/*-7000+1") // the pattern is good
	for _, entry := range entries {
		f.must(os.Remove(entry))
	}
	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: server-a, for: 1h}"))
	if got := f.outcomes("client"); slices.Contains(got, "200a") {
		t.Errorf("the calls that the fault names ended in %q", got)
	}
}
