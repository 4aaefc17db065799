package agent

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestStoredOrdersOutlastAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	a := &agent{Options: Options{Config: recordertest.NewSmall(t, "us").Config, FS: disk, Dir: "/host"}}
	orders := mode.Orders{{Service: "ledger", Host: mode.Any, Given: 1}}
	must.Do(t, pack.MakeFolder(disk, a.Dir))
	must.Do(t, a.writeOrders(orders))
	a.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	if left := must.Get(a.readOrders()); !slices.Equal(left, orders) {
		t.Errorf("%v is left", left)
	}
}

func TestCachedReadsAreSetAsideWithTheirSummary(t *testing.T) {
	a, ctx := openAgent(t, recordertest.NewSmall(t, "us"), t.TempDir()), t.Context()
	defer a.spool.Close()
	frame := must.Get(a.cluster.WrapChunk(a.sink.hashKey, []byte("what it read")))
	a.cachedFrames = func(wanted []format.Upload, take func(format.Upload, []byte) bool) { take(wanted[0], frame.Body) }
	run := format.Run{First: 1, Last: 2, Heard: []format.Heard{{Sender: 8, Highest: 3, FirstNeeded: 3, LastNeeded: 3}}, Frame: format.Hash(frame.Label.Id)}
	s := &format.Summary{Host: "host", Cluster: "us", Time: 1, Reports: []format.Report{{Process: format.Process{ID: 7}, Runs: []format.Run{run}}}}
	must.Do(t, a.sink.Commit(ctx, s))
	must.Do(t, a.setAside(ctx, must.Get(a.spool.Next(ctx, spool.Summaries, 1))[0], s, 1))
	must.Do(t, a.closeAside())

	aside, latest, err := spool.Open(a.FS, filepath.Join(a.asideFolder(), "1", spoolName{}.String()), math.MaxInt64)
	must.Do(t, err)
	defer aside.Close()
	uploads := must.Get(format.ParseSummary(latest.Summary)).Uploads
	if !slices.Equal(uploads, []format.Upload{{Process: 7, First: 1, Last: 2, Frame: run.Frame}}) || aside.Chunk(run.Frame) == nil {
		t.Errorf("the summary names the frames %v, and the folder may lack them", uploads)
	}
}
