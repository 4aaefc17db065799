package recorder

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/pack/packtest"
	"reprise.dev/reprise/internal/store/retention"
)

func newDisk(t *testing.T) *disk.Disk {
	d := must.Get(disk.Open(vfs.NewMem(), "disk", slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { must.Do(t, d.Close()) })
	return d
}

func TestAPinKeepsImagesThatWereReportedLongAfterIt(t *testing.T) {
	process, needed, unneeded := format.Process{ID: 1}, format.Hash{1}, format.Hash{2}
	report := func(since, time int64, r format.Report) *format.Summary {
		r.Process = process
		return &format.Summary{Host: "h", Since: since, Time: time, Reports: []format.Report{r}}
	}
	summaries := []*format.Summary{
		report(90, 5000, format.Report{Runs: []format.Run{{Segment: 7, From: 100, To: 110}}, Pending: []uint64{7}}),
		report(5000, 5001, format.Report{Images: []format.Image{{Seq: 7, Pieces: []format.Hash{needed}}}}),
		report(5001, 5002, format.Report{Images: []format.Image{{Seq: 9, Pieces: []format.Hash{unneeded}}}}),
	}
	for _, order := range []string{"as shipped", "as repair may bring them"} {
		s := &sweeper{recorder: &recorder{disk: newDisk(t)}, margin: 10, pinnedItems: pinnedItems{pins: []retention.Pin{{From: 100, To: 110}}}}
		for _, summary := range summaries {
			it := packtest.Item(client.TopicSummaries, summary.Time, 0)
			it.Label.Summary = summary.Encode()
			must.Do(t, s.disk.Put(it))
		}
		must.Do(t, s.findPinned(s.disk, client.TopicSummaries))
		if !s.pinned[needed] || s.pinned[unneeded] {
			t.Errorf("%s: its own image is kept: %v, and a later one: %v", order, s.pinned[needed], s.pinned[unneeded])
		}
		slices.Reverse(summaries)
	}
}

func TestRepairDoesNotDelayDeletion(t *testing.T) {
	r, it := &recorder{disk: newDisk(t)}, packtest.Item("", 0, 10)
	must.Do(t, r.disk.Put(it))
	must.Do(t, r.fetch(t.Context(), nil, api.ID(it.Label.Id))) // it is here, so no peer is called
	_, number, err := r.disk.Packs()
	must.Do(t, err)
	must.Do(t, r.disk.Drop(number, []*api.Label{it.Label}))
}
