//go:build knownissues

package recorder_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

// K21: as TestAForgetfulMajorityClosesNoRoster, but the note in the machine's memory is rolled back with the disk.
func TestKnownIssueARecorderRestoredWithItsMemoryForgetsNoHost(t *testing.T) {
	f, c := start(t)
	join(t, c, "first")
	f.StopAll()
	note := filepath.Join(f.Dir("run"), "us-2.roster")
	snapshot := must.Get(os.ReadFile(note))
	must.Do(t, os.CopyFS(f.Dir("old"), os.DirFS(f.Dir("us-2"))))
	f.Start("us-1")
	f.Start("us-2")
	join(t, c, "second")
	f.StopAll()
	must.Do(t, errors.Join(os.RemoveAll(f.Dir("us-2")), os.Rename(f.Dir("old"), f.Dir("us-2")), os.WriteFile(note, snapshot, 0o600)))

	f.Start("us-2")
	f.Start("us-3")
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if r, err := c.Roster(t.Context(), time.Now().UnixMicro()); err == nil && len(r.Members) < 2 {
			t.Fatalf("a roster was closed without the second host: %+v", r)
		}
	}
}
