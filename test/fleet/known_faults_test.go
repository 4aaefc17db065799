//go:build knownissues

package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A translated address is one that no directory lists, so the test takes the server's entries away.
func TestKnownIssueAFaultMissesADatagramWhoseAddressIsTranslated(t *testing.T) {
	f, _ := sharePort(t, "a")
	entries, _ := filepath.Glob(f.node("pinger").HostDir + "/listeners/*-7000+1") // the pattern is good
	for _, entry := range entries {
		f.must(os.Remove(entry))
	}
	if f.run("fault", "apply", f.faultFile("{kind: drop, from: pinger, to: server-a, for: 1h}")).code != 0 {
		return
	}
	if got := f.outcomes("pinger"); slices.Contains(got, "a") {
		t.Errorf("the datagrams that the fault names ended in %q", got)
	}
}
