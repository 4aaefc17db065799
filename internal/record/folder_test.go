package record

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAHostFolderIsRemovedThoughAProcessStillWritesToIt(t *testing.T) {
	parent := t.TempDir()
	binaries := filepath.Join(parent, "host", "binaries")
	must.Do(t, os.MkdirAll(binaries, 0o700))
	var writers, begun sync.WaitGroup
	for writer := range 16 {
		begun.Add(1)
		writers.Go(func() {
			for i := 0; os.WriteFile(filepath.Join(binaries, fmt.Sprint(writer, "-", i%50)), nil, 0o600) == nil && t.Context().Err() == nil; i++ {
				if i == 50 {
					begun.Done()
				}
			}
		})
	}
	begun.Wait()
	must.Do(t, removeFolder(filepath.Dir(binaries)))
	writers.Wait()
	if left := must.Get(os.ReadDir(parent)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
