package recorder_test

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// atShare returns a fleet, and the chunk with which a host has used its share by a call to the first recorder.
func atShare(t *testing.T) (*recordertest.Fleet, *client.Cluster, *api.Item) {
	f := recordertest.New(t, "us")
	f.Config.KeepSize, f.Config.CutEvery = 1_200_000, time.Hour // no sweeps
	f.StartAll()
	c := f.Dial(config.RoleAgent).Cluster("us")
	first := must.Get(c.WrapChunk([32]byte{}, chunk(1_000_000).Body)) // that leaves room, but less than a quarter of it
	must.Do(t, putTo(t, c.Recorders[0], first))
	return f, c, first
}

func putTo(t *testing.T, r *client.Recorder, items ...*api.Item) error {
	_, err := r.Put(t.Context(), &api.PutRequest{Items: items})
	return err
}

// wantOverShare tries again after any other error, since a connection may be from before a restart.
func wantOverShare(t *testing.T, c *client.Cluster, r *client.Recorder) {
	t.Helper()
	must.Eventually(t, "an answer", func() error {
		err := putTo(t, r, must.Get(c.WrapChunk([32]byte{}, chunk(10).Body)))
		if err == nil {
			t.Fatalf("%s took more", r.Name)
		} else if strings.Contains(err.Error(), "its share") {
			return nil
		}
		return err
	})
}

func TestAShareOutlastsARestart(t *testing.T) {
	recordertest.InVirtualTime(t, testAShareOutlastsARestart)
}

func testAShareOutlastsARestart(t *testing.T) {
	f, c, first := atShare(t)
	f.StopAll()
	f.StartAll()
	wantOverShare(t, c, c.Recorders[0])
	must.Do(t, putTo(t, c.Recorders[0], first)) // it takes no more room
}

func TestWhatARecorderCopiesCountsAgainstTheShare(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatARecorderCopiesCountsAgainstTheShare)
}

func testWhatARecorderCopiesCountsAgainstTheShare(t *testing.T) {
	_, c, first := atShare(t)
	must.Eventually(t, "the copy", func() error {
		answer, err := c.Recorders[1].Has(t.Context(), &api.HasRequest{Ids: [][]byte{first.Label.Id}})
		if err == nil && !answer.Has[0] {
			return errors.New("it is not there")
		}
		return err
	})
	// The copy can be seen just before it is counted, and this call waits for that.
	must.Do(t, putTo(t, c.Recorders[1], first))
	wantOverShare(t, c, c.Recorders[1])
}

func TestAShareReturnsAsItemsExpire(t *testing.T) {
	recordertest.InVirtualTime(t, testAShareReturnsAsItemsExpire)
}

func testAShareReturnsAsItemsExpire(t *testing.T) {
	f, c, first := atShare(t)
	insider, at := f.DialPrivileged().Cluster("us"), time.Now().UnixMicro()-10*day
	s := &format.Summary{Host: "host", Cluster: "us", Since: at - 1, Time: at, Log: format.Hash(first.Label.Id)}
	summary := client.Note(client.TopicSummaries, at, s.Encode())
	must.Do(t, insider.Put(t.Context(), summary))
	// A recorder that copied the chunk only after its summary had expired would take it for a new one.
	must.Do(t, errors.Join(putTo(t, c.Recorders[1], first), putTo(t, c.Recorders[2], first)))
	awaitWhole(t, insider, []client.Item{summary})
	wantOverShare(t, c, c.Recorders[0])
	f.StopAll()
	f.Config.CutEvery = often
	f.StartAll()
	must.Eventually(t, "room", func() error { return putTo(t, c.Recorders[0], must.Get(c.WrapChunk([32]byte{}, chunk(10).Body))) })

	// What expired has left no credit, so the same size reaches the share again.
	second := must.Get(c.WrapChunk([32]byte{}, chunk(1_000_000).Body))
	must.Eventually(t, "room", func() error { return putTo(t, c.Recorders[0], second) })
	wantOverShare(t, c, c.Recorders[0])
}

func TestASummaryThatWouldNeverExpireIsRefused(t *testing.T) {
	recordertest.InVirtualTime(t, testASummaryThatWouldNeverExpireIsRefused)
}

func testASummaryThatWouldNeverExpireIsRefused(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	c, now := f.Dial(config.RoleAgent).Cluster("us"), time.Now().UnixMicro()
	for _, s := range []struct {
		time, run int64
		taken     bool
	}{{now + day/2, now, true}, {now + 2*day, now, false}, {now, now + 2*day, false}} {
		summary := &format.Summary{Host: "host", Cluster: "us", Since: now - 1, Time: s.time, Reports: []format.Report{{Runs: []format.Run{{From: now, To: s.run}}}}}
		err := putTo(t, c.Recorders[0], must.Get(c.Wrap(client.Note(client.TopicSummaries, s.time, summary.Encode()))))
		if s.taken && err != nil || !s.taken && (err == nil || !strings.Contains(err.Error(), "ahead")) {
			t.Errorf("%+v: %v", s, err)
		}
	}
}

// With a recorder down, nothing that is wanted is ever given up.
func TestAHostCannotFillTheIndexWithChunksThatDoNotExist(t *testing.T) {
	recordertest.InVirtualTime(t, testAHostCannotFillTheIndexWithChunksThatDoNotExist)
}

func testAHostCannotFillTheIndexWithChunksThatDoNotExist(t *testing.T) {
	f := recordertest.Start(t, "us")
	f.Stop("us-3")
	c := f.Dial(config.RoleAgent).Cluster("us")
	for range 3 {
		request := &api.HasRequest{Saved: true}
		for range 6000 {
			request.Ids = append(request.Ids, []byte(rand.Text()+"......"))
		}
		must.Get(c.Recorders[0].Has(t.Context(), request))
	}
	f.StopAll()
	d := must.Get(disk.Open(vfs.Default, f.Dir("us-1"), slog.New(slog.DiscardHandler)))
	defer d.Close()
	if n := len(must.Get(d.Wanted(1 << 20))); n == 0 || n > 10_000 {
		t.Errorf("%d are wanted", n)
	}
}
