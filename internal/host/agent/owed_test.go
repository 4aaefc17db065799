package agent

import (
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestALossIsOwnedUpToByTheNextAgent(t *testing.T) {
	f, dir := recordertest.Start(t, "us"), t.TempDir()
	fleet := must.Get(client.DialAgent(f.Config, "host", "us"))
	defer fleet.Close()
	// Each agent lives to ship one summary. The first's log is nowhere, so that summary is dropped.
	for i, log := range []format.Hash{{1}, {}, {}} {
		o := Options{Config: f.Config, Host: "host", Cluster: "us", Dir: dir, FS: vfs.Default, Log: slog.New(slog.DiscardHandler)}
		a := &agent{Options: o, fleet: fleet, clock: fleettime.New(fleettime.Config{}), opened: make(chan struct{})}
		a.pageClock.Store(new(pageClock))
		close(a.opened)
		must.Do(t, a.openSpool(t.Context()))
		must.Do(t, a.sink.Commit(t.Context(), &format.Summary{Host: "host", Cluster: "us", Since: int64(i + 1), Time: int64(i + 2), Log: log}))
		batch := must.Get(a.spool.Next(t.Context(), spool.Summaries, batchItems))
		must.Do(t, a.spool.Shipped(batch[:must.Get(a.shippers[0].sendSummaries(t.Context(), batch[len(batch)-1:]))]))
		must.Do(t, a.spool.Close())
	}

	lost := map[int64]string{}
	for _, e := range must.Get(f.DialPrivileged().Cluster("us").List(t.Context(), client.TopicSummaries, 0, math.MaxInt64)).Entries {
		s := must.Get(format.ParseSummary(e.Summary))
		lost[s.Since] = s.Lost
	}
	if len(lost) != 2 || lost[2] != lostChunk || lost[3] != "" {
		t.Errorf("the summaries own up to %v, by when they begin", lost)
	}
}
