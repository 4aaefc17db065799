//go:build knownissues

package agent

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// N-damaged-peers-file-prevents-joining: one bit of "eu-2" has flipped, and the file has no checksum.
func TestKnownIssueADamagedPeersNameThatIsValidIsSent(t *testing.T) {
	a := new(agent)
	a.FS, a.Dir = vfs.Default, t.TempDir()
	if err := a.writeFile(a.peersFile(), "eu-1\ngu-2\n"); err != nil {
		t.Fatal(err)
	}
	if got := a.readPeers(); slices.Contains(got, "gu-2") {
		t.Errorf("the peers are %q", got)
	}
}
