package agent

import (
	"math"
	"os"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// The recorders lose the binary, as they do once its host has been removed and keep_for has passed.
func TestASpoolOutlastsTheRecordersCopyOfItsBinary(t *testing.T) {
	recordertest.InVirtualTime(t, testASpoolOutlastsTheRecordersCopyOfItsBinary)
}

func testASpoolOutlastsTheRecordersCopyOfItsBinary(t *testing.T) {
	f, dir, ctx := recordertest.NewSmall(t, "us"), t.TempDir(), t.Context()
	f.StartAll()
	a := openAgent(t, f, dir)
	binary := must.Get(a.sink.Put(ctx, []byte("a binary")))
	commit := func(time int64, images ...format.Image) {
		must.Do(t, a.sink.Commit(ctx, &format.Summary{Host: "host", Cluster: "us", Since: time - 1, Time: time, Reports: []format.Report{{Images: images}}}))
		must.Do(t, a.spool.FinishPack())
	}
	commit(1, format.Image{Seq: 1, Binary: []format.Hash{binary}})
	a.spool.Retain([]format.Hash{binary})
	commit(2)
	shipAll(t, a, spool.Pieces, a.sendPieces)
	shipAll(t, a, spool.Summaries, a.sendSummaries) // which deletes the binary's pack

	commit(3, format.Image{Seq: 2, Binary: []format.Hash{binary}})
	must.Do(t, a.spool.Close())
	f.StopAll()
	must.Do(t, os.RemoveAll(f.Dir("us-1")))
	f.StartAll()
	a = openAgent(t, f, dir)
	defer a.spool.Close()
	shipAll(t, a, spool.Summaries, a.sendSummaries)

	reader := f.DialPrivileged().Cluster("us")
	stored := must.Get(reader.List(ctx, client.TopicSummaries, 3, math.MaxInt64)).Entries
	if image := must.Get(format.ParseSummary(stored[0].Summary)).Reports[0].Images[0]; image.Lost != "" {
		t.Errorf("the checkpoint is lost: %s", image.Lost)
	}
	if body, err := reader.Get(ctx, binary); string(body) != "a binary" {
		t.Errorf("the binary is %q: %v", body, err)
	}
}
