//go:build knownissues

package fleet

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A translated address is one that no directory lists, so the test takes the server's entries away.
func TestKnownIssueAFaultMissesASenderWhoseAddressIsTranslated(t *testing.T) {
	f, _ := sharePort(t, "a")
	f.must(filepath.WalkDir(f.dir, func(path string, e fs.DirEntry, _ error) error {
		if e != nil && strings.HasSuffix(e.Name(), "-7000+1") {
			return os.Remove(path)
		}
		return nil
	}))
	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: server-a, for: 1h}"))
	if got := f.outcomes("client"); slices.Contains(got, "200a") {
		t.Errorf("the calls that the fault names ended in %q", got)
	}
}
