//go:build knownissues

package rerun

import (
	"os"
	"path/filepath"
	"testing"
)

// N-rerun-of-a-build-reads-local-files
func TestKnownIssueABuildCannotReadAFileThatNobodyNamed(t *testing.T) {
	name := filepath.Join(t.TempDir(), "private")
	if err := os.WriteFile(name, []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, held, _ := LocalFile(name); held != nil {
		t.Errorf("a process that a window's arguments direct to it is given %q", held)
	}
}
