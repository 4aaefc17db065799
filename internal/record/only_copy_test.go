package record_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/record"
	"reprise.dev/reprise/internal/window"
)

// windowBeside is the window that recordPlay writes, given its host folder.
func windowBeside(dir string) string { return filepath.Join(filepath.Dir(dir), "window") }

func TestARecordingThatIsUnderWayCannotBeReplaced(t *testing.T) {
	_, w, err := recordPlay(t, record.Options{}, "", func(dir string) {
		if err := window.Replaceable(windowBeside(dir)); !strings.Contains(fmt.Sprint(err), "is at work") {
			t.Errorf("got %v, want a refusal", err)
		}
		threeEpochs(t)(dir)
	})
	must.Do(t, err)
	must.Do(t, window.Replaceable(w.Dir()))
}

// No test can cut the power here. But the null device refuses a sync, so it shows where one is asked for.
func TestARecordingIsNotDoneUntilItIsSynced(t *testing.T) {
	var unsyncable string
	_, _, err := recordPlay(t, record.Options{}, "", func(dir string) {
		unsyncable = filepath.Join(windowBeside(dir), "unsyncable")
		must.Do(t, os.Symlink(os.DevNull, unsyncable))
		threeEpochs(t)(dir)
	})
	if failed, ok := errors.AsType[*fs.PathError](err); !ok || failed.Op != "sync" || failed.Path != unsyncable {
		t.Errorf("got %v, want the sync's failure", err)
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(unsyncable), "manifest.json")); err != nil {
		t.Errorf("the only copy was thrown away: %v", err)
	}
}
