package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

// The index lacks the items, as it does after a kill.
func TestDamageThatIsFoundAtTheStartIsCountedAndATornEndIsNot(t *testing.T) {
	for want, spoil := range []func([]byte) []byte{
		func(pack []byte) []byte { return pack[:len(pack)-100] },
		func(pack []byte) []byte { pack[len(pack)/2]++; return pack },
	} {
		dir := t.TempDir()
		d := open(t, vfs.Default, dir)
		for i := range int64(3) {
			store(t, d, packtest.Item("t", i, 1000))
		}
		shut(t, d)
		path := must.Get(filepath.Glob(filepath.Join(dir, "packs", "*.pack")))[0]
		must.Do(t, os.WriteFile(path, spoil(must.Get(os.ReadFile(path))), 0o600))
		must.Do(t, os.RemoveAll(d.indexPath()))
		d = open(t, vfs.Default, dir)
		if got := d.Damaged(); got != int64(want) {
			t.Errorf("%d items count as damaged, want %d", got, want)
		}
		shut(t, d)
	}
}
