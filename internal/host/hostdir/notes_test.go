package hostdir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// nextAgentSights reports whether an agent that starts now finds a note.
func nextAgentSights(t *testing.T, path string) bool {
	d := must.Get(Open(path, Config{Name: path}))
	defer func() { must.Do(t, d.Close()) }()
	before := d.Sighting()
	must.Do(t, d.readNotes())
	return d.Sighting() != before
}

// Where the folder is not on tmpfs, abi.UnrecordedFile has the only note, and any user may empty it.
func TestANoteThatWasErasedWhileTheAgentWasDownIsStillFound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	must.Do(t, must.Get(Open(path, Config{Name: path})).Close())
	for range 2 {
		must.Do(t, os.Truncate(filepath.Join(path, abi.UnrecordedFile), 1234))
		must.Do(t, os.Truncate(filepath.Join(path, abi.UnrecordedFile), 0))
		must.Do(t, must.Get(Open(path, Config{Name: path})).Close()) // this agent ends before its first check
		if !nextAgentSights(t, path) {
			t.Fatal("the note was not found")
		}
		if nextAgentSights(t, path) {
			t.Fatal("the note was found twice")
		}
	}
}

func TestTheDatesInAnEarlierReleasesFolderAreNoNote(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	must.Do(t, must.Get(Open(path, Config{Name: path})).Close())
	for i, name := range []string{abi.UnrecordedFile, abi.TouchedFile} {
		must.Do(t, os.Chtimes(filepath.Join(path, name), time.Time{}, time.Unix(1e9+int64(i), 5)))
	}
	if nextAgentSights(t, path) {
		t.Error("a note was found")
	}
}
