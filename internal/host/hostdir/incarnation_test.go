package hostdir_test

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/must"
)

func TestACopyOfAFolderIsAnotherIncarnation(t *testing.T) {
	original, clone := filepath.Join(t.TempDir(), "host"), filepath.Join(t.TempDir(), "host")
	id := must.Get(hostdir.Incarnation(original))
	must.Do(t, os.CopyFS(clone, os.DirFS(original)))
	if again, cloned := must.Get(hostdir.Incarnation(original)), must.Get(hostdir.Incarnation(clone)); again != id || cloned == id {
		t.Errorf("the folder was %x and is %x, and its copy is %x", id, again, cloned)
	}
}
