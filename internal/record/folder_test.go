package record

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAHostFolderIsRemovedThoughAProcessStillWritesToIt(t *testing.T) {
	parent := t.TempDir()
	binaries := filepath.Join(parent, "host", "binaries")
	must.Do(t, os.MkdirAll(binaries, 0o700))
	busy, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for i := 0; os.WriteFile(filepath.Join(binaries, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
			if i == 1000 {
				close(busy)
			}
		}
	}()
	<-busy
	must.Do(t, removeFolder(filepath.Dir(binaries)))
	<-ended
	if left := must.Get(os.ReadDir(parent)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
