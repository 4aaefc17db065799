package recorder_test

import (
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestRestoredRecordersAwaitTheHostsThatTheirConfigLists(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) { awaitNewerHost(t, "newer") })
}

// awaitNewerHost restores a recorder from a backup that is older than the host "newer".
func awaitNewerHost(t *testing.T, listed ...string) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	us, backup := f.Dial(config.RoleRecorder).Cluster("us"), t.TempDir()
	cut := func() (r roster.Roster) {
		must.Eventually(t, "a cut", func() (err error) {
			r, err = us.Roster(t.Context(), time.Now().UnixMicro())
			return err
		})
		return r
	}
	backedUp := cut().Through
	f.StopAll()
	must.Do(t, os.CopyFS(backup, os.DirFS(f.Dir("us-1"))))
	must.Do(t, os.RemoveAll(f.Dir("us-1")))
	time.Sleep(time.Hour)

	must.Do(t, os.CopyFS(f.Dir("us-1"), os.DirFS(backup)))
	f.Config.Clusters[0].Hosts = listed
	f.StartAll()
	if member, awaited := cut().Latest("newer"); !awaited || member.Since > backedUp+1 || member.Presumed < backedUp+time.Hour.Microseconds() {
		t.Errorf("the backup is of %d, and the newer host is %+v", backedUp, member)
	}
}
