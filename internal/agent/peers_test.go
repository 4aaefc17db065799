package agent

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A request with such a name cannot be encoded, so the host could never join again.
func TestADamagedNameInThePeersFileIsNotSent(t *testing.T) {
	a := new(agent)
	a.FS, a.Dir = vfs.Default, t.TempDir()
	if err := a.writeFile(a.peersFile(), "eu-1\ngu-\xa1\neu-3\n"); err != nil {
		t.Fatal(err)
	}
	if got := a.readPeers(); !slices.Equal(got, []string{"eu-1", "eu-3"}) {
		t.Errorf("the peers are %q", got)
	}
}
