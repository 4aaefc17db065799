package agent

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown(t *testing.T) {
	recordertest.InVirtualTime(t, testAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown)
}

func testAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown(t *testing.T) {
	f := recordertest.New(t, "us")
	f.Start("us-2")
	f.Start("us-3")
	a, ids := openAgent(t, f, t.TempDir()), []api.ID{{1}}
	anHourLater := func(done func(lost int, err error) bool) func() error {
		return func() error {
			a.doubting = time.Now().Add(-time.Hour)
			lost, err := a.missing(t.Context(), ids)
			if done(len(lost), err) {
				return nil
			}
			return fmt.Errorf("%d lost: %v", len(lost), err)
		}
	}
	must.Eventually(t, "two recorders' answers", anHourLater(func(lost int, err error) bool {
		if lost > 0 {
			t.Fatal("the chunk was given up")
		}
		return strings.Contains(fmt.Sprint(err), "0 of the 2")
	}))
	f.Start("us-1")
	must.Eventually(t, "giving it up once all have answered", anHourLater(func(lost int, _ error) bool { return lost == 1 }))
}

func TestAnExpiredChunkIsGivenUpWhileOneRecorderIsDown(t *testing.T) {
	recordertest.InVirtualTime(t, testAnExpiredChunkIsGivenUpWhileOneRecorderIsDown)
}

func testAnExpiredChunkIsGivenUpWhileOneRecorderIsDown(t *testing.T) {
	f := recordertest.Start(t, "us")
	a := openAgent(t, f, t.TempDir())
	f.Stop("us-3")
	must.Eventually(t, "giving it up", func() error {
		if lost, err := a.missing(t.Context(), []api.ID{{1}}); len(lost) != 1 {
			return fmt.Errorf("it is still awaited: %v", err)
		}
		return nil
	})
	must.Eventually(t, "the recorders to give it up too", func() error {
		if health := a.cluster.Health(t.Context()); !health[0].GetCurrent() || !health[1].GetCurrent() {
			return fmt.Errorf("their health is %v", health)
		}
		return nil
	})
}

// openAgent opens the spool in a folder as a starting agent does. It ships only when the test says.
func openAgent(t *testing.T, f *recordertest.Fleet, dir string) *shipper {
	o := Options{Config: f.As(config.Agent("host")), Host: "host", Cluster: "us", Dir: dir, FS: vfs.Default, Log: slog.New(slog.DiscardHandler)}
	a := &agent{Options: o, fleet: f.Dial(config.RoleAgent), clock: fleettime.New(fleettime.Config{}), opened: make(chan struct{})}
	a.cluster = a.fleet.Cluster("us")
	must.Do(t, a.openSpool(t.Context()))
	a.pageClock.Store(new(pageClock))
	close(a.opened)
	return a.shippers[0]
}

func shipAll(t *testing.T, a *shipper, lane spool.Lane, send func(context.Context, []*spool.Entry) (int, error)) {
	batch := a.spool.Queued(lane)
	must.Do(t, a.spool.Shipped(batch[:must.Get(send(t.Context(), batch))]))
}

func TestASpoolOfTheFirstReleaseIsShippedWhole(t *testing.T) {
	recordertest.InVirtualTime(t, testASpoolOfTheFirstReleaseIsShippedWhole)
}

func testASpoolOfTheFirstReleaseIsShippedWhole(t *testing.T) {
	f, dir := recordertest.NewSmall(t, "us"), t.TempDir()
	f.StartAll()
	a, bodies := openAgent(t, f, dir), []string{"a log", "a piece", "a binary"}
	for i, body := range bodies {
		must.Do(t, a.sink.add(t.Context(), spool.Logs, client.Item{ID: api.ID{byte(i + 1)}, Body: []byte(body)}))
	}
	must.Do(t, a.spool.FinishPack())
	report := format.Report{Process: format.Process{Legacy: true}, Images: []format.Image{{Pieces: []format.Hash{{2}}, Binary: []format.Hash{{3}}}}}
	must.Do(t, a.sink.add(t.Context(), spool.Summaries, summaryItem(&format.Summary{Host: "host", Cluster: "us", Since: 1, Time: 2, Log: format.Hash{1}, Reports: []format.Report{report}})))
	must.Do(t, a.spool.Close())

	a = openAgent(t, f, dir)
	shipAll(t, a, spool.Pieces, a.sendPieces)
	must.Do(t, a.spool.Close())
	a = openAgent(t, f, dir) // the chunks have left the spool
	defer a.spool.Close()
	shipAll(t, a, spool.Summaries, a.sendSummaries)

	reader := f.DialPrivileged().Cluster("us")
	var stored []string
	for _, e := range must.Get(reader.List(t.Context(), client.TopicSummaries, 0, 2)).Entries {
		for _, name := range must.Get(format.ParseSummary(e.Summary)).Chunks() {
			stored = append(stored, string(must.Get(reader.Get(t.Context(), name))))
		}
	}
	if !slices.Equal(stored, bodies) {
		t.Errorf("the recorders hold %q", stored)
	}
}

// The spool keeps its last pack though all of it was shipped, and a restarted agent sends that again.
func TestASpoolThatTheFirstReleaseHadShippedBlocksAndSpoilsNothing(t *testing.T) {
	recordertest.InVirtualTime(t, testASpoolThatTheFirstReleaseHadShippedBlocksAndSpoilsNothing)
}

func testASpoolThatTheFirstReleaseHadShippedBlocksAndSpoilsNothing(t *testing.T) {
	f, dir := recordertest.NewSmall(t, "us"), t.TempDir()
	f.StartAll()
	a, reader := openAgent(t, f, dir), f.DialPrivileged().Cluster("us")
	log := client.Item{ID: api.ID{1}, Body: []byte("named by its plain bytes")}
	summary := summaryItem(&format.Summary{Host: "host", Cluster: "us", Since: 1, Time: 2, Log: log.ID, Reports: []format.Report{{Process: format.Process{Legacy: true}}}})
	must.Do(t, reader.Put(t.Context(), log, summary))
	must.Do(t, a.sink.add(t.Context(), spool.Logs, log))
	must.Do(t, a.sink.add(t.Context(), spool.Summaries, summary))
	must.Do(t, a.spool.Close())

	a = openAgent(t, f, dir)
	defer a.spool.Close()
	shipAll(t, a, spool.Pieces, a.sendPieces)
	shipAll(t, a, spool.Summaries, a.sendSummaries)
	stored := must.Get(reader.List(t.Context(), client.TopicSummaries, 0, 2)).Entries
	if _, unshipped := a.spool.Size(); unshipped > 0 || len(stored) == 0 {
		t.Errorf("%d bytes are left to ship, and %d summaries are stored", unshipped, len(stored))
	}
	for _, e := range stored {
		s := must.Get(format.ParseSummary(e.Summary))
		if body := must.Get(reader.Get(t.Context(), s.Log)); string(body) != string(log.Body) || s.Lost != "" || !s.Reports[0].Legacy {
			t.Errorf("the summary %+v has the log %q", s, body)
		}
	}
}

func TestAfterAFarewellNothingElseIsSentAgain(t *testing.T) {
	recordertest.InVirtualTime(t, testAfterAFarewellNothingElseIsSentAgain)
}

func testAfterAFarewellNothingElseIsSentAgain(t *testing.T) {
	f, dir := recordertest.NewSmall(t, "us"), t.TempDir()
	f.StartAll()
	a := openAgent(t, f, dir)
	must.Do(t, a.sink.Commit(t.Context(), &format.Summary{Host: "host", Cluster: "us", Since: 1, Time: 2}))
	must.Do(t, a.sink.Commit(t.Context(), &format.Summary{Host: "host", Cluster: "us", Since: 2, Time: 3, Farewell: true}))
	shipAll(t, a, spool.Summaries, a.sendSummaries)
	must.Do(t, a.spool.Close())
	a = openAgent(t, f, dir)
	defer a.spool.Close()
	if again := a.spool.Queued(spool.Summaries); len(again) != 1 || !a.sink.last().Farewell {
		t.Errorf("%d summaries are left, and the last is %+v", len(again), a.sink.last())
	}
}
