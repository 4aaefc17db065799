//go:build knownissues

package verdicts

import (
	"os"
	"testing"
)

// manifest returns the file of a window that names all the rest by their hashes.
func (f *fleet) manifest(window string) string {
	b, err := os.ReadFile(f.dir + "/" + window + "/manifest.json")
	f.must(err)
	return string(b)
}

// N-rerun-of-a-build-has-fresh-seeds
func TestKnownIssueTwoRerunsOfABuildHaveTheSameImages(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	window := f.recordCalmly(0, func() {})
	for _, dir := range []string{"first", "again"} {
		f.ok("rerun", window, "--binary", "desk="+binaries+"/fixed", "-o", dir)
	}
	if f.manifest("first") != f.manifest("again") {
		t.Error("the same rerun gives other bytes")
	}
}
